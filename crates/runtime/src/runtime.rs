//! Running a bundle's two models on the calling thread.

mod class;
mod device;
mod generators;
mod outputs;
mod seal;
mod sealed;

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Mutex, RwLockWriteGuard};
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
use self::seal::Seal;
pub use self::seal::{CodeSeal, Damaged, Reading};
pub(crate) use self::seal::{hear, register_allocator};
use self::sealed::SealedSession;
use crate::library;

const FILES: [&str; 2] = [MODEL_FILE, PARITY_FILE];
/// For each of the first runs of a model that may loop, unless a server has a limit of its own.
const LONGEST_WARM_UP: Duration = Duration::from_secs(60);
/// A limit is counted in ticks, so that a freeze of the whole process is no hang.
const TICKS_TO_LIMIT: u32 = 20;
/// So many inputs are kept for [`Runtime::verify_later`].
const MOST_UNVERIFIED: usize = 8;

/// A bundle's models, loaded and warm. Each thread that runs them has its own, which may
/// [share](Self::share) another's weights.
pub struct Runtime {
    bundle: Arc<Bundle>,
    device: Device,
    /// For each run that is no query.
    limit: Duration,
    /// The model, and then the parity model if there is one.
    sessions: Arc<[SealedSession]>,
    can_be_shared: bool,
    /// The jobs that showed it to change itself. Each took a block or more out of a seal.
    excused: Arc<Mutex<Vec<Job>>>,
    /// The jobs that gave no output, and have run since their model was last verified.
    unverified: Vec<Job>,
    interrupter: Interrupter,
    /// Its last run was interrupted, and gave no output.
    was_stopped: bool,
}

type Job = (Role, Vec<u8>);
/// Gives a model's file, so that whoever opens it can let go of that early.
type Read<'a> = &'a dyn Fn() -> Result<Vec<u8>>;

/// Lets another thread stop a runtime's inference, before its next operator or turn of a loop.
#[derive(Clone)]
pub struct Interrupter {
    options: Arc<RunOptions>,
    is_set: Arc<AtomicBool>,
}

impl Interrupter {
    fn new() -> Self {
        let options = RunOptions::new().expect("it only allocates");
        Self { options: options.into(), is_set: Arc::default() }
    }

    /// Every inference fails until [`reset`](Self::reset).
    pub fn interrupt(&self) {
        self.is_set.store(true, SeqCst);
        self.options.terminate().expect("it only sets a flag");
    }

    pub fn reset(&self) {
        self.options.unterminate().expect("it only clears a flag");
        self.is_set.store(false, SeqCst);
    }
}

impl Runtime {
    pub fn load(bundle: &Bundle) -> Result<Self> {
        let environment = library::environment()?;
        let open =
            |read: Read| Ok((Device::ONE_CORE.open(environment, &read()?)?, Seal::default()));
        Self::load_by(open, bundle, Device::ONE_CORE, LONGEST_WARM_UP)
    }

    /// For serving: on the CPU its weights can be [verified](Self::verify).
    pub fn load_on(bundle: &Bundle, device: Device, limit: Duration) -> Result<Self> {
        let environment = library::environment()?;
        let open = |read: Read| device.open_sealed(environment, read);
        Self::load_by(open, bundle, device, limit)
    }

