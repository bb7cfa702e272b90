//! The flags that say how a server runs its models.

use std::num::NonZeroU64;
use std::path::PathBuf;
use std::time::Duration;

use tailcut_runtime::{Device, Provider};

use crate::label_budget;
use crate::tolerance::Tolerance;

#[derive(Clone, Debug, clap::Args)]
#[group(skip)]
pub struct Settings {
    /// How many queries to work on at once; the rest queue. The default is one for each core, or for each
    /// `--inference-threads` of them.
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    pub lanes: Option<u16>,
    /// An inference that computes for longer than this is given up. The embedded runtime allows a slow
    /// model 20 times its usual time [default: 1000, or 5000 for a backend]
    #[arg(long, alias = "backend-timeout-ms", value_name = "MS")]
    pub inference_timeout_ms: Option<NonZeroU64>,
    /// Jobs are turned away while the inputs that wait for a lane take up this much memory. As
    /// much again may be large outputs that wait for their link.
    #[arg(skip = 256_usize << 20)]
    pub max_queued_bytes: usize,
    /// They make this executable call [`run_loader`](crate::run_loader).
    #[arg(skip = &["load-model"][..])]
    pub loader_arguments: &'static [&'static str],
    /// For a device that runs one batch at a time: start up to `--lanes` waiting jobs of one model
    /// together, and nothing else until all have ended. No job waits for a batch to fill.
    // Lets frontends route by a device's next batch. In simulation, `resend` then missed
    // 0.016-0.018% in place of 0.04-0.06%; no real accelerator was measured. Off, as a CPU's free
    // lanes would idle until a whole batch had ended. Turn it on for a device that runs one batch
    // at a time (journal 074).
    #[arg(long)]
    pub batches: bool,
    #[command(flatten)]
    pub device: Device,
    /// How far the scores of a backend or an execution provider may be from those of the bundle's own
    /// files, as a share of the largest score. Servers that differ from each other need it too
    /// [default: 1e-4 for each score, and 0.001 of the largest]
    // Lets hardware that rounds differently stay in service. Unset, as an `exact` answer may then
    // be as far off as it allows. Set it for reduced precision. Its gain was not measured
    // (journals 246 and 1200).
    #[arg(long, aliases = ["backend-tolerance", "provider-tolerance"], value_name = "SHARE")]
    #[arg(value_parser = share)]
    pub tolerance: Option<f32>,
    /// With `--tolerance`, the share of answers whose whole numbers, flags or texts may differ from the
    /// model's own. Past it, each answer is compared with the CPU's until the backend loads the model
    /// again. Give it about three times the share that your engine changes.
    #[arg(long, value_name = "SHARE", default_value_t = label_budget::DEFAULT_SHARE)]
    #[arg(value_parser = share, requires = "tolerance")]
    pub label_budget: f32,
    /// Let the backend or the execution provider run these models, though they draw random numbers.
    /// An error that is smaller than their noise then goes unseen [default: they run on the CPU]
    // Gives a random model the backend's speed, a gain that was not measured. Off, as an error of
    // under about three times the noise then passes. Name a model that the CPU is too slow for, if
    // you trust the backend to hold its weights (journal 603).
    #[arg(long, value_name = "MODEL,...", value_delimiter = ',')]
    pub trust_draws: Vec<String>,
    #[command(flatten)]
    pub backend: BackendArgs,
}

