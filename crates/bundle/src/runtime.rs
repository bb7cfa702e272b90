//! Running a bundle's two models on the calling thread.

mod device;
mod outputs;

use std::sync::Arc;

use anyhow::{Context, Result, anyhow};
use ort::session::{RunOptions, Session, SessionInputValue};
use ort::value::{Tensor, TensorRef};
use tailcut_core::Role;

pub use self::device::{Device, Provider};
pub(crate) use self::outputs::element;
use crate::tensor::floats;
use crate::{Bundle, BundleError, Datatype, InputTensor, MODEL_FILE, Output, PARITY_FILE, library};

const FILES: [&str; 2] = [MODEL_FILE, PARITY_FILE];

/// A bundle's models, loaded and warm. Load one for each thread that runs.
pub struct Runtime {
    bundle: Bundle,
    /// The model, and then the parity model if there is one.
    sessions: Vec<Session>,
    interrupter: Interrupter,
}

/// Lets another thread stop a runtime's inference, before its next operator or turn of a loop.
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
    pub fn load(bundle: &Bundle) -> Result<Self> {
        Self::load_on(bundle, Device::ONE_CORE)
    }

    /// Loads both models and runs each kind of job. That shows that they fit the manifest, and
    /// spares the first query their first allocations.
    pub fn load_on(bundle: &Bundle, device: Device) -> Result<Self> {
        let environment = library::environment()?;
        let open = |(_, file)| {
            // From memory, so that the bytes that were verified are the bytes that run.
            let session = device.open(environment, &bundle.read_verified(file)?);
            let path = bundle.dir().join(file);
            session.map_err(|error| BundleError::Invalid { path, problem: error.to_string() })
        };
        let sessions = bundle.roles().zip(FILES).map(open).collect::<Result<_, _>>()?;
        let interrupter = Interrupter(Arc::new(RunOptions::new()?));
        let mut runtime = Self { bundle: bundle.clone(), sessions, interrupter };
        // ONNX Runtime plans its memory on the first run, and allocates to that plan on the second.
        for role in bundle.roles().chain(bundle.roles()) {
            runtime.run(role, &vec![1; bundle.input_bytes(role)]).map_err(|error| {
                anyhow!("{error}\nhint: if it does not fit its manifest, write the bundle again")
            })?;
        }
        Ok(runtime)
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
            let given = self.sessions[which].run_with_options(inputs, &self.interrupter.0)?;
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
        Datatype::Fp32 => Tensor::from_array((shape, Vec::from_iter(floats(data))))?.into(),
    })
}
