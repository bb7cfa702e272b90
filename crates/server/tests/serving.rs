//! A server with the demo's real models, seen from a frontend's end of a real socket.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tailcut_bundle::Bundle;
use tailcut_core::protocol::{
    Dispute, DropReason, Job, JobId, Recheck, RecheckId, ToFrontend, ToServer, Update,
};
use tailcut_core::{Digest, Output, Role, Time};
use tailcut_runtime::{Device, Runtime};
use tailcut_server::{Gate, Handle, Inference, Open, Outcome, Priority, Settings};
use tailcut_wire::{Link, now};

type Scores = Output;

const HOUR: Duration = Duration::from_secs(3600);

fn bundle(version: u32) -> Arc<Bundle> {
    let dir = format!("{}/../../demo/bundles/{version}", env!("CARGO_MANIFEST_DIR"));
    Arc::new(Bundle::open(dir).unwrap())
}

#[test]
#[ignore = "the other tests' servers start it"]
fn as_loader() {
    tailcut_server::run_loader(drop).unwrap();
}

fn one_lane() -> Settings {
    Settings {
        label_budget: 0.0,
        lanes: Some(1),
        loader_arguments: &["--ignored", "as_loader"],
        device: Device::ONE_CORE,
        tolerance: Some(0.0),
        trust_draws: Vec::new(),
        inference_timeout_ms: 60_000.try_into().ok(),
        max_queued_bytes: 1 << 20,
        batches: false,
        backend: Default::default(),
    }
}

/// Holds back each outcome of a server with one lane.
struct Delayed {
    delay: Duration,
    held: Option<(Time, Outcome)>,
}

impl Gate for Delayed {
    fn start(&mut self, _: &Inference, _: Time) {}

    fn finish(&mut self, outcome: Outcome, now: Time) {
        self.held = Some((now + self.delay, outcome));
    }

    fn release(&mut self, now: Time) -> Option<Outcome> {
        Some(self.held.take_if(|(due, _)| *due <= now)?.1)
    }

    fn end_turn(&mut self) -> std::io::Result<Option<Time>> {
        Ok(self.held.as_ref().map(|(due, _)| *due))
    }
}

struct Server {
    handle: Handle,
    address: SocketAddr,
    stopped: tokio::task::JoinHandle<anyhow::Result<()>>,
    tokio: tokio::runtime::Runtime,
}

impl Server {
    fn start(settings: &Settings) -> Self {
        Self::with_gate(settings, Open::new(settings.batches))
    }

    fn slow(delay: Duration) -> Self {
        Self::with_gate(&one_lane(), Delayed { delay, held: None })
    }

    /// Serving version 1.
    fn with_gate(settings: &Settings, gate: impl Gate + 'static) -> Self {
        let tokio = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(1)
            .enable_all()
            .build()
            .unwrap();
        let (handle, stopped) = tailcut_server::start(settings, gate).unwrap();
        handle.offer(vec![handle.load(&bundle(1), Priority::normal()).unwrap()]);
        let listener = tokio.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
        let address = listener.local_addr().unwrap();
        let acceptor = handle.clone();
        tokio.spawn(async move { acceptor.accept(listener, Default::default()).await });
        Self { handle, address, stopped: tokio.spawn(stopped), tokio }
    }

    fn dial(&self) -> Frontend {
        let socket = TcpStream::connect(self.address).unwrap();
        socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        let mut frontend = Frontend(Link::new(socket));
        frontend.0.flush().unwrap();
        assert!(matches!(frontend.hear(), Update::Class(_)));
        frontend
    }

    fn connect(&self) -> Frontend {
        let mut frontend = self.dial();
        assert_eq!(frontend.hear_bundles(), [bundle(1).digest()]);
        assert_eq!(frontend.hear(), Update::Tolerates(0.0));
        frontend
    }
}

struct Frontend(Link<TcpStream>);

impl Frontend {
    fn send(&mut self, messages: impl IntoIterator<Item = ToServer<Bytes>>) {
        messages.into_iter().for_each(|message| self.0.send(&message).unwrap());
        self.0.flush().unwrap();
    }

    fn run(&mut self, jobs: impl IntoIterator<Item = Job<Bytes>>) {
        self.send(jobs.into_iter().map(ToServer::Run));
    }

    fn hear(&mut self) -> Update<Scores> {
        let mut heard: Option<ToFrontend<Scores>> = None;
        loop {
            let read = self.0.receive(&mut [0], |message| heard = Some(message)).unwrap();
            assert!(read > 0, "the server said nothing");
            if let Some(message) = heard {
                return message.update;
            }
        }
    }

