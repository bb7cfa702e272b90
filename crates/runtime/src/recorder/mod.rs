//! Recording known answers in a child process, since a model can hang or crash the one that runs it.

use std::io::{self, Read, Write};
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::sync::mpsc;
use std::time::{Duration, Instant};
use std::{env, thread};

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::Bytes;
use prost::Message;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64;
use rustix::process::{Signal, set_parent_process_death_signal};
use tailcut_bundle::answers::{
    Answer, COUNT, Known, KnownAnswers, Method, Precedent, pixel_count, record,
};
use tailcut_bundle::onnx::Model;
use tailcut_bundle::{Bundle, Processor};
use tailcut_core::{Code, Role};

use crate::runtime::{is_altered_by_0_6, plan, trace};
use crate::{Alignment, Device, Runtime, imitate, processor, timing};

pub const DEFAULT_TIMEOUT: Duration = Duration::from_secs(600);
/// A model that may loop has this part of the timeout for each of its first runs.
const TIMEOUT_IN_RUNS: u32 = 30;
/// A probe then has what a query has on a server: this many times the usual, and at least this long.
const LIMIT_IN_RUNS: u32 = 20;
const LEAST_LIMIT: Duration = Duration::from_secs(1);

#[derive(Debug, clap::Args)]
#[group(skip)]
pub struct Recorder {
    /// How long this machine may take to run the model for its known answers, which servers must
    /// reproduce. That is about sixty inferences
    #[arg(long, value_name = "SECONDS", default_value_t = DEFAULT_TIMEOUT.as_secs())]
    answers_timeout_s: u64,
    /// Have all servers compute the version as this processor, so that such servers can join later. With
    /// `servers`, it is the oldest that they have now [default: what the version has, or `servers`]
    // Keeps a fleet open to older machines. Unset, as AVX-512 then takes 1.06 to 1.24 times as long
    // for some float models. Set it if an autoscaler may add older machines (journal 3700).
    #[arg(long, value_name = "PROCESSOR", value_parser = ["avx512", "avx2", "sse", OF_SERVERS])]
    compute_as: Option<String>,
}

const OF_SERVERS: &str = "servers";
const OLDER_PROCESSORS: [(&str, &str); 3] = [
    ("avx512", "x86_64 sse4.1 avx f16c fma avx2 avx512f avx512bw avx512dq avx512vl avx512vnni"),
    ("avx2", "x86_64 sse4.1 avx f16c fma avx2"),
    ("sse", "x86_64 sse4.1"),
];

/// The `--compute-as` that they were recorded with. Release 0.6 stored only what came of it.
fn asked_for(answers: &KnownAnswers) -> Option<&str> {
    let may_have_asked = answers.have_their_processor && answers.method() == Method::OptimisedTwice;
    let named = OLDER_PROCESSORS.iter().find(|it| Processor::of(it.1) == answers.processor());
    answers.compute_as.as_deref().or(named.filter(|_| may_have_asked).map(|it| it.0))
}

/// The flags of `tailcut deploy`.
#[derive(Debug, clap::Args)]
#[group(skip)]
pub struct Args {
    #[command(flatten)]
    recorder: Recorder,
    /// Record no known answers, because this machine cannot run the model. Any that the version
    /// has are kept. With none, a server that is wrong from its start answers until a spot check finds it
    // Lets a machine without the runtime or the memory deploy a bundle. Off, as servers are then
    // held only to their own first outputs. Use it only if no machine can record them (journal 1220).
    #[arg(long, conflicts_with = "compute_as")]
    pub no_known_answers: bool,
}

impl Args {
    /// See [`Recorder::record`]. The same bundle may be `stored` with known answers already.
    pub fn record(
        &self,
        bundle: Bundle,
        (stored, compute_as): (Option<&Bundle>, Option<&str>),
        servers: &[String],
        notes: &mut Vec<String>,
    ) -> Result<(Bundle, Option<Duration>)> {
        if self.no_known_answers {
            return Ok((bundle, None));
        }
        self.recorder.record(stored.unwrap_or(&bundle), compute_as, servers, notes)
    }

    /// The time of one inference, if this machine can run the model. No answers are kept.
    pub fn time(&self, stored: &Bundle) -> Option<Duration> {
        self.record(stored.clone(), (None, None), &[], &mut Vec::new()).ok()?.1
    }

    /// For a version that keeps the known answers which it has `stored`, and so its scores.
    pub fn check_kept(&self, stored: &Bundle) -> Result<()> {
        let (kept, manifest) = (stored.answers().and_then(asked_for), stored.manifest());
        match self.recorder.compute_as.as_deref() {
            Some(asked) if asked != kept.unwrap_or(OF_SERVERS) => bail!(
                "this version is deployed already, and `--compute-as {asked}` could change its scores, \
                 so nothing was stored\nhint: run `tailcut record-answers {}/{} --compute-as {asked}`",
                manifest.model,
                manifest.version
            ),
            _ => Ok(()),
        }
    }
}

