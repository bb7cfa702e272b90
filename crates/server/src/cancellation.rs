//! How the serving loop stops an inference that nobody wants any more.

use std::sync::{Arc, Mutex};

use tailcut_runtime::Interrupter;

/// Each inference has its own, so one that comes late cannot stop the lane's next job.
#[derive(Clone, Default)]
pub struct Cancellation(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    is_cancelled: bool,
    running: Option<Interrupter>,
}

impl Cancellation {
    pub fn cancel(&self) {
        let state = &mut *self.0.lock().unwrap();
        state.is_cancelled = true;
        state.running.iter().for_each(Interrupter::interrupt);
    }

    /// `None` if it was cancelled before `inference` ended.
    pub fn over<T>(&self, interrupter: Interrupter, inference: impl FnOnce() -> T) -> Option<T> {
        match &mut *self.0.lock().unwrap() {
            State { is_cancelled: true, .. } => return None,
            state => state.running = Some(interrupter.clone()),
        }
        let result = inference();
        let state = &mut *self.0.lock().unwrap();
        state.running = None;
        if state.is_cancelled {
            interrupter.reset();
            return None;
        }
        Some(result)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tailcut_bundle::Bundle;
    use tailcut_core::Role;
    use tailcut_runtime::{Device, Runtime};

    use super::*;

    #[test]
    fn it_stops_its_own_run_and_no_later_one() {
        let bundle = Bundle::open(concat!(env!("CARGO_MANIFEST_DIR"), "/../../demo/bundles/1"));
        let (bundle, limit) = (bundle.unwrap(), Duration::from_secs(60));
        let mut runtime = Runtime::load_on(&bundle, Device::ONE_CORE, limit).unwrap();
        let (input, interrupter) =
            (vec![1; bundle.input_bytes(Role::Model)], runtime.interrupter());
        let mut run = || runtime.run(Role::Model, &input).ok();
        let [ended, stopped, next] = <[Cancellation; 3]>::default();

        let right = ended.over(interrupter.clone(), &mut run).flatten().unwrap();
        let cancel_and_run = || {
            stopped.cancel();
            assert_eq!(run(), None);
        };
        assert_eq!(stopped.over(interrupter.clone(), cancel_and_run), None);
        let cancel_the_others = || {
            ended.cancel();
            stopped.cancel();
            run()
        };
        assert_eq!(next.over(interrupter, cancel_the_others), Some(Some(right)));
    }
}
