//! A bundle that is loaded and warm, and one inference on it.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{anyhow, ensure};
use bytes::Bytes;
use tailcut_bundle::{Bundle, Manifest, Runtime};
use tailcut_core::{Code, Digest, Role};

const TIMED_RUNS: usize = 5;

pub struct Model {
    bundle: Arc<Bundle>,
    inline: bool,
    used: AtomicBool,
    /// One for each thread that may run this model, so no lock is ever contended.
    runtimes: Vec<Mutex<Runtime>>,
}

impl Model {
    pub fn load(
        bundle: &Arc<Bundle>,
        threads: usize,
        inline_below: Duration,
    ) -> anyhow::Result<Self> {
        let mut first = Runtime::load(bundle)?;
        let cost =
            cost(&mut first, bundle, Role::Model)?.max(cost(&mut first, bundle, Role::Parity)?);
        let inline = cost < inline_below;
        let mut runtimes = vec![Mutex::new(first)];
        while !inline && runtimes.len() < threads {
            runtimes.push(Mutex::new(Runtime::load(bundle)?));
        }
        tracing::debug!(bundle = %bundle.dir().display(), ?cost, inline, "loaded");
        Ok(Self { bundle: Arc::clone(bundle), inline, used: AtomicBool::new(false), runtimes })
    }

    pub fn digest(&self) -> Digest {
        self.bundle.digest()
    }

    pub fn manifest(&self) -> &Manifest {
        self.bundle.manifest()
    }

    /// Whether it is cheap enough to run on the serving loop.
    pub fn is_inline(&self) -> bool {
        self.inline
    }

    /// Whether it has run a job since the last call.
    pub fn take_used(&self) -> bool {
        self.used.swap(false, Relaxed)
    }

    fn run(&self, thread: usize, role: Role, input: &[u8]) -> anyhow::Result<Arc<[f32]>> {
        self.used.store(true, Relaxed);
        let mut runtime = self.runtimes[thread].lock().map_err(|_| anyhow!("it has crashed"))?;
        let output = runtime.run(role, input)?.into();
        // A frontend would take this for a broken server, so one odd query could cut off many.
        ensure!(self.bundle.is_plausible(role, &output), "its output is out of range");
        Ok(output)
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
    pub result: Option<(Digest, Arc<[f32]>)>,
}

impl Inference {
    /// `thread` is the worker's number, or 0 on the serving loop.
    pub fn run(self, thread: usize) -> Outcome {
        let Self { lane, model, role, input } = self;
        let output = model.run(thread, role, &input).inspect_err(|error| {
            tracing::warn!(bundle = %model.digest(), ?role, "the model failed: {error:#}");
        });
        Outcome { lane, result: output.ok().map(|output| (model.digest(), output)) }
    }
}
