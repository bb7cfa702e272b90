//! Compares two versions on real traffic: counts what a canary misses, and draws requests for the mirror.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tailcut_bundle::{Bundle, Manifest};
use tailcut_core::frontend::{Miss, Refusal};
use tailcut_fleet::Served;
use tailcut_fleet::rollout::{Ending, Ticket, Trial};

use super::Edge;
use super::mirror::Sample;
use super::request::Request;
use crate::dispatch::Prediction;

type Row = Result<Prediction, Miss>;

/// Goes with a request that was given its version during a trial. However that request ends, it is
/// counted: one that is dropped before its answer, as when the version turns it away, is a miss.
/// Only one that both versions would have turned away says nothing of the canary.
pub struct TrialEntry {
    /// No version could have answered in its time.
    pub is_hopeless: bool,
    trial: Arc<Trial>,
    /// `None` if the request named the new version. Then only the time of its answer is noted.
    ticket: Option<Ticket>,
    old: Arc<Bundle>,
    new: Arc<Bundle>,
    mirror_share: f64,
    sample: Option<Box<Sample>>,
    /// When its rows became queries, and the time that they had.
    sent: Option<(Instant, Duration)>,
    /// Set once its rows have all ended.
    ending: Option<Ending>,
}

impl TrialEntry {
    pub fn new(served: &Served, bundle: &Bundle, is_named: bool) -> Option<Box<Self>> {
        let (trial, new) = served.trial.clone().zip(served.other.clone())?;
        let is_canary = bundle.digest() == new.digest();
        if is_named && !is_canary {
            return None;
        }
        Some(Box::new(Self {
            is_hopeless: false,
            ticket: (!is_named).then(|| trial.open_request(is_canary)),
            mirror_share: if is_named || trial.is_paused() { 0.0 } else { served.mirror_share },
            trial,
            old: served.default.clone(),
            new,
            sample: None,
            sent: None,
            ending: None,
        }))
    }

    /// Its rows are about to become queries, which are `due` then.
    pub fn note_sent(&mut self, due: Instant) {
        let now = Instant::now();
        self.sent = Some((now, due - now));
    }

    /// For a request that fails though its rows were answered.
    pub fn spoil(&mut self) {
        if let (Some(Ending::Answered { .. }), Some((_, allowed))) = (self.ending, self.sent) {
            self.ending = Some(Ending::Missed { refusal: Refusal::Deadline, allowed });
        }
    }

    /// For a request whose outputs found no room. It counts as one that was turned away at once.
    pub fn turn_away(&mut self) {
        self.sent = None;
    }
}

impl Drop for TrialEntry {
    fn drop(&mut self) {
        let missed = |allowed| Ending::Missed { refusal: Refusal::Unavailable, allowed };
        let is_alike = || take_the_same_requests(self.old.manifest(), self.new.manifest());
        let ending = match (self.ending, self.sent) {
            (Some(ending), _) => ending,
            // Its client did not wait for the end.
            (None, Some((at, allowed))) => missed(allowed.min(at.elapsed())),
            (None, None) if self.is_hopeless || is_alike() => Ending::Void,
            (None, None) => missed(Duration::MAX),
        };
        match (self.ticket, ending) {
            (Some(ticket), _) => self.trial.end_request(ticket, ending),
            (None, Ending::Answered { took }) => self.trial.note_named_answer(took),
            (None, _) => {}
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

    /// Takes note of how a batch ended that was given `allowed` to run.
    pub(super) fn compare_versions(
        &self,
        on_trial: &mut TrialEntry,
        batch: &Request,
        rows: &[Row],
        allowed: Duration,
    ) {
        let refusal = rows.iter().find_map(|row| Some(row.as_ref().err()?.refusal));
        on_trial.ending = on_trial.sent.map(|(at, allowed)| match refusal {
            Some(refusal) => Ending::Missed { refusal, allowed },
            None => Ending::Answered { took: at.elapsed() },
        });
        if on_trial.mirror_share > 0.0 {
            self.mirror.note(rows);
        }
        if let Some(sample) = on_trial.sample.take() {
            self.mirror.compare(*sample, &batch.rows, rows, allowed);
        }
    }
}
