//! The deadline, and the bounds on what clients may make a frontend hold or do.

use std::sync::LazyLock;
use std::thread::available_parallelism;
use std::time::Duration;

use clap::value_parser;
use tailcut_transport::{Limits, MAX_TIMEOUT};

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Requests")]
pub struct Settings {
    /// The deadline of a request that sets no `timeout`, from its first byte, or a photo's last
    #[arg(long, env = "TAILCUT_DEADLINE_MS")]
    #[arg(default_value_t = tailcut_fleet::Defaults::DEADLINE_MS, value_parser = parse_deadline_ms)]
    pub deadline_ms: f64,

    /// The most rows in one request; each row is a query
    #[arg(long, env = "TAILCUT_MAX_BATCH")]
    #[arg(default_value_t = 256, value_parser = value_parser!(u32).range(1..))]
    pub max_batch: u32,

    #[command(flatten)]
    pub limits: Limits,

    /// Memory in MiB for the processes that decode one tenant's HEIC, AVIF, WebP and very large photos,
    /// which is from 3 to 20 for each megapixel
    #[arg(long, env = "TAILCUT_MAX_HEIF_MB", default_value_t = 768)]
    pub max_heif_mb: u32,

    /// After SIGTERM, how long to keep answering while clients and load balancers move elsewhere
    #[arg(long, env = "TAILCUT_DRAIN_MS", default_value_t = 1000)]
    pub drain_ms: u32,

    /// Threads that one tenant may use for each kind of decoding: photos and tensors, by size
    /// [default: for photos all cores but one, and otherwise 2]
    #[arg(long, env = "TAILCUT_DECODE_THREADS", value_parser = value_parser!(u16).range(1..=256))]
    decode_threads: Option<u16>,

    /// Decode every photo here. By default a JPEG that is about as small as its pixels goes to a server as
    /// it is, and is decoded there
    // Spares servers about 1.5 ms of CPU a photo. Off, as it costs frontends that much and doubles the
    // bytes between nodes. Turn it on if frontends have idle cores and servers have none (journal 3800).
    #[arg(long, env = "TAILCUT_SEND_ROWS")]
    pub(super) send_rows: bool,

    /// The node's `--zone`, for proxies.
    #[arg(skip)]
    pub zone: String,
}

impl Settings {
    pub fn decode_threads(&self) -> usize {
        self.decode_threads.map_or(2, usize::from)
    }

    /// No photo should queue while a core is idle. One is left for the thread that serves queries.
    pub fn threads_for_photos(&self) -> usize {
        self.decode_threads.map_or((cores() - 1).max(2), usize::from)
    }

    pub(crate) fn deadline(&self) -> Duration {
        Duration::from_secs_f64(self.deadline_ms / 1e3)
    }

    /// One tenant's large photos may be decoded into as much memory again as bodies may fill.
    pub(super) fn pixels_mib(&self) -> usize {
        self.limits.max_buffered_bytes() >> 20
    }

    /// However small a tenant's share, it has room for the largest body.
    pub(super) fn buffered_bytes_for(&self, share: f32) -> usize {
        ((self.limits.max_buffered_bytes() as f32 * share) as usize)
            .max(2 * self.limits.max_body_bytes())
    }
}

/// Those that this process may use. Finding that out reads files, so it is done once.
pub(super) fn cores() -> usize {
    static CORES: LazyLock<usize> =
        LazyLock::new(|| available_parallelism().map_or(1, usize::from));
    *CORES
}

fn parse_deadline_ms(text: &str) -> Result<f64, String> {
    let most = MAX_TIMEOUT.as_secs_f64() * 1e3;
    let valid = text.parse().ok().filter(|ms| (1.0..=most).contains(ms));
    valid.ok_or_else(|| format!("give a number of milliseconds from 1 to {most}"))
}
