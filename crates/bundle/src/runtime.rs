//! Running a bundle's two models on the calling thread.

use std::path::PathBuf;

use ort::environment::Environment;
use ort::session::builder::GraphOptimizationLevel;
use ort::session::{Session, SessionOutputs};
use ort::value::{Outlet, Tensor, TensorElementType, TensorRef};
use tailcut_core::Role;

use crate::manifest::{Datatype, InputSpec, require};
use crate::tensor::{Size, floats};
use crate::{Bundle, BundleError, InputError, MODEL_FILE, Manifest, PARITY_FILE, library};

pub const PARITY_INPUT: &str = "parity";
pub const PRESENT_INPUT: &str = "present";

/// A bundle's models, loaded and warm. It starts no threads: load one for each thread that runs.
pub struct Runtime {
    input: InputSpec,
    k: usize,
    model: Model,
    parity: Model,
}

#[derive(Debug, thiserror::Error)]
pub enum RuntimeError {
    #[error(
        "cannot load ONNX Runtime: {0}\nhint: run `make build` or `pip install onnxruntime`, or \
         set ORT_DYLIB_PATH to a libonnxruntime.so of version 1.22 or later"
    )]
    Library(String),
    #[error(transparent)]
    Bundle(#[from] BundleError),
    #[error(transparent)]
    Input(#[from] InputError),
    #[error("`{path}` failed to run: {problem}")]
    Failed { path: PathBuf, problem: String },
}

impl Runtime {
    /// Fails if ONNX Runtime is not there to load any bundle with.
    pub fn check_library() -> Result<(), RuntimeError> {
        library::environment().map(drop)
    }

    /// Loads both models, checks them against the manifest, and runs each, so that the first query
    /// does not pay for their first allocations.
    pub fn load(bundle: &Bundle) -> Result<Self, RuntimeError> {
        let Manifest { input, output, code, .. } = bundle.manifest();
        let Size { channels, height, width } = input.size();
        let (parity_output, parity_shape) = bundle.scheme.decoder.parity_output();

        let model = Model::load(
            bundle,
            MODEL_FILE,
            &[Port::new(&input.name, input.datatype, &input.shape)],
            Port::new(&output.name, Datatype::Fp32, &[output.classes]),
        )?;
        let parity = Model::load(
            bundle,
            PARITY_FILE,
            &[
                Port::new(PARITY_INPUT, Datatype::Uint8, &[channels, height, width]),
                Port::new(PRESENT_INPUT, Datatype::Uint8, &[code.k]),
            ],
            Port::new(parity_output, Datatype::Fp32, parity_shape),
        )?;

        let mut runtime = Self { input: input.clone(), k: code.k, model, parity };
        // ONNX Runtime plans its memory on the first run, and allocates to that plan on the second.
        for role in bundle.roles().chain(bundle.roles()) {
            runtime.run(role, &vec![1; bundle.input_bytes(role)])?;
        }
        Ok(runtime)
    }

    /// Runs one query, or one parity query.
    pub fn run(&mut self, role: Role, input: &[u8]) -> Result<Vec<f32>, RuntimeError> {
        self.run_batch(role, &[input])
    }

    /// Runs several as one batch, if the model takes that, and gives their outputs end to end.
    pub fn run_batch(&mut self, role: Role, inputs: &[&[u8]]) -> Result<Vec<f32>, RuntimeError> {
        let (result, model) = match role {
            Role::Model => {
                inputs.iter().try_for_each(|input| self.input.check(input))?;
                (self.run_model(inputs), &self.model)
            }
            Role::Parity(_) => {
                let expected = self.input.size().values() + self.k;
                if let Some(input) = inputs.iter().find(|input| input.len() != expected) {
                    return Err(InputError::Length { found: input.len(), expected }.into());
                }
                (self.run_parity(inputs), &self.parity)
            }
        };
        result.map_err(|error| RuntimeError::Failed {
            path: model.path.clone(),
            problem: error.to_string(),
        })
    }

    fn run_model(&mut self, rows: &[&[u8]]) -> ort::Result<Vec<f32>> {
        let [a, b, c] = self.input.shape;
        let (shape, data) = ([rows.len(), a, b, c], rows.concat());
        let Model { session, output, .. } = &mut self.model;
        let outputs = match self.input.datatype {
            Datatype::Uint8 => {
                session.run(ort::inputs![TensorRef::from_array_view((shape, &data[..]))?])?
            }
            Datatype::Fp32 => {
                let values: Vec<f32> = floats(&data).collect();
                session.run(ort::inputs![Tensor::from_array((shape, values))?])?
            }
        };
        output.read(&outputs, rows.len())
    }

    fn run_parity(&mut self, queries: &[&[u8]]) -> ort::Result<Vec<f32>> {
        let (size, rows) = (self.input.size(), queries.len());
        let shape = [rows, size.channels, size.height, size.width];
        let (pixels, present): (Vec<_>, Vec<_>) =
            queries.iter().map(|query| query.split_at(size.values())).unzip();
        let (pixels, present) = (pixels.concat(), present.concat());
        let Model { session, output, .. } = &mut self.parity;
        let outputs = session.run(ort::inputs![
            PARITY_INPUT => TensorRef::from_array_view((shape, &pixels[..]))?,
            PRESENT_INPUT => TensorRef::from_array_view(([rows, self.k], &present[..]))?,
        ])?;
        output.read(&outputs, rows)
    }
}

struct Model {
    path: PathBuf,
    session: Session,
    output: Port,
}

impl Model {
    fn load(
        bundle: &Bundle,
        file: &str,
        inputs: &[Port],
        output: Port,
    ) -> Result<Self, RuntimeError> {
        let path = bundle.dir().join(file);
        let invalid = |problem| BundleError::Invalid { path: path.clone(), problem };
        // From memory, so that the bytes that were verified are the bytes that run.
        let session = single_threaded(library::environment()?, &bundle.read_verified(file)?)
            .map_err(|error| invalid(error.to_string()))?;

        let (found, expected) = (session.inputs().len(), inputs.len());
        if found != expected {
            return Err(invalid(format!("it takes {found} inputs, not {expected}")).into());
        }
        for input in inputs {
            input.check("input", session.inputs()).map_err(invalid)?;
        }
        output.check("output", session.outputs()).map_err(invalid)?;
        Ok(Self { path, session, output })
    }
}

/// With one thread ONNX Runtime has no pool, and so nothing that spins while the server is idle.
fn single_threaded(environment: &Environment, onnx: &[u8]) -> ort::Result<Session> {
    Session::builder(environment)?
        .with_optimization_level(GraphOptimizationLevel::All)?
        .with_intra_threads(1)?
        .with_inter_threads(1)?
        .commit_from_memory(onnx)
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

    fn read(&self, outputs: &SessionOutputs<'_>, rows: usize) -> ort::Result<Vec<f32>> {
        let (_, values) = outputs[self.name.as_str()].try_extract_tensor::<f32>()?;
        let (found, expected) = (values.len(), rows * self.shape.iter().product::<usize>());
        if found != expected {
            return Err(ort::Error::new(format!("it gave {found} scores, not {expected}")));
        }
        Ok(values.to_vec())
    }
}
