//! `tailcut load-model`: a loader, and the workers that it forks.

mod rehearsal;

use std::fs::{self, File};
use std::io::Write;
use std::os::fd::{AsFd, OwnedFd};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::OnceLock;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};
use std::{io, thread};

use anyhow::{Context, Result, anyhow, ensure};
use rustix::process::{
    Pid, Signal, WaitOptions, getpid, getppid, set_parent_process_death_signal, wait,
};
use tailcut_bundle::Bundle;
use tailcut_bundle::answers::deciding_libraries;
use tailcut_core::{Code, Role, SizeId};
use tailcut_photo::{PhotoError, decode_job};
use tailcut_runtime::crew::Elastic;
use tailcut_runtime::recorder::{compare_with_0_6, record_here};
use tailcut_runtime::{CodeReader, CodeSeal, Device, Interrupter, Provider, Runtime, allowance};

use super::channel::{Buffer, Channel};
use super::messages::{Ending, Load, Progress, Reply, Run, Started, describe};
use super::system::{enter_idle_class, exit, fork, on_signal};
use crate::priority::thread_cpu_time;

const OOM_SCORE: &str = "/proc/self/oom_score_adj";
const REAP_EVERY: Duration = Duration::from_secs(1);
/// A load takes and frees room for a layer thousands of times, and faulting that in would be a fifth of
/// its time (journal 6200). Larger blocks are copies of the model, which must not add up.
const LAYER_BYTES: usize = 4 << 20;

static INTERRUPTER: OnceLock<Interrupter> = OnceLock::new();

struct Loaded {
    bundle: Bundle,
    runtime: Runtime,
    is_on_one_core: bool,
}

/// Its server is at the other end of stdin. `keep_freed_memory` has the allocator keep the blocks
/// below a size.
pub fn run_loader(keep_freed_memory: fn(usize)) -> Result<()> {
    // If the server has gone already, the first message to it fails.
    set_parent_process_death_signal(Some(Signal::KILL))?;
    // A terminal or systemd signals all of a server's processes, and it needs ours to finish its jobs.
    [libc::SIGINT, libc::SIGTERM].into_iter().for_each(|signal| on_signal(signal, None));
    on_signal(libc::SIGUSR1, Some(interrupt));
    rustix::thread::set_name(c"tailcut-loader")?;

    let server = Channel(io::stdin().as_fd().try_clone_to_owned()?);
    let (order, mut files) = server.receive::<Load>()?;
    if let Err(error) = tailcut_runtime::imitate(&order.processor) {
        return Ok(server.send(&Progress::CannotImitate(describe(&error)), &[])?);
    }
    let libraries = tailcut_runtime::libraries();
    if libraries.is_ok_and(|it| deciding_libraries(&it, order.cache_decides) != order.libraries) {
        return Ok(server.send(&Progress::OtherLibraries, &[])?);
    }
    // If memory runs out, the kernel should end this load and nothing that serves.
    let usual_score = fs::read(OOM_SCORE).inspect(|_| _ = fs::write(OOM_SCORE, "1000"));
    keep_freed_memory(if order.has_ample_memory { LAYER_BYTES } else { 0 });
    if let Some(limit) = order.record_within {
        let out = File::from(files.pop().context("it got no file to record in")?);
        let recorded =
            at_priority(order.in_idle_time, || record(&order, files, out, limit, &server))?;
        server.send(&Progress::after(&recorded), &[])?;
        exit(0)
    }
    let loaded = load(&order, files, &server);
    keep_freed_memory(usize::MAX);
    _ = usual_score.and_then(|score| fs::write(OOM_SCORE, score));
    let is_on_cpu = order.device.execution_provider == Provider::Cpu;
    if loaded.is_err() && !(is_on_cpu && order.device.check().is_ok()) {
        server.send(&Progress::DeviceFails, &[])?;
    }
    server.send(&Progress::after(&loaded), &[])?;
    let Ok((mut loaded, code)) = loaded else { exit(0) };
    INTERRUPTER.get_or_init(|| loaded.runtime.interrupter());

    while let Ok(descriptors) = next_order(&server) {
        // Other devices have threads or contexts, which no fork survives.
        if !loaded.is_on_one_core {
            exit(loaded.work(descriptors, code).is_err().into());
        }
        let loader = getpid();
        match fork() {
            Ok(false) => {}
            Ok(true) => {
                let worked =
                    part_from(loader, server).and_then(|()| loaded.work(descriptors, code));
                exit(worked.is_err().into())
            }
            Err(error) => tracing::warn!("cannot start a worker: {error}"),
        }
    }
    // The server takes our end to mean that all of the model's memory is free.
    reap(WaitOptions::empty());
    exit(0)
}

