//! `--mirror`: gives a new version what clients sent to the old one, and compares the answers.
//!
//! A row is a client's input as one version has prepared it. So if the versions' inputs differ in
//! any way, the new one prepares its own rows from the client's photos or tensors.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use bytes::Bytes;
use tailcut_bundle::{Bundle, Input};
use tailcut_core::Output;
use tailcut_core::frontend::{Miss, Priority, Refusal, Tenant};
use tailcut_fleet::rollout::{Ending, Trial};
use tailcut_transport::MAX_TIMEOUT;
use tailcut_transport::error::Error;
use tailcut_transport::memory::Memory;
use tokio::sync::Semaphore;
use tokio::time::timeout;

use super::options::Options;
use super::pixels::{Need, Pixels};
use super::request::{Images, Request, Target};
use super::selection::Selection;
use super::trial::{Originals, Sample, TrialEntry};
use super::workers::{Work, Workers, busy};
use super::{Edge, Settings};
use crate::dispatch::{Dispatcher, Harmless, Prediction};

/// Nothing is mirrored for this long after a query was refused as overloaded.
const PAUSE: Duration = Duration::from_secs(1);
/// Inputs that wait to be prepared may hold one in so many parts of `--max-buffered-mb`.
const MEMORY_PARTS: usize = 8;
/// The memory for waiting inputs is divided into so many places, and a request takes at least one.
const PLACES: usize = 128;
/// Embeddings agree if they differ by less than this share of their length: a cosine of 0.98.
const NEAR: f64 = 0.2;
/// So many rows that the old version missed may be run again at once, each for so long.
const SECOND_RUNS: usize = 4;
const SECOND_RUN: Duration = Duration::from_secs(10);

pub struct Mirror {
    dispatcher: Dispatcher,
    settings: Settings,
    memory: Arc<Memory>,
    pixels: Arc<Pixels>,
    /// One thread of its own, so that no client's photo waits behind a copy.
    workers: Workers,
    places: Arc<Semaphore>,
    second_runs: Arc<Semaphore>,
    /// When a query of a mirrored model was last refused for want of room.
    overloaded_at: Mutex<Option<Instant>>,
}

/// What is kept of a mirrored request in case the old version misses its deadline.
pub struct FirstRow {
    old: Arc<Bundle>,
    new: Arc<Bundle>,
    trial: Arc<Trial>,
    id: Option<Arc<str>>,
    row: Bytes,
    is_photo: bool,
    harmless: Harmless,
}

impl FirstRow {
    pub fn harmless(&self) -> Harmless {
        self.harmless.clone()
    }
}

impl Sample {
    /// Call it before photos are decoded.
    pub fn first_row(&self, request: &Request) -> Option<FirstRow> {
        let (old, new, trial) = (self.old.clone(), self.new.clone(), self.trial.clone());
        let (row, is_photo) = (request.rows.first()?.clone(), request.is_photos);
        Some(FirstRow {
            old,
            new,
            trial,
            id: self.id.clone(),
            row,
            is_photo,
            harmless: Harmless::new(true),
        })
    }
}

impl Mirror {
    pub fn new(
        dispatcher: Dispatcher,
        settings: Settings,
        memory: Arc<Memory>,
        pixels: Arc<Pixels>,
    ) -> Arc<Self> {
        let (workers, places) = (Workers::new(1), Arc::new(Semaphore::new(PLACES)));
        let (second_runs, overloaded_at) =
            (Arc::new(Semaphore::new(SECOND_RUNS)), Mutex::default());
        Arc::new(Self {
            dispatcher,
            settings,
            memory,
            pixels,
            workers,
            places,
            second_runs,
            overloaded_at,
        })
    }

    /// Call it before photos are decoded. There is none while too many wait to be prepared.
    pub fn sample(&self, request: &Request, new: Arc<Bundle>, trial: Arc<Trial>) -> Option<Sample> {
        let mut originals = None;
        if request.target.bundle.manifest().input != new.manifest().input {
            let place_bytes = self.settings.limits.max_buffered_bytes() / MEMORY_PARTS / PLACES;
            let places = request.rows.iter().map(Bytes::len).sum::<usize>().div_ceil(place_bytes);
            let places = places.clamp(1, PLACES) as u32;
            let _places = self.places.clone().try_acquire_many_owned(places).ok()?;
            let (rows, is_photos) = (request.rows.clone(), request.is_photos);
            originals = Some(Originals { rows, is_photos, _places });
        }
        let (id, priority) = (request.id.clone(), request.options.priority);
        let old = request.target.bundle.clone();
        Some(Sample { old, new, trial, id, priority, originals })
    }

