//! Asks the old version what the canary missed, to tell the canary's faults from its clients'.
//!
//! A client chooses its `timeout`, its inputs and when it hangs up, and can foresee which requests
//! the canary will get. So a miss counts only if the old version would have answered.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::join_all;
use tailcut_bundle::{Bundle, Input};
use tailcut_core::Digest;
use tailcut_core::frontend::{Cause, Miss, Refusal, Tenant};
use tailcut_fleet::rollout::Trial;

use crate::dispatch::{self, Dispatcher};

/// The old version must answer this many times running, or a `timeout` that either version meets
/// only now and then would condemn the canary.
const TRIES: usize = 6;
/// With time for this many runs, a want of room is no excuse.
const AMPLE: f64 = 2.0;
/// For an old version that has had no query here yet, to show how long it takes.
const TO_BE_TIMED: Duration = Duration::from_secs(5);
const ROWS_TO_TIME: usize = 32;
/// Times are alike to within one of this many steps in each doubling.
const STEPS: f64 = 8.0;
/// A canary that meets a `timeout` less often than this may be what keeps the old version from it.
const SELDOM: f64 = 0.1;

/// A request that was sent to the canary, as the old version would be asked it.
#[derive(Clone)]
pub struct Case {
    pub trial: Arc<Trial>,
    pub old: Arc<Bundle>,
    pub rows: Vec<Bytes>,
    pub tenant: Tenant,
    pub allowed: Duration,
    /// Most such requests may be answered by a smaller job, if the model itself is too slow.
    pub may_be_rebuilt: bool,
    /// The old version takes another input than the client's, so the rows are blanks of its own.
    pub is_stand_in: bool,
}

impl Case {
    fn likeness(&self) -> Likeness {
        Likeness {
            old: self.old.digest(),
            tenant: self.tenant,
            may_be_rebuilt: self.may_be_rebuilt,
            doublings_of_rows: self.rows.len().max(1).ilog2(),
            steps_of_time: (STEPS * self.allowed.as_secs_f64().log2()) as i32,
        }
    }

    /// Puts blank rows in the place of the client's. Each is a little different, or it could come
    /// under suspicion itself.
    pub fn disarm(&mut self) {
        let length = self.old.manifest().input.row_bytes();
        for row in &mut self.rows {
            let mut blank = vec![0; length];
            rand::fill(&mut blank[..length.min(3)]);
            *row = blank.into();
        }
    }
}

/// Misses that are alike share one retrial, or a canary that fails would multiply the load.
#[derive(Clone, PartialEq, Eq, Hash)]
struct Likeness {
    old: Digest,
    tenant: Tenant,
    may_be_rebuilt: bool,
    doublings_of_rows: u32,
    steps_of_time: i32,
}

