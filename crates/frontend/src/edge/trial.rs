//! Compares two versions on real traffic: what a request carries during a trial, and how it is counted.

use std::cmp::Reverse;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use bytes::Bytes;
use tailcut_bundle::{Bundle, Manifest};
use tailcut_core::frontend::{Cause, Priority, Refusal};
use tailcut_fleet::Served;
use tailcut_fleet::rollout::{Ending, Ticket, Trial};
use tailcut_transport::TIMER_SLACK;
use tailcut_transport::error::{Error, Reason};
use tokio::sync::OwnedSemaphorePermit;

/// Goes with a request that was given its version during a trial. However that request ends, it is
/// counted: one that is dropped before its answer, as when the version turns it away, is a miss.
/// Only one that both versions would have turned away says nothing of the canary.
pub struct TrialEntry {
    /// No version could have answered in its time.
    is_hopeless: bool,
    /// It was turned away as damaged, or as no photo.
    is_bad_input: bool,
    pub trial: Arc<Trial>,
    /// `None` if the request named the new version. Then only the time of its answer is noted.
    count: Option<Arc<Count>>,
    old: Arc<Bundle>,
    pub new: Arc<Bundle>,
    pub mirror_share: f64,
    pub sample: Option<Box<Sample>>,
    /// When it was found to be sound, or later when its rows became queries, and the time that it had then.
    pub sent: Option<(Instant, Duration)>,
    /// Set once its rows have all ended.
    pub ending: Option<Ending>,
}

/// One request's place in a trial's counts. An album's photos share it, as a batch's rows do: they are
/// missed together, so to count each would make one stall look like a bad version.
struct Count {
    trial: Arc<Trial>,
    ticket: Ticket,
    /// The worst so far, after how bad that is.
    ending: Mutex<(Badness, Ending)>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Badness {
    Void,
    /// As in a batch, a bad file does not spoil the photos that were answered.
    BadInput,
    Answered(Reverse<Duration>),
    /// The trial leaves out a miss that had less time than an answer took, which must hide no other.
    Missed(Duration),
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
        let count = || {
            let ticket = trial.open_request(is_canary);
            Arc::new(Count {
                trial: trial.clone(),
                ticket,
                ending: (Badness::Void, Ending::Void).into(),
            })
        };
        Some(Box::new(Self {
            is_hopeless: false,
            is_bad_input: false,
            count: (!is_named).then(count),
            mirror_share: if is_named || trial.is_paused() { 0.0 } else { served.mirror_share },
            trial,
            old: served.default.clone(),
            new,
            sample: None,
            sent: None,
            ending: None,
        }))
    }

    /// The version that it was not given.
    pub fn other_than(&self, bundle: &Bundle) -> &Bundle {
        if bundle.digest() == self.new.digest() { &self.old } else { &self.new }
    }

    /// It has been parsed. From now on a refusal counts against its version, even before dispatch.
    pub fn begin(&mut self, deadline: Instant) {
        self.is_hopeless = deadline <= Instant::now() + TIMER_SLACK;
        if !self.is_hopeless {
            self.note_sent(deadline);
        }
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

    /// For a request that gets this `error` in place of an answer.
    pub fn fail(&mut self, error: &Error) {
        match (self.ending, self.sent, error.reason) {
            (Some(_), ..) => self.spoil(),
            (None, Some((_, allowed)), Reason::Refused(refusal))
                if error.cause != Cause::Client =>
            {
                self.ending = Some(Ending::Missed { refusal, allowed });
            }
            _ => {
                self.is_bad_input = error.reason == Reason::BadInput;
                self.turn_away();
            }
        }
    }

    /// It counts as one that was turned away at once, which a like version would have done too.
    pub fn turn_away(&mut self) {
        self.sent = None;
    }
}

/// For another photo of its album, before any has begun.
impl Clone for TrialEntry {
    fn clone(&self) -> Self {
        let (trial, count) = (self.trial.clone(), self.count.clone());
        Self { trial, count, old: self.old.clone(), new: self.new.clone(), sample: None, ..*self }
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
        match (&self.count, ending) {
            (Some(count), _) => count.add(ending, self.is_bad_input),
            (None, Ending::Answered { took }) => self.trial.note_named_answer(took),
            (None, _) => {}
        }
    }
}

impl Count {
    fn add(&self, ending: Ending, is_bad_input: bool) {
        let badness = match ending {
            Ending::Void => Badness::Void,
            _ if is_bad_input => Badness::BadInput,
            Ending::Answered { took } => Badness::Answered(Reverse(took)),
            Ending::Missed { allowed, .. } => Badness::Missed(allowed),
        };
        let worst = &mut *self.ending.lock().unwrap();
        *worst = std::cmp::max_by_key(*worst, (badness, ending), |it| it.0);
    }
}

impl Drop for Count {
    fn drop(&mut self) {
        self.trial.end_request(self.ticket, self.ending.get_mut().unwrap().1);
    }
}

fn take_the_same_requests(old: &Manifest, new: &Manifest) -> bool {
    old.input == new.input
        && old.output.is_absent() == new.output.is_absent()
        && old.outputs().eq(new.outputs())
}
