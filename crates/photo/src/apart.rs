//! Decodes a photo in a child process, which the kernel holds to the memory and the time that the
//! header asked for. A crash there costs one photo, and a very large one's memory is not ours.

use std::io::{self, Read, Write};
use std::os::unix::process::ExitStatusExt;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;
use std::{env, fs, thread};

use anyhow::Context;
use bytes::Bytes;
use rustix::process::{Resource, Rlimit, Signal, set_parent_process_death_signal, setrlimit};
use tailcut_bundle::manifest::InputSpec;

use super::{Photo, PhotoError, damaged, heif};

/// How the child says why it gives no rows. Any other end may be the machine's fault.
const IS_DAMAGED: i32 = 3;
const NEEDS_LIBRARY: i32 = 4;
const LACKS_MEMORY: i32 = 5;
const IS_BOMB: i32 = 6;
const IS_BEYOND_LIBRARY: i32 = 7;
/// Threads' stacks count against the child's limit, though little of them is used.
const UNTOUCHED_BYTES: u64 = 256 << 20;
const STACK_BYTES: usize = 8 << 20;
/// How many times its forecast it may take.
const SLOWEST: u32 = 20;
/// How many times its limit on CPU it may take by the clock, since it may hang without using any.
const PATIENCE: u32 = 4;

/// A row for each of these views of one file. This executable must be `tailcut`.
pub fn decode(photos: &[Photo]) -> Result<Vec<Bytes>, PhotoError> {
    let specs = Vec::from_iter(photos.iter().map(|photo| photo.spec));
    let most_bytes = specs.iter().map(|spec| spec.size().values() as u64).sum::<u64>() + 512;
    let most_time = PATIENCE * photos.iter().map(most_cpu).max().unwrap_or_default();
    let start = || {
        // This name still works once an upgrade has replaced the file.
        Command::new("/proc/self/exe")
            .args(["decode-heif", &serde_json::to_string(&specs)?])
            .env_clear()
            .envs(
                env::vars_os()
                    .filter(|(name, _)| name == "LD_LIBRARY_PATH" || name == "LIBHEIF_PLUGIN_PATH"),
            )
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(Stdio::null())
            .spawn()
    };
    let run = || {
        let end = start().and_then(|child| converse(child, photos[0].file, most_bytes, most_time));
        end.map_err(PhotoError::NoProcess)?.ok_or(PhotoError::DecoderHung(most_time))
    };
    let ended_by = |status: ExitStatus, signal: Signal| status.signal() == Some(signal.as_raw());
    let (mut status, mut said) = run()?;
    // A terminal or systemd signals all of a frontend's processes, and it still owes an answer.
    if ended_by(status, Signal::TERM) || ended_by(status, Signal::INT) {
        (status, said) = run()?;
    }
    let lengths = specs.iter().map(|spec| spec.size().values());
    match status.code() {
        Some(0) if said.len() == lengths.clone().sum::<usize>() => {
            Ok(lengths.map(|it| said.split_to(it)).collect())
        }
        Some(IS_DAMAGED) => Err(damaged(String::from_utf8_lossy(&said))),
        Some(NEEDS_LIBRARY) => Err(PhotoError::NeedsLibheif(String::from_utf8_lossy(&said).into())),
        Some(IS_BEYOND_LIBRARY) => {
            Err(PhotoError::BeyondLibheif(String::from_utf8_lossy(&said).into()))
        }
        _ if ended_by(status, Signal::XCPU) => Err(PhotoError::Bomb),
        _ => Err(PhotoError::DecoderEnded(status)),
    }
}

fn most_cpu(photo: &Photo) -> Duration {
    SLOWEST * photo.decoding_time() + Duration::from_secs(2)
}