/// With the reason for the refusal.
type Hearing = (Likeness, &'static str);

/// How often each version was in time for requests that are alike, in one trial.
#[derive(Default)]
struct Form {
    trial: Weak<Trial>,
    new_asked: f64,
    new_answered: f64,
    /// Of the retrials' first tries, where it had room.
    old_asked: f64,
    old_answered: f64,
}

impl Form {
    /// Then it is the `timeout` that is seldom met, and the canary has not taken the cores.
    fn is_even(&self) -> bool {
        let share = self.new_answered / self.new_asked.max(1.0);
        let expected = share * self.old_asked;
        share >= SELDOM && self.old_answered <= expected + 3.0 * expected.sqrt() + 1.0
    }
}

#[derive(Clone)]
pub struct Retrials {
    dispatcher: Dispatcher,
    /// For each that is under way, where its misses are to be counted.
    open: Arc<Mutex<HashMap<Hearing, Vec<Arc<Trial>>>>>,
    forms: Arc<Mutex<HashMap<Likeness, Form>>>,
    /// Held while the old version is being timed, which one retrial can do for all.
    timing: Arc<tokio::sync::Mutex<()>>,
    runtime: tokio::runtime::Handle,
}

enum Verdict {
    Counts,
    /// The old version missed it too.
    Excused,
    /// The old version answered and then missed, or it had no room and little time to spare.
    Doubtful,
}

impl Retrials {
    pub fn new(dispatcher: Dispatcher) -> Self {
        let (open, forms, timing) = Default::default();
        Self { dispatcher, open, forms, timing, runtime: tokio::runtime::Handle::current() }
    }

    /// Takes note of whether the canary was in time.
    pub fn note(&self, case: &Case, is_answered: bool) {
        self.with_form(case, |form| {
            form.new_asked += 1.0;
            form.new_answered += f64::from(is_answered);
        });
    }

    fn with_form<T>(&self, case: &Case, work: impl FnOnce(&mut Form) -> T) -> T {
        let (mut forms, trial) = (self.forms.lock().unwrap(), Arc::downgrade(&case.trial));
        let form = forms.entry(case.likeness()).or_default();
        if !form.trial.ptr_eq(&trial) {
            *form = Form { trial, ..Form::default() };
        }
        let result = work(form);
        if forms.len() == forms.capacity() {
            forms.retain(|_, form| form.trial.strong_count() > 0);
        }
        result
    }

    /// The request stays open in its trial until there is a verdict.
    pub fn judge(&self, mut case: Case, refusal: Refusal) {
        let likeness = (case.likeness(), refusal.reason());
        {
            let mut open = self.open.lock().unwrap();
            let alike = open.entry(likeness.clone()).or_default();
            alike.push(case.trial.clone());
            if alike.len() > 1 {
                return;
            }
        }
        let this = self.clone();
        self.runtime.spawn(async move {
            if case.is_stand_in {
                case.disarm();
            }
            let verdict = this.hear(&case, refusal).await;
            for trial in this.open.lock().unwrap().remove(&likeness).unwrap_or_default() {
                match verdict {
                    Verdict::Counts => trial.count_request(true, Some(refusal)),
                    Verdict::Excused => trial.forget_request(true),
                    Verdict::Doubtful => trial.doubt_request(),
                }
            }
        });
    }

    async fn hear(&self, case: &Case, refusal: Refusal) -> Verdict {
        for answered in 0..TRIES {
            let cause = self.ask(case).await;
            // A blank shows how long the old version takes, and nothing of what it would fail on.
            if case.is_stand_in && cause == Some(Cause::Input) {
                return Verdict::Counts;
            }
            // A model that fails on an input does so every time.
            if refusal == Refusal::ModelFailed {
                return if cause == Some(Cause::Input) {
                    Verdict::Excused
                } else {
                    Verdict::Counts
                };
            }
            let had_room = answered == 0 && matches!(cause, None | Some(Cause::SlowModel));
            let is_even = had_room
                && self.with_form(case, |form| {
                    form.old_asked += 1.0;
                    form.old_answered += f64::from(cause.is_none());
                    form.is_even()
                });
            // It may be the canary that has filled the servers, or ended them, or taken their cores.
            let is_hindered = match cause {
                None => continue,
                Some(Cause::NoRoom | Cause::ServerQueue | Cause::StalledServer) => true,
                Some(Cause::SlowModel) => answered == 0 && self.ask(case).await.is_some(),
                Some(_) => false,
            };
            let runs = if is_hindered { self.runs_allowed(case).await } else { 0.0 };
            if runs >= AMPLE {
                break;
            }
            let is_excused = answered == 0 && (runs < 1.0 || is_even);
            return if is_excused { Verdict::Excused } else { Verdict::Doubtful };
        }
        Verdict::Counts
    }

    /// How many times over the old version could have run its rows, at the best pace that it has had.
    async fn runs_allowed(&self, case: &Case) -> f64 {
        let least = async || self.dispatcher.best_guess_of_times(case.old.digest()).await;
        let _turn = self.timing.lock().await;
        if least().await.is_none() {
            let rows = vec![case.rows[0].clone(); ROWS_TO_TIME];
            let mut blanks = Case { rows, allowed: TO_BE_TIMED, ..case.clone() };
            blanks.disarm();
            self.ask(&blanks).await;
        }
        let each = least().await.map(|it| if case.may_be_rebuilt { it.any } else { it.exact });
        each.map_or(AMPLE, |each| case.allowed.div_duration_f64(each) / case.rows.len() as f64)
    }

    /// Why the old version missed it, if it did.
    async fn ask(&self, case: &Case) -> Option<Cause> {
        let deadline = Instant::now() + case.allowed;
        let submit = |(data, row): (&Bytes, _)| {
            self.dispatcher.submit(dispatch::Request {
                bundle: case.old.clone(),
                input: Input::new(data.clone(), None, row),
                opens_batch: (row == 0).then_some(case.rows.len()),
                tenant: case.tenant,
                deadline,
                delay: None,
                // So it joins no group, where it could spoil a client's reconstruction.
                exact_only: true,
                min_confidence: 0.0,
                most_rebuilt: 0.0,
                trace_parent: None,
                tracking: None,
            })
        };
        let rows = join_all(Vec::from_iter(case.rows.iter().zip(0..).map(submit))).await;
        rows.into_iter().find_map(Result::err).map(|Miss { cause, .. }| cause)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_old_versions_slowness_excuses_only_a_canary_that_does_as_well() {
        let is_even = |new_answered, old_answered| {
            let (new_asked, old_asked, trial) = (200.0, 100.0, Weak::new());
            Form { trial, new_asked, new_answered, old_asked, old_answered }.is_even()
        };
        assert!(is_even(54.0, 35.0));
        assert!(!is_even(54.0, 60.0));
        assert!(!is_even(2.0, 0.0), "it may have left the old version no cores");
    }
}
