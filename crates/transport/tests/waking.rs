//! What a door that wakes from a pause does before it sees to a hasty request.

use std::future::pending;
use std::io::Write;
use std::net::TcpStream;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use clap::Parser;
use hyper::body::Incoming;
use hyper::{HeaderMap, Request, StatusCode};
use tailcut_transport::gate::Gate;
use tailcut_transport::{Door, Limits, Listener, Origin, Port, Protocol, Service, grpc, http};
use tokio::sync::Notify;

/// Few enough to be accepted at once, and for a short backlog of connections to hold.
const PATIENT: usize = 50;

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

    async fn http(&self, request: Request<Incoming>, _: Origin, _: impl Future) -> http::Response {
        if request.uri().path() == "/hasty" {
            self.asked_before_the_hasty.store(self.asked.load(Relaxed), Relaxed);
            self.has_seen_the_hasty.notify_one();
        }
        http::json_response(StatusCode::OK, Vec::new())
    }

    async fn grpc(self: Arc<Self>, _: grpc::Request, _: Origin) -> grpc::Response {
        pending().await
    }

    fn is_welcome(&self, _: &HeaderMap) -> bool {
        self.asked.fetch_add(1, Relaxed);
        true
    }

    fn usual_timeout(&self, _: &str) -> Option<Duration> {
        None
    }
}

#[tokio::test]
async fn patient_connections_are_not_all_set_up_before_a_hasty_one_that_came_last() {
    let (listener, address) = Listener::tcp(([127, 0, 0, 1], 0).into()).unwrap();
    let send = |target: &str| {
        let mut client = TcpStream::connect(address).unwrap();
        let request = format!("POST {target} HTTP/1.1\r\ncontent-length: 0\r\n\r\n");
        client.write_all(request.as_bytes()).unwrap();
        client
    };
    let mut clients = Vec::from_iter((0..PATIENT).map(|_| send("/patient?timeout=60000000")));
    clients.push(send("/hasty?timeout=5000"));
    std::thread::sleep(Duration::from_millis(200));

    let ports = vec![Port { listener, protocol: Protocol::Http, tls: None }];
    let (gate, service) =
        (Arc::new(Gate::new(Duration::from_secs(60))), Arc::<Counting>::default());
    let seen = async {
        service.has_seen_the_hasty.notified().await;
        drop(clients);
    };
    Door::serve(ports, service.clone(), gate, Flags::parse_from([""]).limits, seen).await;
    let asked = service.asked_before_the_hasty.load(Relaxed);
    assert!(asked < PATIENT, "{asked}");
}
