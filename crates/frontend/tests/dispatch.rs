//! The dispatcher against scripted servers on real sockets.

use std::io::Write;
use std::net::{TcpListener, TcpStream};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::FutureExt;
use futures::future::join_all;
use rustix::time::{ClockId, clock_gettime};
use tailcut_bundle::{Bundle, Input};
use tailcut_core::frontend::{Claim, Config, Policy, Ring, ServerInfo, Tenant};
use tailcut_core::protocol::{Job, JobId, Load, Tag, ToFrontend, ToServer, Update};
use tailcut_core::{Digest, Role};
use tailcut_frontend::dispatch::{
    AuditPaths, Dispatcher, Miss, Prediction, Refusal, Request, Tracking,
};
use tailcut_wire::{Link, LinkError, MAX_BACKLOG_BYTES};

const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Conduct {
    Honest,
    /// Answers after half a second.
    Slow,
    /// Answers parity queries only.
    Mute,
    Noise,
    NotANumber,
    WrongLength,
    WrongDigest,
    WrongJob,
}

/// A server whose "model" repeats the first pixel as every score.
struct Fake {
    info: ServerInfo,
    seen: Arc<Seen>,
}

#[derive(Default)]
struct Seen {
    jobs: AtomicUsize,
    /// The frontend hung up on a connection over which it had sent a job.
    cut_off: AtomicBool,
}

impl Fake {
    fn start(conduct: Conduct) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address: Arc<str> = listener.local_addr().unwrap().to_string().into();
        let seen = Arc::new(Seen::default());
        let fake = Self {
            info: ServerInfo {
                name: address.clone(),
                rack: address.clone(),
                address,
                zone: Default::default(),
            },
            seen: Arc::clone(&seen),
        };
        std::thread::spawn(move || {
            for socket in listener.incoming() {
                let before = seen.jobs.load(SeqCst);
                let _ = converse(socket.unwrap(), conduct, &seen);
                seen.cut_off.fetch_or(seen.jobs.load(SeqCst) > before, SeqCst);
            }
        });
        fake
    }
}

fn converse(socket: TcpStream, conduct: Conduct, seen: &Seen) -> Result<(), LinkError> {
    let bundle = bundle();
    socket.set_nodelay(true)?;
    let mut link = Link::new(socket);
    let say = |link: &mut Link<_>, update: Update<tailcut_core::Output>| {
        link.send(&ToFrontend { load: Load::default(), update })?;
        link.flush()
    };
    say(&mut link, Update::Serving { lanes: 100, bundles: vec![bundle.digest()] })?;
    loop {
        let mut messages: Vec<ToServer<Bytes>> = Vec::new();
        link.receive(&mut [0; 4096], |message| messages.push(message))?;
        for message in messages {
            let ToServer::Run(Job { mut id, bundle: mut digest, role, input, .. }) = message else {
                continue;
            };
            seen.jobs.fetch_add(1, SeqCst);
            let mut output = vec![f32::from(input[0]); bundle.output_values(role)];
            match conduct {
                Conduct::Mute if role == Role::Model => continue,
                Conduct::Honest | Conduct::Mute => {}
                Conduct::Slow => std::thread::sleep(Duration::from_millis(500)),
                Conduct::Noise => link.stream().write_all(&[0xa5; 100])?,
                Conduct::NotANumber => output[3] = f32::NAN,
                Conduct::WrongLength => output.push(0.0),
                Conduct::WrongDigest => (digest, output[0]) = (Digest([7; 32]), -1.0),
                Conduct::WrongJob => (id, output[0]) = (JobId(u64::MAX), -1.0),
            }
            let (queued, ran) = (Duration::ZERO, Duration::ZERO);
            say(
                &mut link,
                Update::Done {
                    job: id,
                    bundle: digest,
                    output: output.into(),
                    queued,
                    ran,
                    ran_on: Default::default(),
                    sharing: tailcut_core::protocol::Sharing::NONE,
                },
            )?;
        }
    }
}

