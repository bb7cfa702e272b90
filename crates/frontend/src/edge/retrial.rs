//! Asks the old version what the canary missed, to tell the canary's faults from its clients'.
//!
//! A client chooses its `timeout`, its inputs and when it hangs up, and can foresee which requests
//! the canary will get. So a miss counts only if the old version would have answered.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::join_all;
use tailcut_bundle::{Bundle, Input};
use tailcut_core::frontend::{Cause, MeanRun, Miss, Priority, Refusal, Tenant};
use tailcut_core::{Code, Digest};
use tailcut_fleet::rollout::Trial;

use crate::dispatch::Dispatcher;

/// The old version must answer this many times running, or a `timeout` that either version meets
/// only now and then would condemn the canary.
const TRIES: usize = 6;
/// With time for this many runs, a want of room is no excuse.
const AMPLE: f64 = 2.0;
/// No job ends in this share of the model's usual time.
const HOPELESS: f64 = 1.0 / 3.0;
/// For an old version that has had no query here yet, to show how long it takes.
const TO_BE_TIMED: Duration = Duration::from_secs(5);
/// An input that the canary's servers have not answered this long after its miss may have hung them.
const TO_BE_CLEARED: Duration = Duration::from_secs(2);
/// Waits are counted in looks, so that a pause of ours does not end them.
const LOOK_EVERY: Duration = Duration::from_millis(10);
const ROWS_TO_TIME: usize = 32;
/// The canary costs the servers no more than the old version, if its mean time is within this factor.
const AS_COSTLY: f64 = 1.1;
/// It may be above that by chance, by so many standard errors.
const BY_CHANCE: f64 = 3.0;
/// If the canary has always been this much slower, the old version's times may be out of date.
const NEVER_AS_QUICK: f64 = 1.25;
/// So many blanks time it again. The second lot goes only if the first has raised its mean by [`RISE`].
const ROWS_TO_RETIME: [usize; 2] = [8, 56];
const RISE: f64 = 1.02;
const RETIME_EVERY: Duration = Duration::from_secs(60);
/// Fewer runs of the old version, of which the first may be cold, could pass for a slow one's.
const RUNS_TO_COMPARE: usize = 16;
/// Times are alike to within one of this many steps in each doubling.
const STEPS: f64 = 8.0;

/// A request that was sent to the canary, as the old version would be asked it.
#[derive(Clone)]
pub struct Case {
    pub trial: Arc<Trial>,
    pub old: Arc<Bundle>,
    pub new: Arc<Bundle>,
    pub rows: Vec<Bytes>,
    pub tenant: Tenant,
    pub priority: Priority,
    pub allowed: Duration,
    /// Most such requests may be answered by a smaller job, if the model itself is too slow.
    pub may_be_rebuilt: bool,
    /// The old version takes another input than the client's, so the rows are blanks of its own.
    pub is_stand_in: bool,
}

impl Case {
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
    refusal: &'static str,
    may_be_rebuilt: bool,
    doublings_of_rows: u32,
    steps_of_time: i32,
}

