//! Calls to a backend that a job need not wait out.
//!
//! Unless the server samples, its CPU computes every answer anyway. So once a call is *overdue*, the CPU
//! answers that job and the next ones, while a thread of its own waits for the call to end (journal 7110).

use std::sync::mpsc::{self, Receiver};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

/// No call is overdue before it has taken so many times the usual, and this much more.
const OVERDUE_IN_CALLS: u32 = 4;
const LEEWAY: Duration = Duration::from_millis(20);
/// The usual time is the mean of about so many calls.
const CALLS_IN_MEAN: u32 = 16;

/// Those for one model.
#[derive(Default)]
pub struct Calls(Mutex<State>);

#[derive(Default)]
struct State {
    usual: Option<Duration>,
    overdue: usize,
}

/// Its result is on the way.
pub struct Call<T> {
    calls: Arc<Calls>,
    result: Receiver<T>,
    is_overdue: Arc<Mutex<bool>>,
}

impl Calls {
    pub fn is_any_overdue(&self) -> bool {
        self.0.lock().unwrap().overdue > 0
    }

    /// How long to wait for a job's call, if the job has so much `slack`. The rest of that is for the CPU,
    /// which takes its `cost`.
    pub fn patience(&self, slack: Duration, cost: Duration) -> Duration {
        let usual = self.0.lock().unwrap().usual.unwrap_or(cost);
        (slack / 2).max(OVERDUE_IN_CALLS * usual + LEEWAY)
    }

    /// `late` gets the result if that is overdue. It is `None` if no thread can be had.
    pub fn start<T: Send + 'static>(
        self: &Arc<Self>,
        call: impl FnOnce() -> T + Send + 'static,
        late: impl FnOnce(T) + Send + 'static,
    ) -> Option<Call<T>> {
        let ((send, result), is_overdue) = (mpsc::channel(), Arc::<Mutex<bool>>::default());
        let (calls, was_given_up) = (self.clone(), is_overdue.clone());
        let wait = move || {
            let (began, result) = (Instant::now(), call());
            let is_overdue = was_given_up.lock().unwrap();
            calls.0.lock().unwrap().end(began.elapsed(), *is_overdue);
            if *is_overdue { late(result) } else { _ = send.send(result) }
        };
        thread::Builder::new().name("call".into()).spawn(wait).ok()?;
        Some(Call { calls: self.clone(), result, is_overdue })
    }
}

impl State {
    /// No one call can do more than double the usual time.
    fn end(&mut self, took: Duration, was_overdue: bool) {
        self.overdue -= usize::from(was_overdue);
        self.usual = match self.usual {
            Some(it) => Some((it - it / CALLS_IN_MEAN + took / CALLS_IN_MEAN).min(2 * it)),
            None => Some(took.min(LEEWAY)),
        };
    }
}

impl<T> Call<T> {
    /// Otherwise it is overdue from then on.
    pub fn result_within(self, time: Duration) -> Option<T> {
        // In two parts, so that a pause of our own does not pass for the backend's.
        (0..2).find_map(|_| self.result.recv_timeout(time / 2).ok()).or_else(|| {
            let is_overdue = &mut *self.is_overdue.lock().unwrap();
            let result = self.result.try_recv().ok();
            *is_overdue = result.is_none();
            self.calls.0.lock().unwrap().overdue += usize::from(*is_overdue);
            result
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_call_is_overdue_until_it_ends_and_its_result_is_then_not_lost() {
        let (calls, (wake, paused), (tell, told)) =
            (Arc::<Calls>::default(), mpsc::channel(), mpsc::channel());
        let call = calls.start(move || paused.recv().unwrap(), move |it| tell.send(it).unwrap());
        assert_eq!(call.unwrap().result_within(Duration::ZERO), None);
        assert!(calls.is_any_overdue());
        wake.send(7).unwrap();
        assert_eq!(told.recv(), Ok(7));
        assert!(!calls.is_any_overdue());
    }

    #[test]
    fn a_slow_backend_is_soon_waited_for_and_one_pause_changes_little() {
        let (calls, ms) = (Calls::default(), Duration::from_millis);
        let patience_after = |count, took| {
            (0..count).for_each(|_| calls.0.lock().unwrap().end(took, false));
            calls.patience(Duration::ZERO, ms(1))
        };
        assert_eq!(patience_after(1, ms(1)), ms(24));
        assert_eq!(patience_after(1, ms(5000)), ms(28));
        assert!(patience_after(8, ms(200)) > ms(200));
    }
}
