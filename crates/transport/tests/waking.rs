//! What an acceptor that wakes from a pause does before it sees to a hasty request.

use std::future::pending;
use std::io::Write;
use std::net::{SocketAddr, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use clap::Parser;
use hyper::http::request::Parts;
use hyper::{HeaderMap, StatusCode};
use tailcut_transport::gate::Gate;
use tailcut_transport::runtime::{self, cpu_time};
use tailcut_transport::{Acceptor, Limits, Listener, Origin, Port, Protocol, Service, grpc, http};
use tokio::sync::{Notify, watch};

/// Few enough to be accepted at once, and for a short backlog of connections to hold.
const PATIENT: usize = 50;
const PATIENT_TARGET: &str = "/patient?timeout=60000000";
const LOOPBACK: ([u8; 4], u16) = ([127, 0, 0, 1], 0);
const SLOW: Duration = Duration::from_micros(333);

fn post(target: &str) -> String {
    format!("POST {target} HTTP/1.1\r\ncontent-length: 0\r\n\r\n")
}

fn send(address: SocketAddr, target: &str) -> TcpStream {
    let mut client = TcpStream::connect(address).unwrap();
    client.write_all(post(target).as_bytes()).unwrap();
    client
}

#[derive(Parser)]
struct Flags {
    #[command(flatten)]
    limits: Limits,
}

/// Setting a connection up begins with asking whether strangers are welcome, so it counts that.
#[derive(Default)]
struct Counting {
    asked: AtomicUsize,
    asked_before_the_hasty: AtomicUsize,
    has_seen_the_hasty: Notify,
}

impl Service for Counting {
    const NAME: &str = "test";

    async fn http(
        &self,
        request: &mut Parts,
        _: impl Send,
        _: &mut Origin,
        _: impl Future,
    ) -> http::Response {
        if request.uri.path() == "/hasty" {
            self.asked_before_the_hasty.store(self.asked.load(Relaxed), Relaxed);
            self.has_seen_the_hasty.notify_one();
        }
        http::Response::json(StatusCode::OK, Vec::new())
    }

    async fn grpc(self: Arc<Self>, _: grpc::Request, _: Origin) -> grpc::Response {
        pending().await
    }

    fn is_authorized(&self, _: &HeaderMap) -> bool {
        self.asked.fetch_add(1, Relaxed);
        true
    }

    fn usual_timeout(&self, _: &str) -> Option<Duration> {
        None
    }
}

#[tokio::test]
async fn patient_connections_are_not_all_set_up_before_a_hasty_one_that_came_last() {
    let (listener, address) = Listener::tcp(LOOPBACK.into()).unwrap();
    let mut clients = Vec::from_iter((0..PATIENT).map(|_| send(address, PATIENT_TARGET)));
    clients.push(send(address, "/hasty?timeout=5000"));
    std::thread::sleep(Duration::from_millis(200));

    let ports = vec![Port { listener, protocol: Protocol::Http, tls: None }];
    let (gate, service) =
        (Arc::new(Gate::new(Duration::from_secs(60))), Arc::<Counting>::default());
    let seen = async {
        service.has_seen_the_hasty.notified().await;
        drop(clients);
    };
    Acceptor::serve(ports, service.clone(), gate, Flags::parse_from([""]).limits, seen).await;
    let asked = service.asked_before_the_hasty.load(Relaxed);
    assert!(asked < PATIENT, "{asked}");
}

const BACKLOG: usize = 900;

/// Each request takes it a third of a millisecond. Amid the backlog, a hasty one is sent to it.
struct Slow {
    served: AtomicUsize,
    send_after: usize,
    hasty: TcpStream,
    served_before_the_hasty: watch::Sender<Option<usize>>,
}

impl Service for Slow {
    const NAME: &str = "test";

    async fn http(
        &self,
        request: &mut Parts,
        _: impl Send,
        _: &mut Origin,
        _: impl Future,
    ) -> http::Response {
        let (served, until) = (self.served.fetch_add(1, Relaxed), cpu_time() + SLOW);
        if request.uri.path() == "/hasty" {
            self.served_before_the_hasty.send_replace(Some(served));
        } else if served == self.send_after {
            (&self.hasty).write_all(post("/hasty?timeout=5000").as_bytes()).unwrap();
        }
        while cpu_time() < until {}
        http::Response::json(StatusCode::OK, Vec::new())
    }

    async fn grpc(self: Arc<Self>, _: grpc::Request, _: Origin) -> grpc::Response {
        pending().await
    }

    fn usual_timeout(&self, _: &str) -> Option<Duration> {
        None
    }
}

/// The backlog is sorted at first, and then left to the gate.
#[test]
fn a_hasty_request_that_comes_after_a_pause_does_not_wait_for_its_backlog() {
    tailcut_wire::raise_open_file_limit();
    for send_after in [20, 200, 400] {
        let (listener, address) = tailcut_transport::Reserved::tcp(LOOPBACK.into()).unwrap();
        let waited = runtime::build().unwrap().block_on(async {
            let listener = listener.listen().unwrap();
            let hasty = TcpStream::connect(address).unwrap();
            let clients = Vec::from_iter((0..BACKLOG).map(|_| send(address, PATIENT_TARGET)));
            std::thread::sleep(Duration::from_millis(200));

            let (served, served_before_the_hasty) = Default::default();
            let service = Arc::new(Slow { served, send_after, hasty, served_before_the_hasty });
            let mut seen = service.served_before_the_hasty.subscribe();
            let ports = vec![Port { listener, protocol: Protocol::Http, tls: None }];
            let gate = Arc::new(Gate::new(Duration::from_secs(60)));
            let limits = Flags::parse_from([""]).limits;
            let served = tokio::select! {
                () = Acceptor::serve(ports, service, gate, limits, pending()) => unreachable!(),
                served = seen.wait_for(Option::is_some) => served.unwrap().unwrap(),
            };
            drop(clients);
            served - send_after
        });
        assert!(waited < 150, "sent after {send_after}, it waited for {waited}");
    }
}
