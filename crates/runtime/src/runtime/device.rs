//! What ONNX Runtime runs a model on.

use std::fs::{self, File};
use std::io::{self, Write};
use std::num::NonZeroUsize;
use std::os::fd::AsRawFd;
use std::sync::{Arc, Mutex};

use anyhow::{Result, ensure};
use ort::environment::Environment;
use ort::ep::{self, ExecutionProvider};
use ort::logging::LogLevel;
use ort::session::Session;
use ort::session::builder::{GraphOptimizationLevel, SessionBuilder};
use rustix::fs::{MemfdFlags, memfd_create};
use tailcut_bundle::Bundle;
use tailcut_bundle::answers::Method;
use tailcut_core::Role;

use super::platform::{libraries, processor, processor_in_words};
use super::seal::Seal;
use super::{FILES, batch_norm, saturation};
use crate::library::{self, names_a_shortage};

/// What a session logs once it has parsed its file.
const PARSED: &str = "Initializing session.";

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::Args, serde::Serialize, serde::Deserialize)]
pub struct Device {
    /// ONNX Runtime's execution provider. All but `cpu` need a build of it that has them.
    // An accelerator may be quicker, but none was measured, and no journal entry covers one. The
    // CPU is the default, as it needs no other build of the runtime and its weights can be sealed
    // (journal 600). Choose another if your runtime has it and the CPU is too slow.
    #[arg(long, value_enum, default_value = "cpu")]
    pub execution_provider: Provider,
    /// Threads for each inference. More answer sooner, and leave cores for fewer at once.
    // Two free cores take 0.6 of the time of one on ONNX Runtime, for 1.2 times the CPU. One by default,
    // as each lane would otherwise need its own copy of the model. Raise it if the model cannot meet
    // its deadline on one (journals 1620 and 3723).
    #[arg(long, value_name = "N", default_value = "1")]
    pub inference_threads: NonZeroUsize,
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, serde::Serialize, serde::Deserialize,
)]
pub enum Provider {
    Cpu,
    Cuda,
    Tensorrt,
    Openvino,
}

/// A model to open. A second optimisation can make another model of it, so it says whether it has had one.
pub(crate) struct Onnx {
    pub bytes: Vec<u8>,
    pub is_optimised: bool,
}

impl Onnx {
    pub fn as_given(bytes: Vec<u8>) -> Self {
        Self { bytes, is_optimised: false }
    }

    pub fn optimised(bytes: Vec<u8>) -> Self {
        Self { bytes, is_optimised: true }
    }

    /// All or part of the bundle's optimised graph, which its method may optimise again.
    pub fn derived(bytes: Vec<u8>, bundle: &Bundle) -> Self {
        Self { bytes, is_optimised: bundle.method() != Method::OptimisedTwice }
    }
}

impl Device {
    /// What defines a version's outputs. It has no pool of threads.
    pub const ONE_CORE: Self =
        Self { execution_provider: Provider::Cpu, inference_threads: NonZeroUsize::MIN };

    /// Sound machines with the same description give the same bits. Stored known answers have one,
    /// so its wording must not change.
    pub fn platform(self) -> Result<String> {
        let Device { execution_provider: provider, inference_threads: threads } = self;
        Ok(format!("{}; {}; {provider:?} x{threads}", processor_in_words(), libraries()?))
    }

    /// Fails if ONNX Runtime is not there, or could load no bundle on this device.
    pub fn check(self) -> Result<()> {
        library::environment()?;
        let (is_there, package) = match self.execution_provider {
            Provider::Cpu => return Ok(()),
            Provider::Cuda => (ep::CUDA::is_available(), "onnxruntime-gpu"),
            Provider::Tensorrt => (ep::TensorRT::is_available(), "onnxruntime-gpu"),
            Provider::Openvino => (ep::OpenVINO::is_available(), "onnxruntime-openvino"),
        };
        ensure!(
            is_there.unwrap_or(false),
            "this ONNX Runtime does not have that `--execution-provider`\nhint: install `{package}` in \
             place of `onnxruntime`, or set ORT_DYLIB_PATH to its library"
        );
        Ok(())
    }

