//! Turns a batch into queries, and their outcomes into a reply. All transports come through here.

use std::time::{Duration, Instant};

use tailcut_bundle::{Bundle, Input};
use tailcut_core::frontend::{Cause, Miss};
use tailcut_fleet::Defaults;

use super::batch::Batch;
use super::question::Question;
use super::reply::Reply;
use super::selection::reserve;
use super::workers::{TIMER_SLACK, Work};
use super::{Caller, Edge};
use crate::dispatch::{Prediction, Request};
use tailcut_transport::error::Error;

/// A response that takes longer than this to write is large work.
const SMALL_WRITING: Duration = Duration::from_millis(5);

impl Edge {
    /// Gives the response that `write` makes of the reply, on a worker if that takes long.
    pub(super) async fn infer<T: Send + 'static>(
        &self,
        batch: Batch,
        caller: &Caller,
        write: impl FnOnce(Reply) -> T + Send + 'static,
    ) -> Result<T, Error> {
        let Question { bundle, options, selection, .. } = &batch.question;
        caller.entry.is_for(bundle, batch.rows());
        let lease = reserve(self.memory_of(caller.tenant), bundle.manifest(), batch.rows())?;
        let deadline = self.deadline(bundle, caller.arrived, options.timeout);
        let writing = selection.time_to_write(bundle.manifest(), batch.rows());
        let due = deadline - writing.map_or(Duration::ZERO, |writing| writing + TIMER_SLACK);
        caller.shed(deadline)?;
        if due <= Instant::now() {
            // If nothing has held it up, its deadline is too short for any model.
            let cause = caller.delay(deadline).map_or(Cause::SlowModel, |delay| delay.cause);
            return Err(Error::too_late("read").because(cause));
        }
        caller.proxy_call.as_ref().inspect(|proxy_call| proxy_call.set_deadline(deadline));
        let rows = self.ask(&batch, caller, due).await;
        self.compare_versions(&batch, &rows, due - caller.arrived);
        let explain = |error| self.access.explain(caller.tenant, error);
        let Some(writing) = writing.filter(|_| rows.iter().any(Result::is_ok)) else {
            caller.entry.end(&rows, caller.arrived.elapsed());
            return Reply::new(batch.question, rows, lease).map(write).map_err(explain);
        };

        let answered = rows.clone();
        let work = if writing <= SMALL_WRITING { Work::Tensor } else { Work::LargeTensor };
        let job = move || Ok(Reply::new(batch.question, answered, lease).map(write));
        match Box::pin(self.workers.run(work, caller.tenant, deadline, job)).await {
            // We may have been paused since the worker finished.
            Ok(response) if Instant::now() < deadline => {
                caller.entry.end(&rows, caller.arrived.elapsed());
                response.map_err(explain)
            }
            _ => Err(Error::too_late("answered in JSON, which is slower than binary")
                .because(Cause::Decoding)),
        }
    }

    async fn ask(
        &self,
        batch: &Batch,
        caller: &Caller,
        deadline: Instant,
    ) -> Vec<Result<Prediction, Miss>> {
        let Question { bundle, options, .. } = &batch.question;
        let (defaults, delay) = (self.defaults(bundle), caller.delay(deadline));
        let submit = |input: Input| {
            self.dispatcher.submit(Request {
                bundle: bundle.clone(),
                tracking: caller
                    .proxy_call
                    .as_ref()
                    .map(|it| it.track(bundle, caller.tenant, &input)),
                opens_batch: (input.row == 0).then(|| batch.rows()),
                input,
                tenant: caller.tenant,
                deadline,
                delay,
                exact_only: options.exact_only,
                min_confidence: options.min_confidence.unwrap_or(defaults.min_confidence),
                most_rebuilt: defaults.most_rebuilt(),
                trace_parent: options.trace_parent,
            })
        };
        // Every row is queued before the first is awaited.
        let pending: Vec<_> = batch.inputs().map(submit).collect();
        let mut rows = Vec::with_capacity(pending.len());
        for row in pending {
            rows.push(row.await);
        }
        rows
    }

    /// When a batch is due that came at `arrived`.
    pub(super) fn deadline(
        &self,
        bundle: &Bundle,
        arrived: Instant,
        timeout: Option<Duration>,
    ) -> Instant {
        let timeout = timeout.or_else(|| self.defaults(bundle).deadline());
        arrived + timeout.unwrap_or_else(|| self.settings.deadline())
    }

    pub(super) fn defaults(&self, bundle: &Bundle) -> Defaults {
        self.catalog.defaults_of(&bundle.manifest().model)
    }

    /// Parses here if that is no `work` to speak of, since a worker is two thread switches away.
    /// The request's `timeout` is in the very body that waits to be parsed, so `peek` must find it,
    /// or else its model's default.
    pub(super) async fn parse<T: Send + 'static>(
        &self,
        work: Option<Work>,
        caller: &Caller,
        peek: impl FnOnce() -> Option<Duration>,
        job: impl FnOnce() -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        let Some(work) = work else { return job() };
        // It may be a photo, whose deadline is the later one.
        let mut deadline = caller.uploaded + peek().unwrap_or_else(|| self.settings.deadline());
        // One that is too late already is still worth a few milliseconds, to count its rows.
        if work == Work::Tensor && deadline <= Instant::now() + TIMER_SLACK {
            deadline += self.settings.limits.read_timeout();
        }
        Box::pin(self.workers.run(work, caller.tenant, deadline, job)).await
    }
}
