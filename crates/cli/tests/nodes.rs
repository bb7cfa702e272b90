//! `tailcut server` and `tailcut frontend` as processes, under real signals. `make test` runs
//! these a second time on the production build, which has no lab.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::process::{Child, Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use bytes::Bytes;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tailcut_bundle::Bundle;
use tailcut_core::protocol::{DropReason, Job, JobId, ToFrontend, ToServer, Update};
use tailcut_core::{Output, Role};
use tailcut_wire::{Link, now};
use tempfile::TempDir;

const BUNDLE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../demo/bundles/1");
const PATIENCE: Duration = Duration::from_secs(60);

/// A store that holds the demo's version 1.
struct Fleet(TempDir);

impl Fleet {
    fn new() -> Self {
        let fleet = Self(tempfile::tempdir().unwrap());
        assert!(fleet.command(&["deploy", BUNDLE]).output().unwrap().status.success());
        fleet
    }

    fn command(&self, args: &[&str]) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_tailcut"));
        command.args(args).env("TAILCUT_STORE", self.0.path());
        command.env("TAILCUT_CACHE", self.0.path().join("cache"));
        command
    }

    fn start(&self, args: &[&str]) -> Node {
        let process = self.command(args).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn();
        let mut node = Node { process: process.unwrap(), ready: Value::Null };
        let mut lines = BufReader::new(node.process.stdout.take().unwrap()).lines();
        node.ready = serde_json::from_str(&lines.next().unwrap().unwrap()).unwrap();
        node
    }

    fn server(&self, args: &[&str]) -> Node {
        self.start(&[&["server", "--listen=127.0.0.1:0", "--lanes=1"], args].concat())
    }

    fn frontend(&self) -> Node {
        self.start(&["frontend", "--deadline-ms=60000", "--http=127.0.0.1:0", "--grpc=127.0.0.1:0"])
    }
}

struct Node {
    process: Child,
    ready: Value,
}

impl Node {
    fn connect(&self, address: &str) -> TcpStream {
        let socket = TcpStream::connect(self.ready[address].as_str().unwrap()).unwrap();
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        socket.set_nodelay(true).unwrap();
        socket
    }

    fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.process), signal).unwrap();
    }

    /// The lines of each thread's status that contain `word`, but for the control plane's thread,
    /// which has a lease to renew, and those that check the models.
    fn status(&self, word: &str) -> Vec<String> {
        let threads = std::fs::read_dir(format!("/proc/{}/task", self.process.id())).unwrap();
        let read =
            |thread: std::fs::DirEntry| std::fs::read_to_string(thread.path().join("status"));
        let text: String = (threads.flatten().flat_map(read))
            .filter(|status| {
                !matches!(status.lines().next(), Some("Name:\tfleet" | "Name:\texaminer"))
            })
            .collect();
        text.lines().filter(|line| line.contains(word)).map(String::from).collect()
    }

    fn wait_until_it_never_wakes(&self) {
        let (mut before, mut quiet_since) = (Vec::new(), Instant::now());
        until(|| {
            sleep(Duration::from_millis(20));
            let (quiet_for, now) = (quiet_since.elapsed(), self.status("ctxt_switches"));
            if now != before {
                (before, quiet_since) = (now, Instant::now());
                return false;
            }
            quiet_for >= Duration::from_millis(1500)
        });
    }

    /// What all threads have used, the control plane's included, in hundredths of a second.
    fn cpu_ticks(&self) -> u64 {
        let stat = std::fs::read_to_string(format!("/proc/{}/stat", self.process.id())).unwrap();
        let user_and_system = stat.rsplit_once(')').unwrap().1.split_whitespace().skip(11).take(2);
        user_and_system.map(|ticks| ticks.parse::<u64>().unwrap()).sum()
    }

    fn wait_for_clean_exit(&mut self) {
        until(|| self.process.try_wait().unwrap().is_some());
        assert!(self.process.wait().unwrap().success());
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}

fn until(mut condition: impl FnMut() -> bool) {
    let give_up = Instant::now() + PATIENCE;
    while !condition() {
        assert!(Instant::now() < give_up, "waited in vain");
        sleep(Duration::from_millis(2));
    }
}

