//! Triton's statistics extension, for the requests that came through this frontend.

use tailcut_bundle::Bundle;

use super::Edge;
use super::unsupported;
use crate::dispatch::{Requests, Usage};
use tailcut_transport::error::Error;
use tailcut_transport::grpc::proto::{
    InferStatistics, ModelStatistics, ModelStatisticsResponse, StatisticDuration,
};

impl Edge {
    /// Of one version, of all of a model's, or of every model's.
    pub(super) fn statistics(
        &self,
        model: Option<&str>,
        version: Option<&str>,
    ) -> Result<ModelStatisticsResponse, Error> {
        if self.access.has_tenants() {
            return Err(unsupported::error(unsupported::STATISTICS));
        }
        if let Some(model) = model {
            self.catalog.resolve(model, version)?;
        }
        let is_asked_for = |bundle: &Bundle| {
            model.is_none_or(|model| model == bundle.manifest().model)
                && version.is_none_or(|version| version == bundle.manifest().version)
        };
        let bundles = self.catalog.all().into_iter().filter(|bundle| is_asked_for(bundle));
        let each = bundles.map(|bundle| describe(&bundle, self.dispatcher.meter.usage(&bundle)));
        Ok(ModelStatisticsResponse { model_stats: each.collect() })
    }
}

fn describe(bundle: &Bundle, usage: Usage) -> ModelStatistics {
    let Usage { rows, answered, refused, last_unix_ms } = usage;
    let timed =
        |Requests { count, total_us }| Some(StatisticDuration { count, ns: 1000 * total_us });
    // A request's rows queue and run on several servers at once, so its time has no such parts.
    let untimed = timed(Requests { total_us: 0, ..answered });
    ModelStatistics {
        name: bundle.manifest().model.clone(),
        version: bundle.manifest().version.clone(),
        last_inference: last_unix_ms,
        inference_count: rows,
        execution_count: rows,
        inference_stats: Some(InferStatistics {
            success: timed(answered),
            fail: timed(refused),
            queue: untimed,
            compute_input: untimed,
            compute_infer: timed(answered),
            compute_output: untimed,
            cache_hit: timed(Requests::default()),
            cache_miss: timed(Requests::default()),
        }),
    }
}
