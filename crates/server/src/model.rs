//! A bundle that is loaded and warm, and inferences on it.

use std::collections::HashMap;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{anyhow, ensure};
use bytes::Bytes;
use tailcut_bundle::{Bundle, Manifest, Runtime};
use tailcut_core::protocol::{DropReason, Job};
use tailcut_core::{Code, Digest, Output, Role};

use crate::backend::Remote;
use crate::batch;

const TIMED_RUNS: usize = 5;

pub struct Model {
    bundle: Arc<Bundle>,
    inline: bool,
    /// The largest batch of each kind of job that is batched.
    most_rows: HashMap<Role, usize>,
    used: AtomicBool,
    engine: Engine,
}

enum Engine {
    /// One for each thread that may run this model, so no lock is ever contended.
    Embedded(Vec<Mutex<Runtime>>),
    Remote(Remote),
}

impl Model {
    pub fn load(
        bundle: &Arc<Bundle>,
        threads: usize,
        inline_below: Duration,
    ) -> anyhow::Result<Self> {
        let mut first = Runtime::load(bundle)?;
        let costs = bundle.roles().map(|role| cost(&mut first, bundle, role));
        let cost = costs.collect::<anyhow::Result<Vec<_>>>()?.into_iter().max().unwrap_or_default();
        let inline = cost < inline_below;
        // A batch may hold up the loop for no longer than a single inference may.
        let batched = bundle.roles().filter(|_| inline);
        let most_rows: HashMap<_, _> = batched
            .map(|role| (role, batch::most_rows(&mut first, bundle, role, inline_below)))
            .collect();
        let mut runtimes = vec![Mutex::new(first)];
        while !inline && runtimes.len() < threads {
            runtimes.push(Mutex::new(Runtime::load(bundle)?));
        }
        tracing::debug!(bundle = %bundle.dir().display(), ?cost, inline, ?most_rows, "loaded");
        let engine = Engine::Embedded(runtimes);
        Ok(Self { bundle: Arc::clone(bundle), inline, most_rows, used: false.into(), engine })
    }

    pub(crate) fn remote(bundle: &Arc<Bundle>, remote: Remote) -> Self {
        let engine = Engine::Remote(remote);
        Self {
            bundle: Arc::clone(bundle),
            inline: false,
            most_rows: HashMap::new(),
            used: false.into(),
            engine,
        }
    }

    /// False while its backend is out of service.
    pub fn is_available(&self) -> bool {
        match &self.engine {
            Engine::Embedded(_) => true,
            Engine::Remote(remote) => remote.is_trusted(),
        }
    }

    pub fn digest(&self) -> Digest {
        self.bundle.digest()
    }

    /// Whether the job names this bundle, and a size that it has.
    pub fn can_run<I>(&self, job: &Job<I>) -> bool {
        self.digest() == job.bundle && self.bundle.roles().any(|role| role == job.role)
    }

    pub fn bundle(&self) -> &Bundle {
        &self.bundle
    }

    pub fn manifest(&self) -> &Manifest {
        self.bundle.manifest()
    }

    /// Whether it is cheap enough to run on the serving loop.
    pub fn is_inline(&self) -> bool {
        self.inline
    }

    pub fn most_rows(&self, role: Role) -> usize {
        self.most_rows.get(&role).copied().unwrap_or(1)
    }

    /// Whether it has run a job since the last call.
    pub fn take_used(&self) -> bool {
        self.used.swap(false, Relaxed)
    }

    fn run(&self, thread: usize, role: Role, inputs: &[&[u8]]) -> anyhow::Result<Vec<Output>> {
        self.used.store(true, Relaxed);
        let outputs: Vec<Output> = match &self.engine {
            Engine::Embedded(runtimes) => {
                let mut runtime = runtimes[thread].lock().map_err(|_| anyhow!("it has crashed"))?;
                runtime.run_batch(role, inputs)?
            }
            Engine::Remote(remote) => {
                let outputs = inputs.iter().map(|input| remote.run(role, input).map(Output::from));
                outputs.collect::<anyhow::Result<_>>()?
            }
        };
        // A frontend would take this for a broken server, so one odd query could cut off many.
        let is_plausible = |output| self.bundle.is_plausible(role, output);
        ensure!(outputs.iter().all(is_plausible), "its output is out of range");
        Ok(outputs)
    }
}

/// The fastest run counts, because the others also measure cold caches and a busy machine.
fn cost(runtime: &mut Runtime, bundle: &Bundle, role: Role) -> anyhow::Result<Duration> {
    let input = vec![1; bundle.input_bytes(role)];
    let mut fastest = Duration::MAX;
    for _ in 0..TIMED_RUNS {
        let start = Instant::now();
        runtime.run(role, &input)?;
        fastest = fastest.min(start.elapsed());
    }
    Ok(fastest)
}

/// A job that has been given a lane.
pub struct Inference {
    pub lane: usize,
    pub model: Arc<Model>,
    pub role: Role,
    pub input: Bytes,
}

pub struct Outcome {
    pub lane: usize,
    /// The bundle that ran and its output, unless it failed.
    pub result: Result<(Digest, Output), DropReason>,
}

impl Inference {
    /// `thread` is the worker's number, or 0 on the serving loop.
    pub fn run(self, thread: usize) -> Outcome {
        let Self { lane, model, role, input } = self;
        let outputs = model.run(thread, role, &[&input]).inspect_err(|error| {
            tracing::warn!(bundle = %model.digest(), ?role, "the model failed: {error:#}");
        });
        let why = if model.is_available() { DropReason::Failed } else { DropReason::NotServing };
        let output = outputs.ok().and_then(|mut outputs| outputs.pop()).ok_or(why);
        Outcome { lane, result: output.map(|output| (model.digest(), output)) }
    }

    /// Runs a batch from [`batch::take`] on the serving loop.
    pub fn run_together(batch: Vec<Self>) -> Vec<Outcome> {
        if let [Self { model, role, .. }, _, ..] = &batch[..] {
            let inputs: Vec<&[u8]> = batch.iter().map(|inference| &inference.input[..]).collect();
            if let Ok(outputs) = model.run(0, *role, &inputs) {
                let outcome = |(&Self { lane, .. }, output)| Outcome {
                    lane,
                    result: Ok((model.digest(), output)),
                };
                return batch.iter().zip(outputs).map(outcome).collect();
            }
        }
        // Alone, a bad input fails no job but its own.
        batch.into_iter().map(|inference| inference.run(0)).collect()
    }
}