    /// Loads both models and runs each kind of job. That shows that they fit the manifest, and
    /// spares the first query their first allocations.
    fn load_by(
        open: impl Fn(Read) -> Result<(Session, Seal)>,
        bundle: &Bundle,
        device: Device,
        limit: Duration,
    ) -> Result<Self> {
        let open_file = |(_, file)| {
            // From memory, so that the bytes that were verified are the bytes that run.
            let session = open(&|| Ok(bundle.read_verified(file)?)).and_then(SealedSession::new);
            let path = bundle.dir().join(file);
            session.map_err(|error| match error.downcast() {
                Ok(unread) => unread,
                Err(error) => BundleError::Invalid { path, problem: error.to_string() },
            })
        };
        let sessions = bundle.roles().zip(FILES).map(open_file).collect::<Result<_, _>>()?;
        let mut runtime = Self {
            bundle: bundle.clone().into(),
            device,
            limit,
            sessions,
            can_be_shared: false,
            excused: Arc::default(),
            unverified: Vec::new(),
            interrupter: Interrupter::new(),
            was_stopped: false,
        };
        for role in bundle.roles().take(FILES.len()) {
            let (mut seal, graph) = (runtime.seal(role), bundle.graph(role));
            if graph.is_random && seal.has_operators() {
                seal.mask_operators(&generators::masks(&open, &graph.seeds)?);
            }
        }
        // ONNX Runtime plans its memory on the first run, and allocates to that plan on the second.
        for role in bundle.roles().chain(bundle.roles().take(FILES.len())) {
            runtime.run_within(limit, role, &vec![1; bundle.input_bytes(role)]).map_err(
                |error| {
                    let hint = "hint: if it does not fit its manifest, write the bundle again";
                    if error.is::<Endless>() { error } else { anyhow!("{error}\n{hint}") }
                },
            )?;
        }
        seal::free_working_space();
        library::skip_destructors_at_exit();
        let changed: usize = runtime.sessions.iter().map(|it| it.seal().forget_changed()).sum();
        let may_change = |role| bundle.graph(role).is_random || bundle.graph(role).is_opaque;
        runtime.can_be_shared =
            device == Device::ONE_CORE && changed == 0 && !bundle.roles().any(may_change);
        Ok(runtime)
    }

    /// A runtime for another thread, on the same weights. There is none if the model may change
    /// itself as it runs, or if its device has threads or memory that runs would compete for.
    pub fn share(&self) -> Option<Self> {
        self.can_be_shared.then(|| Self {
            bundle: self.bundle.clone(),
            sessions: self.sessions.clone(),
            excused: self.excused.clone(),
            unverified: Vec::new(),
            interrupter: Interrupter::new(),
            was_stopped: false,
            ..*self
        })
    }

