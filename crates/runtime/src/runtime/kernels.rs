//! Giving most of a model to our own kernels, if they reproduce the runtime's bits sooner.

mod body;

use std::sync::atomic::AtomicBool;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use ort::session::{RunOptions, Session};
use ort::value::Tensor;
use rustix::time::{ClockId, clock_gettime};
use tailcut_bundle::answers::stripes;
use tailcut_bundle::onnx::with_outputs;
use tailcut_bundle::others::Element;
use tailcut_bundle::{Bundle, Datatype, InputTensor, MODEL_FILE, Output, floats};
use tailcut_core::Role;
use tailcut_kernels::crew::Threads;
use tailcut_kernels::{Encoder, Failure, InstructionSet, Network};

use self::body::Body;
use super::{Alignment, Device, Split, outputs, processor, run_session, value};
use crate::library;

/// Of the probes that the two are compared on: noise, and stripes as wide as an image.
const STRIPES: [usize; 2] = [0, 8];
/// The kernels and the runtime take turns until one has been the quicker so often.
const WINS: usize = 4;
/// The runtime must win by more than this, since its weights have yet to be checked after a run.
const MARGIN: f32 = 1.03;
/// Set to `always`, it leaves out that race.
const CHOICE: &str = "TAILCUT_KERNELS";
const NO_KERNELS: &str = "this processor has no kernels";

/// Kernels that give the runtime's bits, the model of what follows them, and its outputs for the probes.
type Compared = (Kernels, Vec<u8>, Vec<Output>);

pub struct Kernels {
    body: Body,
    /// That share each run, if it is a transformer's.
    threads: usize,
    /// What the last run found, until someone asks.
    was_whole: Option<bool>,
}

impl Kernels {
    fn new(body: Body) -> Self {
        Self { body, threads: 1, was_whole: None }
    }

    /// With the session for the rest of the model. The error says why the runtime must do it all.
    pub fn open(bundle: &Bundle, threads: usize) -> Result<Split> {
        ensure!(bundle.manifest().input.datatype == Datatype::Fp32, "its input is not in floats");
        let (mut kernels, head, expected) = if bundle.graph(Role::Model).is_convolutional {
            ensure!(threads == 1, "its convolutions would have only one thread");
            Self::of_convolutions(bundle)?
        } else {
            Self::of_transformer(bundle)?
        };
        let mut head = Device::ONE_CORE.seal(library::environment()?, head)?;
        ensure!(
            probe(bundle, Some(&mut kernels), &mut head.0)? == expected,
            "they give other bits"
        );
        Ok((Self { threads, ..kernels }, head))
    }

    /// No race is needed, since the runtime takes several times as long for this form.
    fn of_transformer(bundle: &Bundle) -> Result<Compared> {
        let (graph, device) = (bundle.graph(Role::Model), Device::ONE_CORE);
        ensure!(graph.rounds_coarsely && !graph.is_opaque, "it is no plain network in int8");
        let set = InstructionSet::available().find(is_shown).context(NO_KERNELS)?;
        let shape = bundle.manifest().input.shape[..].try_into()?;
        let (encoder, head) = Encoder::split(bundle.read_verified(MODEL_FILE)?.into(), shape, set)?;
        let whole = with_outputs(device.read(bundle, Role::Model)?, &[encoder.output_name()]);
        let mut whole = device.open(library::environment()?, &Bytes::from(whole))?;
        let mut kernels = Self::new(Body::Transformer(encoder, None));
        kernels.compare_with(&mut whole, bundle)?;
        Ok((kernels, head, probe(bundle, None, &mut whole)?))
    }

    fn of_convolutions(bundle: &Bundle) -> Result<Compared> {
        let (graph, input) = (bundle.graph(Role::Model), &bundle.manifest().input);
        ensure!(!graph.may_hang, "it is no plain convolutional network");
        let set = instruction_set(graph.rounds_coarsely).context(NO_KERNELS)?;

        let (environment, device) = (library::environment()?, Device::ONE_CORE);
        let (mut whole, optimised) =
            device.optimise(environment, device.read(bundle, Role::Model)?)?;
        let expected = probe(bundle, None, &mut whole)?;
        drop(whole);
        let optimised = Bytes::from(optimised()?);
        let evaluate = |model: &[u8], shape: &[usize], values: Vec<f32>| {
            let mut session = device.open(environment, model)?;
            let given = session.run(vec![("x", Tensor::from_array((shape.to_vec(), values))?)])?;
            Ok(given[0].try_extract_tensor::<f32>()?.1.to_vec())
        };
        let tailcut_kernels::Split { network, stem, head } =
            Network::split(optimised.clone(), input.shape[..].try_into()?, set, &evaluate)?;
        let names = Vec::from_iter(stem.iter().chain([&network]).map(Network::output_name));
        let mut body = device.open(environment, &with_outputs(optimised.into(), &names))?;
        stem.map_or(Ok(()), |it| {
            Self::new(Body::Convolutions(it, None)).compare_with(&mut body, bundle)
        })?;
        let mut kernels = Self::new(Body::Convolutions(network, None));
        kernels.compare_with(&mut body, bundle)?;
        let is_wanted = std::env::var_os(CHOICE).is_some_and(|it| it == "always");
        ensure!(is_wanted || kernels.outrun(&mut body, bundle)?, "the runtime is quicker");
        Ok((kernels, head, expected))
    }

