//! Names each reconstruction, and records enough for anyone to compute it again.

use std::fs::File;
use std::hash::{BuildHasher, RandomState};
use std::io::Write;
use std::os::unix::fs::FileTypeExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Context;
use arc_swap::ArcSwapOption;
use serde_json::json;
use tailcut_bundle::{Bundle, Input};
use tailcut_core::frontend::Reconstruction;
use tokio::sync::oneshot;

const MOST_UNWRITTEN_LINES: usize = 4096;
/// Once a write has taken this long, reconstructions are refused without waiting for their deadline.
const STUCK_AFTER: Duration = Duration::from_millis(100);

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
            let (file, path) = ((!is_pipe).then(|| open(path)).transpose()?, path.to_owned());
            let (log, lines) = mpsc::sync_channel(MOST_UNWRITTEN_LINES);
            let since = writing_since.clone();
            thread::Builder::new().name("audit".into()).spawn(move || {
                match file.map_or_else(|| open(&path), Ok) {
                    Ok(file) => write_lines(file, lines, &since),
                    Err(error) => tracing::error!("{error:#}"),
                }
            })?;
            anyhow::Ok(log)
        });
        let prefix = format!("{name}-{:012x}", rand::random::<u64>() >> 16);
        Ok(Self { prefix, scrambler: RandomState::new(), log: log.transpose()?, writing_since })
    }

    pub fn group_name(&self, number: u64) -> String {
        format!("{}-{}", self.prefix, self.scrambler.hash_one(number))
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
        if self.writing_since.load().as_ref().is_none_or(|since| since.elapsed() < STUCK_AFTER) {
            _ = log.try_send(Line { text: format!("{entry}\n"), written });
        }
        Some(is_written)
    }
}

fn open(path: &Path) -> anyhow::Result<File> {
    File::options().create(true).append(true).open(path).with_context(|| {
        format!("cannot open `{}`; pass a writable file to `--audit-log`", path.display())
    })
}

fn write_lines(mut file: File, lines: Receiver<Line>, writing_since: &ArcSwapOption<Instant>) {
    // Whether the log may end in part of a line, which the next line must not be glued to.
    let mut torn = false;
    for Line { text, written } in lines.into_iter().filter(|line| !line.written.is_closed()) {
        writing_since.store(Some(Instant::now().into()));
        let result = file.write_all(if torn { format!("\n{text}") } else { text }.as_bytes());
        writing_since.store(None);
        torn = result.is_err();
        match result {
            Ok(()) => _ = written.send(()),
            Err(error) => tracing::error!("cannot write the audit log: {error}"),
        }
    }
}
