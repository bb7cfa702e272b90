//! Decodes a photo in a child process, which the kernel holds to the memory and the time that the
//! header asked for. A crash there costs one photo, and a very large one's memory is not ours.
//!
//! Each process gets one photo, so that a file which takes it over can neither see nor spoil another
//! (journal 7400). A HEIC's pixels can also depend on what the memory held before.

use std::cell::Cell;
use std::io::{self, Read, Write};
use std::os::unix::process::ExitStatusExt;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use anyhow::Context;
use bytes::Bytes;
use rustix::pipe::fcntl_setpipe_size;
use rustix::process::{Resource, Rlimit, Signal, set_parent_process_death_signal, setrlimit};
use rustix::time::{ClockId, clock_gettime};
use tailcut_bundle::manifest::InputSpec;

use super::{Photo, PhotoError, damaged, heif};

/// It comes before the child's rows. No message begins so.
const HAS_ROWS: u8 = 0;
/// How the child says why it gives no rows. Any other end may be the machine's fault.
const IS_DAMAGED: i32 = 3;
const NEEDS_LIBRARY: i32 = 4;
const LACKS_MEMORY: i32 = 5;
const IS_BOMB: i32 = 6;
const IS_BEYOND_LIBRARY: i32 = 7;
const IS_MISREAD: i32 = 8;
/// Threads' stacks count against the child's limit, though little of them is used.
const UNTOUCHED_BYTES: u64 = 256 << 20;
/// Even the smallest photo's decoder may have this much.
const LEAST_BYTES: usize = 64 << 20;
const PIPE_BYTES: usize = 256 << 10;
const STACK_BYTES: usize = 8 << 20;
/// How many times its forecast it may take.
const SLOWEST: u32 = 20;
/// How many times its limit on CPU it may take by the clock, since it may hang without using any.
const PATIENCE: u32 = 4;

thread_local! {
    /// What this thread's decoders have used.
    static DECODERS_CPU: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// The CPU time that this thread has used, with that of the processes that have decoded for it.
pub fn cpu_time() -> Duration {
    let own = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime));
    own.unwrap_or_default() + DECODERS_CPU.get()
}

struct Process(Child);

impl Drop for Process {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// Why a process gave no rows: how it ended and what it said, or nothing if it had to be killed.
type Failure = Option<(ExitStatus, String)>;

/// A row for each of these views of one file. This executable must be `tailcut`.
pub fn decode(photos: &[Photo]) -> Result<Vec<Bytes>, PhotoError> {
    let most_time = PATIENCE * photos.iter().map(most_cpu).max().unwrap_or_default();
    let most_time = photos[0].deadline.map_or(most_time, |it| most_time.min(it - Instant::now()));
    let run = || {
        let process = Process::start()?;
        if photos[0].takes_idle_cores {
            enter_idle_class(&process.0);
        }
        process.converse(photos, most_time)
    };
    let mut outcome = run().map_err(PhotoError::NoProcess)?;
    let ended_by = |status: ExitStatus, signal: Signal| status.signal() == Some(signal.as_raw());
    // A terminal or systemd signals all of a frontend's processes, and it still owes an answer.
    if let Err(Some((status, _))) = outcome
        && (ended_by(status, Signal::TERM) || ended_by(status, Signal::INT))
    {
        outcome = run().map_err(PhotoError::NoProcess)?;
    }
    outcome.map_err(|failure| match failure {
        None => PhotoError::DecoderHung(most_time),
        Some((status, why)) => match status.code() {
            Some(IS_DAMAGED) => damaged(why),
            Some(NEEDS_LIBRARY) => PhotoError::NeedsLibheif(why),
            Some(IS_BEYOND_LIBRARY) => PhotoError::BeyondLibheif(why),
            Some(IS_MISREAD) => PhotoError::Misread,
            _ if ended_by(status, Signal::XCPU) => PhotoError::Bomb,
            _ => PhotoError::DecoderEnded(status),
        },
    })
}

fn most_cpu(photo: &Photo) -> Duration {
    SLOWEST * photo.decoding_time() + Duration::from_secs(2)
}

impl Process {
    fn start() -> io::Result<Self> {
        let is_passed = |name: &_| name == "LD_LIBRARY_PATH" || name == "LIBHEIF_PLUGIN_PATH";
        // This name still works once an upgrade has replaced the file.
        let child = Command::new("/proc/self/exe")
            .arg("decode-heif")
            .env_clear()
            .envs(env::vars_os().filter(|(name, _)| is_passed(name)))
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(Stdio::null())
            .spawn()?;
        // Each time that a pipe fills, both of its ends must wait for a core again.
        _ = child.stdin.as_ref().map(|it| fcntl_setpipe_size(it, PIPE_BYTES));
        _ = child.stdout.as_ref().map(|it| fcntl_setpipe_size(it, PIPE_BYTES));
        Ok(Self(child))
    }

