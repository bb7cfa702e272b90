//! The command's loop, which reads, sends and records many photos at once.

use std::cell::Cell;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, ensure};
use futures::{StreamExt, stream};
use indicatif::{ProgressBar, ProgressStyle};
use rustix::process::{Resource, getrlimit};
use tailcut_objects::is_url;
use tokio::sync::{Semaphore, mpsc};
use tokio::task::spawn_blocking;

use crate::Args;
use crate::done::Earlier;
use crate::file::File;
use crate::fleet::{Fleet, Outcome};
use crate::line::Line;
use crate::output::Output;
use crate::source::{Source, ToDo};

/// For each frontend named. It takes about twice as much background work before it refuses more.
const QUERIES_AT_ONCE: usize = 64;
/// Each takes a socket, and a process often may have 1,024.
const MOST_AT_ONCE: usize = 512;
/// For the output, the runtime, and the folders that are being listed.
const SPARE_DESCRIPTORS: u64 = 64;
const KIB_AT_ONCE: usize = 16 << 10;
const MOST_KIB_AT_ONCE: usize = 128 << 10;
/// Beyond those, for a store's latency: 5,000 objects a second if each takes 50 ms.
const OBJECTS_AHEAD: usize = 256;
const KIB_AHEAD: usize = 128 << 10;
/// Where there is no terminal for a bar.
const REPORT_EVERY: Duration = Duration::from_secs(10);
/// How many of the files that are left for the next run are named.
const MOST_NAMED: u64 = 20;
const ANOTHERS_LINE: &str = "its path has the line of a photo in another folder; give each folder \
    its own `--out`, or pass `--moved` if this is that folder in a new place";

/// Succeeds once every file has a line.
pub fn run(mut args: Args) -> Result<()> {
    let source = Source::open(&args)?;
    args.models.iter_mut().for_each(|model| *model = model.trim().into());
    tailcut_wire::raise_open_file_limit();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let tagged = runtime.block_on(tag(&args, &source));
    // A walk of a large folder may be far from its end.
    runtime.shutdown_background();
    tagged
}

