//! Runs jobs together that happen to be ready together. They share one call to the model, one look
//! at the sockets and one write to each frontend. No job ever waits for a batch to fill.

use std::time::{Duration, Instant};

use tailcut_bundle::{Bundle, Runtime};
use tailcut_core::Role;

use crate::probes::stripes;

/// Beyond this a row gets no cheaper.
const MOST_ROWS: usize = 8;

/// The largest batch that takes less than `limit`, and gives each row the very bits that it gets
/// alone. Only the graph can show that rows do not affect each other. The probes find the rest: a
/// model that takes one row only, and kernels that round a batch differently.
pub fn most_rows(runtime: &mut Runtime, bundle: &Bundle, role: Role, limit: Duration) -> usize {
    if let Some(why) = &bundle.graph(role).mixes_rows {
        tracing::debug!(bundle = %bundle.dir().display(), ?role, "rows run alone: {why}");
        return 1;
    }
    let probes = Vec::from_iter((0..MOST_ROWS).map(|index| stripes(bundle, role, index)));
    let probes: Vec<&[u8]> = probes.iter().map(Vec::as_slice).collect();
    let alone = probes.iter().map(|probe| runtime.run(role, probe));
    let Ok(alone) = alone.collect::<Result<Vec<_>, _>>() else { return 1 };
    // The first two runs of each size also plan and allocate its memory.
    let is_fit = |&rows: &usize| {
        let expected = &alone[..rows];
        let mut fastest = Duration::MAX;
        let agrees = (0..3).all(|_| {
            let start = Instant::now();
            let outputs = runtime.run_batch(role, &probes[..rows]);
            fastest = fastest.min(start.elapsed());
            outputs.is_ok_and(|outputs| outputs == expected)
        });
        agrees && fastest < limit
    };
    (2..=MOST_ROWS).take_while(is_fit).last().unwrap_or(1)
}
