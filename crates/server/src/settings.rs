//! The flags that say how a server runs its models.

use std::num::{NonZeroU64, NonZeroUsize};

use tailcut_bundle::Device;

use crate::backend::BackendArgs;

#[derive(Clone, Debug, clap::Args)]
#[group(skip)]
pub struct Settings {
    /// How many queries to work on at once; the rest queue. The default is one for each core, or for each
    /// `--inference-threads` of them.
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    pub lanes: Option<u16>,
    /// A model that runs faster than this stays on the network thread, which saves two thread
    /// wake-ups a query but uses one core at most. 0 sends every model to worker threads.
    /// Such a model runs the queries in its lanes as one batch, if that takes no longer than this.
    #[arg(long, value_name = "MICROSECONDS", default_value_t = 500)]
    pub inline_below_us: u64,
    /// An inference that takes longer than this is stopped, and if it cannot be the server exits.
    /// A slow model gets 20 times its usual time. A backend has `--backend-timeout-ms` instead.
    #[arg(long, value_name = "MS", default_value = "1000")]
    pub inference_timeout_ms: NonZeroU64,
    /// Jobs are turned away while the inputs that wait for a lane take up this much memory. As
    /// much again may be large outputs that wait for their link.
    #[arg(long, value_name = "MB", default_value = "256")]
    pub max_queued_mb: NonZeroUsize,
    /// For a device that runs one batch at a time: start up to `--lanes` waiting jobs of one model
    /// together, and nothing else until all have ended. No job waits for a batch to fill.
    #[arg(long)]
    pub batches: bool,
    #[command(flatten)]
    pub device: Device,
    /// How far an execution provider's scores may be from the CPU's, as a share of the largest score.
    #[arg(long, value_name = "SHARE", default_value_t = 0.001)]
    pub provider_tolerance: f32,
    #[command(flatten)]
    pub backend: BackendArgs,
}

impl Settings {
    pub fn lanes(&self) -> u16 {
        self.lanes.unwrap_or_else(|| u16::try_from(self.cores()).unwrap_or(u16::MAX))
    }

    /// How many inferences this machine can compute at once.
    pub(crate) fn cores(&self) -> usize {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        (cores / self.device.inference_threads).max(1)
    }
}
