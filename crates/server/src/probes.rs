//! Inputs whose outputs we know, because we ran the bundle's own files on them as they loaded,
//! and got the version's known answers.

use anyhow::{Result, anyhow, bail, ensure};
use tailcut_bundle::Bundle;
use tailcut_bundle::answers::{self, Answer, Bound, Known, KnownAnswers, Outcome};
use tailcut_core::{Code, Output, Role};
use tailcut_runtime::{Alignment, Device, Provider};

use crate::draws::Middle;
use crate::process::{Failure, Runner};
use crate::settings::Settings;
use crate::tolerance::{Off, Tolerance};

/// A model that could draw random numbers, and was never seen to, may yet do so now and then. Other
/// weights differ every time.
const TRIES_IF_IT_MAY_DRAW: usize = 8;

#[derive(Clone)]
pub struct Probe {
    pub role: Role,
    pub input: Vec<u8>,
    /// `None` if the model draws random numbers.
    pub expected: Option<Output>,
    /// Then a backend is held to this. Without it, any sound output will do.
    middle: Option<Middle>,
}

/// The model answered, and not as it should.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{}{how}", if *is_steady { "" } else { "it is right at times and wrong at others: " })]
pub struct Wrong {
    pub how: String,
    /// It is wrong on the probes whenever it is asked, as changed weights would be.
    pub is_steady: bool,
}

/// A backend was too full to take a probe, which says nothing against it.
#[derive(Debug, thiserror::Error)]
#[error("it has no room")]
pub struct NoRoom;

/// A backend gave no answer to a probe, which is not to be wrong.
#[derive(Debug, thiserror::Error)]
#[error("its backend is down")]
pub struct Down;

/// The model's probes, and then the parity model's. It fails unless they get the known answers, and
/// there is memory for every worker to run them.
pub fn record(bundle: &Bundle, runner: &mut Runner, settings: &Settings) -> Result<Vec<Probe>> {
    let ours = answer(bundle, runner, settings)?;
    runner.footprint().ensure_room_for(settings.cores().min(settings.workers()) + 1)?;
    // An accelerator is held to the CPU's outputs instead.
    let device = runner.source.device;
    if let Some(known) = bundle.own_answers().filter(|_| device.execution_provider == Provider::Cpu)
    {
        let bound = if device == Device::ONE_CORE { Bound::Identical } else { Bound::Exact };
        let check = |ours: &[Answer]| {
            let ours = ours.iter().map(|it| Known::new(bundle, it.role, &it.outcome));
            known.check_outputs(bundle, &Vec::from_iter(ours), bound)
        };
        // They are for shifted inputs. Few models can tell, so most are spared those runs.
        if check(&ours).is_err() {
            runner.alignment = Alignment::Shifted;
            let shifted = answer(bundle, runner, settings);
            runner.alignment = Alignment::Aligned;
            check(&shifted?)
                .map_err(|error| anyhow!("{error}\nhint: {}", KnownAnswers::ONE_IS_FAULTY))?;
        }
    }
    let answered =
        ours.into_iter().filter(|it| matches!(it.outcome, Outcome::Gives(_) | Outcome::Varies));
    let probe = |Answer { role, input, outcome }| Probe {
        role,
        input,
        expected: outcome.output().cloned(),
        middle: None,
    };
    Ok(answered.map(probe).collect())
}

fn answer(bundle: &Bundle, runner: &mut Runner, settings: &Settings) -> Result<Vec<Answer>> {
    let (drift, mut setback) = (settings.drift_on(runner.source.device), None);
    let run = |role, input: &[u8]| match runner.run_probe(role, input) {
        Err(it @ (Failure::Failed(_) | Failure::Crashed | Failure::Endless(_))) => {
            Err(it.into_error())
        }
        // That is the machine's doing, and must not pass for the model's answer.
        Err(failure) => bail!("{}", setback.get_or_insert(failure)),
        Ok(output) => Ok(output),
    };
    let is_same = |role, a: &_, b: &_| drift.allows_for_a_probe(role, bundle.difference(a, b));
    let ours = answers::record(bundle, run, is_same);
    setback.map_or(Ok(ours), |it| Err(it.into_error()))
}

/// Learns what to expect of the probes that have no one output.
pub fn record_draws(bundle: &Bundle, runner: &mut Runner, probes: &mut [Probe]) {
    for Probe { role, input, middle, .. } in probes.iter_mut().filter(|it| it.expected.is_none()) {
        *middle = Middle::of(bundle, || runner.run(*role, input).ok());
    }
}

/// Whether the model gives one output for one input, every time.
pub fn is_repeatable(bundle: &Bundle, probes: &[Probe]) -> bool {
    !bundle.is_random(Role::Model) && !was_seen_to_draw(probes)
}

pub fn was_seen_to_draw(probes: &[Probe]) -> bool {
    probes.iter().any(|probe| probe.role == Role::Model && probe.expected.is_none())
}

impl Probe {
    /// A query that has been answered, to see whether it gets that answer again.
    pub fn of_query(input: &[u8], output: &Output) -> Self {
        Self {
            role: Role::Model,
            input: input.into(),
            expected: Some(output.clone()),
            middle: None,
        }
    }

    /// Has `run` answer this. The error is [`Wrong`], or else the one that `run` gave.
    pub fn check(
        &self,
        bundle: &Bundle,
        tolerance: Tolerance,
        mut run: impl FnMut() -> Result<Output>,
    ) -> Result<()> {
        let mut run = || {
            let output = run()?;
            ensure!(bundle.is_plausible(self.role, &output), "its output is NaN or infinite");
            Ok(output)
        };
        if let Some(middle) = &self.middle {
            let is_allowed = |bias| tolerance.allows_for_a_probe(self.role, bias);
            let Some(bias) = middle.bias(bundle, self.role, is_allowed, run)? else {
                return Ok(());
            };
            let how = format!("its random outputs for a known input are all {}", Off(bias));
            bail!(Wrong { how, is_steady: true });
        }
        let mut tries = if bundle.is_random(self.role) { TRIES_IF_IT_MAY_DRAW } else { 1 };
        loop {
            let Some(off) = self.how_far_off(bundle, tolerance, &run()?) else { return Ok(()) };
            tries -= 1;
            if tries == 0 {
                bail!(Wrong {
                    how: format!("its output for a known input is {off}"),
                    is_steady: true
                });
            }
        }
    }

    /// `None` if the output will do.
    fn how_far_off(&self, bundle: &Bundle, tolerance: Tolerance, output: &Output) -> Option<Off> {
        let difference = bundle.difference(output, self.expected.as_ref()?);
        (!tolerance.allows_for_a_probe(self.role, difference)).then_some(Off(difference))
    }
}
