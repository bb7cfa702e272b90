//! Compares two versions on real traffic: counts what a canary misses, and mirrors queries.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tailcut_bundle::Bundle;
use tailcut_core::Output;
use tailcut_core::frontend::{Miss, Refusal, Tenant};
use tailcut_fleet::Served;
use tailcut_fleet::rollout::Trial;

use super::Edge;
use super::request::Request;
use crate::dispatch::{self, Prediction};

/// Nothing is mirrored for this long after a query was refused as overloaded.
const MIRROR_PAUSE: Duration = Duration::from_secs(1);

type Row = Result<Prediction, Miss>;

impl Edge {
    /// Takes note of how a batch ended that was given `allowed` to run. One that pinned a version
    /// says nothing of the other, and would let any tenant have a canary rolled back.
    pub(super) fn compare_versions(&self, batch: &Request, rows: &[Row], allowed: Duration) {
        let Request { bundle, options, .. } = batch;
        let served = self.catalog.on_trial(&bundle.manifest().model).filter(|_| !options.pinned);
        let Some(Served { other: Some(new), trial: Some(trial), mirror_share, .. }) = served else {
            return;
        };
        if mirror_share == 0.0 {
            let refusal = rows.iter().find_map(|row| Some(row.as_ref().err()?.refusal));
            trial.count_request(bundle.digest() == new.digest(), refusal);
        } else if self.has_room_to_mirror(rows) && rand::random_bool(mirror_share.min(1.0)) {
            self.mirror(batch, rows, &new, &trial, Instant::now() + allowed);
        }
    }

    fn has_room_to_mirror(&self, rows: &[Row]) -> bool {
        let mut overloaded_at = self.overloaded_at.lock().unwrap();
        if rows.iter().any(|row| matches!(row, Err(Miss { refusal: Refusal::Overloaded, .. }))) {
            *overloaded_at = Some(Instant::now());
        }
        overloaded_at.is_none_or(|then| then.elapsed() >= MIRROR_PAUSE)
    }

    /// The copies leave only now that the client has its answer, so they never delay it. They are
    /// exact on both sides, or the decoder's mistakes would pass for the new version's.
    fn mirror(
        &self,
        batch: &Request,
        rows: &[Row],
        new: &Arc<Bundle>,
        trial: &Arc<Trial>,
        by: Instant,
    ) {
        for (input, row) in batch.inputs().zip(rows) {
            let Ok(Prediction { scores: served, reconstructed: None }) = row else { continue };
            let copy = self.dispatcher.submit(dispatch::Request {
                bundle: new.clone(),
                input,
                tenant: Tenant::default(),
                deadline: by,
                delay: None,
                exact_only: true,
                min_confidence: 0.0,
                most_rebuilt: 0.0,
                trace_parent: None,
                tracking: None,
                opens_batch: None,
            });
            let (old, served) = (batch.bundle.clone(), served.clone());
            let (new, trial) = (new.clone(), trial.clone());
            tokio::spawn(async move {
                let copy = copy.await.map_err(|miss| miss.refusal);
                trial.count_mirrored(copy.map(|copy| agree((&old, &served), (&new, &copy.scores))));
            });
        }
    }
}

/// The same label or set of tags. Without scores, as for an embedding, only the same output will do.
fn agree((old, first): (&Bundle, &Output), (new, second): (&Bundle, &Output)) -> bool {
    let (old, new) = (&old.manifest().output, &new.manifest().output);
    if old.is_absent() || new.is_absent() {
        first == second
    } else {
        old.answer(first) == new.answer(second)
    }
}
