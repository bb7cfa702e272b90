//! Running a bundle's two models on the calling thread.

mod class;
mod device;
mod generators;
mod outputs;
mod seal;

use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use ort::session::{RunOptions, Session, SessionInputValue};
use ort::value::{Tensor, TensorRef};
use tailcut_bundle::{
    Bundle, BundleError, Datatype, Endless, InputTensor, MODEL_FILE, Output, PARITY_FILE, floats,
};
use tailcut_core::Role;

pub use self::device::{Device, Provider};
pub(crate) use self::outputs::element;
pub use self::seal::CodeSeal;
use self::seal::Seal;
pub(crate) use self::seal::{hear, register_allocator};
use crate::library;

const FILES: [&str; 2] = [MODEL_FILE, PARITY_FILE];
/// For each of the first runs of a model that may loop.
const LONGEST_WARM_UP: Duration = Duration::from_secs(60);
/// A limit is counted in ticks, so that a freeze of the whole process is no hang.
const TICKS_TO_LIMIT: u32 = 20;

/// A bundle's models, loaded.
pub struct Runtime {
    bundle: Arc<Bundle>,
    /// The model, and then the parity model if there is one.
    sessions: Vec<(Session, Seal)>,
    may_change_itself: bool,
    interrupter: Interrupter,
}

/// Gives a model's file, so that whoever opens it can let go of that early.
type Read<'a> = &'a dyn Fn() -> Result<Vec<u8>>;

/// Lets another thread or a signal's handler stop an inference, before its next operator or turn of a loop.
#[derive(Clone)]
pub struct Interrupter(Arc<RunOptions>);

impl Interrupter {
    /// Every inference fails until [`reset`](Self::reset).
    pub fn interrupt(&self) {
        self.0.terminate().expect("it only sets a flag");
    }

    pub fn reset(&self) {
        self.0.unterminate().expect("it only clears a flag");
    }
}

impl Runtime {
    /// On one core, warm, and with no seal.
    pub fn load(bundle: &Bundle) -> Result<Self> {
        let environment = library::environment()?;
        let open =
            |read: Read| Ok((Device::ONE_CORE.open(environment, &read()?)?, Seal::default()));
        Self::open_by(open, bundle)?.warm_within(LONGEST_WARM_UP)
    }

    /// For serving, once it is [warm](Self::warm). On the CPU it has a seal.
    pub fn open(bundle: &Bundle, device: Device) -> Result<Self> {
        let environment = library::environment()?;
        Self::open_by(|read: Read| device.open_sealed(environment, read), bundle)
    }

    fn open_by(open: impl Fn(Read) -> Result<(Session, Seal)>, bundle: &Bundle) -> Result<Self> {
        let open_file = |(role, file)| {
            // From memory, so that the bytes that were verified are the bytes that run.
            let (opened, path) =
                (open(&|| Ok(bundle.read_verified(file)?)), bundle.dir().join(file));
            let (session, mut seal) = opened.map_err(|error| match error.downcast() {
                Ok(unread) => unread,
                Err(error) => BundleError::Invalid { path, problem: error.to_string() },
            })?;
            if bundle.graph(role).is_random && seal.has_operators() {
                seal.mask_operators(&generators::masks(&open, &bundle.graph(role).seeds)?);
            }
            Ok((session, seal))
        };
        let may_change = |role| bundle.graph(role).is_random || bundle.graph(role).is_opaque;
        Ok(Self {
            sessions: bundle.roles().zip(FILES).map(open_file).collect::<Result<_>>()?,
            bundle: bundle.clone().into(),
            may_change_itself: bundle.roles().any(may_change),
            interrupter: Interrupter(RunOptions::new()?.into()),
        })
    }

