//! HEIC and AVIF photos, which the system's libheif decodes in a child process.
//!
//! Its licence keeps it out of our executable. It is also C++ that reads strangers' bytes, so there a
//! crash costs one photo, and the kernel holds it to the memory and the time that the header asked for.

mod boxes;
mod hevc;
mod library;

use std::io::{self, Read, Write};
use std::os::unix::process::ExitStatusExt;
use std::process::{Command, ExitStatus, Stdio};
use std::time::Duration;
use std::{env, fs};

use bytes::Bytes;
use image::metadata::Orientation;
use rustix::process::{Resource, Rlimit, Signal, set_parent_process_death_signal, setrlimit};
use tailcut_bundle::manifest::InputSpec;

pub use self::boxes::{coded_length, header};
use self::library::Library;
use super::file::Encoding;
use super::{Fit, Photo, PhotoError, damaged};

/// How the child says why it gives no rows. Any other end may be the machine's fault.
const IS_DAMAGED: i32 = 3;
const NEEDS_LIBRARY: i32 = 4;
const LACKS_MEMORY: i32 = 5;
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
    let library = Library::load().unwrap_or_else(|error| fail(NEEDS_LIBRARY, error));
    let photo = Photo::open(&file, &specs[0])?;
    let hevc = boxes::hevc_images(&file);
    let checker = (!hevc.is_empty())
        .then(|| hevc::Checker::load().unwrap_or_else(|error| fail(NEEDS_LIBRARY, error)));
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
    if boxes::has_hole(&file) {
        fail(IS_DAMAGED, "zeros stand in for a part of it");
    }
    if checker.is_some_and(|it| it.finds_damage(&hevc)) {
        fail(IS_DAMAGED, "its data does not end where its picture does");
    }
    let image = match library.decode(&file, header(&file)?.encoding == Encoding::Avif) {
        Ok(image) => image,
        Err(error) if error.lacks_codec => fail(NEEDS_LIBRARY, error.message),
        Err(error) if error.lacks_memory => fail(LACKS_MEMORY, error.message),
        Err(error) => fail(IS_DAMAGED, error.message),
    };
    // The library has turned it upright.
    let size = [image.width(), image.height()];
    let fits = specs.iter().map(|spec| Fit::new(size, 1, Orientation::NoTransforms, spec));
    Ok(io::stdout().write_all(&Fit::apply_all(&Vec::from_iter(fits), image.into()).concat())?)
}

fn fail(code: i32, why: impl ToString) -> ! {
    _ = io::stdout().write_all(why.to_string().as_bytes()).and_then(|()| io::stdout().flush());
    std::process::exit(code)
}
