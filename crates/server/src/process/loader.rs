//! The server's end of a loader.

use std::fs::File;
use std::io::{BufRead, BufReader, Seek, Write};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::process::{Command, ExitStatus, Stdio};
use std::sync::{Mutex, mpsc};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::process::{Pid, Signal, kill_process};
use tailcut_bundle::answers::KnownAnswers;
use tailcut_bundle::{Bundle, Processor};
use tailcut_observe::log::BackgroundStderr;
use tailcut_runtime::{Device, Library, Order, Provider, libraries, processor};

use super::channel::Channel;
use super::failure::Failure;
use super::messages::{Load, Progress};
use super::system::exit_to_restart;
use super::timer::{Limits, Timer};
use crate::load_order::fits_with_ease;
use crate::priority::Priority;
use crate::settings::Settings;

/// The runtime may take this many times as long to build a model, or for a first run that is sure to
/// end, as it may for one that might not. That is ten minutes by default.
const BUILD_IN_RUNS: u32 = 120;

/// The process ends once this and its workers are dropped.
pub struct Loader {
    pub channel: Channel,
    pub pid: Pid,
    pub device: Device,
    /// It ends when the process has.
    thread: Option<JoinHandle<Option<ExitStatus>>>,
}

static ENDING: Mutex<Vec<JoinHandle<Option<ExitStatus>>>> = Mutex::new(Vec::new());

/// Whether a model that has been dropped may still hold its memory.
pub fn is_unloading() -> bool {
    ENDING.lock().unwrap().iter().any(|it| !it.is_finished())
}

impl Drop for Loader {
    fn drop(&mut self) {
        let ending = &mut *ENDING.lock().unwrap();
        ending.retain(|it| !it.is_finished());
        ending.extend(self.thread.take());
    }
}

/// The kernel does that when memory runs out, but so may anyone.
#[derive(Debug, thiserror::Error)]
#[error(
    "the process that was loading it ended with {0}\nhint: the kernel does that when memory runs out, so give the server more"
)]
struct Killed(ExitStatus);

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct CannotImitate(String);

/// What a loader is started for.
#[derive(Clone, Copy)]
struct Job<'a> {
    bundle: &'a Bundle,
    device: Device,
    processor: &'a Processor,
    /// If it is only to record known answers.
    record_in: Option<&'a File>,
}

/// What this machine answers to the bundle's probes, computing as that processor.
pub fn record_answers(
    bundle: &Bundle,
    (device, processor): (Device, &Processor),
    settings: &Settings,
    mut priority: Priority,
) -> Result<KnownAnswers> {
    let file = File::from(memfd_create("answers", MemfdFlags::CLOEXEC)?);
    let job = Job { bundle, device, processor, record_in: Some(&file) };
    // Its memory must be free before the next load.
    Loader::start(job, settings, &mut priority)?.thread.take().map(JoinHandle::join);
    let mut bytes = vec![0; file.metadata()?.len().try_into()?];
    file.read_exact_at(&mut bytes, 0)?;
    KnownAnswers::from_bytes(bundle, &bytes)
}

impl Loader {
    pub fn load(
        bundle: &Bundle,
        device: Device,
        settings: &Settings,
        priority: &mut Priority,
    ) -> Result<Self> {
        let processor = &bundle.own_answers().map_or_else(processor, KnownAnswers::processor);
        Self::start(Job { bundle, device, processor, record_in: None }, settings, priority)
    }

    fn start(job: Job, settings: &Settings, priority: &mut Priority) -> Result<Self> {
        match Self::try_once(job, fits_with_ease(job.bundle), settings, priority) {
            Err(error) if error.is::<Killed>() => Self::try_once(job, false, settings, priority),
            result => result,
        }
    }

