//! Compares two versions on real traffic: counts what a canary misses, and mirrors queries.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tailcut_bundle::{Bundle, Manifest};
use tailcut_core::Output;
use tailcut_core::frontend::{Miss, Refusal, Tenant};
use tailcut_fleet::Served;
use tailcut_fleet::rollout::Trial;

use super::Edge;
use super::request::Request;
use crate::catalog::Catalog;
use crate::dispatch::{self, Prediction};

/// Nothing is mirrored for this long after a query was refused as overloaded.
const MIRROR_PAUSE: Duration = Duration::from_secs(1);

type Row = Result<Prediction, Miss>;

/// Goes with a request that was given its version during a trial. However that request ends, it is
/// counted: one that is dropped before its answer, as when the version turns it away, is a miss.
/// Only one that both versions would have turned away says nothing of either.
pub struct Ballot {
    /// Its version has found nothing wrong with the request.
    pub is_valid: bool,
    trial: Arc<Trial>,
    old: Arc<Bundle>,
    new: Arc<Bundle>,
    is_canary: bool,
    mirror_share: f64,
    /// The first refusal among its rows, once they have all ended.
    outcome: Option<Option<Refusal>>,
}

impl Ballot {
    /// There is none if the client chose the version, by its name or by a receipt. That says nothing
    /// of the other version, and would let any tenant have a canary rolled back.
    pub fn for_request(catalog: &Catalog, bundle: &Bundle, version: Option<&str>) -> Option<Self> {
        let served = catalog.on_trial(&bundle.manifest().model).filter(|_| version.is_none())?;
        let Served { default: old, other: Some(new), trial: Some(trial), mirror_share, .. } =
            served
        else {
            return None;
        };
        let is_canary = bundle.digest() == new.digest();
        if mirror_share == 0.0 {
            trial.open_request(is_canary);
        }
        Some(Self { is_valid: false, trial, old, new, is_canary, mirror_share, outcome: None })
    }

    /// For a request that fails though its rows were answered.
    pub fn spoil(&mut self) {
        self.outcome.take_if(|refusal| refusal.is_none());
    }
}

impl Drop for Ballot {
    fn drop(&mut self) {
        if self.mirror_share > 0.0 {
            return;
        }
        if !self.is_valid && take_the_same_requests(self.old.manifest(), self.new.manifest()) {
            self.trial.forget_request(self.is_canary);
        } else {
            let refusal = self.outcome.unwrap_or(Some(Refusal::Unavailable));
            self.trial.count_request(self.is_canary, refusal);
        }
    }
}

fn take_the_same_requests(old: &Manifest, new: &Manifest) -> bool {
    old.input == new.input
        && old.output.is_absent() == new.output.is_absent()
        && old.outputs().eq(new.outputs())
}

impl Edge {
    /// Takes note of how a batch ended that was given `allowed` to run.
    pub(super) fn compare_versions(
        &self,
        ballot: &mut Ballot,
        batch: &Request,
        rows: &[Row],
        allowed: Duration,
    ) {
        ballot.outcome = Some(rows.iter().find_map(|row| Some(row.as_ref().err()?.refusal)));
        let Ballot { new, trial, mirror_share, .. } = &*ballot;
        if *mirror_share > 0.0 && self.has_room_to_mirror(rows) && rand::random_bool(*mirror_share)
        {
            self.mirror(batch, rows, new, trial, Instant::now() + allowed);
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