    /// Takes note of how any request of a mirrored model has ended.
    pub fn note(&self, outcomes: &[Result<Prediction, Miss>]) {
        if outcomes.iter().any(|it| matches!(it, Err(Miss { refusal: Refusal::Overloaded, .. }))) {
            *self.overloaded_at.lock().unwrap() = Some(Instant::now());
        }
    }

    fn is_paused(&self) -> bool {
        self.overloaded_at.lock().unwrap().is_some_and(|then| then.elapsed() < PAUSE)
    }

    /// The copies leave only now that the client has its answer, so they never delay it. They are
    /// exact on both sides, or the decoder's mistakes would pass for the new version's.
    pub fn compare(
        self: &Arc<Self>,
        sample: Sample,
        rows: &[Bytes],
        outcomes: &[Result<Prediction, Miss>],
        allowed: Duration,
    ) {
        let rows = sample.originals.as_ref().map_or(rows, |it| &it.rows);
        let mut exact = Vec::new();
        for ((row, outcome), number) in rows.iter().zip(outcomes).zip(0..) {
            if let Ok(Prediction { scores, reconstructed: None }) = outcome {
                exact.push((number, row.clone(), scores.clone()));
            }
        }
        tokio::spawn(self.clone().run(sample, exact, allowed));
    }

    async fn run(
        self: Arc<Self>,
        mut sample: Sample,
        rows: Vec<(u32, Bytes, Output)>,
        allowed: Duration,
    ) {
        let mut inputs = Vec::new();
        for (number, row, served) in rows {
            if self.is_paused() {
                return;
            }
            match self.prepare(&sample, row).await {
                Ok(Some(row)) => inputs.push((Input::new(row, sample.id.clone(), number), served)),
                Ok(None) => sample.trial.count_mirrored(Ok(false)),
                // Our own want of room says nothing of the new version.
                Err(_) => {}
            }
        }
        sample.originals = None;
        let Sample { old, new, trial, priority, .. } = sample;
        let (inputs, served): (Vec<_>, Vec<_>) = inputs.into_iter().unzip();
        let copies =
            self.dispatcher.submit_exact(&new, inputs, Tenant::default(), priority, allowed);
        for (copy, served) in copies.into_iter().zip(served) {
            let copy = copy.await.map_err(|miss| miss.refusal);
            trial.count_mirrored(copy.map(|copy| agree((&old, &served), (&new, &copy.scores))));
        }
    }

    /// An old version that is too slow for its deadline is the very reason for many a rollout. So both
    /// versions run a row that it missed in the background, where they take no lane from a client.
    pub fn compare_missed(self: &Arc<Self>, missed: FirstRow) {
        let Ok(turn) = self.second_runs.clone().try_acquire_owned() else { return };
        let this = self.clone();
        tokio::spawn(async move {
            this.run_both(missed).await;
            drop(turn);
        });
    }

    async fn run_both(self: Arc<Self>, missed: FirstRow) -> Option<()> {
        let FirstRow { old, new, trial, id, row, is_photo, harmless } = missed;
        // An input that hangs its query's servers must reach no others.
        let mut is_harmless = harmless.subscribe();
        drop(harmless);
        timeout(SECOND_RUN, is_harmless.wait_for(|it| *it)).await.ok()?.ok()?;
        let (this, versions) = (self.clone(), (old.clone(), new.clone()));
        let job = move || match (is_photo, versions) {
            (true, (old, new)) => {
                Ok([this.row_from_photo(&old, &row)?, this.row_from_photo(&new, &row)?])
            }
            (false, (old, new)) => Ok([Some(row.clone()), row_from_tensor(&old, new, &row)]),
        };
        let (tenant, deadline) = (Tenant::default(), Instant::now() + SECOND_RUN);
        let [old_row, new_row] =
            self.workers.run(Work::Mirror, tenant, deadline, job).await.ok()?;
        let run = |bundle, row| {
            let input = vec![Input::new(row, id.clone(), 0)];
            self.dispatcher
                .submit_exact(bundle, input, tenant, Priority::BACKGROUND, SECOND_RUN)
                .remove(0)
        };
        let served = run(&old, old_row?).await.ok()?.scores;
        let agrees = match new_row {
            Some(row) => run(&new, row).await.map(|it| agree((&old, &served), (&new, &it.scores))),
            None => Ok(false),
        };
        match agrees.map_err(|miss| miss.refusal) {
            // That no lane was idle says nothing of the new version.
            Err(Refusal::Deadline | Refusal::Overloaded) => {}
            agrees => trial.count_mirrored(agrees),
        }
        Some(())
    }

