//! Turns a batch into queries, and their outcomes into a reply. All transports come through here.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tailcut_bundle::Bundle;
use tailcut_core::frontend::{Refusal, Tenant};

use super::Edge;
use super::batch::Batch;
use super::error::{Error, Reason};
use super::reply::Reply;
use crate::dispatch::Request;

impl Edge {
    pub(super) async fn infer(
        &self,
        batch: Batch,
        tenant: Tenant,
        arrived: Instant,
        deadline: Instant,
    ) -> Result<Reply, Error> {
        if deadline <= Instant::now() {
            return Err(self.too_late(&batch.bundle, batch.rows(), arrived, "read"));
        }
        // Every row is queued before the first is awaited.
        let submit = |input| {
            self.dispatcher.submit(Request {
                bundle: batch.bundle.clone(),
                input,
                tenant,
                deadline,
                exact_only: batch.options.exact_only,
                min_confidence: batch.options.min_confidence,
                trace_parent: batch.options.trace_parent,
            })
        };
        let pending: Vec<_> = batch.inputs().map(submit).collect();
        let mut rows = Vec::with_capacity(pending.len());
        for row in pending {
            rows.push(row.await);
        }
        self.dispatcher.meter.count(&batch.bundle, &rows, arrived.elapsed());
        Reply::new(batch, rows)
    }

    /// Refuses rows that ran out of time before they became queries.
    pub(super) fn too_late(
        &self,
        bundle: &Arc<Bundle>,
        rows: usize,
        arrived: Instant,
        being: &str,
    ) -> Error {
        self.dispatcher.meter.count(bundle, &vec![Err(Refusal::Deadline); rows], arrived.elapsed());
        let advice = format!(
            "the deadline passed while the request was being {being}; allow a longer `timeout` \
             (it is in microseconds), or send less"
        );
        Error::new(Reason::Refused(Refusal::Deadline), advice)
    }

    /// When a batch is due whose head came at `arrived`.
    pub(super) fn deadline(&self, arrived: Instant, timeout: Option<Duration>) -> Instant {
        arrived + timeout.unwrap_or_else(|| self.settings.deadline())
    }

    /// Does `job` here if it is light, since a worker is two thread switches away.
    pub(super) async fn offload_if<T: Send + 'static>(
        &self,
        heavy: bool,
        job: impl FnOnce() -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        if !heavy {
            return job();
        }
        // A request's own `timeout` is not known until it has been parsed.
        let start_by = Instant::now() + self.settings.deadline();
        Box::pin(self.tensor_workers.run(start_by, job)).await
    }
}