/// For a worker. Those that end meanwhile must not stay as zombies.
fn next_order(server: &Channel) -> io::Result<Vec<OwnedFd>> {
    loop {
        let has_come = server.is_ready_within(REAP_EVERY);
        reap(WaitOptions::NOHANG);
        if has_come {
            return server.receive().map(|((), descriptors)| descriptors);
        }
    }
}

extern "C" fn interrupt(_: libc::c_int) {
    INTERRUPTER.get().inspect(|it| it.interrupt());
}

/// No thread can leave the idle class, so work in idle time has one of its own, if one can be had.
fn at_priority<T: Send>(in_idle_time: bool, work: impl FnOnce() -> T + Send) -> Result<T> {
    let mut work = Some(work);
    let mut work = || work.take().map(|it| it());
    let in_idle_class = || {
        enter_idle_class(None);
        work()
    };
    let apart = || {
        thread::scope(|it| {
            thread::Builder::new().spawn_scoped(it, in_idle_class).ok()?.join().ok()?
        })
    };
    in_idle_time.then(apart).flatten().or_else(work).context("its process panicked")
}

fn reap(options: WaitOptions) {
    while let Ok(Some(_)) = wait(options) {}
}

fn open(order: &Load, files: Vec<OwnedFd>) -> Result<Bundle> {
    let held = order.files.iter().cloned().zip(files.into_iter().map(|it| File::from(it).into()));
    let bundle = Bundle::open_held(order.dir.clone().into(), held.collect())?;
    ensure!(bundle.digest_hex() == order.digest, "its manifest has been replaced");
    if !order.has_exact_answers {
        tailcut_runtime::check_arithmetic()?;
    }
    Ok(bundle.with_method(order.method))
}

fn record(
    order: &Load,
    files: Vec<OwnedFd>,
    mut out: File,
    limit: Duration,
    server: &Channel,
) -> Result<()> {
    let bundle = open(order, files)?;
    let announce = |role: Option<Role>| {
        let may_hang = role.is_some_and(|it| bundle.graph(it).may_hang);
        _ = server.send(&Progress::Running { may_hang }, &[]);
    };
    let (mut answers, _) = record_here(&bundle, order.device, limit, &announce)?;
    if order.may_set_precedent {
        compare_with_0_6(&bundle, &mut answers)?;
    }
    Ok(out.write_all(&answers.to_bytes())?)
}

fn load(order: &Load, files: Vec<OwnedFd>, server: &Channel) -> Result<(Loaded, CodeSeal)> {
    let open = || {
        let bundle = open(order, files)?;
        let open =
            if order.needs_kernels { Runtime::open_on_kernels } else { Runtime::open_for_serving };
        anyhow::Ok((open(&bundle, order.device, order.models)?, bundle))
    };
    let (runtime, bundle) = at_priority(order.in_idle_time, open)??;
    let mut code = CodeSeal::take()?.into_reader();
    let runtime = runtime.warm(|runtime, role, input| {
        server.send(&Progress::Running { may_hang: bundle.graph(role).may_hang }, &[])?;
        code.part_new_pages();
        at_priority(order.in_idle_time, || runtime.run(role, input))?
    })?;
    let mut loaded = Loaded { bundle, runtime, is_on_one_core: order.device == Device::ONE_CORE };
    rehearsal::run(&mut loaded, &mut code, order.in_idle_time, server)?;
    let code = code.into_seal();
    loaded.runtime.return_freed_memory();
    allowance::limit_memory();
    Ok((loaded, code))
}