    /// Passes over what comes before `wanted`, so long as no bundle is offered in it.
    fn hear_no_offer_until(&mut self, wanted: &Update<Scores>) {
        for update in std::iter::repeat_with(|| self.hear()).take_while(|it| it != wanted) {
            assert!(!matches!(update, Update::Serving { bundles, .. } if !bundles.is_empty()));
        }
    }

    fn hear_bundles(&mut self) -> Vec<Digest> {
        let Update::Serving { bundles, .. } = self.hear() else { panic!("expected the bundles") };
        bundles
    }

    /// Hears `job` end with what its bundle gives when run directly.
    fn hear_done(&mut self, job: &Job<Bytes>, direct: &mut Runtime) -> Duration {
        let Update::Done { job: id, bundle, output, ran, .. } = self.hear() else {
            panic!("expected an output")
        };
        assert_eq!((id, bundle), (job.id, job.bundle));
        assert_eq!(*output, *direct.run(job.role, &job.input).unwrap());
        ran
    }
}

fn job(id: u64, bundle: &Bundle, role: Role) -> Job<Bytes> {
    let mut input = vec![1; bundle.input_bytes(role)];
    input[..400].fill(id as u8);
    Job {
        width: 1,
        borrows_at: None,
        tenant_millilanes: 0,
        displaces: false,
        id: JobId(id),
        bundle: bundle.digest(),
        role,
        input: input.into(),
        sent_at: now(),
        start_by: now() + HOUR,
        extra: false,
        patience: Duration::from_secs(3600),
        heartbeat: None,
        quiet: Duration::ZERO,
        cpu_only: false,
        tenant: 0,
        priority: Default::default(),
        keep: None,
    }
}

fn dropped(id: u64, why: DropReason) -> Update<Scores> {
    Update::Dropped { job: JobId(id), why }
}

#[test]
fn both_models_really_run_in_forked_workers_and_in_those_with_threads() {
    let bundle = bundle(1);
    let mut direct = Runtime::load(&bundle).unwrap();
    for inference_threads in [1, 2].map(|it: usize| it.try_into().unwrap()) {
        let device = Device { inference_threads, ..Device::ONE_CORE };
        let server = Server::start(&Settings { lanes: Some(4), device, ..one_lane() });
        let mut frontend = server.connect();
        let role =
            |id| if id % 2 == 0 { Role::Model } else { Role::Parity(tailcut_core::SizeId(0)) };
        let mut jobs: Vec<_> = (0..100).map(|id| job(id, &bundle, role(id))).collect();
        frontend.run(jobs.clone());
        while !jobs.is_empty() {
            let Update::Done { job, bundle, output, .. } = frontend.hear() else { panic!() };
            let job = jobs.remove(jobs.iter().position(|sent| sent.id == job).unwrap());
            assert_eq!(bundle, job.bundle);
            assert_eq!(*output, *direct.run(job.role, &job.input).unwrap());
        }
    }
}

#[test]
fn a_bad_input_fails_no_other_job_of_its_turn() {
    let settings = Settings { lanes: Some(8), ..one_lane() };
    let (server, bundle) = (Server::start(&settings), bundle(1));
    let (mut frontend, mut direct) = (server.connect(), Runtime::load(&bundle).unwrap());
    let mut jobs: Vec<_> = (0..8).map(|id| job(id, &bundle, Role::Model)).collect();
    jobs[7].input.truncate(5);
    frontend.run(jobs.clone());
    let mut heard = Vec::from_iter(jobs.iter().map(|_| frontend.hear()));
    for sent in &jobs[..7] {
        let right = direct.run(sent.role, &sent.input).unwrap();
        let is_its = |it: &_| matches!(it, Update::Done { job, output, .. } if *job == sent.id && *output == right);
        heard.remove(heard.iter().position(is_its).expect("its output"));
    }
    assert_eq!(heard, [dropped(7, DropReason::Failed)]);
}

#[test]
fn time_at_the_gate_counts_as_running() {
    let (server, bundle) = (Server::slow(Duration::from_millis(30)), bundle(1));
    let (mut frontend, mut direct) = (server.connect(), Runtime::load(&bundle).unwrap());
    let job = job(1, &bundle, Role::Model);
    frontend.run([job.clone()]);
    assert!(frontend.hear_done(&job, &mut direct) >= Duration::from_millis(30));
}