    pub fn shares_with(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.sessions, &other.sessions)
    }

    /// Reads the model's weights and operators after a run on `input`, to see that they are as they
    /// were loaded.
    ///
    /// Some operators change themselves, and the warm-up may not have reached them. So a change is
    /// damage unless that input makes it in a fresh copy too. Then those blocks are sealed no more.
    ///
    /// Queries pass `if_stuck`, which another thread calls if the fresh copy hangs where it cannot
    /// be interrupted. Loads and probes may only be starved, so they pass none and take no turn.
    pub fn verify(
        &mut self,
        role: Role,
        input: &[u8],
        if_stuck: Option<fn()>,
    ) -> Result<(), Damaged> {
        self.verify_by(&self.reading(role), role, input, if_stuck)
    }

    /// The same, with a [reading](Self::reading) that was made after the run.
    pub fn verify_by(
        &mut self,
        reading: &Reading,
        role: Role,
        input: &[u8],
        if_stuck: Option<fn()>,
    ) -> Result<(), Damaged> {
        /// Or every lane could need the memory for a copy at once.
        static ONE_AT_A_TIME: Mutex<()> = Mutex::new(());

        let of_this_model = |(other, _): &mut (Role, _)| other.is_parity() == role.is_parity();
        let mut jobs = Vec::from_iter(self.unverified.extract_if(.., of_this_model));
        let mut changes = self.session(role).changes(reading);
        if changes.is_empty() {
            return Ok(());
        }
        let _turn = if_stuck.map(|_| ONE_AT_A_TIME.lock().unwrap());
        let mut fresh = Self::load_on(&self.bundle, self.device, self.limit).or(Err(Damaged))?;
        // It has no output to vouch for, and would hang in this fresh copy and in every later one.
        if self.was_stopped {
            *self = fresh;
            return Ok(());
        }
        // Or a block that has left our seal would change there, and cover for damage of its size.
        let excused = self.excused.lock().unwrap().clone();
        for (role, input) in &excused {
            _ = fresh.run_watched(self.limit, *role, input, if_stuck);
            fresh.seal(*role).forget_changed();
        }
        jobs.push((role, input.into()));
        for (role, input) in &jobs {
            _ = fresh.run_watched(self.limit, *role, input, if_stuck);
        }
        for size in fresh.seal(role).changes() {
            if let Some(place) = changes.iter().position(|&it| it == size) {
                changes.swap_remove(place);
            }
        }
        if !changes.is_empty() {
            return Err(Damaged);
        }
        self.seal(role).forget_changed();
        self.excused.lock().unwrap().append(&mut jobs);
        Ok(())
    }

    /// For a run that was cancelled. It has no output to vouch for, so
    /// the next [`verify`](Self::verify) need only know what it may have changed.
    pub fn verify_later(
        &mut self,
        role: Role,
        input: &[u8],
        if_stuck: fn(),
    ) -> Result<(), Damaged> {
        self.was_stopped = false;
        if self.unverified.len() == MOST_UNVERIFIED {
            return self.verify(role, input, Some(if_stuck));
        }
        self.unverified.push((role, input.into()));
        Ok(())
    }

    /// It holds up no other thread.
    pub fn reading(&self, role: Role) -> Reading {
        self.session(role).reading()
    }

    fn session(&self, role: Role) -> &SealedSession {
        &self.sessions[usize::from(role.is_parity())]
    }

    fn seal(&self, role: Role) -> RwLockWriteGuard<'_, Arc<Seal>> {
        self.session(role).seal()
    }

    /// Like [`run`](Self::run), but a model that may loop is stopped as [`Endless`] at the limit.
    /// That takes a thread, so it is not for queries.
    pub fn run_within(&mut self, limit: Duration, role: Role, input: &[u8]) -> Result<Output> {
        self.run_watched(limit, role, input, None)
    }

    /// The same, and then [`verify`](Self::verify).
    pub fn run_verified(&mut self, limit: Duration, role: Role, input: &[u8]) -> Result<Output> {
        let output = self.run_within(limit, role, input);
        self.verify(role, input, None)?;
        output
    }

    /// It is stuck if it runs for as long again once it has been interrupted.
    fn run_watched(
        &mut self,
        limit: Duration,
        role: Role,
        input: &[u8],
        if_stuck: Option<fn()>,
    ) -> Result<Output> {
        if !self.bundle.graph(role).may_hang {
            return self.run(role, input);
        }
        let ((running, ended), interrupter) = (mpsc::channel::<()>(), self.interrupter());
        let timer = thread::Builder::new().spawn(move || {
            let goes_on =
                |_| ended.recv_timeout(limit / TICKS_TO_LIMIT) == Err(RecvTimeoutError::Timeout);
            (0..TICKS_TO_LIMIT).all(goes_on).then(|| {
                interrupter.interrupt();
                if let Some(stuck) = if_stuck.filter(|_| (0..TICKS_TO_LIMIT).all(goes_on)) {
                    stuck();
                }
            })
        })?;
        let result = self.run(role, input);
        drop(running);
        let was_stopped = timer.join().is_ok_and(|stopped| stopped.is_some());
        self.interrupter.reset();
        result.map_err(|error| if was_stopped { Endless(limit).into() } else { error })
    }

    pub fn device(&self) -> Device {
        self.device
    }

    pub fn interrupter(&self) -> Interrupter {
        self.interrupter.clone()
    }

    /// Runs one query, or one parity query. Rows never share a run, so none can affect another.
    pub fn run(&mut self, role: Role, input: &[u8]) -> Result<Output> {
        let (tensors, which) = (self.bundle.tensors(role, input)?, usize::from(role.is_parity()));
        let run = || {
            let inputs = tensors.iter().map(|tensor| Ok((tensor.name, value(tensor)?)));
            let inputs = inputs.collect::<Result<Vec<_>>>()?;
            let given = self.sessions[which].run(&inputs, &self.interrupter.options)?;
            outputs::read(&self.bundle, role, |name| {
                let output = given.iter().find(|it| it.0 == name).map(|it| &it.1);
                output.with_context(|| format!("it has no output named `{name}`"))
            })
        };
        let result = run();
        self.was_stopped = result.is_err() && self.interrupter.is_set.load(SeqCst);
        result.map_err(|error| {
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