    /// A model of the bundle, as this device is to run it. It is in memory, so that the bytes that were
    /// verified are the bytes that run.
    pub(super) fn read(self, bundle: &Bundle, role: Role) -> Result<Onnx> {
        let sums_are_exact = match bundle.method() {
            Method::Saturating => false,
            Method::OptimisedTwice => bundle.graph(role).rounds_coarsely,
            Method::OptimisedOnce => true,
        };
        match sums_are_exact.then(|| self.without_saturation(bundle, role)).transpose()? {
            Some(Some(exact)) => Ok(Onnx::derived(exact, bundle)),
            _ => read(bundle, role),
        }
    }

    /// The bundle's model as the runtime would run it here.
    pub(crate) fn optimised(self, bundle: &Bundle, role: Role) -> Result<Vec<u8>> {
        self.optimised_from(self.read(bundle, role)?)
    }

    pub(super) fn optimised_from(self, onnx: Onnx) -> Result<Vec<u8>> {
        let (_, optimised) = self.optimise(library::environment()?, onnx)?;
        Ok(optimised()?)
    }

    /// The optimised model with exact sums. `None` if it cannot saturate here as it is.
    pub(crate) fn without_saturation(self, bundle: &Bundle, role: Role) -> Result<Option<Vec<u8>>> {
        let is_on_cpu = self.execution_provider == Provider::Cpu;
        if !(is_on_cpu && bundle.graph(role).has_bytes && processor().can_saturate()) {
            return Ok(None);
        }
        self.with_exact_sums(read(bundle, role)?.bytes)
    }

    /// A model as its exporter wrote it, optimised. `None` if none of its sums could saturate.
    pub(crate) fn with_exact_sums(self, onnx: Vec<u8>) -> Result<Option<Vec<u8>>> {
        saturation::prevented(self.optimised_from(Onnx::as_given(onnx))?)
    }

    /// For a model as its exporter wrote it.
    pub(crate) fn open(self, environment: &Environment, onnx: &[u8]) -> ort::Result<Session> {
        self.builder(environment, false)?.commit_from_memory(onnx)
    }

    pub(super) fn open_onnx(self, environment: &Environment, onnx: &Onnx) -> ort::Result<Session> {
        self.builder(environment, onnx.is_optimised)?.commit_from_memory(&onnx.bytes)
    }

    /// Opens a session, with a seal on its weights if they are in this process's memory. `read` gives the
    /// model, and is called again if there can be no seal.
    pub(super) fn open_sealed(
        self,
        environment: &Environment,
        read: &dyn Fn() -> Result<Onnx>,
    ) -> Result<(Session, Seal)> {
        if self.execution_provider == Provider::Cpu {
            match self.seal(environment, read()?) {
                Ok(sealed) => return Ok(sealed),
                Err(error) if names_a_shortage(&format!("{error:#}")) => return Err(error),
                Err(error) => {
                    tracing::warn!("only probes will check this model's weights: {error}")
                }
            }
        }
        Ok((self.open_onnx(environment, &read()?)?, Seal::default()))
    }

    pub(super) fn seal(self, environment: &Environment, onnx: Onnx) -> Result<(Session, Seal)> {
        Self::seal_by(|| self.builder(environment, onnx.is_optimised), onnx.bytes)
    }

    /// ONNX Runtime takes every weight from our allocator only when it reads its own format. So we
    /// have it write the optimised model in that, and read it back.
    pub(super) fn seal_by(
        builder: impl Fn() -> ort::Result<SessionBuilder>,
        onnx: Vec<u8>,
    ) -> Result<(Session, Seal)> {
        let (original, optimised) = (in_memory(onnx)?, in_memory(Vec::new())?);
        let write = || -> ort::Result<_> {
            let builder = builder()?
                .with_config_entry("session.save_model_format", "ORT")?
                // This session never runs.
                .with_config_entry("session.disable_prepacking", "1")?
                .with_optimized_model_path(path_of(&optimised))?;
            commit(builder, original)
        };
        write()?;
        let (session, seal) = Seal::over(|| -> ort::Result<_> {
            let builder = builder()?
                .with_config_entry("session.load_model_format", "ORT")?
                .with_optimization_level(GraphOptimizationLevel::Disable)?
                .with_env_allocators()?;
            commit(builder, optimised)
        });
        let session = session?;
        if !seal.has_operators() {
            tracing::warn!("only probes will check this model's operators, on this ONNX Runtime");
        }
        Ok((session, seal))
    }