async fn tag(args: &Args, source: &Source) -> Result<()> {
    let fleet = Fleet::connect(args).await?;
    let file = Output::lock(&args.out)?;
    let trial = if file.metadata()?.len() > 0 { fleet.trial_line().await? } else { None };
    let (mut output, mut done) = Output::read(file, &args.out, &args.models, trial.as_ref())?;
    let bar = ProgressBar::no_length().with_style(ProgressStyle::with_template(match source {
        Source::Stdin { .. } => "{human_pos} files, {per_sec}",
        _ => "{wide_bar} {human_pos} of {human_len} files, {per_sec}, {eta} left",
    })?);
    let at_once = (QUERIES_AT_ONCE * args.frontends.len()).div_ceil(args.models.len().max(1));
    let at_once = args.concurrency.map_or(at_once.min(MOST_AT_ONCE), usize::from);
    // Each photo may hold a file and a socket.
    let descriptors = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    let most_open = (descriptors.saturating_sub(SPARE_DESCRIPTORS) / 2).max(1) as usize;
    let most_kib = (KIB_AT_ONCE * args.frontends.len()).min(MOST_KIB_AT_ONCE);
    let (ahead, kib_ahead) =
        if matches!(source, Source::Folder(_)) { (0, 0) } else { (OBJECTS_AHEAD, KIB_AHEAD) };
    let most_held = (at_once + ahead).min(most_open);

    let origin = source.origin();
    done.moved_to = origin.clone().filter(|_| args.moved);
    let to_do = ToDo::new(source.clone(), &output.paths(), done);
    let (counted, total, (found, mut files)) =
        (to_do.clone(), bar.clone(), mpsc::channel(most_held));
    spawn_blocking(move || counted.count().map(|count| total.set_length(count)));
    let walk = spawn_blocking(move || {
        to_do.walk(|file| found.blocking_send(file).map_err(|_| anyhow!("the run has ended")))
    });

    // A photo takes room in `held` before it is read, and then in the other two before it is sent.
    let [held, sent, turns] = [most_kib + kib_ahead, most_kib, at_once].map(Semaphore::new);
    let most_bytes = u64::from(args.max_body_mb) << 20;
    let (under_way, busy_since) = (Cell::new(0), Cell::new(Instant::now()));
    let origin_of = |path: &Path| origin.as_deref().filter(|_| path.is_relative() && !is_url(path));
    let tag_one = async |mut file: File| {
        if file.bytes.is_none() {
            file = spawn_blocking(move || file.measure().map(|()| file)).await??;
        }
        let kib =
            file.bytes.unwrap_or(0).min(most_bytes).div_ceil(1 << 10).min(most_kib as u64) as u32;
        let _room = held.acquire_many(kib).await?;
        let (read, mut file) = spawn_blocking(move || (file.read(most_bytes), file)).await?;
        let read = read?.map(|photo| (format!("{:x}", photo.sha256), photo));
        let may_be_anothers = |line: &mut Earlier| {
            let is_same_photo = match &read {
                Ok((sha256, _)) => line.has_tags_of(sha256) || line.has_other_tags_of(sha256),
                Err(outcome) => matches!(outcome, Outcome::Unchanged),
            };
            !is_same_photo && !args.moved && line.is_from_elsewhere(origin_of(&file.path))
        };
        if file.earlier.take_if(may_be_anothers).is_some() {
            return Ok((file, None, Outcome::Left(ANOTHERS_LINE.into())));
        }
        let (sha256, photo) = match read {
            Ok(read) => read,
            Err(outcome) => return Ok((file, None, outcome)),
        };
        if file.earlier.is_some_and(|line| line.has_tags_of(&sha256)) {
            return Ok((file, Some(sha256), Outcome::Unchanged));
        }
        let _room = (turns.acquire().await?, sent.acquire_many(kib).await?);
        if under_way.replace(under_way.get() + 1) == 0 {
            busy_since.set(Instant::now());
        }
        let top = file.earlier.map_or(0, Earlier::labels_to_check).max(args.top);
        let outcome = fleet.tag(&photo, top).await?;
        under_way.update(|it| it - 1);
        anyhow::Ok((file, Some(sha256), outcome))
    };
    let mut outcomes = std::pin::pin!(
        stream::poll_fn(|it| files.poll_recv(it)).map(tag_one).buffer_unordered(most_held)
    );

    let (mut tagged, mut failed, mut left) = (0, 0, 0);
    let mut unchanged = 0;
    let (mut reported, patience) = (Instant::now(), Duration::from_secs(args.give_up_s));
    let record_all = async {
        loop {
            let Ok(next) = tokio::time::timeout(patience, outcomes.next()).await else {
                // To find and read files may take any time.
                if under_way.get() == 0 || busy_since.get().elapsed() < patience {
                    continue;
                }
                return Err(fleet.stuck());
            };
            let Some((file, sha256, outcome)) = next.transpose()? else { break };
            let outcome = match (outcome, file.earlier) {
                (Outcome::Tagged(tags), Some(line)) if output.has_tags(line, &tags)? => {
                    Outcome::Unchanged
                }
                (outcome, _) => outcome,
            };
            match &outcome {
                Outcome::Tagged(_) => tagged += 1,
                Outcome::Failed(_) => failed += 1,
                Outcome::Unchanged => unchanged += 1,
                Outcome::Left(why) => {
                    left += 1;
                    if left <= MOST_NAMED {
                        bar.suspend(|| eprintln!("left `{}`: {why}", source.show(&file.path)));
                    }
                }
            }
            let origin = origin_of(&file.path);
            match (&outcome, file.earlier.filter(|it| it.is_from_elsewhere(origin)).zip(origin)) {
                (Outcome::Unchanged, Some((line, origin))) if args.moved => {
                    output.adopt(line, origin)?;
                }
                _ => record(&mut output, file, origin, sha256, outcome)?,
            }
            bar.inc(1);
            if bar.is_hidden() && reported.elapsed() >= REPORT_EVERY {
                reported = Instant::now();
                let total = bar.length().map_or("?".into(), |it| it.to_string());
                eprintln!("{} of {total} files, {:.0} a second", bar.position(), bar.per_sec());
            }
        }
        walk.await?
    };
    let recorded = record_all.await;
    bar.finish_and_clear();
    let finished = output.finish();
    let earlier = recorded.and_then(|passed_over| finished.map(|()| passed_over))? + unchanged;
    eprintln!(
        "tagged {tagged} files in {:.1} s, and {failed} more have an `error`. {earlier} had a line already.",
        bar.elapsed().as_secs_f64()
    );
    ensure!(
        left == 0,
        "{left} files are left untagged\nhint: mend what is named above, and run this again to carry on"
    );
    Ok(())
}

/// `sha256` is that of the file's content, if it was read.
fn record(
    output: &mut Output,
    file: File,
    origin: Option<&str>,
    sha256: Option<String>,
    outcome: Outcome,
) -> Result<()> {
    let is_sound = |content: &String| file.earlier.is_some_and(|it| it.has_other_tags_of(content));
    match outcome {
        Outcome::Tagged(members) => {
            output.add(
                &Line::new(&file.path, sha256, file.stamp).with_origin(origin).with(&members),
            )?;
        }
        Outcome::Failed(members) => {
            let line = Line::new(&file.path, sha256, None).with(&members);
            if file.earlier.is_some_and(|it| it.is_same_error(&line)) {
                return Ok(());
            }
            output.add(&line)?;
        }
        // Its line is not known to be for this content.
        Outcome::Left(_)
            if sha256.as_ref().is_some_and(|it| !is_sound(it)) || file.has_other_content => {}
        Outcome::Left(_) => return Ok(()),
        Outcome::Unchanged => {
            let held = file.earlier.zip(file.stamp);
            return held.map_or(Ok(()), |(line, stamp)| output.confirm(line, &stamp));
        }
    }
    file.earlier.inspect(|&line| output.outdate(line));
    Ok(())
}
