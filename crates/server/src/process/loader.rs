//! The server's end of a loader.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Seek, Write};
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
use tailcut_bundle::answers::{KnownAnswers, cache_decides, deciding_libraries};
use tailcut_bundle::memory::{NoMemory, oom_kills};
use tailcut_bundle::{Bundle, Processor};
use tailcut_observe::log::BackgroundStderr;
use tailcut_runtime::{Device, Library, Order, Provider, libraries, names_a_shortage, processor};

use super::channel::Channel;
use super::failure::{Failure, LoaderEnded};
use super::messages::{Load, Progress};
use super::system::exit_to_restart;
use super::timer::{Limits, Timer};
use crate::load_order::fits_with_ease;
use crate::priority::Priority;
use crate::settings::Settings;

/// The runtime may take this many times as long to build a model, or for a first run that is sure to
/// end, as it may for one that might not. That is ten minutes by default.
const BUILD_IN_RUNS: u32 = 120;
/// A process learns the size of the cache from the core that it starts on, and cores may be of two kinds.
const TRIES_FOR_LIBRARIES: usize = 32;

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

/// A loader has ended before its load did.
#[derive(Debug, thiserror::Error)]
enum Death {
    #[error(
        "the process that was loading it ended with {0}\nhint: the kernel does that when memory runs out, so give the server more"
    )]
    OutOfMemory(ExitStatus),
    #[error(
        "the process that was loading it ended with {0}\nhint: this ONNX Runtime cannot run the model, so export it again or use another release"
    )]
    Crashed(ExitStatus),
}

/// Whether a load has failed for want of memory, which says nothing of the model's outputs.
pub fn is_for_memory(error: &anyhow::Error) -> bool {
    error.is::<NoMemory>() || matches!(error.downcast_ref(), Some(Death::OutOfMemory(_)))
}

#[derive(Debug, thiserror::Error)]
#[error("ONNX Runtime or the C library has been replaced")]
struct OtherLibraries;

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

    /// Only what happens twice in a row is put down to the model.
    fn start(job: Job, settings: &Settings, priority: &mut Priority) -> Result<Self> {
        let mut start = |has_ample_memory| {
            (0..TRIES_FOR_LIBRARIES)
                .map(|_| Self::try_once(job, has_ample_memory, settings, priority))
                .find(|it| !it.as_ref().is_err_and(anyhow::Error::is::<OtherLibraries>))
                .unwrap_or_else(|| exit_to_restart(&OtherLibraries.to_string()))
        };
        match start(fits_with_ease(job.bundle)) {
            Err(error) if error.is::<Death>() => start(false),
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
        let (cache_decides, oom_kills_before) = (cache_decides(bundle), oom_kills());
        let order = Load {
            dir: bundle.dir().into(),
            files: bundle.held().keys().cloned().collect(),
            digest: bundle.digest_hex().into(),
            may_set_precedent: bundle.precedent().is_some_and(|it| it.is_proposal),
            device,
            libraries: deciding_libraries(&libraries()?, cache_decides),
            cache_decides,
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
                Ok(Progress::OtherLibraries) => bail!(OtherLibraries),
                Ok(Progress::CannotImitate(why)) => bail!(CannotImitate(why)),
                // It may need other files of its own release.
                Ok(Progress::DeviceFails) if Library::get().is_some_and(Library::is_replaced) => {
                    exit_to_restart(
                        "ONNX Runtime has been replaced, and the old one no longer works",
                    )
                }
                Ok(Progress::DeviceFails) => {}
                Ok(Progress::NoMemory(full)) => bail!(full),
                Ok(Progress::Ended(Err(problem))) => return Err(from_loader(problem)),
                Err(_) => {
                    let status = ended.join().ok().flatten().ok_or(LoaderEnded)?;
                    return Err(match status.signal() {
                        Some(libc::SIGKILL) if oom_kills() == oom_kills_before => {
                            anyhow!(LoaderEnded)
                                .context("the process that was loading it was killed")
                        }
                        Some(libc::SIGKILL) => Death::OutOfMemory(status).into(),
                        _ => Death::Crashed(status).into(),
                    });
                }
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

fn from_loader(problem: String) -> anyhow::Error {
    if names_a_shortage(&problem) { io::Error::other(problem).into() } else { anyhow!(problem) }
}
