//! The bundle's own model on the CPU, for a backend or an accelerator whose weights we cannot see.
//!
//! Probes miss most of a model, so each real answer is compared before it leaves, and the reference's
//! goes in place of a wrong one. That makes one odd input no reason to leave service.
//!
//! Where the settings allow sampling, that holds only on *probation*, and from a wrong answer until
//! the next load. A cheap model's answers are compared at other times too, while that takes little
//! of a core. The examiner compares the latest of the rest, after they have left.

mod runners;

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use bytes::Bytes;
use tailcut_bundle::Bundle;
use tailcut_bundle::memory::Reserve;
use tailcut_core::protocol::DropReason;
use tailcut_core::{Code, Output, ROUNDING, Role};
use tailcut_runtime::Device;

use self::runners::{Runners, Turn};
use crate::engine::{Engine, Mishap};
use crate::label_budget::LabelBudget;
use crate::priority::Priority;
use crate::probes::{self, Probe, Wrong};
use crate::process::{Failure, Limits, Runner, Source, exit_to_restart, is_the_machines};
use crate::settings::Settings;
use crate::spare_time::{Check, SpareTime};
use crate::tolerance::{Off, Tolerance};

/// Probation ends once this many answers in a row were right, or comparing them has taken this long.
const PROBATION_ANSWERS: u32 = 1000;
const PROBATION_TIME: Duration = Duration::from_secs(1);
/// To be wrong beyond rounding on this many inputs, and on one in this many, is no accident.
const WRONG_INPUTS: u32 = 3;
const WRONG_ONE_IN: u32 = 100;
/// More mislabelled answers than this beyond their share start a probation, which finds any more soon.
const DOUBTED_LABELS: f32 = 2.5;
/// Pairs of images that are tried around an input, to see whether it is a near tie.
const NUDGES: usize = 2;
const REDRAWS: usize = 8;
/// Of the latest answers, and of the odd inputs.
const KEPT: usize = 16;
/// The examiner's comparisons are this many times as far apart as they take.
const REST_IN_AUDITS: u32 = 20;
const LONGEST_AUDIT: Duration = Duration::from_millis(5);

pub struct Reference {
    bundle: Arc<Bundle>,
    tolerance: Tolerance,
    settings: Arc<Settings>,
    /// If so, it can only say whether the model fails on an input.
    was_seen_to_draw: bool,
    /// Whether any output will do for an input that the model draws random numbers for.
    trusts_draws: bool,
    pub cost: Duration,
    runners: Runners,
    _reserve: Reserve,
    record: Mutex<Record>,
}

#[derive(Default)]
struct Record {
    probation: Option<Probation>,
    /// It has given a wrong answer since it was last loaded.
    is_caught: bool,
    /// The engine's counts, when we last looked.
    doubts: u64,
    loads: u64,
    /// Answers that left uncompared, newest first.
    latest: VecDeque<(Bytes, Output)>,
    /// Inputs that it was wrong on. They are always compared, and count against it once.
    odd: VecDeque<Bytes>,
    next_audit: Option<Instant>,
    /// No probation ends while it is exceeded.
    labels: LabelBudget,
}

#[derive(Default)]
struct Probation {
    compared: u32,
    far_off: u32,
    /// Since the last wrong answer.
    right: u32,
    spent: Duration,
}

impl Reference {
    /// Also returns the probes, with its own outputs for them.
    pub fn load(
        bundle: &Arc<Bundle>,
        settings: &Arc<Settings>,
        priority: Priority,
    ) -> Result<(Self, Vec<Probe>)> {
        let mut runner = Runner::load(bundle, Device::ONE_CORE, settings, priority)?;
        let mut probes = probes::record(bundle, &mut runner, settings)?;
        probes::record_draws(bundle, &mut runner, &mut probes);
        let cost = runner.cost([Role::Model]);
        runner.priority = Priority::normal();
        runner.limits = Limits::for_runs_of(runner.cost(bundle.roles()), settings.timeout());
        let (footprint, workers) = (runner.footprint(), settings.cores().min(settings.workers()));
        runner.limits.usual_bytes = footprint.usual_bytes();
        let labels = LabelBudget::new(settings.label_budget);
        let reference = Self {
            bundle: bundle.clone(),
            tolerance: settings.tolerance(),
            settings: settings.clone(),
            was_seen_to_draw: probes::was_seen_to_draw(&probes),
            trusts_draws: settings.trust_draws.contains(&bundle.manifest().model),
            cost,
            runners: Runners::new(runner, workers),
            _reserve: footprint.reserve_for(workers)?,
            record: Mutex::new(Record { labels, ..Record::default() }),
        };
        reference.doubt();
        Ok((reference, probes))
    }

