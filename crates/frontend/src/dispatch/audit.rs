//! Names each reconstruction, and records enough for anyone to compute it again.

use std::hash::{BuildHasher, RandomState};
use std::os::unix::fs::FileTypeExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, SyncSender};
use std::thread;
use std::time::{Duration, Instant};

use arc_swap::ArcSwapOption;
use serde_json::json;
use tailcut_bundle::{Bundle, Input};
use tailcut_core::frontend::Reconstruction;
use tailcut_wire::Vital;
use tokio::sync::oneshot;

use super::audit_file::{Log, open};

const MOST_UNWRITTEN_LINES: usize = 4096;
/// Once a write has taken this long, reconstructions are refused without waiting for their deadline,
/// and new queries get none.
const STUCK_AFTER: Duration = Duration::from_millis(100);
const RETRY_EVERY: Duration = Duration::from_millis(250);
/// Often enough to see the copy of an emptied log before it is packed.
const RESTORE_EVERY: Duration = Duration::from_millis(10);

pub struct AuditPaths {
    pub log: PathBuf,
    pub cache: PathBuf,
}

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
    pub fn open(name: &str, paths: Option<AuditPaths>) -> anyhow::Result<Self> {
        let writing_since = Arc::new(ArcSwapOption::empty());
        let log = paths.map(|AuditPaths { log: path, cache }| {
            // A named pipe opens only once it has a reader, so the writing thread waits for that.
            let is_pipe = path.metadata().is_ok_and(|it| it.file_type().is_fifo());
            let file = (!is_pipe).then(|| open(&path, false)).transpose()?;
            let (log, lines) = mpsc::sync_channel(MOST_UNWRITTEN_LINES);
            let since = writing_since.clone();
            thread::Builder::new().name("audit".into()).spawn(move || {
                let _vital = Vital::default();
                let opened = || {
                    open(&path, true)
                        .unwrap_or_else(|error| retry(&error, &since, || open(&path, true)))
                };
                let file = file.unwrap_or_else(opened);
                write_lines(Log::new(path, file, cache), lines, &since);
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

fn write_lines(mut log: Log, lines: Receiver<Line>, writing_since: &ArcSwapOption<Instant>) {
    loop {
        let patience = if log.has_recent_lines() { RESTORE_EVERY } else { Duration::MAX };
        match lines.recv_timeout(patience) {
            Ok(line) if line.written.is_closed() => {}
            Ok(line) => write_line(&mut log, line, writing_since),
            Err(RecvTimeoutError::Timeout) => {
                log.restore().unwrap_or_else(|error| retry(&error, writing_since, || log.restore()))
            }
            Err(RecvTimeoutError::Disconnected) => return,
        }
    }
}

fn write_line(log: &mut Log, Line { text, written }: Line, writing_since: &ArcSwapOption<Instant>) {
    writing_since.store(Some(Instant::now().into()));
    match log.append(&text) {
        Ok(true) => _ = written.send(()),
        Ok(false) => {}
        Err(error) => {
            drop(written);
            // Only a write can show that there is room again.
            retry(&error, writing_since, || log.append(&text));
        }
    }
    writing_since.store(None);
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