    /// Gives it the models' inputs and the file, each after its length, and waits for what it says.
    fn converse(
        mut self,
        photos: &[Photo],
        most_time: Duration,
    ) -> io::Result<Result<Vec<Bytes>, Failure>> {
        let child = &mut self.0;
        let specs = serde_json::to_vec(&Vec::from_iter(photos.iter().map(|photo| photo.spec)))?;
        let lengths = photos.iter().map(|photo| photo.spec.size().values());
        let length = 1 + lengths.clone().sum::<usize>();
        let (mut stdin, mut stdout) =
            child.stdin.take().zip(child.stdout.take()).expect("they are piped");
        let (mut said, (talking, talk)) = (Vec::with_capacity(length), mpsc::channel::<()>());
        let watched = &mut *child;
        let watch = move || {
            talk.recv_timeout(most_time) == Err(RecvTimeoutError::Timeout) && watched.kill().is_ok()
        };
        let has_rows = |said: &[u8]| said.len() == length && said[0] == HAS_ROWS;
        let was_killed = thread::scope(|scope| {
            let watcher =
                thread::Builder::new().name("watcher".into()).spawn_scoped(scope, watch)?;
            for part in [&specs, photos[0].file] {
                // If it stops reading, its end says why.
                _ = stdin
                    .write_all(&(part.len() as u64).to_le_bytes())
                    .and_then(|()| stdin.write_all(part));
            }
            let mut read = Read::take(&mut stdout, length as u64).read_to_end(&mut said);
            if !has_rows(&said) {
                read = read.and_then(|_| Read::take(&mut stdout, 512).read_to_end(&mut said));
            }
            drop(talking);
            read.map(|_| watcher.join().expect("it does not panic"))
        })?;
        DECODERS_CPU.set(DECODERS_CPU.get() + cpu_time_of(child));
        if has_rows(&said) {
            let mut rows = Bytes::from(said).split_off(1);
            return Ok(Ok(lengths.map(|it| rows.split_to(it)).collect()));
        }
        drop((stdin, stdout));
        let status = child.wait()?;
        Ok(Err((!was_killed).then(|| (status, String::from_utf8_lossy(&said).into()))))
    }
}

/// Until the child has been waited for.
#[expect(unsafe_code, reason = "another process's clock has no safe binding")]
fn cpu_time_of(child: &Child) -> Duration {
    let (mut clock, mut time) = (0, libc::timespec::default());
    // SAFETY: each call writes only to the value that it is given.
    unsafe {
        if libc::clock_getcpuclockid(child.id() as _, &mut clock) == 0 {
            libc::clock_gettime(clock, &mut time);
        }
    }
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

/// Linux then wakes other threads on its cores as if those were free, which no niceness does.
#[expect(unsafe_code, reason = "this call has no safe binding")]
fn enter_idle_class(child: &Child) {
    // SAFETY: zeros are valid parameters, and they outlive the call.
    unsafe { libc::sched_setscheduler(child.id() as _, libc::SCHED_IDLE, &std::mem::zeroed()) };
}

/// By default a C library's threads get stacks as large as `ulimit -s`, and a few of 64 MiB would spend
/// the child's limit on memory.
#[expect(unsafe_code, reason = "only the C library has this setting")]
fn fix_stack_size() {
    unsafe extern "C" {
        fn pthread_setattr_default_np(attributes: *const libc::pthread_attr_t) -> libc::c_int;
    }
    let mut attributes = std::mem::MaybeUninit::uninit();
    // SAFETY: the first call fills in the attributes, and the last copies them.
    unsafe {
        libc::pthread_attr_init(attributes.as_mut_ptr());
        libc::pthread_attr_setstacksize(attributes.as_mut_ptr(), STACK_BYTES);
        pthread_setattr_default_np(attributes.as_ptr());
    }
}

/// The hidden command that [`decode`] runs. It reads a file from stdin, and writes its rows to stdout.
pub fn run_decoder() -> anyhow::Result<()> {
    set_parent_process_death_signal(Some(Signal::KILL))?;
    fix_stack_size();
    // If the machine runs out of memory, this is the process to end.
    _ = fs::write("/proc/self/oom_score_adj", "1000");
    let read = || {
        let (mut length, mut part) = ([0; 8], Vec::new());
        io::stdin().read_exact(&mut length)?;
        part.resize(u64::from_le_bytes(length) as usize, 0);
        io::stdin().read_exact(&mut part).map(|()| part)
    };
    let (specs, file): (Vec<InputSpec>, _) = (serde_json::from_slice(&read()?)?, read()?);
    let photos = specs.iter().map(|spec| Photo::open(&file, spec));
    let photos = photos.collect::<Result<Vec<_>, _>>()?;
    let photo = photos.iter().max_by_key(|it| it.decoding_memory()).context("there is no model")?;
    // No file can be opened once the limits are set.
    let heif = photo.is_heif().then(|| heif::Decoder::load(&file, photo.spec.heif_colours));
    let heif = heif.transpose().unwrap_or_else(|it| fail(it));
    confine(photo)?;
    let rows = match heif {
        Some(decoder) => decoder.rows(&specs),
        None => Photo::decode_here(&photos),
    };
    let said = [vec![HAS_ROWS], rows.unwrap_or_else(|it| fail(it)).concat()].concat();
    Ok(io::stdout().write_all(&said).and_then(|()| io::stdout().flush())?)
}

fn confine(photo: &Photo) -> anyhow::Result<()> {
    // Our allocator has reserved much more than it uses.
    let status = fs::read_to_string("/proc/self/status")?;
    let kib = status.split_once("VmData:").and_then(|it| it.1.split_whitespace().next());
    let reserved = kib.unwrap_or_default().parse::<u64>()? << 10;
    let bytes = reserved + photo.decoding_memory().max(LEAST_BYTES) as u64 + UNTOUCHED_BYTES;
    for (resource, most) in [(Resource::Data, bytes), (Resource::Nofile, 0), (Resource::Core, 0)] {
        // It fails only where the limit is lower already.
        _ = setrlimit(resource, Rlimit { current: Some(most), maximum: Some(most) });
    }
    // The hard limit on time sends a SIGKILL, which could be anybody's.
    let seconds = most_cpu(photo).as_secs();
    _ = setrlimit(Resource::Cpu, Rlimit { current: Some(seconds), maximum: Some(seconds + 1) });
    Ok(())
}

fn fail(error: PhotoError) -> ! {
    let (code, why) = match error {
        PhotoError::Damaged(why) => (IS_DAMAGED, why),
        PhotoError::NeedsLibheif(why) => (NEEDS_LIBRARY, why),
        PhotoError::BeyondLibheif(why) => (IS_BEYOND_LIBRARY, why),
        PhotoError::Misread => (IS_MISREAD, String::new()),
        PhotoError::NoProcess(_) => (LACKS_MEMORY, String::new()),
        PhotoError::Bomb | PhotoError::TooLarge { .. } => (IS_BOMB, String::new()),
        other => (IS_DAMAGED, other.to_string()),
    };
    _ = io::stdout().write_all(why.as_bytes()).and_then(|()| io::stdout().flush());
    std::process::exit(code)
}
