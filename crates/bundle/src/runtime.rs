//! Running a bundle's two models on the calling thread.

mod device;
mod outputs;

use std::path::PathBuf;
use std::sync::Arc;

use ort::session::{RunOptions, Session};
use ort::value::{Outlet, Tensor, TensorElementType, TensorRef};
use tailcut_core::{Role, SizeId};

pub use self::device::{Device, Provider};
use self::outputs::Outputs;
pub(crate) use self::outputs::element;
use crate::manifest::{Datatype, InputSpec, require};
use crate::others::TensorSpec;
use crate::tensor::floats;
use crate::{
    Bundle, BundleError, InputError, MODEL_FILE, Manifest, Output, PARITY_FILE, ParityInput,
    library,
};

/// A bundle's models, loaded and warm. Load one for each thread that runs.
pub struct Runtime {
    input: InputSpec,
    /// For each size.
    parity_inputs: Vec<Vec<ParityInput>>,
    model: Model,
    parity: Option<Model>,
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

#[derive(Debug, thiserror::Error)]
pub enum RuntimeError {
    #[error(transparent)]
    Library(#[from] library::LoadError),
    #[error(
        "this ONNX Runtime does not have that `--execution-provider`\nhint: install `{package}` in \
         place of `onnxruntime`, or set ORT_DYLIB_PATH to its library"
    )]
    NoProvider { package: &'static str },
    #[error(transparent)]
    Bundle(#[from] BundleError),
    #[error(transparent)]
    Input(#[from] InputError),
    #[error("`{path}` failed to run: {problem}")]
    Failed { path: PathBuf, problem: String },
}

impl Runtime {
    pub fn load(bundle: &Bundle) -> Result<Self, RuntimeError> {
        Self::load_on(bundle, Device::ONE_CORE)
    }

    /// Loads both models, checks them against the manifest, and runs each, so that the first query
    /// does not pay for their first allocations.
    pub fn load_on(bundle: &Bundle, device: Device) -> Result<Self, RuntimeError> {
        let Manifest { input, output, other_outputs, .. } = bundle.manifest();
        let queries = bundle.scheme.iter().flat_map(|scheme| &scheme.queries);
        let parity_inputs: Vec<_> = queries.map(|query| query.inputs.clone()).collect();

        let model = Model::load(
            bundle,
            device,
            MODEL_FILE,
            &[Port::new(&input.name, input.datatype, &input.shape)],
            (!output.is_absent())
                .then(|| Port::new(&output.name, Datatype::Fp32, &[output.classes])),
            other_outputs,
        )?;
        let parity = bundle.scheme.as_ref().map(|scheme| {
            let (parity_output, parity_shape) = scheme.decoder.parity_output();
            // The warm-up checks the other sizes.
            let port = |input: &ParityInput| Port::new(input.name, Datatype::Uint8, &input.shape);
            Model::load(
                bundle,
                device,
                PARITY_FILE,
                &parity_inputs[0].iter().map(port).collect::<Vec<_>>(),
                Some(Port::new(parity_output, Datatype::Fp32, parity_shape)),
                &[],
            )
        });
        let parity = parity.transpose()?;

        let options = RunOptions::new().map_err(|error| library::LoadError(error.to_string()))?;
        let interrupter = Interrupter(Arc::new(options));
        let mut runtime = Self { input: input.clone(), parity_inputs, model, parity, interrupter };
        // ONNX Runtime plans its memory on the first run, and allocates to that plan on the second.
        for role in bundle.roles().chain(bundle.roles()) {
            runtime.run(role, &vec![1; bundle.input_bytes(role)])?;
        }
        Ok(runtime)
    }

    pub fn interrupter(&self) -> Interrupter {
        self.interrupter.clone()
    }

    /// Runs one query, or one parity query.
    pub fn run(&mut self, role: Role, input: &[u8]) -> Result<Output, RuntimeError> {
        Ok(self.run_batch(role, &[input])?.remove(0))
    }

    /// Runs several as one batch, if the model takes that.
    pub fn run_batch(&mut self, role: Role, inputs: &[&[u8]]) -> Result<Vec<Output>, RuntimeError> {
        // Nothing says how an output of any shape divides among the rows of a batch.
        if inputs.len() > 1 && role == Role::Model && !self.model.outputs.others.is_empty() {
            return inputs.iter().map(|input| self.run(role, input)).collect();
        }
        let (result, model) = match role {
            Role::Model => {
                inputs.iter().try_for_each(|input| self.input.check(input))?;
                (self.run_model(inputs), &self.model)
            }
            Role::Parity(size) => {
                let expected =
                    self.parity_inputs[size.index()].iter().map(ParityInput::bytes).sum();
                if let Some(input) = inputs.iter().find(|input| input.len() != expected) {
                    return Err(InputError::Length { found: input.len(), expected }.into());
                }
                (self.run_parity(size, inputs), &*self.parity())
            }
        };
        result.map_err(|error| RuntimeError::Failed {
            path: model.path.clone(),
            problem: error.to_string(),
        })
    }

    fn parity(&mut self) -> &mut Model {
        self.parity.as_mut().expect("only a bundle with a parity model has sizes to ask for")
    }

    fn run_model(&mut self, rows: &[&[u8]]) -> ort::Result<Vec<Output>> {
        let [a, b, c] = self.input.shape;
        let tensors: Vec<_> = rows.iter().map(|row| self.input.tensor(row)).collect();
        let (shape, data) = ([rows.len(), a, b, c], tensors.concat());
        let Model { session, outputs: wanted, .. } = &mut self.model;
        let outputs = match self.input.datatype {
            Datatype::Uint8 => session.run_with_options(
                ort::inputs![TensorRef::from_array_view((shape, &data[..]))?],
                &self.interrupter.0,
            )?,
            Datatype::Fp32 => {
                let values: Vec<f32> = floats(&data).collect();
                session.run_with_options(
                    ort::inputs![Tensor::from_array((shape, values))?],
                    &self.interrupter.0,
                )?
            }
        };
        wanted.read(&outputs, rows.len())
    }

    fn run_parity(&mut self, size: SizeId, queries: &[&[u8]]) -> ort::Result<Vec<Output>> {
        let (mut tensors, mut start) = (Vec::new(), 0);
        for input in &self.parity_inputs[size.index()] {
            let rows: Vec<_> =
                queries.iter().map(|query| &query[start..][..input.bytes()]).collect();
            let shape = [&[queries.len()], &input.shape[..]].concat();
            tensors.push((input.name, Tensor::from_array((shape, rows.concat()))?));
            start += input.bytes();
        }
        let Interrupter(options) = self.interrupter();
        let Model { session, outputs: wanted, .. } = self.parity();
        wanted.read(&session.run_with_options(tensors, &options)?, queries.len())
    }
}

struct Model {
    path: PathBuf,
    session: Session,
    outputs: Outputs,
}

impl Model {
    fn load(
        bundle: &Bundle,
        device: Device,
        file: &str,
        inputs: &[Port],
        scores: Option<Port>,
        others: &[TensorSpec],
    ) -> Result<Self, RuntimeError> {
        let path = bundle.dir().join(file);
        let invalid = |problem| BundleError::Invalid { path: path.clone(), problem };
        // From memory, so that the bytes that were verified are the bytes that run.
        let session = device
            .open(library::environment()?, &bundle.read_verified(file)?)
            .map_err(|error| invalid(error.to_string()))?;

        let (found, expected) = (session.inputs().len(), inputs.len());
        if found != expected {
            return Err(invalid(format!("it takes {found} inputs, not {expected}")).into());
        }
        for input in inputs {
            input.check("input", session.inputs()).map_err(invalid)?;
        }
        let outputs = Outputs { scores, others: others.to_vec() };
        outputs.check(session.outputs()).map_err(invalid)?;
        Ok(Self { path, session, outputs })
    }
}

/// An input or output that the manifest calls for.
struct Port {
    name: String,
    datatype: Datatype,
    /// With a batch of one in front.
    shape: Vec<usize>,
}

impl Port {
    fn new(name: &str, datatype: Datatype, row: &[usize]) -> Self {
        Self { name: name.to_owned(), datatype, shape: [&[1], row].concat() }
    }

    fn check(&self, side: &str, outlets: &[Outlet]) -> Result<(), String> {
        let Self { name, datatype, shape } = self;
        let Some(outlet) = outlets.iter().find(|outlet| outlet.name() == name) else {
            let names: Vec<_> = outlets.iter().map(Outlet::name).collect();
            return Err(format!("it has no {side} named `{name}`, only {names:?}"));
        };
        let element = match datatype {
            Datatype::Uint8 => TensorElementType::Uint8,
            Datatype::Fp32 => TensorElementType::Float32,
        };
        // A negative side is one that the model leaves open. No sides at all means that it does
        // not declare its shape, and then the warm-up run has the last word.
        let fits = |sides: &[i64]| {
            let fit = |(&side, &wanted): (&i64, &usize)| side < 0 || side as usize == wanted;
            sides.is_empty() || sides.len() == shape.len() && sides.iter().zip(shape).all(fit)
        };
        let found = outlet.dtype();
        require!(
            found.tensor_type() == Some(element) && found.tensor_shape().is_some_and(|s| fits(s)),
            "its {side} `{name}` is {found}, and the manifest calls for {datatype} {shape:?}"
        );
        Ok(())
    }
}