    fn try_once(
        job: Job,
        has_ample_memory: bool,
        settings: &Settings,
        priority: &mut Priority,
    ) -> Result<Self> {
        let is_in_haste = has_ample_memory && !priority.is_low() && settings.cores() > 1;
        let ((channel, theirs), Job { bundle, device, .. }) = (Channel::pair()?, job);
        job.record_in.map(|mut it| it.set_len(0).and_then(|()| it.rewind())).transpose()?;
        let order = Load {
            dir: bundle.dir().into(),
            files: bundle.held().keys().cloned().collect(),
            digest: bundle.digest_hex().into(),
            may_set_precedent: bundle.precedent().is_some_and(|it| it.is_proposal),
            device,
            libraries: libraries()?,
            processor: job.processor.clone(),
            method: bundle.method(),
            needs_kernels: device.execution_provider == Provider::Cpu
                && bundle.own_answers().is_some_and(|it| it.plan.is_some()),
            has_exact_answers: bundle.own_answers() == bundle.answers()
                && bundle.answers().is_some_and(KnownAnswers::cover_the_model),
            record_within: job.record_in.map(|_| settings.loading_limit()),
            in_idle_time: priority.is_low(),
            has_ample_memory,
            models: if is_in_haste { Order::SideBySide } else { Order::InTurn },
        };
        let files = bundle.held().values().map(|it| &**it).chain(job.record_in);
        channel.send(&order, &Vec::from_iter(files.map(File::as_fd)))?;
        let (pid, ended) = spawn(settings.loader_arguments, theirs)?;

        let mut runs = BUILD_IN_RUNS;
        loop {
            let mut timer = Timer::start(pid, device, Limits::of(settings.loading_limit() * runs));
            if let Err(failure) = timer.wait_for(&channel, priority) {
                _ = kill_process(pid, Signal::KILL);
                return match failure {
                    Failure::Starved => Self::start(job, settings, priority),
                    failure => Err(failure.into_error()),
                };
            }
            match channel.receive().map(|it| it.0) {
                Ok(Progress::Running { may_hang }) => {
                    runs = if may_hang { 1 } else { BUILD_IN_RUNS }
                }
                Ok(Progress::Ended(Ok(()))) => {
                    return Ok(Self { channel, pid, device, thread: Some(ended) });
                }
                Ok(Progress::OtherLibraries) => {
                    exit_to_restart("ONNX Runtime or the C library has been replaced")
                }
                Ok(Progress::CannotImitate(why)) => bail!(CannotImitate(why)),
                // It may need other files of its own release.
                Ok(Progress::DeviceFails) if Library::get().is_some_and(Library::is_replaced) => {
                    exit_to_restart(
                        "ONNX Runtime has been replaced, and the old one no longer works",
                    )
                }
                Ok(Progress::DeviceFails) => {}
                Ok(Progress::Ended(Err(problem))) => bail!(problem),
                Err(_) => return Err(death(ended.join().ok().flatten().context("it was lost")?)),
            }
        }
    }

    /// Its workers end with it.
    pub fn kill(&self) {
        if !self.has_ended() {
            _ = kill_process(self.pid, Signal::KILL);
        }
    }

    /// It says nothing more once it has loaded, so anything to read is its end.
    pub fn has_ended(&self) -> bool {
        self.channel.is_ready_within(Duration::ZERO)
    }
}

/// A child dies with the thread that started it, so that thread stays, and passes its log on.
fn spawn(arguments: &[&str], socket: OwnedFd) -> Result<(Pid, JoinHandle<Option<ExitStatus>>)> {
    let mut command = Command::new("/proc/self/exe");
    command.arg0("tailcut").args(arguments).env_remove("TAILCUT_CONFIG");
    command.envs(Library::get().map(Library::variable));
    command.stdin(socket).stdout(Stdio::null()).stderr(Stdio::piped());
    let (report, started) = mpsc::channel();
    let ended = thread::Builder::new().name("loader".into()).spawn(move || {
        let spawned = command.spawn();
        drop(command);
        let mut child = spawned.map_err(|error| report.send(Err(error))).ok()?;
        _ = report.send(Ok(Pid::from_child(&child)));
        for line in BufReader::new(child.stderr.take()?).split(b'\n').map_while(Result::ok) {
            _ = BackgroundStderr.write_all(&[&line[..], b"\n"].concat());
        }
        child.wait().ok()
    })?;
    Ok((started.recv()?.context("cannot start a process to load it")?, ended))
}

fn death(status: ExitStatus) -> anyhow::Error {
    if status.signal() == Some(libc::SIGKILL) {
        return Killed(status).into();
    }
    let hint = "this ONNX Runtime cannot run the model, so export it again or use another release";
    anyhow!("the process that was loading it ended with {status}\nhint: {hint}")
}