#[test]
fn cancelled_and_expired_jobs_are_dropped() {
    let (server, bundle) = (Server::slow(HOUR), bundle(1));
    let mut frontend = server.connect();
    frontend.run([1, 2].map(|id| job(id, &bundle, Role::Model)));
    frontend.send([ToServer::Cancel(JobId(2))]);
    assert_eq!(frontend.hear(), dropped(2, DropReason::Cancelled));

    let start_by = now() + Duration::from_millis(20);
    frontend.run([Job { start_by, ..job(3, &bundle, Role::Model) }]);
    assert_eq!(frontend.hear(), dropped(3, DropReason::Busy));
}

#[test]
fn the_queue_is_bounded() {
    let (server, bundle) = (Server::slow(HOUR), bundle(1));
    let mut frontend = server.connect();
    frontend.run((0..1000).map(|id| job(id, &bundle, Role::Model)));
    assert!(matches!(frontend.hear(), Update::Dropped { why: DropReason::Busy, .. }));
}

#[test]
fn the_queue_is_bounded_in_bytes_too() {
    let (server, bundle) = (Server::slow(HOUR), bundle(1));
    let (mut frontend, input) = (server.connect(), Bytes::from(vec![0; 400_000]));
    frontend.run((0..5).map(|id| Job { input: input.clone(), ..job(id, &bundle, Role::Model) }));
    assert_eq!(frontend.hear(), dropped(4, DropReason::Busy));
}

#[test]
fn a_server_that_is_told_to_reload_serves_on() {
    let (server, bundle) = (Server::start(&one_lane()), bundle(1));
    let (mut frontend, mut direct) = (server.connect(), Runtime::load(&bundle).unwrap());
    for job in (0..2000).map(|id| job(id, &bundle, Role::Model)) {
        let dispute = Dispute { bundle: job.bundle, by: 1.0 };
        frontend.send([ToServer::Disputed(dispute), ToServer::Run(job.clone())]);
        frontend.hear_done(&job, &mut direct);
    }
}

/// Of version 1, with the output that this version gives as the others'.
fn recheck(id: u64, version: u32) -> ToServer<Bytes> {
    let Job { bundle: digest, input, .. } = job(id, &bundle(1), Role::Model);
    let agreed = Runtime::load(&bundle(version)).unwrap().run(Role::Model, &input).unwrap();
    ToServer::Recheck(Recheck { id: RecheckId(id), bundle: digest, input: (*input).into(), agreed })
}

fn offer() -> Update<Scores> {
    Update::Serving { lanes: 1, bundles: vec![bundle(1).digest()] }
}

#[test]
fn a_contradicted_server_tells_every_frontend_and_serves_again_if_it_then_agrees() {
    let server = Server::start(&one_lane());
    let (mut accuser, mut other) = (server.connect(), server.connect());
    accuser.send([recheck(1, 1)]);
    other.hear_no_offer_until(&Update::Rechecking(bundle(1).digest()));
    assert_eq!(other.hear_bundles(), []);
    other.hear_no_offer_until(&offer());
}

#[test]
fn a_server_that_fails_a_recheck_stays_out_without_its_accuser_until_that_is_lifted() {
    let (server, digest) = (Server::start(&one_lane()), bundle(1).digest());
    let (mut accuser, failed) = (server.connect(), Update::FailedRecheck(digest, RecheckId(2)));
    accuser.send([recheck(2, 2), recheck(1, 1)]);
    accuser.hear_no_offer_until(&failed);
    drop(accuser);

    let mut newcomer = server.dial();
    assert_eq!(newcomer.hear(), failed);
    newcomer.send([recheck(3, 1), ToServer::Lift(RecheckId(1))]);
    newcomer.run([job(9, &bundle(1), Role::Model)]);
    newcomer.hear_no_offer_until(&dropped(9, DropReason::NotServing));

    // The second is from a frontend that has not heard of the first.
    newcomer.send([ToServer::Lift(RecheckId(2)), ToServer::Fence(digest, RecheckId(2))]);
    newcomer.hear_no_offer_until(&offer());
}

#[test]
fn a_fence_stops_an_output_that_is_waiting_and_a_bundle_that_loads_later() {
    let (server, [old, new]) = (Server::slow(Duration::from_secs(1)), [1, 2].map(bundle));
    let (mut frontend, heartbeat) = (server.connect(), Some(Duration::from_millis(20)));
    frontend.run([Job { heartbeat, ..job(1, &old, Role::Model) }]);
    assert_eq!(frontend.hear(), Update::Heartbeat);
    frontend.send([&old, &new].map(|it| ToServer::Fence(it.digest(), RecheckId(1))));
    frontend.hear_no_offer_until(&dropped(1, DropReason::NotServing));
    server.handle.offer(vec![server.handle.load(&new, Priority::normal()).unwrap()]);
    frontend.run([job(2, &new, Role::Model)]);
    frontend.hear_no_offer_until(&dropped(2, DropReason::NotServing));
}