fn job(id: u64, start_within: Duration) -> Job<Bytes> {
    let bundle = Bundle::open(BUNDLE).unwrap();
    Job {
        width: 1,
        borrows_at: None,
        tenant_millilanes: 0,
        displaces: false,
        id: JobId(id),
        bundle: bundle.digest(),
        role: Role::Model,
        input: vec![1; bundle.input_bytes(Role::Model)].into(),
        sent_at: now(),
        start_by: now() + start_within,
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

fn send(link: &mut Link<TcpStream>, message: ToServer<Bytes>) {
    link.send(&message).unwrap();
    link.flush().unwrap();
}

/// The server's next word about a job.
fn hear(link: &mut Link<TcpStream>) -> Update<Output> {
    loop {
        let mut heard: Option<ToFrontend<_>> = None;
        let read = link.receive(&mut [0], |message| heard = Some(message)).unwrap();
        assert!(read > 0, "the server said nothing");
        match heard.map(|message| message.update) {
            None | Some(Update::Class(_) | Update::Epochs(_) | Update::Serving { .. }) => {}
            Some(update) => return update,
        }
    }
}

#[test]
fn a_thawed_server_drops_what_expired_or_was_cancelled_meanwhile() {
    let fleet = Fleet::new();
    let server = fleet.server(&[]);
    let mut link = Link::new(server.connect("address"));
    let start = Instant::now();
    send(&mut link, ToServer::Run(job(0, PATIENCE)));
    assert!(matches!(hear(&mut link), Update::Done { .. }));
    // The server knows our clock only to within this.
    let round_trip = start.elapsed();

    server.signal(Signal::STOP);
    until(|| server.status("State:").iter().all(|state| state.contains("stopped")));
    send(&mut link, ToServer::Run(job(1, Duration::from_millis(10))));
    send(&mut link, ToServer::Run(job(2, PATIENCE)));
    send(&mut link, ToServer::Run(job(3, PATIENCE)));
    send(&mut link, ToServer::Cancel(JobId(2)));
    sleep(round_trip + Duration::from_millis(200));
    server.signal(Signal::CONT);

    assert_eq!(hear(&mut link), Update::Dropped { job: JobId(1), why: DropReason::Busy });
    assert_eq!(hear(&mut link), Update::Dropped { job: JobId(2), why: DropReason::Cancelled });
    assert!(matches!(hear(&mut link), Update::Done { job: JobId(3), .. }));
}

#[test]
#[cfg(feature = "lab")]
fn a_server_told_to_stop_finishes_its_job_first() {
    let fleet = Fleet::new();
    let mut server = fleet.server(&["--inject-median-ms=300"]);
    let mut link = Link::new(server.connect("address"));
    let heartbeat = Some(Duration::from_millis(1));
    send(&mut link, ToServer::Run(Job { heartbeat, ..job(1, PATIENCE) }));
    let mut update = hear(&mut link);
    server.signal(Signal::TERM);
    while update == Update::Heartbeat {
        update = hear(&mut link);
    }
    assert!(matches!(update, Update::Done { .. }), "{update:?}");
    server.wait_for_clean_exit();
}

#[test]
#[cfg(not(feature = "lab"))]
fn a_production_build_says_where_the_lab_is() {
    let fleet = Fleet::new();
    for args in [&["bench", "demo.toml"][..], &["demo"], &["server", "--inject-median-ms=3"]] {
        let output = fleet.command(args).output().unwrap();
        let error = String::from_utf8(output.stderr).unwrap();
        assert!(!output.status.success() && error.contains("`make build`"), "{error}");
    }
}

fn send_query(frontend: &Node) -> TcpStream {
    let input = json!({
        "name": "image", "datatype": "UINT8", "shape": [1, 1, 28, 28], "data": vec![0; 784],
    });
    let body = json!({ "inputs": [input] }).to_string();
    let head = "POST /v2/models/fashion/infer HTTP/1.1\r\nhost: test\r\nconnection: close";
    let mut socket = frontend.connect("http");
    write!(socket, "{head}\r\ncontent-length: {}\r\n\r\n{body}", body.len()).unwrap();
    socket
}

fn read_response(mut socket: TcpStream) -> String {
    let mut response = String::new();
    socket.read_to_string(&mut response).unwrap();
    response
}

#[test]
fn the_serving_threads_of_idle_nodes_never_wake() {
    let fleet = Fleet::new();
    let server = fleet.server(if cfg!(feature = "lab") { &["--inject-median-ms=3"] } else { &[] });
    let frontend = fleet.frontend();
    until(|| read_response(send_query(&frontend)).contains("exact"));
    server.wait_until_it_never_wakes();
    frontend.wait_until_it_never_wakes();
}

#[test]
fn idle_nodes_use_under_a_hundredth_of_a_core() {
    // Long enough to take in several renewals of a lease.
    const SECONDS: u64 = 10;
    let fleet = Fleet::new();
    let nodes = [fleet.server(&[]), fleet.frontend()];
    until(|| read_response(send_query(&nodes[1])).contains("exact"));
    let before = nodes.each_ref().map(Node::cpu_ticks);
    sleep(Duration::from_secs(SECONDS));
    for (node, before) in nodes.iter().zip(before) {
        let used = node.cpu_ticks() - before;
        assert!(used < SECONDS, "{used} ticks in {SECONDS} s: {}", node.ready);
    }
}

#[test]
fn a_frontend_told_to_stop_answers_its_query_first() {
    // We play the server, to know for sure that the query is under way.
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let fleet = Fleet::new();
    let _registered = fleet.server(&[&format!("--advertise={}", listener.local_addr().unwrap())]);
    let say = |link: &mut Link<TcpStream>, update: Update<Output>| {
        link.send(&ToFrontend { load: Default::default(), update }).unwrap();
        link.flush().unwrap();
    };
    let server = std::thread::spawn(move || {
        loop {
            let mut link = Link::new(listener.accept().unwrap().0);
            say(&mut link, Update::Serving { lanes: 1, bundles: vec![job(0, PATIENCE).bundle] });
            let mut heard: Option<ToServer<Bytes>> = None;
            while link.receive(&mut [0], |message| heard = Some(message)).is_ok() {
                if let Some(ToServer::Run(job)) = heard {
                    return (link, job);
                }
            }
        }
    });
    let mut frontend = fleet.frontend();
    until(|| {
        let mut socket = frontend.connect("http");
        write!(socket, "GET /v2/health/ready HTTP/1.0\r\n\r\n").unwrap();
        read_response(socket).contains(" 200 OK")
    });
    let client = send_query(&frontend);
    let (mut link, Job { id, bundle, .. }) = server.join().unwrap();

    frontend.signal(Signal::TERM);
    until(|| TcpStream::connect(frontend.ready["http"].as_str().unwrap()).is_err());
    let (queued, ran) = (Duration::ZERO, Duration::ZERO);
    say(
        &mut link,
        Update::Done {
            sharing: tailcut_core::protocol::Sharing::NONE,
            job: id,
            bundle,
            output: vec![0.5; 10].into(),
            queued,
            ran,
            ran_on: Default::default(),
        },
    );
    let response = read_response(client);
    assert!(response.contains("exact"), "{response}");
    frontend.wait_for_clean_exit();
}
