//! Giving most of a model to our own kernels, if they reproduce the runtime's bits sooner.

mod body;

use std::sync::atomic::AtomicBool;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use ort::session::{RunOptions, Session, SessionInputValue};
use rustix::time::{ClockId, clock_gettime};
use tailcut_bundle::answers::{Method, stripes};
use tailcut_bundle::onnx::with_outputs;
use tailcut_bundle::others::Element;
use tailcut_bundle::{Bundle, Datatype, InputTensor, Output, floats};
use tailcut_core::Role;
use tailcut_kernels::crew::{Crew, Threads};
use tailcut_kernels::{Encoder, Failure, Images, InstructionSet, Network, Shape, head_after};

use self::body::Body;
use super::{
    Alignment, Device, FILES, Onnx, Provider, Split, outputs, run_session, unless_it_panics, value,
};
use crate::library;

/// Of the probes that the two are compared on: noise, and stripes as wide as an image.
const STRIPES: [usize; 2] = [0, 8];
/// The kernels and the runtime take turns until one has been the quicker so often.
const WINS: usize = 4;
/// The runtime must win by more than this, since its weights have yet to be checked after a run.
const MARGIN: f32 = 1.03;
/// From this time on it must win by that much, since only the kernels can share a job among lanes.
const LONG: (Duration, f32) = (Duration::from_millis(25), 1.2);
/// Set to `always`, it leaves out that race. Set to `never`, it leaves out the kernels.
const CHOICE: &str = "TAILCUT_KERNELS";
const NO_KERNELS: &str = "this processor has no kernels";

/// Kernels that give the runtime's bits, the model of what follows them, and its outputs for the probes.
type Compared = (Kernels, Onnx, Vec<Output>);

/// For the model, or for all sizes of the parity model.
pub struct Kernels {
    body: Body,
    /// Whether they give the model's only output, so that a job never enters the runtime.
    pub give_all: bool,
    /// See [`tailcut_kernels::Split::identity`].
    identity: u64,
    /// What the last run found, until someone asks.
    was_whole: Option<bool>,
}

impl Kernels {
    fn new(body: Body, identity: u64, (bundle, role): (&Bundle, Role)) -> Self {
        let give_all =
            body.output_name() == bundle.output_name(role) && bundle.other_outputs(role).is_empty();
        Self { body, give_all, identity, was_whole: None }
    }

    /// For the file that this role runs, and so many threads in each inference. It comes with the session
    /// for the rest of the model. The error says why the runtime must do it all.
    pub fn open(bundle: &Bundle, role: Role, threads: usize) -> Result<Split> {
        ensure!(allows_kernels(), "{CHOICE} says so");
        let roles = Vec::from_iter(bundle.roles().filter(|it| it.is_parity() == role.is_parity()));
        let (mut kernels, head, expected) =
            Self::compared(bundle, &roles, threads, !is_chosen("always"))?;
        let mut head = Device::ONE_CORE.seal(library::environment()?, head)?;
        ensure!(
            probe(bundle, &roles, Some(&mut kernels), &mut head.0)? == expected,
            "they give other bits"
        );
        Ok((Some(kernels), head))
    }

    /// What they leave of the model to the runtime, on a server where they are the quicker.
    pub fn head(bundle: &Bundle) -> Result<Onnx> {
        unless_it_panics(|| Ok(Self::compared(bundle, &[Role::Model], 1, false)?.1))
    }

    fn compared(bundle: &Bundle, roles: &[Role], threads: usize, races: bool) -> Result<Compared> {
        ensure!(bundle.method() != Method::Saturating, "their sums do not saturate");
        match bundle.graph(Role::Model).is_convolutional {
            true => Self::of_convolutions(bundle, roles, threads, races),
            false => Self::of_transformer(bundle, roles),
        }
    }

    /// No race is needed, since the runtime takes several times as long for this form.
    fn of_transformer(bundle: &Bundle, roles: &[Role]) -> Result<Compared> {
        let (role, graph, device) = (roles[0], bundle.graph(roles[0]), Device::ONE_CORE);
        ensure!(graph.rounds_coarsely && !graph.is_opaque, "it is no plain network in int8");
        let set = InstructionSet::available().next().context(NO_KERNELS)?;
        let shapes = roles.iter().map(|&it| shape(bundle, it)).collect::<Result<Vec<_>>>()?;
        let file = Bytes::from(bundle.read_verified(FILES[usize::from(role.is_parity())])?);
        let (encoder, tokens) = Encoder::split(file.clone(), &shapes, set)?;
        let older = (bundle.method() == Method::OptimisedTwice).then(|| head_after(&file, &tokens));
        drop(file);
        let optimised = Bytes::from(device.optimised(bundle, role)?);
        let head = match older {
            Some(head) => Onnx::as_given(head?),
            None => Onnx::optimised(head_after(&optimised, &tokens)?),
        };
        let mut whole = open_with_output(optimised, encoder.output_name())?;
        // It is planned from the model's own file, so no runtime has a part in its arithmetic.
        let mut kernels = Self::new(Body::Transformer(encoder, None), 0, (bundle, role));
        let (expected, _) = kernels.compare_with(&mut whole, bundle, roles)?;
        Ok((kernels, head, expected))
    }