#[test]
fn heartbeats_flow_while_a_job_is_held() {
    let server = Server::slow(HOUR);
    let mut frontend = server.connect();
    let heartbeat = Some(Duration::from_millis(2));
    frontend.run([Job { heartbeat, ..job(1, &bundle(1), Role::Model) }]);
    (0..3).for_each(|_| assert_eq!(frontend.hear(), Update::Heartbeat));
}

#[test]
fn bad_jobs_and_strangers_harm_nobody_else() {
    let (server, bundle) = (Server::start(&one_lane()), bundle(1));
    let mut frontend = server.connect();
    frontend.run([Job { input: Bytes::from_static(b"short"), ..job(1, &bundle, Role::Model) }]);
    assert_eq!(frontend.hear(), dropped(1, DropReason::Failed));

    let mut stranger = TcpStream::connect(server.address).unwrap();
    stranger.write_all(b"GET / HTTP/1.1\r\n\r\n").unwrap();
    // Returns once the server has hung up, politely or not.
    let _ = stranger.read_to_end(&mut Vec::new());

    let good = job(2, &bundle, Role::Model);
    frontend.run([good.clone()]);
    frontend.hear_done(&good, &mut Runtime::load(&bundle).unwrap());
}

/// Sends two jobs to a server of one lane, and returns once it holds both.
fn fill(frontend: &mut Frontend, bundle: &Bundle) -> [Job<Bytes>; 2] {
    let jobs = [1, 2].map(|id| job(id, bundle, Role::Model));
    let marker = Job { bundle: Digest([0; 32]), ..job(0, bundle, Role::Model) };
    frontend.run(jobs.clone().into_iter().chain([marker]));
    assert_eq!(frontend.hear(), dropped(0, DropReason::NotServing));
    jobs
}

/// Hears `jobs` end in order, and the server announce `bundles` at any point among them.
fn hear_change(frontend: &mut Frontend, jobs: &[Job<Bytes>], bundles: &[Digest]) {
    let mut direct = Runtime::load(&bundle(1)).unwrap();
    let mut jobs = jobs.iter();
    for _ in 0..=jobs.len() {
        match frontend.hear() {
            Update::Serving { bundles: announced, .. } => assert_eq!(announced, bundles),
            Update::Done { job: id, bundle, output, .. } => {
                let job = jobs.next().unwrap();
                assert_eq!((id, bundle), (job.id, job.bundle));
                assert_eq!(*output, *direct.run(job.role, &job.input).unwrap());
            }
            other => panic!("{other:?}"),
        }
    }
    assert!(jobs.next().is_none());
}

#[test]
fn held_jobs_keep_their_bundle_when_it_is_replaced() {
    let (server, old, new) = (Server::slow(Duration::from_millis(500)), bundle(1), bundle(2));
    let mut frontend = server.connect();
    let held = fill(&mut frontend, &old);
    server.handle.offer(vec![server.handle.load(&new, Priority::normal()).unwrap()]);
    hear_change(&mut frontend, &held, &[new.digest()]);

    let fresh = job(4, &new, Role::Model);
    frontend.run([job(3, &old, Role::Model), fresh.clone()]);
    assert_eq!(frontend.hear(), dropped(3, DropReason::NotServing));
    frontend.hear_done(&fresh, &mut Runtime::load(&new).unwrap());
}

#[test]
fn a_draining_server_still_runs_jobs_that_were_on_their_way() {
    let (server, bundle) = (Server::start(&one_lane()), bundle(1));
    let mut frontend = server.connect();
    server.handle.drain();
    assert_eq!(frontend.hear_bundles(), []);
    let late = job(1, &bundle, Role::Model);
    frontend.run([late.clone()]);
    frontend.hear_done(&late, &mut Runtime::load(&bundle).unwrap());
}

#[test]
fn stopping_finishes_what_is_held_first() {
    let server = Server::slow(Duration::from_millis(500));
    let mut frontend = server.connect();
    let held = fill(&mut frontend, &bundle(1));
    server.handle.stop();
    hear_change(&mut frontend, &held, &[]);
    server.tokio.block_on(server.stopped).unwrap().unwrap();
}