fn bundle() -> Arc<Bundle> {
    Arc::new(Bundle::open(concat!(env!("CARGO_MANIFEST_DIR"), "/../../demo/bundles/1")).unwrap())
}

async fn until(mut condition: impl AsyncFnMut() -> bool) {
    let give_up = Instant::now() + PATIENCE;
    while !condition().await {
        assert!(Instant::now() < give_up, "waited in vain");
        tokio::time::sleep(Duration::from_millis(2)).await;
    }
}

struct Frontend {
    dispatcher: Dispatcher,
    bundle: Arc<Bundle>,
}

impl Frontend {
    async fn start(policy: Policy, servers: &[Fake], audit_log: Option<&Path>) -> Self {
        // The core cuts this down to a quarter of each query's time.
        let margin = PATIENCE;
        let config = Config {
            name: "front".into(),
            policy,
            spare: 0.25,
            margin,
            agreement_floor: None,
            seed: 1,
        };
        let audit_log =
            audit_log.map(|it| AuditPaths { log: it.into(), cache: it.with_file_name("cache") });
        let (dispatcher, _) = Dispatcher::start(config, Default::default(), audit_log).unwrap();
        let frontend = Self { dispatcher, bundle: bundle() };
        frontend.set_fleet(servers);
        until(async || frontend.dispatcher.can_serve(frontend.bundle.digest()).await).await;
        frontend
    }

    fn set_fleet(&self, servers: &[Fake]) {
        let servers = servers.iter().map(|server| server.info.clone()).collect();
        self.dispatcher.set_fleet(Arc::new(Ring::new(servers, vec!["front".into()])));
    }

    fn ask(
        &self,
        pixel: u8,
        timeout: Duration,
    ) -> impl Future<Output = Result<Prediction, Miss>> + use<> {
        self.dispatcher.submit(self.request(pixel, timeout))
    }

    fn request(&self, pixel: u8, timeout: Duration) -> Request {
        let data = vec![pixel; self.bundle.input_bytes(Role::Model)].into();
        Request {
            bundle: Arc::clone(&self.bundle),
            input: Input::new(data, Some("album".into()), pixel.into()),
            deadline: Instant::now() + timeout,
            delay: None,
            tenant: Default::default(),
            priority: Default::default(),
            exact_only: false,
            min_confidence: 0.0,
            most_rebuilt: Config::DEFAULT_MOST_REBUILT,
            trace_parent: None,
            tracking: None,
            harmless: None,
            opens_batch: None,
            part_of: None,
        }
    }
}

fn is_exact(response: &Result<Prediction, Miss>, pixel: u8) -> bool {
    response.as_ref().is_ok_and(|prediction| {
        prediction.reconstructed.is_none() && *prediction.scores == [f32::from(pixel); 10]
    })
}

const LIARS: [Conduct; 5] = [
    Conduct::Noise,
    Conduct::NotANumber,
    Conduct::WrongLength,
    Conduct::WrongDigest,
    Conduct::WrongJob,
];

#[tokio::test]
async fn a_server_that_sends_garbage_is_lost_and_its_query_refused() {
    for conduct in LIARS {
        let servers = [Fake::start(conduct)];
        let frontend = Frontend::start(Policy::Plain, &servers, None).await;
        let response = frontend.ask(1, PATIENCE).await;
        assert_eq!(response.unwrap_err().refusal, Refusal::Unavailable, "{conduct:?}");
        until(async || servers[0].seen.cut_off.load(SeqCst)).await;
    }
}

#[tokio::test]
async fn garbage_never_reaches_a_client_while_honest_servers_go_on_answering() {
    for conduct in LIARS {
        let servers = [conduct, Conduct::Honest, Conduct::Honest].map(Fake::start);
        let frontend = Frontend::start(Policy::Auto, &servers, None).await;
        let mut exact = 0;
        until(async || {
            let asked = (0..12).map(|pixel| frontend.ask(pixel, Duration::from_secs(1)));
            for (pixel, response) in (0..).zip(join_all(asked).await) {
                match &response {
                    Ok(Prediction { scores, reconstructed: Some(_) }) => {
                        assert!(scores.len() == 10 && scores.iter().all(|score| score.is_finite()));
                    }
                    Ok(_) => assert!(is_exact(&response, pixel), "{conduct:?}: {response:?}"),
                    Err(_) => {}
                }
                exact += usize::from(is_exact(&response, pixel));
            }
            exact >= 20 && servers[0].seen.cut_off.load(SeqCst)
        })
        .await;
    }
}