    fn of_convolutions(
        bundle: &Bundle,
        roles: &[Role],
        threads: usize,
        races: bool,
    ) -> Result<Compared> {
        // A parity model's only loop is over its members, or the kernels do not take it.
        ensure!(!bundle.graph(Role::Model).may_hang, "it is no plain convolutional network");
        let (role, graph) = (roles[0], bundle.graph(roles[0]));
        ensure!(!graph.is_random, "it draws random numbers");
        ensure!(
            threads == 1 || graph.rounds_coarsely,
            "its convolutions would have only one thread"
        );
        let narrowest = InstructionSet::available().last().context(NO_KERNELS)?;
        let shapes = roles.iter().map(|&it| shape(bundle, it)).collect::<Result<Vec<_>>>()?;

        let (environment, device) = (library::environment()?, Device::ONE_CORE);
        let (mut whole, optimised) = device.optimise(environment, device.read(bundle, role)?)?;
        let optimised = Bytes::from(optimised()?);
        let evaluate = |model: &[u8]| {
            let mut session = device.open_onnx(environment, &Onnx::optimised(model.into()))?;
            let given = session.run(Vec::<(&str, SessionInputValue)>::new())?;
            Ok(given[0].try_extract_tensor::<f32>()?.1.to_vec())
        };
        let split = |set| Network::split(optimised.clone(), &shapes, set, &evaluate);
        // Every set gives the same bits, but the widest may not fit the runtime's blocks of floats.
        let best = InstructionSet::available().next().filter(|&it| it != narrowest);
        let tailcut_kernels::Split { network, head, identity } =
            best.and_then(|it| split(it).ok()).map_or_else(|| split(narrowest), Ok)?;
        let expected = probe(bundle, roles, None, &mut whole)?;
        drop(whole);
        let mut body = open_with_output(optimised, network.output_name())?;
        let mut kernels = Self::new(Body::Convolutions(network, None), identity, (bundle, role));
        let (_, turns) = kernels.compare_with(&mut body, bundle, roles)?;
        // Servers of any kind may share a model that they run all of, so no race may take that from them.
        ensure!(
            kernels.give_all || !races || kernels.outrun(&mut body, (bundle, role), turns)?,
            "the runtime is quicker"
        );
        Ok((kernels, Onnx::derived(head, bundle), expected))
    }

    /// On the kernels' own output, since a head may give one answer for very different ones. It returns the
    /// runtime's outputs, and whether the kernels won each run that was not its role's first.
    fn compare_with(
        &mut self,
        runtime: &mut Session,
        bundle: &Bundle,
        roles: &[Role],
    ) -> Result<(Vec<Output>, Vec<bool>)> {
        let (mut last, mut found, mut turns) = (Vec::new(), Vec::new(), Vec::new());
        for (number, (role, row)) in jobs(bundle, roles).enumerate() {
            let image = &bundle.tensors(role, &row)?[0];
            let (given, their_time) =
                timed(|| Ok(runtime.run(vec![(image.name, value(image)?)])?))?;
            let (ours, our_time) = timed(|| self.run(bundle, (role, &row), &false.into()))?;
            turns.extend((number % STRIPES.len() > 0).then_some(wins(our_time, their_time)));
            let element =
                if ours.datatype == Datatype::Fp32 { Element::Fp32 } else { Element::Uint8 };
            let theirs = outputs::tensor(&given[ours.name], element)?;
            let is_same = theirs.shape.iter().eq(&ours.shape) && theirs.data == *ours.data;
            ensure!(is_same, "they give other bits");
            ensure!(theirs.data != last, "they give one output for all probes");
            last = theirs.data;
            found.push(outputs::read(bundle, role, |it| {
                given.get(it).context("an output is missing")
            })?);
        }
        Ok((found, turns))
    }

    /// The race begins with the `turns` that have been taken already.
    fn outrun(
        &mut self,
        runtime: &mut Session,
        (bundle, role): (&Bundle, Role),
        turns: Vec<bool>,
    ) -> Result<bool> {
        let (row, mut turns) = (stripes(bundle, role, STRIPES[0]), turns.into_iter());
        let image = &bundle.tensors(role, &row)?[0];
        let mut take_turn = || {
            let ours = timed(|| self.run(bundle, (role, &row), &false.into()))?.1;
            let theirs = timed(|| Ok(runtime.run(vec![(image.name, value(image)?)])?))?.1;
            Ok(wins(ours, theirs))
        };
        wins_most_turns(|| turns.next().map_or_else(&mut take_turn, Ok))
    }

