//! Recording known answers in a child process, since a model can hang or crash the one that runs it.

use std::io::{self, Read, Write};
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::sync::mpsc;
use std::time::{Duration, Instant};
use std::{env, thread};

use anyhow::{Context, Result, bail, ensure};
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64;
use rustix::process::{Signal, set_parent_process_death_signal};
use tailcut_bundle::Bundle;
use tailcut_bundle::answers::{Answer, Known, KnownAnswers, pixel_count, record};
use tailcut_core::{Code, Role};

use crate::{Alignment, Device, Runtime};

pub const DEFAULT_TIMEOUT: Duration = Duration::from_secs(600);
/// A model that may loop has this part of the timeout for each of its first runs.
const TIMEOUT_IN_RUNS: u32 = 30;
/// A probe then has what a query has on a server: this many times the usual, and at least this long.
const LIMIT_IN_RUNS: u32 = 20;
const LEAST_LIMIT: Duration = Duration::from_secs(1);

/// The flags of `tailcut deploy`.
#[derive(Debug, clap::Args)]
#[group(skip)]
pub struct Args {
    /// How long this machine may take to run the model for its known answers, which servers must
    /// reproduce. That is about sixty inferences
    #[arg(long, value_name = "SECONDS", default_value_t = DEFAULT_TIMEOUT.as_secs())]
    answers_timeout_s: u64,
    /// Record no known answers, because this machine cannot run the model. Any that the version
    /// has are kept. With none, a server that is wrong from its start answers until a spot check finds it
    // Lets a machine without the runtime or the memory deploy a bundle. Off, as servers are then
    // held only to their own first outputs. Use it only if no machine can record them (journal 1220).
    #[arg(long)]
    no_known_answers: bool,
}

impl Args {
    /// Gives the bundle its known answers, and adds what the user should know to `notes`.
    /// Also returns the time of one inference, if the model was run.
    pub fn record(
        &self,
        bundle: Bundle,
        notes: &mut Vec<String>,
    ) -> Result<(Bundle, Option<Duration>)> {
        if self.no_known_answers {
            return Ok((bundle, None));
        }
        let (bundle, took) = record_and_time(&bundle, Duration::from_secs(self.answers_timeout_s))?;
        if !bundle.answers().is_some_and(KnownAnswers::cover_the_model) {
            notes.push(
                "it gives no output twice for made-up images, so servers have no known answers to \
                 reproduce"
                    .into(),
            );
        }
        Ok((bundle, took))
    }
}

/// The bundle with its known answers. This executable must be `tailcut`.
pub fn record_apart(bundle: &Bundle, timeout: Duration) -> Result<Bundle> {
    Ok(record_and_time(bundle, timeout)?.0)
}

fn record_and_time(bundle: &Bundle, timeout: Duration) -> Result<(Bundle, Option<Duration>)> {
    let read = |bytes: Vec<u8>| {
        let (nanos, answers) = bytes.split_first_chunk().context("it wrote nothing")?;
        let took =
            Some(Duration::from_nanos(u64::from_le_bytes(*nanos))).filter(|it| !it.is_zero());
        Ok((KnownAnswers::from_bytes(bundle, answers)?, took))
    };
    match ask_recorder(bundle, timeout).and_then(read) {
        Ok((answers, took)) => Ok((bundle.clone().with_answers(answers), took)),
        Err(error) => bail!(
            "cannot run the model for its known answers, so nothing was stored: {error:#}\n\
             hint: if servers can run it and this machine cannot, run `tailcut deploy` on one like \
             them, or give it a longer `--answers-timeout-s`, or else `--no-known-answers`"
        ),
    }
}

fn ask_recorder(bundle: &Bundle, timeout: Duration) -> Result<Vec<u8>> {
    let mut child = Command::new(env::current_exe()?)
        .args(["record-answers", &timeout.as_secs().to_string()])
        .arg(std::path::absolute(bundle.dir())?)
        .stdin(Stdio::null())
        .stdout(Stdio::piped())
        .spawn()?;
    let (mut stdout, (tell, told)) = (child.stdout.take().expect("it is piped"), mpsc::channel());
    thread::spawn(move || {
        let mut bytes = Vec::new();
        tell.send(stdout.read_to_end(&mut bytes).map(|_| bytes))
    });
    let Ok(bytes) = told.recv_timeout(timeout) else {
        child.kill().and_then(|()| child.wait())?;
        bail!("it was still running after {timeout:.0?}");
    };
    let status = child.wait()?;
    ensure!(status.success(), "the process that ran it ended with {status}");
    Ok(bytes?)
}

#[derive(Debug, clap::Args)]
pub struct RecorderArgs {
    timeout_s: u64,
    bundle: PathBuf,
}

/// `tailcut record-answers`, which writes them to stdout, after the nanoseconds of one inference.
pub fn run_recorder(args: RecorderArgs) -> Result<()> {
    set_parent_process_death_signal(Some(Signal::KILL))?;
    let limit = Duration::from_secs(args.timeout_s) / TIMEOUT_IN_RUNS;
    let (answers, took) = record_here(&Bundle::open(args.bundle)?, limit)?;
    let mut stdout = io::stdout();
    stdout.write_all(&(took.as_nanos() as u64).to_le_bytes())?;
    Ok(stdout.write_all(&answers.to_bytes()).and_then(|()| stdout.flush())?)
}

/// Also returns the median time of the model's runs, or zero if none gave an output.
pub(super) fn record_here(bundle: &Bundle, limit: Duration) -> Result<(KnownAnswers, Duration)> {
    let mut runtime = Runtime::open(bundle, Device::ONE_CORE)?.warm_within(limit)?;
    runtime.alignment = Alignment::Shifted;
    let began = Instant::now();
    runtime.run_within(limit, Role::Model, &vec![1; bundle.input_bytes(Role::Model)])?;
    let limit = LEAST_LIMIT.max(LIMIT_IN_RUNS * began.elapsed());
    let mut times = Vec::new();
    let mut run = |role, input: &[u8]| {
        let began = Instant::now();
        let output = runtime.run_within(limit, role, input);
        times.extend((role == Role::Model && output.is_ok()).then(|| began.elapsed()));
        output
    };

    let (answers, mut random) =
        (record(bundle, &mut run, |_, a, b| a == b), Pcg64::seed_from_u64(0));
    let known = answers.into_iter().map(|Answer { role, mut input, outcome }| {
        let Some(output) = outcome.output() else { return Known::default() };
        for pixel in &mut input[..pixel_count(bundle, role)] {
            *pixel = pixel.saturating_add_signed(if random.random() { 1 } else { -1 });
        }
        Known::new(output, run(role, &input).map_or(f32::MAX, |it| bundle.distance(&it, output)))
    });
    let (digest, class) = (bundle.digest_hex().into(), Device::ONE_CORE.numeric_class()?);
    let avoids_saturation = bundle.graph(Role::Model).may_saturate && !class.saturates;
    let answers = KnownAnswers { digest, class, answers: known.collect(), avoids_saturation };
    let is_whole = bundle.roles().take(2).all(|role| runtime.take_changes(role).is_empty());
    ensure!(is_whole || runtime.may_change_itself(), "its weights have changed in memory");
    times.sort();
    Ok((answers, times.get(times.len() / 2).copied().unwrap_or_default()))
}

#[cfg(test)]
mod tests;
