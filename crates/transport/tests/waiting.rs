//! What a request holds while it waits, as it does at a proxy for its frontend.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::future::pending;
use std::io::Write;
use std::net::TcpStream;
use std::sync::Arc;
use std::time::Duration;

use clap::Parser;
use hyper::header::HOST;
use hyper::http::request::Parts;
use hyper::{HeaderMap, StatusCode};
use tailcut_transport::gate::Gate;
use tailcut_transport::relay::Headers;
use tailcut_transport::{Acceptor, Limits, Listener, Origin, Port, Protocol, Service, grpc, http};
use tokio::sync::Notify;

thread_local!(static HELD: Cell<isize> = const { Cell::new(0) });

struct Counting;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

// SAFETY: every call is passed on as it is.
#[expect(unsafe_code, reason = "an allocator cannot be written without it")]
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        HELD.set(HELD.get() + layout.size() as isize);
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        HELD.set(HELD.get() - layout.size() as isize);
        unsafe { System.dealloc(block, layout) }
    }
}

#[derive(Parser)]
struct Flags {
    #[command(flatten)]
    limits: Limits,
}

/// It says when it has a request, and keeps that until its client goes.
struct Patient(Notify);

impl Service for Patient {
    const NAME: &str = "test";

    async fn http(
        &self,
        _: &mut Parts,
        _: impl Send,
        _: &mut Origin,
        gone: impl Future + Send,
    ) -> http::Response {
        self.0.notify_one();
        gone.await;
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
async fn a_request_keeps_no_room_for_writing_its_response() {
    let (listener, address) = Listener::tcp(([127, 0, 0, 1], 0).into()).unwrap();
    let ports = vec![Port { listener, protocol: Protocol::Http, tls: None }];
    let (gate, service) = (Gate::new(Duration::from_secs(60)), Arc::new(Patient(Notify::new())));
    let mut costs = Vec::with_capacity(100);
    let measure = async {
        let mut clients = Vec::with_capacity(100);
        for _ in 0..100 {
            let (before, mut client) = (HELD.get(), TcpStream::connect(address).unwrap());
            client.write_all(b"GET / HTTP/1.1\r\n\r\n").unwrap();
            service.0.notified().await;
            costs.push(HELD.get() - before);
            clients.push(client);
        }
    };
    let limits = Flags::parse_from([""]).limits;
    tokio::select! {
        () = Acceptor::serve(ports, service.clone(), gate.into(), limits, pending()) => {}
        () = measure => {}
    }
    costs.sort_unstable();
    // That room is 320 bytes.
    assert!(costs[50] < 4 << 10, "{costs:?}");
}

#[test]
fn nor_any_for_more_headers() {
    let headers = HeaderMap::from_iter([(HOST, "a".parse().unwrap())]);
    let (before, _kept) = (HELD.get(), Headers::new(&headers));
    assert_eq!((HELD.get() - before) as usize, "host:a\n".len());
}
