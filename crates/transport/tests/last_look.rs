//! What happens between the last look at the clock and the write.

use std::future::pending;
use std::io::{Read, Write};
use std::sync::{Arc, Mutex, mpsc};
use std::time::{Duration, Instant};

use clap::Parser;
use hyper::StatusCode;
use hyper::http::request::Parts;
use tailcut_transport::gate::Gate;
use tailcut_transport::{Acceptor, Limits, Listener, Origin, Port, Protocol, Service, grpc, http};

const TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Parser)]
struct Flags {
    #[command(flatten)]
    limits: Limits,
}

/// It answers at once, and its thread then loses its core while it counts that, until the client has read.
struct Unlucky(Mutex<Option<mpsc::Receiver<()>>>);

impl Service for Unlucky {
    const NAME: &str = "test";

    async fn http(
        &self,
        _: &mut Parts,
        _: impl Send,
        by: &mut Origin,
        _: impl Future,
    ) -> http::Response {
        by.due.set(Instant::now() + TIMEOUT);
        let has_read = self.0.lock().unwrap().take().unwrap();
        by.due.on_leaving(move |_| _ = has_read.recv_timeout(TIMEOUT));
        http::Response::json(StatusCode::OK, Vec::new())
    }

    async fn grpc(self: Arc<Self>, _: grpc::Request, _: Origin) -> grpc::Response {
        pending().await
    }

    fn usual_timeout(&self, _: &str) -> Option<Duration> {
        None
    }
}

#[tokio::test]
async fn a_pause_while_an_answer_is_counted_does_not_make_it_late() {
    let (listener, address) = Listener::tcp(([127, 0, 0, 1], 0).into()).unwrap();
    let ports = vec![Port { listener, protocol: Protocol::Http, tls: None }];
    let (gate, limits) = (Arc::new(Gate::new(TIMEOUT)), Flags::parse_from([""]).limits);
    let (reading, has_read) = mpsc::channel();
    let ask = tokio::task::spawn_blocking(move || {
        let (mut client, sent) = (std::net::TcpStream::connect(address)?, Instant::now());
        client.write_all(b"GET / HTTP/1.1\r\n\r\n")?;
        let mut status = [0; 12];
        client.read_exact(&mut status)?;
        assert!(&status != b"HTTP/1.1 200" || sent.elapsed() < TIMEOUT, "it was answered late");
        drop(reading);
        std::io::Result::Ok(())
    });
    let service = Arc::new(Unlucky(Some(has_read).into()));
    Acceptor::serve(ports, service, gate, limits, async { ask.await.unwrap().unwrap() }).await;
}
