//! Running a bundle's two models on the calling thread.

mod arithmetic;
mod batch_norm;
mod bf16;
mod device;
mod generators;
mod inputs;
mod kernels;
mod outputs;
mod platform;
mod release_0_6;
mod rewriting;
mod saturation;
mod seal;
mod trace;

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use ort::session::{RunOptions, Session};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use tailcut_bundle::others::Tensor;
use tailcut_bundle::{Bundle, BundleError, Endless, MODEL_FILE, Output, PARITY_FILE, floats};
use tailcut_core::Role;
use tailcut_kernels::crew::{Crew, Threads};

pub use self::arithmetic::check_arithmetic;
use self::device::Onnx;
pub use self::device::{Device, Provider};
pub use self::inputs::Alignment;
pub(crate) use self::inputs::value;
use self::kernels::Kernels;
pub use self::kernels::allows_kernels;
pub(crate) use self::kernels::plan;
pub(crate) use self::outputs::element;
pub use self::platform::{imitate, libraries, processor};
pub(crate) use self::release_0_6::is_altered_by_0_6;
use self::seal::Seal;
pub use self::seal::{CodeReader, CodeSeal, allowance};
pub(crate) use self::seal::{hear, register_allocator};
pub(crate) use self::trace::trace;
use crate::library;

const FILES: [&str; 2] = [MODEL_FILE, PARITY_FILE];
/// For each of the first runs of a model that may loop.
const LONGEST_WARM_UP: Duration = Duration::from_secs(60);
/// A limit is counted in CPU time, so that a frozen or starved process has no hang. It is read so often.
const TICKS_TO_LIMIT: u32 = 20;

/// A bundle's models, loaded.
pub struct Runtime {
    bundle: Arc<Bundle>,
    /// The model, and then the parity model if there is one.
    sessions: Vec<(Session, Seal)>,
    /// One for each session. If the kernels run a model's first layers, its session has only what follows.
    kernels: Vec<Option<Kernels>>,
    /// How many threads share each run on the kernels, unless the run brings its own.
    threads: usize,
    may_change_itself: bool,
    interrupter: Interrupter,
    pub alignment: Alignment,
}

/// A model's first layers, and the session for the rest of it. Kernels in bf16 run within that session.
type Split = (Option<Kernels>, (Session, Seal));
/// Gives a model's file, so that whoever opens it can let go of that early.
type Read<'a> = &'a dyn Fn() -> Result<Onnx>;

/// How a bundle's two models are put on the kernels.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Order {
    InTurn,
    /// It takes a second core, and the memory for both at once.
    SideBySide,
}

/// Lets another thread or a signal's handler stop an inference, before its next operator or turn of a loop.
#[derive(Clone)]
pub struct Interrupter(Arc<(RunOptions, AtomicBool)>);

impl Interrupter {
    /// Every inference fails until [`reset`](Self::reset).
    pub fn interrupt(&self) {
        self.0.1.store(true, SeqCst);
        self.0.0.terminate().expect("it only sets a flag");
    }

    pub fn reset(&self) {
        self.0.1.store(false, SeqCst);
        self.0.0.unterminate().expect("it only clears a flag");
    }
}

impl Runtime {
    /// On one core, warm, and with no seal.
    pub fn load(bundle: &Bundle) -> Result<Self> {
        let environment = library::environment()?;
        let open =
            |read: Read| Ok((Device::ONE_CORE.open_onnx(environment, &read()?)?, Seal::default()));
        Self::open_by(open, (bundle, Device::ONE_CORE), Vec::new())?
            .warm(|it, role, input| it.run_within(LONGEST_WARM_UP, role, input))
    }

    /// It is ready once it is [warm](Self::warm). On the CPU it has a seal.
    pub fn open(bundle: &Bundle, device: Device) -> Result<Self> {
        Self::open_sealed(bundle, device, Vec::new())
    }

    /// Like [`Self::open`], with each of its models on our own kernels if they give the same bits sooner.
    pub fn open_for_serving(bundle: &Bundle, device: Device, order: Order) -> Result<Self> {
        Self::open_sealed(bundle, device, splits(bundle, device, order).map(Result::ok).collect())
    }