/// The bundle with its known answers. This executable must be `tailcut`.
pub fn record_apart(bundle: &Bundle, timeout: Duration) -> Result<Bundle> {
    let recorder = Recorder { answers_timeout_s: timeout.as_secs(), compute_as: None };
    Ok(recorder.record(bundle, None, &[], &mut Vec::new())?.0)
}

impl Recorder {
    /// Gives the bundle known answers that all `servers`, given as their platforms, can reproduce, and adds what the user
    /// should know to `notes`. Also returns the time of one inference, if the model gave an output.
    /// The version's record has `compute_as` too, in case its last answers are lost.
    pub fn record(
        &self,
        bundle: &Bundle,
        compute_as: Option<&str>,
        servers: &[String],
        notes: &mut Vec<String>,
    ) -> Result<(Bundle, Option<Duration>)> {
        let timeout = Duration::from_secs(self.answers_timeout_s);
        let servers = Vec::from_iter(servers.iter().map(|it| Precedent::of_platform(bundle, it)));
        let asked = self.compute_as.as_deref().or(bundle.answers().map_or(compute_as, asked_for));
        let asked = OLDER_PROCESSORS.iter().find(|it| Some(it.0) == asked);
        let wanted = asked.map(|it| Processor::of(it.1));
        let processors = || servers.iter().map(|it| &it.processor).chain(&wanted);
        let shared = processor().shared_with(processors());
        let read = |bytes: Vec<u8>| {
            let (nanos, answers) = bytes.split_first_chunk().context("it wrote nothing")?;
            let took =
                Some(Duration::from_nanos(u64::from_le_bytes(*nanos))).filter(|it| !it.is_zero());
            Ok((KnownAnswers::from_bytes(bundle, answers)?, took))
        };
        let (mut answers, took) =
            ask_recorder(bundle, &shared, timeout).and_then(read).map_err(|error| {
                anyhow!(
                    "cannot run the model for its known answers, so nothing was stored: {error:#}\n\
             hint: if servers can run it and this machine cannot, run this on one like them, or \
             give it a longer `--answers-timeout-s`, or else deploy with `--no-known-answers`"
                )
            })?;
        answers.serial = bundle.answers().map_or(0, |it| it.serial + 1);
        answers.compute_as = asked.map(|it| it.0.into());
        if let Some(wanted) = &wanted {
            ensure!(
                wanted.covers(&answers.processor()) && processor().covers(wanted),
                "this machine cannot compute as {wanted}, so nothing was stored\n\
                 hint: run this on an x86 machine of that kind, or a newer one with `cpuid_fault`"
            );
        }
        if !answers.cover_the_model() {
            let note = "it gives no output twice for made-up images, so servers have no known answers to reproduce";
            notes.push(note.into());
        }
        let recorded = Precedent::of(bundle, &answers);
        let fleet = processors().find(|it| it.covers(&recorded.processor));
        answers.have_their_processor =
            fleet.is_some_and(|it| it.shared_with(processors()) == recorded.processor);
        answers.have_their_libraries = servers.iter().any(|it| it.libraries == recorded.libraries)
            && (answers.plan.is_some() || servers.iter().any(|it| it.threads == recorded.threads));
        if answers.plan.is_none() && servers.iter().any(|it| *it != servers[0]) {
            let note = "its servers differ in processors or libraries, and all must compute it alike; \
                `tailcut status` names any that is slower for that, or cannot";
            notes.push(note.into());
        }
        Ok((bundle.clone().with_answers(answers), took))
    }
}

fn ask_recorder(bundle: &Bundle, processor: &Processor, timeout: Duration) -> Result<Vec<u8>> {
    let mut child = Command::new(env::current_exe()?)
        .args(["run-probes", &timeout.as_secs().to_string(), &serde_json::to_string(processor)?])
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
    /// As JSON.
    processor: String,
    bundle: PathBuf,
}

/// `tailcut run-probes`, which writes known answers to stdout, after the nanoseconds of one inference.
pub fn run_recorder(args: RecorderArgs) -> Result<()> {
    set_parent_process_death_signal(Some(Signal::KILL))?;
    let limit = Duration::from_secs(args.timeout_s) / TIMEOUT_IN_RUNS;
    if let Err(error) = imitate(&serde_json::from_str(&args.processor)?) {
        eprintln!("warning: some servers may be unable to reproduce its known answers: {error}");
    }
    let bundle = Bundle::open(args.bundle)?;
    let (mut answers, mut took) = record_here(&bundle, Device::ONE_CORE, limit, &|_| ())?;
    compare_with_0_6(&bundle, &mut answers)?;
    if let Ok(mut runtime) = timing::on_kernels(&bundle) {
        took = timing::of_model(&bundle, &mut runtime)?;
    } else if let count @ 1.. = dequantised_convolutions(&bundle)? {
        eprintln!(
            "note: ONNX Runtime runs {count} of its quantised convolutions in floats, which is slow\n\
             hint: quantise it with `tailcut train --serve int8`, or with `activation_type=QUInt8`"
        );
    }
    let mut stdout = io::stdout();
    stdout.write_all(&(took.as_nanos() as u64).to_le_bytes())?;
    Ok(stdout.write_all(&answers.to_bytes()).and_then(|()| stdout.flush())?)
}