#[tokio::test]
async fn a_silent_server_ends_in_a_refusal() {
    let frontend = Frontend::start(Policy::Plain, &[Fake::start(Conduct::Mute)], None).await;
    assert!(frontend.ask(1, Duration::from_millis(300)).await.is_err());
}

#[tokio::test]
async fn an_answer_that_came_during_our_own_pause_beats_the_refusal_that_fell_due() {
    let servers = [Fake::start(Conduct::Slow)];
    let frontend = Frontend::start(Policy::Plain, &servers, None).await;
    let asked = Instant::now();
    let response = frontend.ask(1, Duration::from_secs(8));
    until(async || servers[0].seen.jobs.load(SeqCst) > 0).await;
    // Blocks the runtime's only thread until the refusal is due, two seconds before the deadline.
    std::thread::sleep(Duration::from_millis(6050).saturating_sub(asked.elapsed()));
    assert!(is_exact(&response.await, 1));
}

#[tokio::test]
async fn an_answer_is_not_released_to_a_task_that_was_paused_past_its_deadline() {
    let frontend = Frontend::start(Policy::Plain, &[Fake::start(Conduct::Honest)], None).await;
    let response = frontend.ask(1, Duration::from_millis(300));
    tokio::time::sleep(Duration::from_millis(300)).await;
    assert!(response.await.is_err());
}

#[tokio::test]
async fn a_reconstruction_is_in_the_audit_log_before_it_is_answered() {
    let log = tempfile::NamedTempFile::new().unwrap();
    let mut servers = Vec::from([Conduct::Honest; 5].map(Fake::start));
    servers.push(Fake::start(Conduct::Mute));
    let frontend = Frontend::start(Policy::Parm, &servers, Some(log.path())).await;
    until(async || {
        let responses = join_all((0..4).map(|row| frontend.ask(row, Duration::from_secs(1)))).await;
        let rebuilt = responses
            .into_iter()
            .enumerate()
            .find_map(|(row, response)| Some((row, response.ok()?.reconstructed?)));
        let Some((row, rebuilt)) = rebuilt else { return false };
        let text = std::fs::read_to_string(log.path()).unwrap();
        let mut lines =
            text.lines().map(|line| serde_json::from_str::<serde_json::Value>(line).unwrap());
        assert!(rebuilt.group.starts_with("front-"));
        assert!(lines.any(|line| {
            let member = &line["members"][line["slot"].as_u64().unwrap() as usize];
            line["group"] == *rebuilt.group
                && line["version"] == "1"
                && line["digest"] == frontend.bundle.digest().to_string()
                && *member == serde_json::json!({ "id": "album", "row": row, "arrived": false })
        }));
        true
    })
    .await;
}

/// A frontend that must rebuild some of its answers, and a way to wait for one's group.
async fn auditing(log: &Path) -> impl AsyncFn() -> String + use<> {
    let mut servers = Vec::from([Conduct::Honest; 5].map(Fake::start));
    servers.push(Fake::start(Conduct::Mute));
    let frontend = Frontend::start(Policy::Parm, &servers, Some(log)).await;
    async move || {
        let (_running, mut group) = (&servers, None);
        until(async || {
            let asked = (0..4).map(|row| frontend.ask(row, Duration::from_secs(1)));
            group = join_all(asked).await.into_iter().find_map(|it| it.ok()?.reconstructed);
            group.is_some()
        })
        .await;
        group.unwrap().group.to_string()
    }
}

