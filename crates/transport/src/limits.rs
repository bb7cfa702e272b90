//! The bounds on what clients may make a process hold or wait for.

use std::time::Duration;

use clap::value_parser;
use rustix::process::{Resource, getrlimit};

/// No request may hold its place for longer than this.
pub const MAX_TIMEOUT: Duration = Duration::from_secs(60);
/// A request with this `priority` has that long, unless it names a `timeout`.
pub const BACKGROUND: &str = "background";

const MIB: usize = 1 << 20;
/// Descriptors kept for links to servers, files, and telling clients that there is no room.
const SPARE_DESCRIPTORS: usize = 1024;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Limits {
    /// The largest request body in MiB, before and after decompression
    #[arg(long, env = "TAILCUT_MAX_BODY_MB")]
    #[arg(default_value_t = 16, value_parser = value_parser!(u32).range(1..=1024))]
    max_body_mb: u32,

    /// Memory in MiB for the bodies of all requests under way; beyond it, requests are refused.
    /// Connections may hold 256, or 3.2 times this if that is more
    /// [default: 80, or five times `--max-body-mb` if that is more]
    #[arg(long, env = "TAILCUT_MAX_BUFFERED_MB")]
    #[arg(value_parser = value_parser!(u32).range(1..))]
    max_buffered_mb: Option<u32>,

    /// The most client connections, HTTP and gRPC together; `ulimit -Hn` may lower it
    #[arg(long, env = "TAILCUT_MAX_CONNECTIONS")]
    #[arg(default_value_t = 16384, value_parser = value_parser!(u32).range(1..))]
    max_connections: u32,

    /// How long a client may take to send a request's head, and again its body or each 256 KiB of it
    #[arg(long, env = "TAILCUT_READ_TIMEOUT_MS")]
    #[arg(default_value_t = 10_000, value_parser = value_parser!(u32).range(10..))]
    pub(crate) read_timeout_ms: u32,
}

impl Limits {
    /// Makes room for the connections, and returns how many the system allows. Call it before listening.
    pub fn reserve_descriptors(&self) -> usize {
        let limit = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize);
        let wanted = self.max_connections as usize;
        let total = limit.min(wanted + SPARE_DESCRIPTORS);
        // Linux pauses a threaded process for tens of milliseconds whenever its descriptor table grows.
        // Opening the highest descriptor once grows it now, and not while requests wait.
        if let Ok((any, _)) = std::io::pipe() {
            _ = rustix::io::fcntl_dupfd_cloexec(any, i32::try_from(total - 1).unwrap_or(0));
        }
        wanted.min(total.saturating_sub(SPARE_DESCRIPTORS).max(total / 2))
    }

    pub fn read_timeout(&self) -> Duration {
        Duration::from_millis(self.read_timeout_ms.into())
    }

    pub fn max_body_bytes(&self) -> usize {
        self.max_body_mb as usize * MIB
    }

    pub fn max_buffered_bytes(&self) -> usize {
        // One body of the largest size must not leave no room for anyone else's.
        self.max_buffered_mb.unwrap_or((5 * self.max_body_mb).max(80)) as usize * MIB
    }

    /// For connections and their requests, apart from bodies.
    pub(crate) fn connection_bytes(&self) -> usize {
        self.max_buffered_bytes().max(80 * MIB) / 5 * 16
    }

    /// For connections, bodies and photos together. The allocator may take half as much again.
    pub(crate) fn process_bytes(&self) -> usize {
        self.connection_bytes() / 4 * 5
    }
}

/// What a request's `timeout` and `priority` allow it, unless they leave that to its model.
pub(crate) fn timeout_of(micros: Option<&str>, priority: Option<&str>) -> Option<Duration> {
    let named =
        micros.and_then(|it| Duration::try_from_secs_f64(it.parse::<f64>().ok()? / 1e6).ok());
    let named = named.filter(|&it| !it.is_zero() && it <= MAX_TIMEOUT);
    named.or((priority == Some(BACKGROUND)).then_some(MAX_TIMEOUT))
}
