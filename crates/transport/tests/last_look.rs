//! What happens between the last look at the clock and the write.

use std::future::pending;
use std::sync::Arc;
use std::time::{Duration, Instant};

use clap::Parser;
use hyper::StatusCode;
use hyper::http::request::Parts;
use tailcut_transport::gate::Gate;
use tailcut_transport::{Acceptor, Limits, Listener, Origin, Port, Protocol, Service, grpc, http};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

const TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Parser)]
struct Flags {
    #[command(flatten)]
    limits: Limits,
}

/// It answers at once, and then its thread loses its core.
struct Unlucky;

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
        by.due.on_leaving(|_| std::thread::sleep(TIMEOUT));
        http::Response::json(StatusCode::OK, Vec::new())
    }

    async fn grpc(self: Arc<Self>, _: grpc::Request, _: Origin) -> grpc::Response {
        pending().await
    }

    fn usual_timeout(&self, _: &str) -> Option<Duration> {
        None
    }
}

/// Linux has no write that fails after a given time.
#[tokio::test]
#[should_panic(expected = "it was answered late")]
async fn known_issue_a_pause_just_before_the_write_makes_no_answer_late() {
    let (listener, address) = Listener::tcp(([127, 0, 0, 1], 0).into()).unwrap();
    let ports = vec![Port { listener, protocol: Protocol::Http, tls: None }];
    let (gate, limits) = (Arc::new(Gate::new(TIMEOUT)), Flags::parse_from([""]).limits);
    let ask = async {
        let (mut client, sent) = (tokio::net::TcpStream::connect(address).await?, Instant::now());
        client.write_all(b"GET / HTTP/1.1\r\n\r\n").await?;
        let mut status = [0; 12];
        client.read_exact(&mut status).await?;
        assert!(&status != b"HTTP/1.1 200" || sent.elapsed() < TIMEOUT, "it was answered late");
        std::io::Result::Ok(())
    };
    Acceptor::serve(ports, Arc::new(Unlucky), gate, limits, async { ask.await.unwrap() }).await;
}
