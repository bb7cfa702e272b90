//! Names each reconstruction, and records enough for anyone to compute it again.

use std::fs::File;
use std::hash::{BuildHasher, RandomState};
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, FileTypeExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Context;
use arc_swap::ArcSwapOption;
use rustix::fs::{OFlags, fcntl_setfl};
use serde_json::json;
use tailcut_bundle::{Bundle, Input};
use tailcut_core::frontend::Reconstruction;
use tailcut_wire::Vital;
use tokio::sync::oneshot;

const MOST_UNWRITTEN_LINES: usize = 4096;
/// Once a write has taken this long, reconstructions are refused without waiting for their deadline,
/// and new queries get none.
const STUCK_AFTER: Duration = Duration::from_millis(100);
const RETRY_EVERY: Duration = Duration::from_millis(250);

pub struct Audit {
    /// The frontend's name and a random boot id, because group numbers restart with the process.
    prefix: String,
    /// Hides the core's group numbers, which would tell a client how much the others have sent.
    scrambler: RandomState,
    /// The way to the thread that writes, since a disk or a pipe can stop for any length of time.
    log: Option<SyncSender<Line>>,
    writing_since: Arc<ArcSwapOption<Instant>>,
}

struct Line {
    text: String,
    written: oneshot::Sender<()>,
}

/// Completes once a line is with the kernel, where it outlives this process, and fails if it never
/// will be. A line that nobody waits for any more is left out.
pub type Written = oneshot::Receiver<()>;

impl Audit {
    pub fn open(name: &str, path: Option<&Path>) -> anyhow::Result<Self> {
        let writing_since = Arc::new(ArcSwapOption::empty());
        let log = path.map(|path| {
            // A named pipe opens only once it has a reader, so the writing thread waits for that.
            let is_pipe = path.metadata().is_ok_and(|it| it.file_type().is_fifo());
            let (file, path) =
                ((!is_pipe).then(|| open(path, false)).transpose()?, path.to_owned());
            let (log, lines) = mpsc::sync_channel(MOST_UNWRITTEN_LINES);
            let since = writing_since.clone();
            thread::Builder::new().name("audit".into()).spawn(move || {
                let _vital = Vital::default();
                let opened = || {
                    open(&path, true)
                        .unwrap_or_else(|error| retry(&error, &since, || open(&path, true)))
                };
                let file = file.unwrap_or_else(opened);
                write_lines(Log { path, file, is_torn: false }, lines, &since);
            })?;
            anyhow::Ok(log)
        });
        let prefix = format!("{name}-{:012x}", rand::random::<u64>() >> 16);
        Ok(Self { prefix, scrambler: RandomState::new(), log: log.transpose()?, writing_since })
    }

    pub fn group_name(&self, number: u64) -> String {
        format!("{}-{}", self.prefix, self.scrambler.hash_one(number))
    }

    /// Whether a reconstruction would be withheld, for want of its line.
    pub fn is_stuck(&self) -> bool {
        let is_long_ago = |since: &Arc<Instant>| since.elapsed() >= STUCK_AFTER;
        self.log.is_some() && self.writing_since.load().as_ref().is_some_and(is_long_ago)
    }

    /// Starts to write a reconstruction's line, if there is a log.
    pub fn record(&self, bundle: &Bundle, made: &Reconstruction<Input>) -> Option<Written> {
        let log = self.log.as_ref()?;
        let members = made.members.iter().zip(&made.arrived).map(|(member, arrived)| {
            json!({ "id": member.id.as_deref(), "row": member.row, "arrived": arrived })
        });
        let entry = json!({
            "group": self.group_name(made.group),
            "version": bundle.manifest().version,
            "digest": bundle.digest().to_string(),
            "size": made.size.0,
            "slot": made.slot,
            "members": members.collect::<Vec<_>>(),
        });
        let (written, is_written) = oneshot::channel();
        if !self.is_stuck() {
            _ = log.try_send(Line { text: format!("{entry}\n"), written });
        }
        Some(is_written)
    }
}

/// Fails on a pipe that has no reader. To wait for one would keep us on a pipe that is then replaced.
/// No file is made where there `was_a_pipe`, since its reader will make it again.
fn open(path: &Path, was_a_pipe: bool) -> anyhow::Result<File> {
    let at_once = OFlags::NONBLOCK.bits().cast_signed();
    let file = File::options().create(!was_a_pipe).append(true).custom_flags(at_once).open(path);
    let file = file.with_context(|| {
        format!("cannot open `{}`; pass a writable file to `--audit-log`", path.display())
    })?;
    fcntl_setfl(&file, OFlags::APPEND)?;
    Ok(file)
}

fn write_lines(mut log: Log, lines: Receiver<Line>, writing_since: &ArcSwapOption<Instant>) {
    for Line { text, written } in lines.into_iter().filter(|line| !line.written.is_closed()) {
        writing_since.store(Some(Instant::now().into()));
        match log.append(&text) {
            Ok(()) => _ = written.send(()),
            Err(error) => {
                drop(written);
                // Only a write can show that there is room again.
                retry(&error, writing_since, || log.append(&text));
            }
        }
        writing_since.store(None);
    }
}

/// The log counts as stuck until this succeeds.
fn retry<T>(
    error: &anyhow::Error,
    writing_since: &ArcSwapOption<Instant>,
    mut again: impl FnMut() -> anyhow::Result<T>,
) -> T {
    writing_since.store(Some((Instant::now() - STUCK_AFTER).into()));
    tracing::error!("cannot write the audit log, so nothing is rebuilt until that ends: {error:#}");
    loop {
        if let Ok(done) = again() {
            writing_since.store(None);
            return done;
        }
        thread::sleep(RETRY_EVERY);
    }
}

/// Whichever file is at `path`, however often it is rotated.
struct Log {
    path: PathBuf,
    file: File,
    /// Our last write failed, and may have left part of a line.
    is_torn: bool,
}

impl Log {
    fn append(&mut self, line: &str) -> anyhow::Result<()> {
        loop {
            if self.was_rotated()? {
                let was_a_pipe = !self.file.metadata()?.is_file();
                (self.file, self.is_torn) = (open(&self.path, was_a_pipe)?, false);
            }
            let start = if self.ends_mid_line().unwrap_or(self.is_torn) { "\n" } else { "" };
            let result = self.file.write_all([start, line].concat().as_bytes());
            self.is_torn = result.is_err();
            result?;
            // A file that has just been moved may be packed and deleted without this line.
            if !self.was_rotated()? {
                return Ok(());
            }
        }
    }

    fn was_rotated(&self) -> io::Result<bool> {
        let ours = self.file.metadata()?;
        let is_ours =
            |named: std::fs::Metadata| (named.dev(), named.ino()) == (ours.dev(), ours.ino());
        // A pipe that has gone is its reader's to make again. We would put a file in its place.
        Ok(self.path.metadata().map_or(ours.is_file(), |named| !is_ours(named)))
    }

    /// Another process may have left it so. `None` for a pipe, or a file that we may not read.
    fn ends_mid_line(&self) -> Option<bool> {
        let length = self.file.metadata().ok().filter(|it| it.is_file())?.len();
        let mut last = [b'\n'];
        File::open(&self.path).ok()?.read_at(&mut last, length.saturating_sub(1)).ok()?;
        Some(last != [b'\n'])
    }
}
