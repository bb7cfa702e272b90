//! What became of each query, as a row of a table for other programs to read.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::{Serialize, Serializer};
use tailcut_core::frontend::Cause;
use tailcut_workload::Ending;

use super::Query;
use crate::record::QueryId;

#[derive(Serialize)]
pub struct Outcome {
    #[serde(serialize_with = "as_sent")]
    id: QueryId,
    /// From the start of the warm-up.
    due_us: u128,
    /// This and the latency count from when it was due.
    sent_us: u128,
    latency_us: Option<u128>,
    ending: &'static str,
    /// Only a miss has one.
    cause: Option<&'static str>,
}

fn as_sent<S: Serializer>(id: &QueryId, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_str(id)
}

impl Outcome {
    pub(super) fn new(
        query: &Query,
        latency: Duration,
        deadline: Duration,
        ending: Ending,
        cause: Cause,
    ) -> Self {
        let (name, is_miss) = match ending {
            Ending::Broken => ("broken", true),
            _ if latency > deadline => ("late", true),
            Ending::Unanswered => ("late", true),
            Ending::Refused => ("refused", true),
            Ending::Exact { .. } => ("exact", false),
            Ending::Reconstructed { .. } => ("reconstructed", false),
        };
        Self {
            id: query.id,
            due_us: query.due.as_micros(),
            sent_us: query.sent.saturating_sub(query.due).as_micros(),
            latency_us: (ending != Ending::Unanswered).then_some(latency.as_micros()),
            ending: name,
            cause: is_miss.then(|| cause.name()),
        }
    }

    pub fn write_csv(all: &[Self], path: &Path) -> Result<()> {
        let write = || -> Result<()> {
            let mut file = csv::Writer::from_path(path)?;
            all.iter().try_for_each(|outcome| file.serialize(outcome))?;
            Ok(file.flush()?)
        };
        write().with_context(|| format!("cannot write `{}`", path.display()))
    }
}