/// The server learns of a loader's end from its socket, so no worker may hold that open.
fn part_from(loader: Pid, server: Channel) -> Result<()> {
    drop(server);
    rustix::stdio::dup2_stdin(io::stdout())?;
    set_parent_process_death_signal(Some(Signal::KILL))?;
    ensure!(getppid() == Some(loader), "its loader has ended");
    Ok(())
}

impl Loaded {
    /// All of a worker's life.
    fn work(&mut self, descriptors: Vec<OwnedFd>, code: CodeSeal) -> Result<()> {
        let mut code = code.into_reader();
        let [socket, file] = descriptors.try_into().or(Err(anyhow!("it got no socket")))?;
        let (server, mut buffer) = (Channel(socket), Buffer::map(&File::from(file))?);
        rustix::thread::set_name(c"tailcut-worker")?;
        let is_whole =
            self.bundle.roles().take(2).all(|it| self.runtime.take_changes(it).is_empty());
        let can_share = [Role::Model, Role::Parity(SizeId(0))].map(|it| self.runtime.can_share(it));
        server.send(&Started { pid: getpid().as_raw_pid(), is_whole, can_share }, &[])?;
        self.serve(&server, &mut buffer, &mut code)
    }

    /// Runs jobs until the server hangs up. A [`rehearsal`] must run this very code.
    #[inline(never)]
    fn serve(
        &mut self,
        server: &Channel,
        buffer: &mut Buffer,
        code: &mut CodeReader,
    ) -> Result<()> {
        while let Ok((job @ Run { in_idle_time, .. }, _)) = server.receive() {
            let reply = at_priority(in_idle_time, || self.run(job, buffer, code))?;
            server.send(&postcard::to_slice(&reply, buffer.bytes())?.len(), &[])?;
        }
        Ok(())
    }

    fn run(
        &mut self,
        Run { parity_size, input_bytes, alignment, seed, .. }: Run,
        buffer: &mut Buffer,
        code: &mut CodeReader,
    ) -> Reply {
        let role = parity_size.map_or(Role::Model, |size| Role::Parity(SizeId(size)));
        let (began, cpu_before) = (Instant::now(), thread_cpu_time());
        self.runtime.alignment = alignment;
        self.runtime.reseed(seed);
        buffer.flags().has_begun.store(true, SeqCst);
        // A signal that came before this may have been for the last job. The flag tells.
        self.runtime.interrupter().reset();
        let (input, flags) = buffer.job(input_bytes);
        let crew = Elastic::new(&flags.lanes);
        let result = match buffer.flags().is_cancelled.load(SeqCst) {
            true => Err(anyhow!("it was cancelled")),
            false => {
                // A decoder's panic says as little of the model as its error does.
                let decode = AssertUnwindSafe(|| decode_job(&self.bundle, role, input));
                let input = catch_unwind(decode).unwrap_or(Err(PhotoError::Bomb));
                input
                    .map_err(Into::into)
                    .and_then(|input| self.runtime.run_with(&crew, role, &input))
            }
        };
        let refusal = allowance::take_refusal();
        let ending = match result {
            _ if buffer.flags().is_cancelled.load(SeqCst) => Ending::Stopped,
            // A frontend would take any other for a broken server, so one odd query could cut off many.
            Ok(output) if self.bundle.is_plausible(role, &output) => Ending::of(&output),
            Ok(_) => Ending::Failed("its output is NaN or infinite".into()),
            Err(error) if error.is::<PhotoError>() => Ending::Undecodable,
            Err(error) => {
                refusal.map_or_else(|| Ending::Failed(describe(&error)), Ending::NoMemory)
            }
        };
        // A stopped run has no output to vouch for, but what it wrote must not pass for damage later.
        let needs_reading = !matches!(ending, Ending::Stopped) || self.runtime.may_change_itself();
        Reply {
            ending,
            // After the run, since only that shows that they were whole all through it.
            changes: if needs_reading { self.runtime.take_changes(role) } else { Vec::new() },
            code_is_whole: !needs_reading || code.is_whole(self.runtime.enters_the_runtime(role)),
            took: if self.is_on_one_core {
                thread_cpu_time() - cpu_before
            } else {
                began.elapsed()
            },
            saved: crew.saved.get(),
        }
    }
}