    /// Has `run` do each kind of job. That shows that the models fit the manifest, and spares the first
    /// query their first allocations.
    pub fn warm(
        mut self,
        mut run: impl FnMut(&mut Self, Role, &[u8]) -> Result<Output>,
    ) -> Result<Self> {
        let bundle = self.bundle.clone();
        // ONNX Runtime plans its memory on the first run, and allocates to that plan on the second.
        for role in bundle.roles().chain(bundle.roles().take(FILES.len())) {
            run(&mut self, role, &vec![1; bundle.input_bytes(role)]).map_err(|error| {
                let hint = "hint: if it does not fit its manifest, write the bundle again";
                if error.is::<Endless>() { error } else { anyhow!("{error}\n{hint}") }
            })?;
        }
        library::skip_destructors_at_exit();
        for (_, seal) in &mut self.sessions {
            self.may_change_itself |= !seal.take_changes().is_empty();
        }
        Ok(self)
    }

    pub(crate) fn warm_within(self, limit: Duration) -> Result<Self> {
        self.warm(|runtime, role, input| runtime.run_within(limit, role, input))
    }

    /// Whether some operator may write to its own memory, so that a change need not be damage.
    pub fn may_change_itself(&self) -> bool {
        self.may_change_itself
    }

    /// Reads the model's weights and operators, and returns the size of each block that is not as it was
    /// loaded. Those blocks are sealed no more.
    pub fn take_changes(&mut self, role: Role) -> Vec<usize> {
        self.sessions[usize::from(role.is_parity())].1.take_changes()
    }

    pub fn sealed_bytes(&self, role: Role) -> usize {
        self.sessions[usize::from(role.is_parity())].1.bytes()
    }

    /// Gives the kernel what loading and running have left free.
    pub fn return_freed_memory(&self) {
        seal::free_working_space();
        library::return_freed_memory();
    }

    /// Like [`run`](Self::run), but a model that may loop is stopped as [`Endless`] at the limit.
    pub(crate) fn run_within(
        &mut self,
        limit: Duration,
        role: Role,
        input: &[u8],
    ) -> Result<Output> {
        if !self.bundle.graph(role).may_hang {
            return self.run(role, input);
        }
        let ((running, ended), interrupter) = (mpsc::channel::<()>(), self.interrupter());
        let timer = thread::Builder::new().spawn(move || {
            let goes_on =
                |_| ended.recv_timeout(limit / TICKS_TO_LIMIT) == Err(RecvTimeoutError::Timeout);
            (0..TICKS_TO_LIMIT).all(goes_on).then(|| interrupter.interrupt())
        })?;
        let result = self.run(role, input);
        drop(running);
        let was_stopped = timer.join().is_ok_and(|stopped| stopped.is_some());
        self.interrupter.reset();
        result.map_err(|error| if was_stopped { Endless(limit).into() } else { error })
    }

    pub fn interrupter(&self) -> Interrupter {
        self.interrupter.clone()
    }

    /// Runs one query, or one parity query. Rows never share a run, so none can affect another.
    pub fn run(&mut self, role: Role, input: &[u8]) -> Result<Output> {
        let (tensors, which) = (self.bundle.tensors(role, input)?, usize::from(role.is_parity()));
        let mut run = || {
            let inputs = tensors.iter().map(|tensor| Ok((tensor.name, value(tensor)?)));
            let inputs = inputs.collect::<Result<Vec<_>>>()?;
            let given = self.sessions[which].0.run_with_options(inputs, &self.interrupter.0)?;
            outputs::read(&self.bundle, role, |name| {
                given.get(name).with_context(|| format!("it has no output named `{name}`"))
            })
        };
        run().map_err(|error| {
            anyhow!("`{}` failed to run: {error}", self.bundle.dir().join(FILES[which]).display())
        })
    }
}

pub(crate) fn value<'a>(tensor: &'a InputTensor) -> ort::Result<SessionInputValue<'a>> {
    let (shape, data) = (&tensor.shape[..], &tensor.data[..]);
    Ok(match tensor.datatype {
        Datatype::Uint8 => TensorRef::from_array_view((shape, data))?.into(),
        Datatype::Fp32 => match bytemuck::try_cast_slice::<_, f32>(data) {
            Ok(aligned) => TensorRef::from_array_view((shape, aligned))?.into(),
            Err(_) => Tensor::from_array((shape, Vec::from_iter(floats(data))))?.into(),
        },
    })
}