    /// Starts a probation, or starts it again.
    pub fn doubt(&self) {
        self.record.lock().unwrap().doubt();
    }

    /// For an engine that has left service. However it comes back, it does so on probation, and
    /// what it answered before counts against it no more.
    pub fn start_afresh(&self) {
        let mut record = self.record.lock().unwrap();
        record.latest.clear();
        record.probation = Some(Probation::default());
    }

    /// The output that may leave, given the engine's for a job.
    pub fn vet(
        &self,
        role: Role,
        input: &Bytes,
        output: Output,
        engine: &dyn Engine,
    ) -> Result<Output, Mishap> {
        if self.was_seen_to_draw {
            return Ok(output);
        }
        let (doubts, loads) = (engine.doubts(), engine.loads());
        let must_compare = || {
            self.record.lock().unwrap().must_compare(input, doubts, loads)
                || !self.settings.samples()
        };
        // Its probation may end while this answer waits for its turn.
        let turn = must_compare().then(|| self.runners.take());
        if let Some(mut runner) = turn.filter(|_| must_compare()) {
            return match role {
                Role::Model => self.compare(&mut runner, input, output),
                // Sound engines round a parity model differently, so this counts against none.
                Role::Parity(_) => self.run_as(role, &mut runner, input).map_err(Mishap::Dropped),
            };
        } else if role.is_parity() {
            return Ok(output);
        }
        if SpareTime::get().begin(self.cost, Instant::now()) {
            let compared = SpareTime::spend(Check::Comparison, || {
                self.spare_turn().map(|mut it| self.compare(&mut it, input, output.clone()))
            });
            SpareTime::get().end(self.cost);
            if let Some(compared) = compared {
                return compared;
            }
        }
        let latest = &mut self.record.lock().unwrap().latest;
        latest.truncate(KEPT - 1);
        latest.push_front((input.clone(), output.clone()));
        Ok(output)
    }

