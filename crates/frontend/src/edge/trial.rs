//! Compares two versions on real traffic: what a request carries during a trial, and how it is counted.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use tailcut_bundle::{Bundle, Manifest};
use tailcut_core::frontend::{Priority, Refusal};
use tailcut_fleet::Served;
use tailcut_fleet::rollout::{Ending, Ticket, Trial};
use tokio::sync::OwnedSemaphorePermit;

/// Goes with a request that was given its version during a trial. However that request ends, it is
/// counted: one that is dropped before its answer, as when the version turns it away, is a miss.
/// Only one that both versions would have turned away says nothing of the canary.
pub struct TrialEntry {
    /// No version could have answered in its time.
    pub is_hopeless: bool,
    pub trial: Arc<Trial>,
    /// `None` if the request named the new version. Then only the time of its answer is noted.
    ticket: Option<Ticket>,
    old: Arc<Bundle>,
    pub new: Arc<Bundle>,
    pub mirror_share: f64,
    pub sample: Option<Box<Sample>>,
    /// When its rows became queries, and the time that they had.
    pub sent: Option<(Instant, Duration)>,
    /// Set once its rows have all ended.
    pub ending: Option<Ending>,
}

/// A request that has been drawn for mirroring.
pub struct Sample {
    pub old: Arc<Bundle>,
    pub new: Arc<Bundle>,
    pub trial: Arc<Trial>,
    pub id: Option<Arc<str>>,
    pub priority: Priority,
    /// `None` if both versions take the same rows.
    pub originals: Option<Originals>,
}

/// A request's rows, before any photo among them was decoded.
pub struct Originals {
    pub rows: Vec<Bytes>,
    pub is_photos: bool,
    pub _places: OwnedSemaphorePermit,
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