/// Shuts that release out of the `answers` if it would make another model of the file.
pub fn compare_with_0_6(bundle: &Bundle, answers: &mut KnownAnswers) -> Result<()> {
    let is_as_given = answers.method() == Method::OptimisedOnce;
    if is_as_given
        && !bundle.is_random(Role::Model)
        && is_altered_by_0_6(&bundle.clone().with_method(answers.method()), answers)?
    {
        answers.shut_out_release_0_6();
    }
    Ok(())
}

/// The runtime's own quantiser writes signed activations by default, and it cannot fuse all of those.
fn dequantised_convolutions(bundle: &Bundle) -> Result<usize> {
    let facts = bundle.graph(Role::Model);
    if !(facts.rounds_coarsely && facts.is_convolutional) {
        return Ok(0);
    }
    let optimised = Bytes::from(Device::ONE_CORE.optimised(bundle, Role::Model)?);
    let nodes = Model::decode(optimised)?.graph.unwrap_or_default().nodes;
    let of = |operator| nodes.iter().filter(move |it| it.operator == operator);
    let weights = of("Conv").filter_map(|it| it.inputs.get(1));
    Ok(weights.filter(|name| of("DequantizeLinear").any(|it| it.outputs.contains(name))).count())
}

/// Also returns the median time of the model's runs, or zero if none gave an output. A model that may
/// loop has the `limit` for each of its first runs. `announce` hears of each run, and of longer work as `None`.
pub fn record_here(
    bundle: &Bundle,
    device: Device,
    limit: Duration,
    announce: &dyn Fn(Option<Role>),
) -> Result<(KnownAnswers, Duration)> {
    let would_saturate = device.without_saturation(bundle, Role::Model)?.is_some();
    // Release 0.5 computed every other model as it is, and so may our kernels.
    let is_as_it_is = bundle.method() == Method::Saturating && !would_saturate;
    let bundle =
        &bundle.clone().with_method(if is_as_it_is { Method::default() } else { bundle.method() });
    let run_within = |runtime: &mut Runtime, limit, role, input: &[u8]| {
        announce(Some(role));
        runtime.run_within(limit, role, input)
    };
    let mut runtime = Runtime::open(bundle, device)?
        .warm(|it, role, input| run_within(it, limit, role, input))?;
    runtime.alignment = Alignment::Shifted;
    let began = Instant::now();
    run_within(&mut runtime, limit, Role::Model, &vec![1; bundle.input_bytes(Role::Model)])?;
    let limit = LEAST_LIMIT.max(LIMIT_IN_RUNS * began.elapsed());
    let (mut times, mut setback) = (Vec::new(), None);
    let mut run = |role, input: &[u8]| {
        let began = Instant::now();
        let output = run_within(&mut runtime, limit, role, input);
        times.extend((role == Role::Model && output.is_ok()).then(|| began.elapsed()));
        // The lack of a thread must not pass for the model's answer.
        output.or_else(|error| bail!("{}", setback.insert(error.downcast::<io::Error>()?)))
    };

    // Threads may add in another order each time.
    let is_same =
        |role, a: &_, b: &_| a == b || device != Device::ONE_CORE && bundle.is_same(role, a, b);
    let (probes, mut random) = (record(bundle, &mut run, is_same), Pcg64::seed_from_u64(0));
    let known = probes.iter().map(|Answer { role, input, outcome }| {
        let (mut known, mut input) = (Known::new(bundle, *role, outcome), input.clone());
        let Some(output) = outcome.output() else { return known };
        for pixel in &mut input[..pixel_count(bundle, *role)] {
            *pixel = pixel.saturating_add_signed(if random.random() { 1 } else { -1 });
        }
        known.sensitivity = run(*role, &input).map_or(f32::MAX, |it| bundle.distance(&it, output));
        known
    });
    let mut answers = KnownAnswers::new(bundle, device.platform()?, known.collect());
    setback.map_or(Ok(()), Err)?;
    let is_whole = bundle.roles().take(2).all(|role| runtime.take_changes(role).is_empty());
    ensure!(is_whole || runtime.may_change_itself(), "its weights have changed in memory");
    drop(runtime);
    announce(None);
    answers.would_saturate = would_saturate;
    if bundle.has_steps(Role::Model) && !bundle.is_random(Role::Model) {
        answers.plan = plan(bundle, device);
        announce(None);
        let optimised = Bytes::from(device.optimised(bundle, Role::Model)?);
        let answered = probes[..COUNT].iter().filter(|it| it.outcome.output().is_some());
        let inputs = answered.map(|it| &it.input[..]);
        answers.trace = Some(trace(bundle, (device, optimised), inputs)?);
    }
    times.sort();
    Ok((answers, times.get(times.len() / 2).copied().unwrap_or_default()))
}

#[cfg(test)]
mod tests;