    /// The right to compare an answer that need not be.
    fn spare_turn(&self) -> Option<Turn<'_>> {
        if self.bundle.graph(Role::Model).may_hang {
            // One client's slow input must not hold up the other lanes.
            self.runners.try_take()
        } else {
            Some(self.runners.take())
        }
    }

    /// Compares the latest answers, for as long as that is cheap.
    pub fn audit(&self) -> Result<()> {
        let (began, mut record) = (Instant::now(), self.record.lock().unwrap());
        if record.next_audit > Some(began) || !SpareTime::get().allows(Check::Audit, began) {
            return Ok(());
        }
        let latest = std::mem::take(&mut record.latest);
        drop(record);
        for (input, output) in latest {
            let compare = || self.compare(&mut self.runners.take(), &input, output);
            let compared = SpareTime::spend(Check::Audit, compare);
            if let Err(Mishap::Wrong(error)) = compared {
                return Err(error);
            } else if began.elapsed() > LONGEST_AUDIT && !self.record.lock().unwrap().is_undecided()
            {
                break;
            }
        }
        self.record.lock().unwrap().next_audit = Some(began + REST_IN_AUDITS * began.elapsed());
        Ok(())
    }

    /// Whether it is spared most of the engine's answers, and so may be far slower.
    pub fn samples(&self) -> bool {
        self.settings.samples()
    }

    /// Runs a job in the engine's place.
    pub fn stand_in(&self, role: Role, input: &[u8]) -> Result<Output, DropReason> {
        self.run_as(role, &mut self.runners.take(), input)
    }

    /// Returns the right output.
    fn compare(&self, runner: &mut Runner, input: &Bytes, given: Output) -> Result<Output, Mishap> {
        let began = Instant::now();
        let right = self.run(runner, input).map_err(Mishap::Dropped)?;
        let difference = self.bundle.difference(&given, &right);
        let may_draw = self.bundle.is_random(Role::Model);
        let is_flipped = !self.bundle.unlike_labels(&given, &right).is_empty();
        let is_mislabelled = is_flipped && self.is_mislabelled(runner, input, &given, &right);
        // Only `--tolerance` lets rounding flip a label.
        let may_flip = matches!(self.tolerance, Tolerance::Share(_));
        let is_close = self.tolerance.allows(Role::Model, difference);
        let is_same = is_close && (!is_flipped || may_flip && !is_mislabelled);
        let is_a_draw = !is_same && may_draw && self.draws_for(runner, input, &right);
        let mut record = self.record.lock().unwrap();
        if is_same || is_a_draw && self.trusts_draws {
            record.was_right(began.elapsed());
            return Ok(if is_same && is_flipped { right } else { given });
        } else if record.odd.contains(input) {
            return Ok(right);
        } else if is_close && may_flip {
            // A client can choose such inputs, so they never take an engine out of service.
            if record.count_mislabel(input) {
                tracing::warn!(
                    bundle = %self.bundle.digest(),
                    "too many of its outputs are off by a label or a shape, so each answer is compared \
                     with the CPU's until it loads the model again (see `--label-budget`)"
                );
            }
            return Ok(right);
        }
        let (how, flag) = if is_a_draw {
            ("it draws random numbers for a query".into(), "--trust-draws")
        } else if is_flipped {
            ("its output for a query is off by a label or a shape".into(), "--tolerance")
        } else {
            (format!("its output for a query is {}", Off(difference)), "--tolerance")
        };
        // Other answers must not leave uncompared while we find out how bad this one is.
        record.doubt();
        drop(record);
        // It may be a draw that is too rare for us to have seen, which is no reason to leave.
        let is_beyond_rounding = difference.share > ROUNDING;
        let is_a_tie = !may_draw
            && !is_mislabelled
            && (is_flipped && is_close
                || is_beyond_rounding && self.is_near_tie(runner, input, &given));
        let is_far_off = !may_draw && (is_mislabelled || is_beyond_rounding);
        let record = &mut *self.record.lock().unwrap();
        if is_a_tie {
            record.was_odd(input);
            return Ok(right);
        }
        if !record.is_caught {
            tracing::warn!(
                bundle = %self.bundle.digest(),
                "{how}, so each answer is compared with the CPU's until the next load (see `{flag}`)"
            );
        }
        match record.was_wrong(input, is_far_off) {
            // Unless the probes then pass.
            true => Err(Mishap::Wrong(Wrong { how, is_steady: true }.into())),
            false => Ok(right),
        }
    }

    /// Whether a model that drew no random numbers for its probes does for this input.
    fn draws_for(&self, runner: &mut Runner, input: &[u8], first: &Output) -> bool {
        (0..REDRAWS).any(|_| self.run(runner, input).is_ok_and(|again| again != *first))
    }

    /// Whether we give that output too, for an image that differs by one level in each pixel. Then
    /// rounding can account for it, and any client could find many such inputs.
    fn is_near_tie(&self, runner: &mut Runner, input: &[u8], given: &Output) -> bool {
        self.any_nearby(runner, input, |ours| self.bundle.difference(given, ours).share <= ROUNDING)
    }

    /// Whether `given` differs in labels that are the same for all such images: in an output that
    /// is so throughout, or in most of those that a longer one has.
    fn is_mislabelled(
        &self,
        runner: &mut Runner,
        input: &[u8],
        given: &Output,
        right: &Output,
    ) -> bool {
        let (mut firm, mut nearby) = (self.bundle.unlike_labels(given, right), Vec::new());
        self.any_nearby(runner, input, |ours| {
            let loose = self.bundle.unlike_labels(right, ours);
            firm.retain(|it| !loose.contains(it));
            nearby.push(ours.clone());
            false
        });
        !firm.is_empty() || self.bundle.has_lost_firm_labels(given, right, &nearby)
    }

    /// A nudge that leads away from a tie leads across it when it is reversed, so the two are tried
    /// in pairs.
    fn any_nearby(
        &self,
        runner: &mut Runner,
        input: &[u8],
        mut is_it: impl FnMut(&Output) -> bool,
    ) -> bool {
        let spec = &self.bundle.manifest().input;
        (0..NUDGES).any(|_| {
            let ups = Vec::from_iter(rand::random_iter::<bool>().take(spec.size().values()));
            [true, false].into_iter().any(|way| {
                let ours = self.run(runner, &spec.nudged(input, |place| ups[place] == way));
                ours.is_ok_and(|ours| is_it(&ours))
            })
        })
    }

    fn run(&self, runner: &mut Runner, input: &[u8]) -> Result<Output, DropReason> {
        self.run_as(Role::Model, runner, input)
    }

    fn run_as(&self, role: Role, runner: &mut Runner, input: &[u8]) -> Result<Output, DropReason> {
        let (before, result) = (runner.spent, runner.run(role, input));
        SpareTime::count_worker(runner.spent - before);
        let load = |why: anyhow::Error| {
            tracing::warn!(bundle = %self.bundle.digest(), "reloading the CPU's copy: {why}");
            Source::load(&self.bundle, Device::ONE_CORE, &self.settings, &mut Priority::normal())
                .with_context(|| why.to_string())
        };
        if result.is_err()
            && let Err(error) = self.runners.mend(load)
            && !is_the_machines(&error)
        {
            exit_to_restart(&format!("{error:#}"));
        }
        result.as_ref().map_err(Failure::drop_reason).cloned()
    }
}