#[derive(Clone)]
pub struct Retrials {
    dispatcher: Dispatcher,
    /// For each that is under way, where its misses are to be counted.
    open: Arc<Mutex<HashMap<Likeness, Vec<Arc<Trial>>>>>,
    /// Held while the old version is being timed, which one retrial can do for all. It has when
    /// each was last timed again.
    timing: Arc<tokio::sync::Mutex<HashMap<Digest, Instant>>>,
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
        let (open, timing) = Default::default();
        Self { dispatcher, open, timing, runtime: tokio::runtime::Handle::current() }
    }

    /// The request stays open in its trial until there is a verdict.
    pub fn judge(&self, mut case: Case, refusal: Refusal) {
        let likeness = Likeness {
            old: case.old.digest(),
            tenant: case.tenant,
            refusal: refusal.reason(),
            may_be_rebuilt: case.may_be_rebuilt,
            doublings_of_rows: case.rows.len().max(1).ilog2(),
            steps_of_time: (STEPS * case.allowed.as_secs_f64().log2()) as i32,
        };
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
            // Larger inputs take more of the network, which no run's time shows.
            let [old, new] = [&case.old, &case.new].map(|it| it.manifest().input.row_bytes());
            let is_harmless = new <= old && this.turns_out_harmless(&case).await;
            if !is_harmless || case.is_stand_in {
                case.disarm();
            }
            let verdict = this.hear(&case, refusal, is_harmless).await;
            let is_too_slow =
                this.runs_of(case.new.digest(), &case).await.is_some_and(|runs| runs < 1.0);
            for trial in this.open.lock().unwrap().remove(&likeness).unwrap_or_default() {
                match verdict {
                    Verdict::Counts if is_too_slow => trial.count_too_slow(refusal),
                    Verdict::Counts => trial.count_request(true, Some(refusal)),
                    Verdict::Excused => trial.forget_request(true),
                    Verdict::Doubtful => trial.doubt_request(),
                }
            }
        });
    }

    /// Waits for the jobs that the request left running. Both versions may hang on the same input.
    async fn turns_out_harmless(&self, case: &Case) -> bool {
        let (mut inputs, mut waited) = (Vec::new(), Duration::ZERO);
        for row in &case.rows {
            inputs.push(case.new.fingerprint(&row.clone().into()));
            tokio::task::yield_now().await;
        }
        let inputs = Arc::<[_]>::from(inputs);
        while self.dispatcher.may_be_harmful(case.new.digest(), inputs.clone()).await {
            waited += LOOK_EVERY;
            if waited > TO_BE_CLEARED {
                return false;
            }
            // Later, the canary may have taken the cores that the old version is to be timed on.
            self.runs_allowed(case).await;
            tokio::time::sleep(LOOK_EVERY).await;
        }
        true
    }

    async fn hear(&self, case: &Case, refusal: Refusal, is_harmless: bool) -> Verdict {
        let costs = self.costs(case).await;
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
            // It may be the canary that has filled the servers, or ended them, or taken their cores.
            let is_hindered = match cause {
                None => continue,
                Some(Cause::NoRoom | Cause::ServerQueue | Cause::StalledServer) => true,
                Some(Cause::SlowModel) => answered == 0 && self.ask(case).await.is_some(),
                Some(_) => false,
            };
            let runs = if is_hindered { self.runs_allowed(case).await } else { 0.0 };
            // An answer in far less than the model's time was the output of an earlier, equal query.
            let best = self.runs_of(case.old.digest(), case).await;
            let never_ran = answered == 0 || best.is_some_and(|runs| runs < HOPELESS);
            let is_for_load = is_harmless
                && matches!(refusal, Refusal::Deadline | Refusal::Overloaded)
                && cause != Some(Cause::StalledServer);
            if never_ran && runs < 1.0 || is_for_load && self.costs_no_more(case, costs).await {
                return Verdict::Excused;
            }
            return if runs >= AMPLE { Verdict::Counts } else { Verdict::Doubtful };
        }
        Verdict::Counts
    }

    /// What a query has lately cost a server, with the old version and with the canary.
    async fn costs(&self, case: &Case) -> Option<[MeanRun; 2]> {
        let old = self.dispatcher.mean_run(case.old.digest()).await?;
        let new = self.dispatcher.mean_run(case.new.digest()).await?;
        (old.runs >= RUNS_TO_COMPARE).then_some([old, new])
    }

    /// The servers may have slowed down between the old version's last query and the canary's first.
    async fn retime(&self, case: &Case) -> Option<()> {
        let mut retimed = self.timing.lock().await;
        retimed.retain(|_, at| at.elapsed() < RETIME_EVERY);
        let best = self.dispatcher.best_guess_of_times(case.new.digest()).await?.exact;
        let [mut old, new] = self.costs(case).await?;
        if is_as_cheap(new, old)
            || best <= old.mean.mul_f64(NEVER_AS_QUICK)
            || retimed.contains_key(&case.old.digest())
        {
            return None;
        }
        retimed.insert(case.old.digest(), Instant::now());
        for rows in ROWS_TO_RETIME {
            self.time_old_version(case, rows).await;
            [old, _] = self.costs(case).await.filter(|[it, _]| it.mean > old.mean.mul_f64(RISE))?;
        }
        Some(())
    }

    async fn time_old_version(&self, case: &Case, rows: usize) {
        let rows = vec![case.rows[0].clone(); rows];
        let mut blanks = Case { rows, allowed: TO_BE_TIMED, ..case.clone() };
        blanks.disarm();
        self.ask(&blanks).await;
    }

    /// Whether the servers would be as busy without the canary. A job that hangs is in no mean, so the
    /// costs must have moved since `before`.
    async fn costs_no_more(&self, case: &Case, before: Option<[MeanRun; 2]>) -> bool {
        self.retime(case).await;
        let mut waited = Duration::ZERO;
        while let Some([old, new]) = self.costs(case).await
            && is_as_cheap(new, old)
            && waited < TO_BE_CLEARED + old.mean
        {
            waited += LOOK_EVERY;
            if before != Some([old, new]) {
                return true;
            }
            tokio::time::sleep(LOOK_EVERY).await;
        }
        false
    }

    /// How many times over a version could have run its rows, at the best pace that it has had.
    async fn runs_of(&self, version: Digest, case: &Case) -> Option<f64> {
        let least = self.dispatcher.best_guess_of_times(version).await?;
        let each = if case.may_be_rebuilt { least.any } else { least.exact };
        Some(case.allowed.div_duration_f64(each) / case.rows.len() as f64)
    }

    /// The same for the old version, which is timed first if it must be.
    async fn runs_allowed(&self, case: &Case) -> f64 {
        let runs = || self.runs_of(case.old.digest(), case);
        let _turn = self.timing.lock().await;
        if runs().await.is_none() {
            self.time_old_version(case, ROWS_TO_TIME).await;
        }
        runs().await.unwrap_or(AMPLE)
    }

    /// Why the old version missed it, if it did.
    async fn ask(&self, case: &Case) -> Option<Cause> {
        let Case { ref old, ref rows, tenant, priority, allowed, .. } = *case;
        let inputs = rows.iter().zip(0..).map(|(data, row)| Input::new(data.clone(), None, row));
        let asked = self.dispatcher.submit_exact(old, inputs.collect(), tenant, priority, allowed);
        let rows = join_all(asked).await;
        rows.into_iter().find_map(Result::err).map(|Miss { cause, .. }| cause)
    }
}

/// Chance goes by the old version's spread alone, or a canary's slow inputs would excuse themselves.
fn is_as_cheap(new: MeanRun, old: MeanRun) -> bool {
    let error = old.deviation.mul_f64((1.0 / old.runs as f64 + 1.0 / new.runs as f64).sqrt());
    new.mean <= old.mean.mul_f64(AS_COSTLY) + error.mul_f64(BY_CHANCE)
}