    fn run(
        &mut self,
        bundle: &Bundle,
        job: (Role, &[u8]),
        stop: &AtomicBool,
    ) -> Result<InputTensor<'_>> {
        self.run_with(bundle, job, (&Threads(1), stop))
    }

    /// The input has been checked.
    pub fn run_with(
        &mut self,
        bundle: &Bundle,
        (role, row): (Role, &[u8]),
        (crew, stop): (&dyn Crew, &AtomicBool),
    ) -> Result<InputTensor<'_>> {
        let (spec, shape) = (&bundle.manifest().input, role.size().map_or(0, |it| it.index()));
        let (decoded, aligned): (_, Vec<f32>);
        let images = if role.is_parity() || spec.datatype == Datatype::Uint8 {
            Images::Bytes(row)
        } else if let Some((pixels, palette)) =
            spec.planes(row).filter(|_| self.body.takes_pixels())
        {
            aligned = floats(palette.as_flattened()).collect();
            Images::Coded { pixels, palette: &aligned }
        } else {
            decoded = spec.tensor(row);
            Images::Floats(match bytemuck::try_cast_slice(&decoded) {
                Ok(floats) => floats,
                Err(_) => {
                    aligned = floats(&decoded).collect();
                    &aligned
                }
            })
        };
        let result = self.body.run((shape, images), (crew, stop))?;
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

/// It runs the very operators of the `optimised` model, and shows that tensor too.
fn open_with_output(optimised: Bytes, name: &str) -> Result<Session> {
    let model = Onnx::optimised(with_outputs(optimised.into(), &[name]));
    Ok(Device::ONE_CORE.open_onnx(library::environment()?, &model)?)
}

/// Neighbours in time meet the same load, and a disturbance costs only one turn however long it is.
fn wins_most_turns(mut turn: impl FnMut() -> Result<bool>) -> Result<bool> {
    let mut counts = [0; 2];
    while !counts.contains(&WINS) {
        counts[usize::from(turn()?)] += 1;
    }
    Ok(counts[1] == WINS)
}

fn wins(ours: Duration, theirs: Duration) -> bool {
    ours <= theirs.mul_f32(if theirs < LONG.0 { MARGIN } else { LONG.1 })
}

/// With the CPU time that it took.
fn timed<T>(work: impl FnOnce() -> Result<T>) -> Result<(T, Duration)> {
    let start = clock_gettime(ClockId::ThreadCPUTime);
    Ok((work()?, (clock_gettime(ClockId::ThreadCPUTime) - start).try_into()?))
}

/// See [`KnownAnswers::plan`](tailcut_bundle::answers::KnownAnswers::plan).
pub fn plan(bundle: &Bundle, device: Device) -> Option<u64> {
    let graph = bundle.graph(Role::Model);
    // No other graph can end in our kernels, and opening them takes as long as a load.
    (device.execution_provider == Provider::Cpu && graph.rounds_coarsely && graph.is_convolutional)
        .then_some(())?;
    let open = || Kernels::open(bundle, Role::Model, device.inference_threads.get());
    let (kernels, _) = unless_it_panics(open).ok()?;
    kernels.filter(|it| it.give_all).map(|it| it.identity)
}

pub fn allows_kernels() -> bool {
    !is_chosen("never")
}

pub(super) fn is_chosen(choice: &str) -> bool {
    std::env::var_os(CHOICE).is_some_and(|it| it == choice)
}

fn shape(bundle: &Bundle, role: Role) -> Result<Shape> {
    match &bundle.tensors(role, &stripes(bundle, role, 0))?[..] {
        [InputTensor { shape, .. }]
            if let Some((batch, &[channels, height, width])) = shape.split_last_chunk() =>
        {
            Ok([batch.iter().product(), channels, height, width])
        }
        _ => bail!("it takes more than images"),
    }
}

fn jobs(bundle: &Bundle, roles: &[Role]) -> impl Iterator<Item = (Role, Vec<u8>)> {
    roles.iter().flat_map(|&role| STRIPES.map(|it| (role, stripes(bundle, role, it))))
}

pub(super) fn probe(
    bundle: &Bundle,
    roles: &[Role],
    mut kernels: Option<&mut Kernels>,
    session: &mut Session,
) -> Result<Vec<Output>> {
    let stop = (RunOptions::new()?, AtomicBool::new(false));
    jobs(bundle, roles)
        .map(|(role, row)| {
            run_session(
                bundle,
                (role, &row),
                Alignment::Aligned,
                kernels.as_deref_mut().map(|it| (it, &Threads(1) as &dyn Crew)),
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