impl Record {
    fn must_compare(&mut self, input: &Bytes, doubts: u64, loads: u64) -> bool {
        if loads > self.loads {
            (self.loads, self.is_caught) = (loads, false);
            self.labels.reset();
            self.doubt();
        }
        if doubts > self.doubts {
            self.doubts = doubts;
            self.doubt();
        }
        self.is_caught || self.probation.is_some() || self.odd.contains(input)
    }

    fn doubt(&mut self) -> &mut Probation {
        let probation = self.probation.get_or_insert_default();
        (probation.right, probation.spent) = Default::default();
        probation
    }

    /// Returns whether this is the answer that exceeds the budget.
    fn count_mislabel(&mut self, input: &Bytes) -> bool {
        let exceeds = self.labels.count_mislabel(input);
        if exceeds || self.labels.excess() > DOUBTED_LABELS {
            self.doubt();
        }
        exceeds
    }

    /// Whether it has begun to mislabel, and the next few answers will show if that goes on.
    fn is_undecided(&self) -> bool {
        self.labels.excess() > 0.0 && self.probation.is_none()
    }

    fn was_right(&mut self, took: Duration) {
        self.labels.count_right();
        self.probation.take_if(|it| {
            (it.compared, it.right, it.spent) = (it.compared + 1, it.right + 1, it.spent + took);
            !self.labels.is_exceeded()
                && (it.right >= PROBATION_ANSWERS || it.spent >= PROBATION_TIME)
        });
    }

    /// A sound engine may round a near tie the other way, so that starts only a probation.
    fn was_odd(&mut self, input: &Bytes) -> &mut Probation {
        self.odd.truncate(KEPT - 1);
        self.odd.push_front(input.clone());
        let probation = self.doubt();
        probation.compared += 1;
        probation
    }