    /// The new version's row, or `None` if it would have turned the client's input away.
    async fn prepare(
        self: &Arc<Self>,
        sample: &Sample,
        row: Bytes,
    ) -> Result<Option<Bytes>, Error> {
        let Some(Originals { is_photos, .. }) = sample.originals else { return Ok(Some(row)) };
        let (this, old, new) = (self.clone(), sample.old.clone(), sample.new.clone());
        let job = move || match is_photos {
            true => this.row_from_photo(&new, &row),
            false => Ok(row_from_tensor(&old, new, &row)),
        };
        let deadline = Instant::now() + MAX_TIMEOUT;
        let row = self.workers.run(Work::Mirror, Tenant::default(), deadline, job).await?;
        row.map(|row| self.memory.hold(row)).transpose()
    }

    /// It never waits for memory, and takes only what background work may.
    fn row_from_photo(&self, new: &Bundle, file: &[u8]) -> Result<Option<Bytes>, Error> {
        let Some(need) = tailcut_photo::Photo::of(new, file)
            .ok()
            .and_then(|it| Need::of(&it, &self.settings).ok())
        else {
            return Ok(None);
        };
        let _room = self.pixels.take_if_free(None, false, need).ok_or_else(busy)?;
        Ok(tailcut_photo::decode(new, file).ok())
    }
}

/// A row of floats is packed by its version's mean and deviation, so it is unpacked first.
fn row_from_tensor(old: &Bundle, new: Arc<Bundle>, row: &[u8]) -> Option<Bytes> {
    let (was, is) = (&old.manifest().input, &new.manifest().input);
    if (&was.name, was.datatype, was.shape) != (&is.name, is.datatype, is.shape) {
        return None;
    }
    let tensor = Images::Tensor(1, was.tensor(row).into_owned().into());
    let new = Target { bundle: new, defaults: Default::default(), on_trial: None, intake: None };
    Request::new(new, None, Options::default(), Selection::labels(0), tensor).ok()?.rows.pop()
}

/// Whether they are embeddings that differ no more than quantising makes them.
fn are_near(old: (&Bundle, &Output), new: (&Bundle, &Output)) -> Option<bool> {
    let embedding = |(bundle, output): (&Bundle, &Output)| {
        let [spec] = &bundle.manifest().other_outputs[..] else { return None };
        let tensors = bundle.others(output).filter(|_| spec.is_vector())?;
        let values = spec.datatype.values(tensors.first()?.data);
        values.map(|it| spec.datatype.float(it)).collect::<Option<Vec<f64>>>()
    };
    let (old, new) = (embedding(old)?, embedding(new)?);
    let distance: f64 = old.iter().zip(&new).map(|(old, new)| (old - new).powi(2)).sum();
    let length: f64 = old.iter().map(|it| it * it).sum();
    Some(old.len() == new.len() && distance <= NEAR.powi(2) * length)
}

/// The same label or set of tags, or nearly the same embedding. Any other output must be the same.
fn agree((old, first): (&Bundle, &Output), (new, second): (&Bundle, &Output)) -> bool {
    if old.manifest().output.is_absent() || new.manifest().output.is_absent() {
        return first == second || are_near((old, first), (new, second)) == Some(true);
    }
    let (old, new) = (&old.manifest().output, &new.manifest().output);
    // Some clients go by a class's place, and some by its name.
    let classes = old.answer(first);
    let keeps_its_name = |&class: &usize| {
        old.labels
            .as_ref()
            .is_none_or(|was| new.labels.as_ref().is_some_and(|is| is[class] == was[class]))
    };
    classes == new.answer(second) && classes.iter().all(keeps_its_name)
}

impl Edge {
    /// Decides whether to mirror a request, while it still has its client's photos.
    pub(super) fn draw_for_mirror(
        &self,
        on_trial: &mut TrialEntry,
        request: &Request,
    ) -> Option<FirstRow> {
        if rand::random_bool(on_trial.mirror_share) {
            let sample = self.mirror.sample(request, on_trial.new.clone(), on_trial.trial.clone());
            on_trial.sample = sample.map(Box::new);
        }
        on_trial.sample.as_ref()?.first_row(request)
    }

    /// Takes note of how a batch ended that was given `allowed` to run.
    pub(super) fn compare_versions(
        &self,
        on_trial: &mut TrialEntry,
        batch: &Request,
        rows: &[Result<Prediction, Miss>],
        allowed: Duration,
    ) {
        let mut asked = rows.iter().enumerate().filter(|(at, _)| !batch.bad_files.contains_key(at));
        let refusal = asked.find_map(|(_, row)| Some(row.as_ref().err()?.refusal));
        on_trial.ending = on_trial.sent.map(|(at, allowed)| match refusal {
            Some(refusal) => Ending::Missed { refusal, allowed },
            None => Ending::Answered { took: at.elapsed() },
        });
        if on_trial.mirror_share > 0.0 {
            self.mirror.note(rows);
        }
        if let Some(sample) = on_trial.sample.take() {
            self.mirror.compare(*sample, &batch.rows, rows, allowed);
        }
    }
}
