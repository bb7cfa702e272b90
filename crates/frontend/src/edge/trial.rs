//! Compares two versions on real traffic: counts what a canary misses, and draws requests for the mirror.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tailcut_bundle::{Bundle, Manifest};
use tailcut_core::frontend::{Cause, Miss, Refusal, Tenant};
use tailcut_fleet::Served;
use tailcut_fleet::rollout::Trial;

use super::Edge;
use super::mirror::Sample;
use super::request::Request;
use super::retrial::{Case, Retrials};
use crate::dispatch::Prediction;

type Row = Result<Prediction, Miss>;

/// Goes with a request that was given its version during a trial. However that request ends, it is
/// counted: one that is dropped before its answer, as when the version turns it away, is a miss.
/// Only one that both versions would have missed says nothing of the canary.
pub struct TrialEntry {
    /// No version could have answered in its time.
    pub is_hopeless: bool,
    trial: Arc<Trial>,
    old: Arc<Bundle>,
    new: Arc<Bundle>,
    is_canary: bool,
    mirror_share: f64,
    sample: Option<Box<Sample>>,
    /// Its rows have become queries.
    is_sent: bool,
    /// Only a canary's request has one, unless a miss would count whatever the old version did.
    retry: Option<Retry>,
    /// The first refusal among its rows, once they have all ended.
    outcome: Option<Option<Refusal>>,
}

/// What it takes to ask the old version the same.
struct Retry {
    retrials: Retrials,
    case: Case,
    sent_at: Instant,
}

impl TrialEntry {
    pub fn new(served: &Served, bundle: &Bundle) -> Option<Box<Self>> {
        let Served { default: old, other: Some(new), trial: Some(trial), mirror_share, .. } =
            served.clone()
        else {
            return None;
        };
        let is_canary = bundle.digest() == new.digest();
        if mirror_share == 0.0 {
            trial.open_request(is_canary);
        }
        let (is_hopeless, is_sent, retry, outcome) = Default::default();
        Some(Box::new(Self {
            is_hopeless,
            trial,
            old,
            new,
            is_canary,
            mirror_share,
            sample: None,
            is_sent,
            retry,
            outcome,
        }))
    }

    /// For a request that fails though its rows were answered.
    pub fn spoil(&mut self) {
        if self.outcome == Some(None) {
            self.outcome = Some(Some(Refusal::Deadline));
        }
    }

    /// For a request whose outputs found no room. It counts as one that was turned away at once.
    pub fn turn_away(&mut self) {
        (self.is_sent, self.retry) = (false, None);
    }

    /// As [`spoil`](Self::spoil), if its response took too long to write, which other outputs may be the cause of.
    pub fn spoil_by_writing(&mut self) {
        self.spoil();
        self.retry.take_if(|_| !take_the_same_requests(self.old.manifest(), self.new.manifest()));
    }
}

impl Drop for TrialEntry {
    fn drop(&mut self) {
        if self.mirror_share > 0.0 {
            return;
        }
        let refusal = self.outcome.unwrap_or(Some(Refusal::Unavailable));
        let is_alike = || take_the_same_requests(self.old.manifest(), self.new.manifest());
        if !self.is_sent && (self.is_hopeless || is_alike()) {
            self.trial.forget_request(self.is_canary);
        } else if let Some((Retry { retrials, mut case, sent_at }, refusal)) =
            self.retry.take().zip(refusal)
        {
            // Its client did not wait for the end.
            if self.outcome.is_none() {
                case.allowed = case.allowed.min(sent_at.elapsed());
            }
            retrials.judge(case, refusal);
        } else {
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
    /// Decides whether to mirror a request, while it still has its client's photos.
    pub(super) fn draw_for_mirror(&self, request: &mut Request) {
        let Some(mut on_trial) = request.target.on_trial.take() else { return };
        if rand::random_bool(on_trial.mirror_share) {
            let sample = self.mirror.sample(request, on_trial.new.clone(), on_trial.trial.clone());
            on_trial.sample = sample.map(Box::new);
        }
        request.target.on_trial = Some(on_trial);
    }

    /// Takes note of a batch whose rows are about to become queries.
    pub(super) fn note_sent(
        &self,
        on_trial: &mut TrialEntry,
        batch: &Request,
        tenant: Tenant,
        due: Instant,
    ) {
        on_trial.is_sent = true;
        if on_trial.is_canary {
            let (defaults, sent_at) = (batch.target.defaults, Instant::now());
            let case = Case {
                trial: on_trial.trial.clone(),
                old: on_trial.old.clone(),
                new: on_trial.new.clone(),
                rows: batch.rows.clone(),
                tenant,
                priority: batch.options.priority,
                allowed: due - sent_at,
                may_be_rebuilt: !batch.options.exact_only && defaults.most_rebuilt() > 0.5,
                is_stand_in: on_trial.old.manifest().input != on_trial.new.manifest().input,
            };
            on_trial.retry = Some(Retry { retrials: self.retrials.clone(), case, sent_at });
        }
    }

    /// Takes note of how a batch ended that was given `allowed` to run.
    pub(super) fn compare_versions(
        &self,
        on_trial: &mut TrialEntry,
        batch: &Request,
        rows: &[Row],
        allowed: Duration,
    ) {
        on_trial.outcome = Some(rows.iter().find_map(|row| Some(row.as_ref().err()?.refusal)));
        // If the answer is late all the same, that is the canary's doing only if the old version is
        // clearly quicker. It may have waited behind another, or for its client.
        if let (Some(retry), Some(None)) = (&mut on_trial.retry, on_trial.outcome) {
            retry.case.allowed = retry.sent_at.elapsed() * 2 / 3;
        }
        // An input that may have cost servers is given no more of them.
        let may_be_harmful = |miss: &Miss| {
            miss.refusal == Refusal::Quarantined || miss.cause == Cause::StalledServer
        };
        if rows.iter().any(|row| row.as_ref().is_err_and(may_be_harmful)) {
            on_trial.retry.iter_mut().for_each(|retry| retry.case.disarm());
        }
        if on_trial.mirror_share > 0.0 {
            self.mirror.note(rows);
        }
        if let Some(sample) = on_trial.sample.take() {
            self.mirror.compare(*sample, &batch.rows, rows, allowed);
        }
    }
}
