//! Lets one request have a backend to itself. Unlike a lock, it holds nobody up for long behind a hang.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Condvar, Mutex};
use std::time::{Duration, Instant};

/// Nobody waits for a request that is older than this, since it may hang.
const LONGEST_WAIT: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Company {
    /// When each that runs or waits came, and whether it is to be alone.
    requests: Mutex<Vec<(Instant, bool)>>,
    ended: Condvar,
    arrivals: AtomicU64,
}

impl Company {
    /// Also returns whether the one request that `work` runs happened to be alone.
    pub fn watch<T>(&self, work: impl FnOnce() -> T) -> (T, bool) {
        let before = self.arrivals.load(SeqCst);
        let was_empty = self.requests.lock().unwrap().is_empty();
        (work(), was_empty && self.arrivals.load(SeqCst) == before + 1)
    }

    pub fn run<T>(&self, is_alone: bool, request: impl FnOnce() -> T) -> T {
        let mut requests = self.requests.lock().unwrap();
        let own = (Instant::now(), is_alone);
        requests.push(own);
        self.arrivals.fetch_add(1, SeqCst);
        while let Some(last) = requests.iter().rfind(|it| it.0 < own.0 && (is_alone || it.1))
            && let Some(wait) = LONGEST_WAIT.checked_sub(last.0.elapsed())
        {
            requests = self.ended.wait_timeout(requests, wait).unwrap().0;
        }
        drop(requests);
        let result = request();
        self.requests.lock().unwrap().retain(|it| *it != own);
        self.ended.notify_all();
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_that_is_to_be_alone_waits_for_another_but_not_for_ever() {
        let (company, began) = (Company::default(), Instant::now());
        assert!(company.run(false, || company.run(true, || began.elapsed())) >= LONGEST_WAIT);
    }
}
