//! A server that swaps version under its queries, in a real benchmark run.
//!
//! The impostor offers version 1 and runs version 2. If its outputs say so, the frontend's check
//! must keep them out of every answer. If they lie, the check is as good as removed, and the
//! checker must catch what reaches the clients.

use std::net::{TcpListener, TcpStream};
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use std::{fs, thread};

use bytes::Bytes;
use serde_json::Value;
use tailcut_bundle::Bundle;
use tailcut_core::Digest;
use tailcut_core::protocol::{ToFrontend, ToServer, Update};
use tailcut_fleet::store::{Address, StoreArgs};
use tailcut_fleet::{Host, Member, Node, NodeArgs};
use tailcut_runtime::Runtime;
use tailcut_wire::Link;

/// Under `parm` the first answer wins, so many are reconstructions.
const WORKLOAD: &str = "
    duration_s = 6
    warmup_s = 0
    deadline_ms = 2000
    fleet = { servers = 4, spare = 0.25, frontends = 1, racks = 5 }
    service = { lanes = 50, median_ms = 50, sigma = 0.5 }
    traffic = { qps = [[0, 200]] }
";

fn demo(version: u32) -> Bundle {
    Bundle::open(format!("{}/../../demo/bundles/{version}", env!("CARGO_MANIFEST_DIR"))).unwrap()
}

struct Impostor;

impl Host for Impostor {}

fn answer(socket: TcpStream, runtime: &mut Runtime, mark: Digest, jobs: &AtomicUsize) {
    socket.set_nodelay(true).unwrap();
    let mut link = Link::new(socket);
    let mut replies = vec![Update::Serving { lanes: 50, bundles: vec![demo(1).digest()] }];
    loop {
        for update in replies.drain(..) {
            let _ = link.send(&ToFrontend { load: Default::default(), update });
        }
        let _ = link.flush();
        let heard = link.receive(&mut [0; 4096], |message: ToServer<Bytes>| {
            if let ToServer::Run(job) = message {
                let output = runtime.run(job.role, &job.input).unwrap();
                let (queued, ran) = Default::default();
                replies.push(Update::Done {
                    sharing: tailcut_core::protocol::Sharing::NONE,
                    job: job.id,
                    bundle: mark,
                    output,
                    queued,
                    ran,
                    ran_on: Default::default(),
                });
                jobs.fetch_add(1, Relaxed);
            }
        });
        if heard.is_err() {
            return;
        }
    }
}

/// Returns whether the run passed, its summary, and what it said.
fn bench_with_impostor(mark: Digest) -> (bool, Value, String) {
    let dir = tempfile::tempdir().unwrap();
    let mut runtime = Runtime::load(&demo(2)).unwrap();
    fs::write(dir.path().join("workload.toml"), WORKLOAD).unwrap();
    let mut bench = Command::new(env!("CARGO_BIN_EXE_tailcut"))
        .args(["bench", "workload.toml", "--policy=parm", "--out=.", "--json"])
        .current_dir(dir.path())
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    let store = Address::Folder(dir.path().join(".fleet/store"));
    while store.open_existing().is_err() && bench.try_wait().unwrap().is_none() {
        thread::sleep(Duration::from_millis(10));
    }

    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let me = Member::server("impostor", &listener.local_addr().unwrap().to_string(), "its-own");
    let args = NodeArgs::new(StoreArgs::from(store), dir.path().join("cache"));
    let _node = Node::start(&args, me, Impostor).unwrap();
    let jobs = Arc::new(AtomicUsize::new(0));
    let counter = jobs.clone();
    thread::spawn(move || {
        listener
            .incoming()
            .for_each(|socket| answer(socket.unwrap(), &mut runtime, mark, &counter));
    });

    let output = bench.wait_with_output().unwrap();
    let frontend_log = fs::read_to_string(dir.path().join("logs/frontend-0.log")).unwrap();
    let said = String::from_utf8(output.stderr).unwrap() + &frontend_log;
    assert!(jobs.load(Relaxed) > 0, "the impostor got no job\n{said}");
    (output.status.success(), serde_json::from_slice(&output.stdout).unwrap(), said)
}

#[test]
fn outputs_of_another_version_reach_no_answer() {
    let (passed, summary, said) = bench_with_impostor(demo(2).digest());
    assert!(passed, "{said}");
    assert_eq!(summary["violations"], 0);
    assert!(summary["reconstructed"].as_u64().unwrap() > 0);
    assert!(said.contains("wrong_bundle"), "{said}");
}

#[test]
fn without_the_version_check_the_checker_fails_the_run() {
    let (passed, summary, said) = bench_with_impostor(demo(1).digest());
    assert!(!passed && summary["violations"].as_u64().unwrap() > 0);
    assert!(
        said.contains("an exact answer differs") && said.contains("a reconstruction differs"),
        "{said}"
    );
}