/// Gives the child its file, and waits for its end and what it says. `None` if it had to be killed.
fn converse(
    mut child: Child,
    file: &[u8],
    most_bytes: u64,
    most_time: Duration,
) -> io::Result<Option<(ExitStatus, Bytes)>> {
    let (mut stdin, stdout) = child.stdin.take().zip(child.stdout.take()).expect("they are piped");
    let (mut said, (talking, talk)) = (Vec::new(), mpsc::channel::<()>());
    let watched = &mut child;
    let watch = move || {
        talk.recv_timeout(most_time) == Err(RecvTimeoutError::Timeout) && watched.kill().is_ok()
    };
    let was_killed = thread::scope(|scope| {
        let watcher = thread::Builder::new().name("watcher".into()).spawn_scoped(scope, watch)?;
        // If it stops reading, its end says why.
        _ = stdin.write_all(file);
        drop(stdin);
        let read = stdout.take(most_bytes).read_to_end(&mut said);
        drop(talking);
        read.map(|_| watcher.join().expect("it does not panic"))
    });
    let status = child.wait()?;
    Ok((!was_killed?).then(|| (status, said.into())))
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

/// The flags of the hidden command that [`decode`] runs.
#[derive(Debug, clap::Args)]
pub struct DecoderArgs {
    /// The models' inputs, as in their manifests
    specs: String,
}

/// Reads a file from stdin, and writes the rows to stdout.
pub fn run_decoder(args: DecoderArgs) -> anyhow::Result<()> {
    set_parent_process_death_signal(Some(Signal::KILL))?;
    fix_stack_size();
    // If the machine runs out of memory, this is the process to end.
    _ = fs::write("/proc/self/oom_score_adj", "1000");
    let (specs, mut file): (Vec<InputSpec>, _) = (serde_json::from_str(&args.specs)?, Vec::new());
    io::stdin().read_to_end(&mut file)?;
    let photos = specs.iter().map(|spec| Photo::open(&file, spec));
    let photos = photos.collect::<Result<Vec<_>, _>>()?;
    let photo = photos.iter().max_by_key(|it| it.decoding_memory()).context("there is no model")?;
    // No file can be opened once the limits are set.
    let heif = photo.is_heif().then(|| heif::Decoder::load(&file, photo.spec.heif_colours));
    let heif = heif.transpose().unwrap_or_else(|it| fail(it));
    // Our allocator has reserved much more than it uses.
    let status = fs::read_to_string("/proc/self/status")?;
    let kib = status.split_once("VmData:").and_then(|it| it.1.split_whitespace().next());
    let reserved = kib.unwrap_or_default().parse::<u64>()? << 10;
    for (resource, most) in [
        (Resource::Data, reserved + photo.decoding_memory() as u64 + UNTOUCHED_BYTES),
        (Resource::Cpu, most_cpu(photo).as_secs()),
        (Resource::Nofile, 0),
        (Resource::Core, 0),
    ] {
        // The hard limit on time sends a SIGKILL, which could be anybody's.
        let maximum = Some(most + u64::from(resource == Resource::Cpu));
        // It fails only where the limit is lower already.
        _ = setrlimit(resource, Rlimit { current: Some(most), maximum });
    }
    let rows = match heif {
        Some(decoder) => decoder.rows(&specs),
        None => Photo::decode_here(&photos),
    };
    Ok(io::stdout().write_all(&rows.unwrap_or_else(|it| fail(it)).concat())?)
}

fn fail(error: PhotoError) -> ! {
    let (code, why) = match error {
        PhotoError::Damaged(why) => (IS_DAMAGED, why),
        PhotoError::NeedsLibheif(why) => (NEEDS_LIBRARY, why),
        PhotoError::BeyondLibheif(why) => (IS_BEYOND_LIBRARY, why),
        PhotoError::NoProcess(_) => (LACKS_MEMORY, String::new()),
        PhotoError::Bomb | PhotoError::TooLarge { .. } => (IS_BOMB, String::new()),
        other => (IS_DAMAGED, other.to_string()),
    };
    _ = io::stdout().write_all(why.as_bytes()).and_then(|()| io::stdout().flush());
    std::process::exit(code)
}