    /// The error says why a server leaves the model itself to the runtime.
    pub fn open_on_kernels(bundle: &Bundle, device: Device, order: Order) -> Result<Self> {
        let mut splits = splits(bundle, device, order);
        let model = splits.next().transpose()?;
        Self::open_sealed(bundle, device, vec![model, splits.next().and_then(Result::ok)])
    }

    fn open_sealed(bundle: &Bundle, device: Device, splits: Vec<Option<Split>>) -> Result<Self> {
        let environment = library::environment()?;
        Self::open_by(|read: Read| device.open_sealed(environment, read), (bundle, device), splits)
    }

    fn open_by(
        open: impl Fn(Read) -> Result<(Session, Seal)>,
        (bundle, device): (&Bundle, Device),
        splits: Vec<Option<Split>>,
    ) -> Result<Self> {
        let open_file = |(role, file)| {
            let (opened, path) = (open(&|| device.read(bundle, role)), bundle.dir().join(file));
            let (session, mut seal) = opened.map_err(|error| match error.downcast() {
                Ok(unread) => unread,
                Err(error) => BundleError::Invalid { path, problem: error.to_string() },
            })?;
            if bundle.graph(role).is_random && seal.has_operators() {
                seal.mask_operators(&generators::masks(&open, &bundle.graph(role).seeds)?);
            }
            anyhow::Ok((session, seal))
        };
        let may_change = |role| bundle.graph(role).is_random || bundle.graph(role).is_opaque;
        let (mut splits, mut kernels, mut sessions) = (splits.into_iter(), Vec::new(), Vec::new());
        for file in bundle.roles().zip(FILES) {
            let (ours, head) = splits.next().flatten().unzip();
            sessions.push(head.map_or_else(|| open_file(file), Ok)?);
            kernels.push(ours.flatten());
        }
        Ok(Self {
            sessions,
            kernels,
            threads: device.inference_threads.get(),
            bundle: bundle.clone().into(),
            may_change_itself: bundle.roles().any(may_change),
            interrupter: Interrupter(Arc::new((RunOptions::new()?, false.into()))),
            alignment: Alignment::Aligned,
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

    /// Whether some operator may write to its own memory, so that a change need not be damage.
    pub fn may_change_itself(&self) -> bool {
        self.may_change_itself
    }

    /// Reads the model's weights and operators, and returns the size of each block that is not as it was
    /// loaded. Those blocks are sealed no more.
    pub fn take_changes(&mut self, role: Role) -> Vec<usize> {
        let file = usize::from(role.is_parity());
        let mut changes = self.sessions[file].1.take_changes();
        changes.extend(self.kernels[file].as_mut().and_then(Kernels::change));
        changes
    }

    /// Its random operators' next draws follow from the seed. A dropout with no seed of its own
    /// draws from its process's generator, which this cannot reach.
    pub fn reseed(&mut self, seed: u64) {
        let mut states = generators::states(seed);
        self.sessions.iter_mut().for_each(|(_, seal)| seal.fill_masked(&mut states));
    }

    /// Whether a job runs any of ONNX Runtime's code.
    pub fn enters_the_runtime(&self, role: Role) -> bool {
        !self.kernels[usize::from(role.is_parity())].as_ref().is_some_and(|it| it.give_all)
    }

    /// Whether a [`Crew`] can share its runs. ONNX Runtime fixes its threads as it loads.
    pub fn can_share(&self, role: Role) -> bool {
        self.threads == 1
            && matches!(self.kernels.get(usize::from(role.is_parity())), Some(Some(_)))
    }

    pub fn sealed_bytes(&self, role: Role) -> usize {
        self.sessions[usize::from(role.is_parity())].1.bytes()
    }

    /// Gives the kernel what loading and running have left free.
    pub fn return_freed_memory(&mut self) {
        self.kernels.iter_mut().flatten().for_each(Kernels::forget_runs);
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
            let (tick, mut worked, mut last) = (limit / TICKS_TO_LIMIT, Duration::ZERO, cpu_time());
            while worked < limit {
                ended.recv_timeout(tick).err().filter(|it| *it == RecvTimeoutError::Timeout)?;
                let before = std::mem::replace(&mut last, cpu_time());
                worked += tick.min(last.saturating_sub(before));
            }
            interrupter.interrupt();
            Some(())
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
        self.run_with(&Threads(1), role, input)
    }

    /// Runs a query on the `crew`'s threads if it [can share](Self::can_share) the run. They change no bit.
    pub fn run_with(&mut self, crew: &dyn Crew, role: Role, input: &[u8]) -> Result<Output> {
        let crew = if self.threads > 1 { &Threads(self.threads) } else { crew };
        let kernels = self.kernels[usize::from(role.is_parity())].as_mut().map(|it| (it, crew));
        let session = &mut self.sessions[usize::from(role.is_parity())].0;
        run_session(
            &self.bundle,
            (role, input),
            self.alignment,
            kernels,
            session,
            &self.interrupter.0,
        )
    }
}

/// Of all of this process's threads.
fn cpu_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default()
}

/// Of the model, and then of the parity model if there is one.
fn splits(bundle: &Bundle, device: Device, order: Order) -> impl Iterator<Item = Result<Split>> {
    let split = move |role: Role| {
        let model = if role.is_parity() { "its parity model" } else { "it" };
        anyhow::ensure!(device.execution_provider == Provider::Cpu, "they run only on the CPU");
        let digest = bundle.digest();
        let open = || match bundle.graph(role).has_bf16 {
            true => bf16::open(bundle, role, device).map(|it| (None, it)),
            false => Kernels::open(bundle, role, device.inference_threads.get()),
        };
        unless_it_panics(open)
            .inspect(|_| tracing::info!(bundle = %digest, "{model} runs on tailcut's kernels"))
            .inspect_err(|why| tracing::debug!(bundle = %digest, "{model} is not on tailcut's kernels: {why:#}"))
    };
    let parity = bundle.roles().nth(1);
    let (model, mut early) = thread::scope(|scope| {
        let spawn = |role| thread::Builder::new().spawn_scoped(scope, move || split(role)).ok();
        let other = parity.filter(|_| order == Order::SideBySide).and_then(spawn);
        (split(Role::Model), other.and_then(|it| it.join().ok()))
    });
    let parity = parity.into_iter().map(move |role| early.take().unwrap_or_else(|| split(role)));
    [model].into_iter().chain(parity)
}

/// A graph that the planner has not foreseen is left to the runtime.
fn unless_it_panics<T>(open: impl FnOnce() -> Result<T>) -> Result<T> {
    catch_unwind(AssertUnwindSafe(open)).unwrap_or_else(|_| Err(anyhow!("their planner panicked")))
}

fn run_session(
    bundle: &Bundle,
    (role, input): (Role, &[u8]),
    alignment: Alignment,
    kernels: Option<(&mut Kernels, &dyn Crew)>,
    session: &mut Session,
    (options, stop): &(RunOptions, AtomicBool),
) -> Result<Output> {
    let is_read = |name: &str| session.inputs().iter().any(|it| it.name() == name);
    // The kernels read a photo's pixels, so its floats are made only for a head that reads those.
    let tensors = match (&kernels, role, &bundle.manifest().input) {
        (Some(_), Role::Model, spec) if !is_read(&spec.name) => {
            spec.check(input).map(|()| Vec::new())?
        }
        _ => bundle.tensors(role, input)?,
    };
    let image = tensors.first().filter(|it| kernels.is_none() || is_read(it.name));
    let run = || {
        let give_all = kernels.as_ref().is_some_and(|it| it.0.give_all);
        let features = kernels.map(|(it, crew)| it.run_with(bundle, (role, input), (crew, stop)));
        let features = features.transpose()?;
        if let Some(scores) = features.as_ref().filter(|_| give_all) {
            return bundle.output(role, floats(&scores.data).collect(), &[] as &[Tensor<&[u8]>]);
        }
        let mut room = Vec::new();
        let image = image.map(|it| Ok((it.name, alignment.value(it, &mut room)?)));
        let others = tensors.iter().skip(1).chain(&features).map(|it| Ok((it.name, value(it)?)));
        let inputs = image.into_iter().chain(others);
        let given = session.run_with_options(inputs.collect::<Result<Vec<_>>>()?, options)?;
        outputs::read(bundle, role, |name| {
            given.get(name).with_context(|| format!("it has no output named `{name}`"))
        })
    };
    let file = FILES[usize::from(role.is_parity())];
    run().map_err(|error| anyhow!("`{}` failed to run: {error}", bundle.dir().join(file).display()))
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_panic_of_the_planner_is_only_a_reason_to_do_without_the_kernels() {
        assert!(super::unless_it_panics::<()>(|| panic!("a size does not fit")).is_err());
    }
}