    /// Returns whether it must leave service.
    fn was_wrong(&mut self, input: &Bytes, is_far_off: bool) -> bool {
        self.is_caught = true;
        let probation = self.was_odd(input);
        probation.far_off += u32::from(is_far_off);
        let Probation { compared, far_off, .. } = *probation;
        let must_leave = far_off >= WRONG_INPUTS && far_off >= compared / WRONG_ONE_IN;
        if must_leave {
            *probation = Probation::default();
        }
        must_leave
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// So slow a model that fifteen right answers would end a probation.
    const TOOK: Duration = Duration::from_millis(70);

    fn after(answers: impl IntoIterator<Item = bool>) -> Record {
        let mut record = Record::default();
        for (at, is_right) in answers.into_iter().enumerate() {
            if is_right {
                record.was_right(TOOK)
            } else {
                _ = record.count_mislabel(&at.to_string().into())
            }
        }
        record
    }

    #[test]
    fn a_few_mislabels_together_start_a_probation_and_rare_ones_do_not() {
        assert!(after([false; 3]).probation.is_some());
        assert!(after((0..1000).map(|at| at % 20 > 0)).probation.is_none());
    }

    #[test]
    fn mislabels_beyond_the_budget_start_one_however_far_apart() {
        assert!(after((0..1000).map(|at| at % 16 > 0)).probation.is_some());
    }

    #[test]
    fn rare_flips_do_not_keep_it_going_after_a_burst_within_the_budget() {
        assert!(after((0..1500).map(|at| at >= 8 && at % 33 > 0)).probation.is_none());
    }

    #[test]
    fn no_run_of_right_answers_lets_a_wrong_file_off() {
        assert!(wrong_then_right(2000).probation.is_some(), "it was let off");
    }

    #[test]
    fn a_shorter_run_of_right_answers_after_fewer_mislabels_lets_no_wrong_file_off() {
        assert!(after((0..200).map(|at| at >= 9)).probation.is_some(), "it was let off");
    }

    #[test]
    fn a_load_does_and_a_mere_doubt_does_not() {
        let (mut record, input) = (wrong_then_right(0), Bytes::new());
        let is_compared = [(1, 0), (1, 1)].map(|(doubts, loads)| {
            assert!(record.must_compare(&input, doubts, loads));
            (0..15).for_each(|_| record.was_right(TOOK));
            record.must_compare(&input, doubts, loads)
        });
        assert_eq!(is_compared, [true, false]);
    }

    #[test]
    fn one_popular_input_does_not_spend_the_budget() {
        let mut record = Record::default();
        assert!(!(0..100).any(|_| record.count_mislabel(&Bytes::new())));
        assert!(record.probation.is_none());
    }

    #[test]
    fn sampling_resumes_after_a_near_tie_and_not_after_a_wrong_answer() {
        let (mut tied, mut wrong, input) = (Record::default(), Record::default(), "odd".into());
        tied.was_odd(&input);
        wrong.was_wrong(&input, false);
        let is_compared = [tied, wrong].map(|mut record| {
            (0..15).for_each(|_| record.was_right(TOOK));
            [&input, &Bytes::new()].map(|it| record.must_compare(it, 0, 0))
        });
        assert_eq!(is_compared, [[true, false], [true, true]]);
    }

    /// One query in 21 is a new input that the backend rounds in its own way. Only the CPU can settle it.
    #[test]
    #[should_panic(expected = "the others' answers are still compared")]
    fn known_issue_one_clients_near_ties_do_not_keep_a_backend_at_the_cpus_speed() {
        let mut record = Record::default();
        let costs = Vec::from_iter((0..30).map(|tie| {
            record.was_odd(&tie.to_string().into());
            let compared = [(); 20].map(|()| {
                let is_compared = record.must_compare(&Bytes::new(), 0, 0);
                record.was_right(Duration::from_millis(10));
                usize::from(is_compared)
            });
            compared[..5].iter().sum::<usize>()
        }));
        let (first, last_ten) = (costs[0], costs[20..].iter().sum::<usize>());
        assert!(3 * last_ten < 10 * first, "the others' answers are still compared");
    }

    fn wrong_then_right(right: u32) -> Record {
        after((0..20 + right).map(|at| at >= 20))
    }
}