fn has_line(log: &Path, group: &str) -> bool {
    let text = std::fs::read_to_string(log).unwrap_or_default();
    text.lines().flat_map(serde_json::from_str::<serde_json::Value>).any(|it| it["group"] == group)
}

#[tokio::test]
async fn the_audit_log_is_followed_through_rotation() {
    let dir = tempfile::tempdir().unwrap();
    let log = dir.path().join("audit.jsonl");
    let rebuild = auditing(&log).await;
    for is_made_anew in [false, true] {
        std::fs::rename(&log, dir.path().join("audit.1")).unwrap();
        if is_made_anew {
            std::fs::write(&log, "").unwrap();
        }
        assert!(has_line(&log, &rebuild().await));
    }
}

#[tokio::test]
async fn the_lines_between_a_copy_of_the_audit_log_and_its_emptying_are_written_again() {
    let dir = tempfile::tempdir().unwrap();
    let log = dir.path().join("audit.jsonl");
    let rebuild = auditing(&log).await;
    let copied = rebuild().await;
    std::fs::copy(&log, dir.path().join("audit.jsonl.1")).unwrap();
    let between = rebuild().await;
    std::fs::write(&log, "").unwrap();
    let later = rebuild().await;
    assert_eq!([copied, between, later].map(|it| has_line(&log, &it)), [false, true, true]);
}

#[tokio::test]
async fn the_lines_between_a_copy_of_the_audit_log_and_its_deletion_are_written_again() {
    let [dir, archive] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let log = dir.path().join("audit.jsonl");
    let rebuild = auditing(&log).await;
    std::fs::copy(&log, archive.path().join("audit.jsonl")).unwrap();
    let between = rebuild().await;
    std::fs::remove_file(&log).unwrap();
    let later = rebuild().await;
    assert!(has_line(&log, &between) && has_line(&log, &later));
}