    /// A session with no seal, and a way to read its model as the runtime has optimised it.
    pub(super) fn optimise(
        self,
        environment: &Environment,
        onnx: Onnx,
    ) -> Result<(Session, impl FnOnce() -> io::Result<Vec<u8>>)> {
        Self::optimise_by(self.builder(environment, onnx.is_optimised)?, onnx.bytes)
    }

    pub(super) fn optimise_by(
        builder: SessionBuilder,
        onnx: Vec<u8>,
    ) -> Result<(Session, impl FnOnce() -> io::Result<Vec<u8>>)> {
        let optimised = in_memory(Vec::new())?;
        let builder = builder.with_optimized_model_path(path_of(&optimised));
        let session = commit(builder.map_err(ort::Error::<()>::from)?, in_memory(onnx)?)?;
        Ok((session, move || fs::read(path_of(&optimised))))
    }

    pub(super) fn builder(
        self,
        environment: &Environment,
        is_optimised: bool,
    ) -> ort::Result<SessionBuilder> {
        let threads = self.inference_threads.get();
        let provider = match self.execution_provider {
            Provider::Cpu => None,
            // The runtime uses TF32 unless told not to, and its ten bits miss the known answers.
            Provider::Cuda => Some(ep::CUDA::default().with_tf32(false).build()),
            Provider::Tensorrt => Some(ep::TensorRT::default().build()),
            Provider::Openvino => Some(ep::OpenVINO::default().with_num_threads(threads).build()),
        };
        let level = if is_optimised {
            GraphOptimizationLevel::Disable
        } else {
            GraphOptimizationLevel::All
        };
        Ok(Session::builder(environment)?
            .with_optimization_level(level)?
            .with_intra_threads(threads)?
            .with_inter_threads(1)?
            // Threads spin between operators, but not for long: on a shared core that would hold up the
            // thread that they wait for (journal 3723).
            .with_config_entry("session.intra_op.spin_duration_us", "50")?
            .with_config_entry("session.force_spinning_stop", "1")?
            .with_intra_op_spinning(true)?
            // Left to itself it would fall back on the CPU without a word.
            .with_execution_providers(provider.map(|it| it.error_on_failure()).as_slice())?)
    }
}

fn read(bundle: &Bundle, role: Role) -> Result<Onnx> {
    batch_norm::frozen(bundle.read_verified(FILES[usize::from(role.is_parity())])?)
        .map(Onnx::as_given)
}

/// Lets go of the file as soon as it is parsed, which takes one copy of the model off a load's peak.
/// The log says when that is, and tells the seal when the operators are being built.
fn commit(builder: SessionBuilder, file: File) -> ort::Result<Session> {
    let (path, file) = (path_of(&file), Arc::new(Mutex::new(Some(file))));
    let unparsed = Arc::downgrade(&file);
    let log = move |level, category: &str, id: &str, place: &str, text: &str| {
        if let Some(file) = unparsed.upgrade().filter(|_| text == PARSED) {
            file.lock().unwrap().take();
        }
        library::log(level, category, id, place, text);
    };
    let mut builder = builder.with_logger(Arc::new(log))?.with_log_level(LogLevel::Info)?;
    library::keeping_no_freed_weights(|| builder.commit_from_file(path))
}

fn in_memory(contents: Vec<u8>) -> io::Result<File> {
    let mut file = File::from(memfd_create("model", MemfdFlags::CLOEXEC)?);
    file.write_all(&contents).map(|()| file)
}

fn path_of(file: &File) -> String {
    format!("/proc/self/fd/{}", file.as_raw_fd())
}
