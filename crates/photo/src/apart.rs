//! Decodes a photo in a child process, which the kernel holds to the memory and the time that the
//! header asked for. A crash there costs one photo, and a very large one's memory is not ours.

use std::io::{self, Read, Write};
use std::os::unix::process::ExitStatusExt;
use std::process::{Command, ExitStatus, Stdio};
use std::time::Duration;
use std::{env, fs};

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
/// How many times its forecast it may take.
const SLOWEST: u32 = 20;

/// A row for each of these views of one file. This executable must be `tailcut`.
pub fn decode(photos: &[Photo]) -> Result<Vec<Bytes>, PhotoError> {
    let specs = Vec::from_iter(photos.iter().map(|photo| photo.spec));
    let run = || {
        // This name still works once an upgrade has replaced the file.
        let mut child = Command::new("/proc/self/exe")
            .args(["decode-heif", &serde_json::to_string(&specs)?])
            .env_clear()
            .envs(
                env::vars_os()
                    .filter(|(name, _)| name == "LD_LIBRARY_PATH" || name == "LIBHEIF_PLUGIN_PATH"),
            )
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(Stdio::null())
            .spawn()?;
        // If it stops reading, its end says why.
        _ = child.stdin.take().expect("it is piped").write_all(photos[0].file);
        let (mut stdout, mut said) = (child.stdout.take().expect("it is piped"), Vec::new());
        let most = specs.iter().map(|spec| spec.size().values() as u64).sum::<u64>() + 512;
        let read = stdout.by_ref().take(most).read_to_end(&mut said);
        drop(stdout);
        io::Result::Ok((child.wait()?, read.map(|_| Bytes::from(said))?))
    };
    let ended_by = |status: ExitStatus, signal: Signal| status.signal() == Some(signal.as_raw());
    let (mut status, mut said) = run().map_err(PhotoError::NoProcess)?;
    // A terminal or systemd signals all of a frontend's processes, and it still owes an answer.
    if ended_by(status, Signal::TERM) || ended_by(status, Signal::INT) {
        (status, said) = run().map_err(PhotoError::NoProcess)?;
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

/// The flags of the hidden command that [`decode`] runs.
#[derive(Debug, clap::Args)]
pub struct DecoderArgs {
    /// The models' inputs, as in their manifests
    specs: String,
}

/// Reads a file from stdin, and writes the rows to stdout.
pub fn run_decoder(args: DecoderArgs) -> anyhow::Result<()> {
    set_parent_process_death_signal(Some(Signal::KILL))?;
    // If the machine runs out of memory, this is the process to end.
    _ = fs::write("/proc/self/oom_score_adj", "1000");
    let (specs, mut file): (Vec<InputSpec>, _) = (serde_json::from_str(&args.specs)?, Vec::new());
    io::stdin().read_to_end(&mut file)?;
    let photos = specs.iter().map(|spec| Photo::open(&file, spec));
    let photos = photos.collect::<Result<Vec<_>, _>>()?;
    let photo = photos.iter().max_by_key(|it| it.decoding_memory()).context("there is no model")?;
    // No file can be opened once the limits are set.
    let heif = photo.is_heif().then(|| heif::Decoder::load(&file).unwrap_or_else(|it| fail(it)));
    // Our allocator has reserved much more than it uses.
    let status = fs::read_to_string("/proc/self/status")?;
    let kib = status.split_once("VmData:").and_then(|it| it.1.split_whitespace().next());
    let reserved = kib.unwrap_or_default().parse::<u64>()? << 10;
    for (resource, most) in [
        (Resource::Data, reserved + photo.decoding_memory() as u64 + UNTOUCHED_BYTES),
        (Resource::Cpu, (SLOWEST * photo.decoding_time() + Duration::from_secs(2)).as_secs()),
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
