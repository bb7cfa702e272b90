use std::future::pending;
use std::os::unix::process::ExitStatusExt;
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};

use clap::Parser;
use futures::future::join_all;
use hyper::http::request::Parts;
use tailcut_transport::gate::Gate;
use tailcut_transport::{
    Acceptor, Limits, Listener, Origin, Port, Protocol, Service, grpc, http, runtime,
};

#[derive(Parser)]
struct Flags {
    #[command(flatten)]
    limits: Limits,
}

/// It panics on the gate's task.
struct Broken;

impl Service for Broken {
    const NAME: &str = "test";

    async fn http(
        &self,
        _: &mut Parts,
        _: impl Send,
        _: &mut Origin,
        _: impl Future + Send,
    ) -> http::Response {
        pending().await
    }

    async fn grpc(self: Arc<Self>, _: grpc::Request, _: Origin) -> grpc::Response {
        pending().await
    }

    fn usual_timeout(&self, _: &str) -> Option<Duration> {
        None
    }

    async fn catch_up(&self) {
        panic!("on purpose");
    }
}

async fn crowd_a_broken_door() {
    let (listener, _) = Listener::tcp(([127, 0, 0, 1], 0).into()).unwrap();
    let ports = vec![Port { listener, protocol: Protocol::Http, tls: None }];
    let (gate, limits) =
        (Arc::new(Gate::new(Duration::from_secs(60))), Flags::parse_from([""]).limits);
    let crowd = join_all((0..1000).map(|_| gate.turn(Instant::now(), || None)));
    let given_up = async { _ = tokio::time::timeout(Duration::from_secs(10), crowd).await };
    Acceptor::serve(ports, Arc::new(Broken), gate.clone(), limits, given_up).await;
}

#[test]
fn a_panic_in_the_gate_ends_the_process() {
    const NAME: &str = "a_panic_in_the_gate_ends_the_process";
    if std::env::var_os(NAME).is_some() {
        return runtime::build().unwrap().block_on(crowd_a_broken_door());
    }
    let child = Command::new(std::env::current_exe().unwrap()).arg(NAME).env(NAME, "1").output();
    assert_eq!(child.unwrap().status.signal(), Some(rustix::process::Signal::ABORT.as_raw()));
}