#[derive(Clone, Debug, Default, clap::Args)]
#[command(next_help_heading = "Backend (see docs/backends.md)")]
pub struct BackendArgs {
    /// Pass inference to this Open Inference Protocol server, as in `http://127.0.0.1:8000`.
    // Lets Triton or MLServer run the models, on hardware or engines that we lack. That gain was
    // not measured. Off, as the weights are then out of our sight, and the demo's round trip grew
    // from 0.4-0.5 ms to 1.2-1.5 ms on Triton. Use it if you serve from one already (journal 056).
    #[arg(long, value_name = "URL")]
    pub(crate) backend: Option<String>,
    /// The backend's name for a bundle's model, with `/versions/V` if it has versions. `{model}`,
    /// `{version}` and `{digest}` are filled in from the bundle.
    #[arg(long, value_name = "NAME", default_value = "{model}-{digest}")]
    pub(crate) backend_model: String,
    /// The backend's name for a version's parity model, with the same placeholders.
    #[arg(long, value_name = "NAME", default_value = "{model}-{digest}-parity")]
    pub(crate) backend_parity: String,
    /// Send each bundle's models to the backend, and unload them when they retire. It must be a
    /// Triton with `--model-control-mode=explicit`.
    // The backend then runs the very bytes that we verified, and rollouts need no help. Nothing was
    // measured. Off, as only Triton takes files over its API. Turn it on for any Triton that is
    // yours to load (journal 056).
    #[arg(long)]
    pub(crate) backend_upload: bool,
    /// Triton model configuration for the uploaded models, as JSON: instances, batching and so on.
    #[arg(long, value_name = "FILE")]
    pub(crate) backend_config: Option<PathBuf>,
    /// The backend never runs two requests as one batch. Without this, a model whose rows could
    /// affect each other is given one request at a time.
    // Gives such a model all of its lanes again, a gain that was not measured. Off, as behind a
    // backend that did batch, 24 of 64 answers were wrong. Turn it on only if you have switched the
    // backend's batching off (journal 080).
    #[arg(long)]
    pub(crate) backend_never_batches: bool,
    /// Compare only a sample of the backend's answers with the CPU's, until one is wrong. If its
    /// weights change, wrong answers then leave as exact for some seconds [default: compare each]
    // Lets a backend be quicker than this machine's cores. Off, as weights that changed gave 14 to
    // 171 wrong answers. Turn it on only if nothing else can load models into the backend (journal 2033).
    #[arg(long)]
    pub(crate) backend_sampling: bool,
}

fn share(text: &str) -> Result<f32, &'static str> {
    let share = text.parse().ok().filter(|share| (0.0..1.0).contains(share));
    share.ok_or("pass a share below 1, such as 0.001")
}

impl Settings {
    pub(crate) fn timeout(&self) -> Duration {
        let usual = if self.backend.backend.is_some() { 5000 } else { 1000 };
        Duration::from_millis(self.inference_timeout_ms.map_or(usual, u64::from))
    }

    /// How long a model that may loop has for each run, while its usual time is not yet known.
    pub(crate) fn loading_limit(&self) -> Duration {
        self.timeout() * 5
    }

    pub(crate) fn tolerance(&self) -> Tolerance {
        self.tolerance.map_or(Tolerance::Promised, Tolerance::Share)
    }

    /// How far an output may be from an earlier one.
    pub(crate) fn drift_on(&self, device: Device) -> Tolerance {
        if device == Device::ONE_CORE { Tolerance::None } else { self.tolerance() }
    }

    /// What it tells the fleet of its arithmetic.
    pub(crate) fn platform(&self) -> anyhow::Result<String> {
        let tolerance = self.tolerance.map(|share| format!("; tolerance {share}"));
        Ok(self.device.platform()?
            + tailcut_bundle::answers::Method::MARK
            + &tolerance.unwrap_or_default())
    }

    /// Whether every run of an input gives the same bits.
    pub(crate) fn is_bit_exact(&self) -> bool {
        self.device == Device::ONE_CORE
            && self.backend.backend.is_none()
            && self.tolerance.is_none()
    }

    /// Whether answers may leave uncompared. Only we can load a model into an execution provider.
    pub(crate) fn samples(&self) -> bool {
        self.backend.backend.is_none() || self.backend.backend_sampling
    }

    pub(crate) fn is_on_cores(&self) -> bool {
        self.device.execution_provider == Provider::Cpu && self.backend.backend.is_none()
    }

    pub(crate) fn on_cpu(&self, threads: Option<std::num::NonZeroUsize>) -> Self {
        let inference_threads = threads.unwrap_or(self.device.inference_threads);
        Self {
            device: Device { execution_provider: Provider::Cpu, inference_threads },
            ..self.clone()
        }
    }

    pub fn lanes(&self) -> u16 {
        self.lanes.unwrap_or_else(|| u16::try_from(self.cores()).unwrap_or(u16::MAX))
    }

    /// How many jobs run at once. One that waits for a backend needs no core.
    pub(crate) fn workers(&self) -> usize {
        let lanes = self.lanes().into();
        if self.backend.backend.is_some() { lanes } else { self.cores().min(lanes) }
    }

    /// How many inferences this machine can compute at once.
    pub(crate) fn cores(&self) -> usize {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        (cores / self.device.inference_threads).max(1)
    }
}