#[tokio::test]
async fn no_line_of_the_audit_log_is_glued_to_one_that_an_earlier_process_tore() {
    let log = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&log, r#"{"group":"fro"#).unwrap();
    let rebuild = auditing(log.path()).await;
    rebuild().await;
    let text = std::fs::read_to_string(&log).unwrap();
    assert_eq!(text.lines().next(), Some(r#"{"group":"fro"#));
}

#[tokio::test]
async fn traffic_follows_a_new_fleet() {
    let (old, new) = ([Fake::start(Conduct::Honest)], [Fake::start(Conduct::Honest)]);
    let frontend = Frontend::start(Policy::Plain, &old, None).await;
    assert!(is_exact(&frontend.ask(1, PATIENCE).await, 1));
    frontend.set_fleet(&new);
    until(async || {
        is_exact(&frontend.ask(2, PATIENCE).await, 2) && new[0].seen.jobs.load(SeqCst) > 0
    })
    .await;
    until(async || old[0].seen.cut_off.load(SeqCst)).await;
}

#[tokio::test]
async fn abandoned_attempts_to_connect_do_not_hold_up_the_next() {
    let (old, new) = ([Fake::start(Conduct::Honest)], [Fake::start(Conduct::Honest)]);
    let frontend = Frontend::start(Policy::Plain, &old, None).await;
    // A long partition leaves as many behind, each given up after a second.
    for _ in 0..5000 {
        frontend.set_fleet(&[]);
        frontend.set_fleet(&old);
    }
    frontend.set_fleet(&new);
    until(async || {
        // Seldom, since each query wakes the dispatcher, and a frontend that is not ready gets none.
        tokio::time::sleep(Duration::from_millis(100)).await;
        is_exact(&frontend.ask(1, PATIENCE).await, 1) && new[0].seen.jobs.load(SeqCst) > 0
    })
    .await;
}

#[tokio::test]
async fn a_busy_frontend_takes_a_second_thread_and_gives_it_back() {
    let frontend = Frontend::start(Policy::Plain, &[Fake::start(Conduct::Honest)], None).await;
    let is_apart = async || {
        let (sender, thread) = std::sync::mpsc::channel();
        let on_sent = Box::new(move |_| _ = sender.send(std::thread::current().id()));
        let claim = Claim { tag: Tag([1; 16]), servers: Default::default() };
        let tracking = Some(Tracking { claim, on_sent });
        let request = Request { tracking, ..frontend.request(1, PATIENCE) };
        assert!(is_exact(&frontend.dispatcher.submit(request).await, 1));
        thread.try_recv().unwrap() != std::thread::current().id()
    };
    let cpu_time = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let (began, used_before) = (Instant::now(), cpu_time());
    let mut has_moved = false;
    for _ in 0..10 {
        let spinning = Instant::now();
        while spinning.elapsed() < Duration::from_millis(100) {}
        has_moved |= is_apart().await;
    }
    // A crowded machine may never let this thread be busy enough.
    let was_busy = cpu_time() - used_before > began.elapsed().mul_f32(0.9);
    assert!(has_moved || !was_busy || std::thread::available_parallelism().unwrap().get() == 1);

    until(async || {
        tokio::time::sleep(Duration::from_millis(100)).await;
        !is_apart().await
    })
    .await;
}

#[tokio::test]
async fn a_backlog_of_queries_does_not_keep_the_thread_from_its_sockets() {
    let frontend = Frontend::start(Policy::Plain, &[Fake::start(Conduct::Honest)], None).await;
    let _backlog = Vec::from_iter((0..4000).map(|_| frontend.ask(1, PATIENCE)));
    let mut all_were_seen = Box::pin(frontend.dispatcher.catch_up());
    assert!(all_were_seen.as_mut().now_or_never().is_none());
    // This ends once the sockets have been polled.
    tokio::task::yield_now().await;
    assert!(all_were_seen.now_or_never().is_none());
}

#[tokio::test]
async fn a_query_that_is_given_up_on_early_for_our_own_queue_is_not_told_deadline() {
    let timeout = Duration::from_secs(2);
    let frontend = Frontend::start(Policy::Plain, &[Fake::start(Conduct::Mute)], None).await;
    let mut asked = Vec::new();
    // Three slow rounds in a row make a standing queue.
    for pixel in 0..3 {
        asked.push((Instant::now() + timeout, frontend.ask(pixel, timeout)));
        std::thread::sleep(Duration::from_millis(50));
        frontend.dispatcher.catch_up().await;
    }
    let (deadline, last) = asked.pop().unwrap();
    let refusal = last.await.unwrap_err().refusal;
    assert!(refusal == Refusal::Overloaded || deadline <= Instant::now(), "{refusal:?}");
}

#[tokio::test]
async fn a_batch_that_is_larger_than_its_tenants_share_takes_turns() {
    let frontend = Frontend::start(Policy::Plain, &[Fake::start(Conduct::Honest)], None).await;
    frontend.dispatcher.set_shares(&[(Tenant::default(), 0.25)]);
    let rows = (0..=u8::MAX).map(|row| {
        let opens_batch = (row == 0).then_some(256);
        frontend.dispatcher.submit(Request { opens_batch, ..frontend.request(row, PATIENCE) })
    });
    let responses = join_all(rows).await;
    assert!(responses.iter().zip(0..=u8::MAX).all(|(response, row)| is_exact(response, row)));
}

#[tokio::test]
async fn a_batch_that_is_larger_than_a_links_backlog_does_not_cut_it() {
    let frontend = Frontend::start(Policy::Plain, &[Fake::start(Conduct::Honest)], None).await;
    let pixels = 0..((2 * MAX_BACKLOG_BYTES) >> 20) as u8;
    let photos = Vec::from_iter(pixels.clone().map(|pixel| Bytes::from(vec![pixel; 1 << 20])));
    let rows = photos.into_iter().map(|photo| {
        frontend.dispatcher.submit(Request { input: photo.into(), ..frontend.request(0, PATIENCE) })
    });
    let responses = join_all(rows).await;
    assert!(responses.iter().zip(pixels).all(|(response, pixel)| is_exact(response, pixel)));
}