    /// On the convolutions' own output, since a head may give one answer for very different ones.
    fn compare_with(&mut self, runtime: &mut Session, bundle: &Bundle) -> Result<()> {
        let mut last = Vec::new();
        for row in STRIPES.map(|it| stripes(bundle, Role::Model, it)) {
            let image = &bundle.tensors(Role::Model, &row)?[0];
            let given = runtime.run(vec![(image.name, value(image)?)])?;
            let ours = self.run(image, &false.into())?;
            let element =
                if ours.datatype == Datatype::Fp32 { Element::Fp32 } else { Element::Uint8 };
            let theirs = outputs::tensor(&given[ours.name], element)?;
            let is_same = theirs.shape.iter().eq(&ours.shape) && theirs.data == *ours.data;
            ensure!(is_same, "its convolutions give other bits");
            ensure!(theirs.data != last, "its convolutions give one output for all probes");
            last = theirs.data;
        }
        Ok(())
    }

    fn outrun(&mut self, runtime: &mut Session, bundle: &Bundle) -> Result<bool> {
        let row = stripes(bundle, Role::Model, STRIPES[0]);
        let image = &bundle.tensors(Role::Model, &row)?[0];
        wins_most_turns(|| {
            let ours = cpu_time(|| self.run(image, &false.into()).map(drop))?;
            let theirs =
                cpu_time(|| Ok(runtime.run(vec![(image.name, value(image)?)]).map(drop)?))?;
            Ok(ours <= theirs.mul_f32(MARGIN))
        })
    }

    pub fn run(&mut self, image: &InputTensor, stop: &AtomicBool) -> Result<InputTensor<'_>> {
        let crew = Threads(self.threads);
        let result = match bytemuck::try_cast_slice(&image.data) {
            Ok(aligned) => self.body.run(aligned, (&crew, stop))?,
            Err(_) => self.body.run(&Vec::from_iter(floats(&image.data)), (&crew, stop))?,
        };
        self.was_whole = (!matches!(result, Err(Failure::Stopped))).then_some(result.is_ok());
        Ok(result?)
    }

    /// Its size, if it has changed. After a whole run that takes no further reading.
    pub fn change(&mut self) -> Option<usize> {
        let is_whole = self.was_whole.take().unwrap_or_else(|| self.body.is_whole());
        (!is_whole).then_some(self.body.bytes())
    }

    pub fn forget_runs(&mut self) {
        self.body.free_working_space();
        self.was_whole = None;
    }
}

/// Neighbours in time meet the same load, and a disturbance costs only one turn however long it is.
fn wins_most_turns(mut turn: impl FnMut() -> Result<bool>) -> Result<bool> {
    let mut counts = [0; 2];
    while !counts.contains(&WINS) {
        counts[usize::from(turn()?)] += 1;
    }
    Ok(counts[1] == WINS)
}

fn cpu_time(work: impl FnOnce() -> Result<()>) -> Result<Duration> {
    let start = clock_gettime(ClockId::ThreadCPUTime);
    work()?;
    Ok((clock_gettime(ClockId::ThreadCPUTime) - start).try_into()?)
}

fn is_shown(set: &InstructionSet) -> bool {
    processor().has(match set {
        InstructionSet::Avx2 => "avx2",
        InstructionSet::AvxVnni => "avxvnni",
        InstructionSet::Avx512 => "avx512vnni",
    })
}

/// None where the runtime has quicker instructions than our kernels do.
fn instruction_set(is_int8: bool) -> Option<InstructionSet> {
    let processor = processor();
    InstructionSet::available().find(is_shown).filter(|&set| {
        let quicker: &[_] = match (set, is_int8) {
            (InstructionSet::Avx2, false) | (InstructionSet::AvxVnni, _) => &["avx512f"],
            (InstructionSet::Avx2, true) => &["avx512f", "avxvnni"],
            (InstructionSet::Avx512, false) => &[],
            (InstructionSet::Avx512, true) => &["amx"],
        };
        !quicker.iter().any(|it| processor.has(it))
    })
}

fn probe(
    bundle: &Bundle,
    mut kernels: Option<&mut Kernels>,
    session: &mut Session,
) -> Result<Vec<Output>> {
    let stop = (RunOptions::new()?, AtomicBool::new(false));
    let inputs = STRIPES.iter().map(|&it| stripes(bundle, Role::Model, it));
    inputs
        .map(|it| {
            run_session(
                bundle,
                (Role::Model, &it),
                Alignment::Aligned,
                kernels.as_deref_mut(),
                session,
                &stop,
            )
        })
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn three_disturbed_turns_do_not_decide_a_race() {
        for is_quicker in [true, false] {
            let mut turns = [!is_quicker; 3].into_iter().chain([is_quicker; 4]);
            assert_eq!(wins_most_turns(|| Ok(turns.next().unwrap())).unwrap(), is_quicker);
        }
    }
}
