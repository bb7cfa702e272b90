//! What a server and its children say to each other. Both are the same executable, so it has no versions.

use std::ffi::OsString;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tailcut_bundle::answers::Method;
use tailcut_bundle::memory::NoMemory;
use tailcut_bundle::{BundleError, Processor, floats};
use tailcut_core::Output;
use tailcut_runtime::allowance::Refusal;
use tailcut_runtime::{Alignment, Device, Order};

/// A loader's first message, which comes with the descriptors of these files.
#[derive(Serialize, Deserialize)]
pub struct Load {
    pub dir: OsString,
    pub files: Vec<String>,
    pub digest: String,
    pub device: Device,
    /// Those that the server started with, and the size of its cache if that decides any bit.
    pub libraries: String,
    pub cache_decides: bool,
    /// The one to compute as.
    pub processor: Processor,
    pub method: Method,
    /// The model may be admitted for its plan, and so must not be left to the runtime.
    pub needs_kernels: bool,
    /// The answers that it records may become the version's precedent.
    pub may_set_precedent: bool,
    /// Whether answers that were recorded on a sound machine will hold the model to the very bits.
    pub has_exact_answers: bool,
    /// If set, it only records known answers, in the last of the files that come with this, and ends.
    /// A model that may loop has this long for each of its first runs.
    pub record_within: Option<Duration>,
    pub in_idle_time: bool,
    pub has_ample_memory: bool,
    pub models: Order,
}

/// From a loader. After the last, each message to it brings the socket and the buffer for a new worker.
#[derive(Serialize, Deserialize)]
pub enum Progress {
    Running {
        may_hang: bool,
    },
    /// Its libraries are not those that the server started with.
    OtherLibraries,
    CannotImitate(String),
    /// The runtime does not start, or an execution provider fails on a model that the CPU has loaded.
    DeviceFails,
    NoMemory(NoMemory),
    Ended(Result<(), String>),
}

impl Progress {
    pub fn after<T>(load: &anyhow::Result<T>) -> Self {
        match load.as_ref().map_err(|it| (it, it.downcast_ref())) {
            Ok(_) => Self::Ended(Ok(())),
            Err((_, Some(BundleError::NoMemory(full)))) => Self::NoMemory(full.clone()),
            Err((error, _)) => Self::Ended(Err(describe(error))),
        }
    }
}

/// A worker's first message.
#[derive(Serialize, Deserialize)]
pub struct Started {
    pub pid: i32,
    pub is_whole: bool,
    /// Whether a job of the model can be shared among lanes, and one of the parity model.
    pub can_share: [bool; 2],
}

/// Its input is in the buffer. The worker puts a [`Reply`] there, and sends that one's length.
#[derive(Serialize, Deserialize)]
pub struct Run {
    pub parity_size: Option<u8>,
    pub input_bytes: usize,
    pub alignment: Alignment,
    /// For its draws, so that another worker can repeat them.
    pub seed: u64,
    pub in_idle_time: bool,
}

#[derive(Serialize, Deserialize)]
pub struct Reply {
    pub ending: Ending,
    /// The size of each sealed block that this run has found changed.
    pub changes: Vec<usize>,
    pub code_is_whole: bool,
    /// On one core this is CPU time, so that a wait for the core does not count.
    pub took: Duration,
    /// What other lanes have taken off that.
    pub saved: Duration,
}

#[derive(Serialize, Deserialize)]
pub enum Ending {
    Output { scores: Bytes, others: Option<Bytes> },
    Failed(String),
    Undecodable,
    NoMemory(Refusal),
    Stopped,
}

impl Ending {
    pub fn of(Output { scores, others }: &Output) -> Self {
        let scores = Bytes::copy_from_slice(bytemuck::cast_slice(scores));
        Self::Output { scores, others: others.clone().map(Bytes::from_owner) }
    }

    pub fn output(&self) -> Option<Output> {
        let Self::Output { scores, others } = self else { return None };
        Some(Output { scores: floats(scores).collect(), others: others.as_deref().map(Into::into) })
    }
}

/// As much of an error as is sure to fit a message.
pub fn describe(error: &anyhow::Error) -> String {
    format!("{error:#}").chars().take(2000).collect()
}
