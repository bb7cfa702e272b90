//! Between the loss of a model's version and the load of the next, a request can be neither answered
//! nor found to be malformed. That usually takes milliseconds, so it waits.

use std::time::{Duration, Instant};

use tailcut_transport::TIMER_SLACK;
use tokio::time::timeout_at;

use super::{Caller, Edge};

impl Edge {
    /// For at most half of the request's time. `peek` gives its model, and any `timeout` that it names.
    pub(super) async fn wait_for_reload(
        &self,
        caller: &Caller,
        peek: impl FnOnce() -> (String, Option<Duration>),
    ) {
        let reloads = &self.catalog.reloads;
        // A proxy has other frontends to ask.
        if caller.proxy_call.is_some()
            || reloads.borrow().values().all(|it| it.expected_by <= Instant::now())
        {
            return;
        }
        let (model, named) = peek();
        let Some(reload) = reloads.borrow().get(&model).copied() else { return };
        let named = named.into_iter().chain(caller.timeout).min();
        let timeout = named.or(reload.deadline).unwrap_or(self.settings.deadline());
        let until =
            reload.expected_by.min(caller.arrived + (timeout / 2).saturating_sub(TIMER_SLACK));
        if Instant::now() < until {
            let ended =
                async { _ = reloads.subscribe().wait_for(|it| !it.contains_key(&model)).await };
            _ = Box::pin(timeout_at(until.into(), ended)).await;
        }
    }
}
