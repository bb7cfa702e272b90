//! CPU for one job's round trip over our frames and over gRPC, and how late each timer fires.
//!
//! `cargo run --release -p tailcut-wire --example transports`
//!
//! Jobs go one at a time with a pause between, because a link in a large fleet is mostly idle.

use std::convert::Infallible;
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use hyper_util::rt::{TokioExecutor, TokioIo};
use rustix::time::{ClockId, clock_gettime};
use tailcut_core::protocol::{Job, JobId, Load, News, ToFrontend, ToServer};
use tailcut_core::{Digest, Role};
use tailcut_wire::{Decode, Links, now, prepare_socket};
use tonic::{Request, Response, Status, Streaming};
use tonic_prost::ProstCodec;

const JOBS: u32 = 5000;
const PAUSE: Duration = Duration::from_micros(300);

fn main() {
    measure("pauses alone", || {});
    framed();
    grpc();
    timers();
}

fn measure(name: &str, mut round_trip: impl FnMut()) {
    let cpu = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap();
    (0..100).for_each(|_| round_trip());
    let before = cpu();
    for _ in 0..JOBS {
        round_trip();
        thread::sleep(PAUSE);
    }
    println!("{name}: {:.1?} of CPU a job, both ends", (cpu() - before) / JOBS);
}

fn framed() {
    fn links<M: Decode>(socket: TcpStream) -> Links<M> {
        prepare_socket(&socket).unwrap();
        let mut links = Links::new().unwrap();
        links.insert(0, socket);
        links
    }
    fn hear<M: Decode>(links: &mut Links<M>) {
        links.end_turn(None).unwrap();
        while links.next_heard().is_none() {
            links.wait().unwrap();
        }
    }
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let socket = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let mut frontend = links::<ToFrontend<Arc<[f32]>>>(socket);
    let (id, bundle) = (JobId(1), Digest([1; 32]));
    thread::spawn(move || {
        let mut server = links::<ToServer<Bytes>>(listener.accept().unwrap().0);
        loop {
            hear(&mut server);
            let news = News::Done { job: id, bundle, output: [0.5; 10], queued: PAUSE, ran: PAUSE };
            server.send(0, &ToFrontend { load: Load::default(), news });
        }
    });
    measure("frames", || {
        let (role, input, sent_at, start_by) = (Role::Model, [1; 784], now(), now());
        let job = Job { id, bundle, role, input, sent_at, start_by, extra: false, pulse: None };
        frontend.send(0, &ToServer::Run(job));
        hear(&mut frontend);
    });
}

/// As large as our messages, and kinder to gRPC for having one field.
#[derive(Clone, prost::Message)]
struct Blob {
    #[prost(bytes = "bytes", tag = "1")]
    data: Bytes,
}

const JOB: Blob = Blob { data: Bytes::from_static(&[1; 844]) };
const DONE: Blob = Blob { data: Bytes::from_static(&[1; 101]) };

fn runtime() -> tokio::runtime::Runtime {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap()
}

async fn serve_grpc(listener: TcpListener) {
    let (socket, _) = listener.accept().unwrap();
    prepare_socket(&socket).unwrap();
    let socket = TokioIo::new(tokio::net::TcpStream::from_std(socket).unwrap());
    let service = hyper::service::service_fn(|request: hyper::Request<_>| async {
        let mut grpc = tonic::server::Grpc::new(ProstCodec::<Blob, Blob>::default());
        let one = async |_: Request<Blob>| Ok::<_, Status>(Response::new(DONE));
        let many = async |jobs: Request<Streaming<Blob>>| {
            Ok::<_, Status>(Response::new(jobs.into_inner().map(|_| Ok(DONE))))
        };
        Ok::<_, Infallible>(match request.uri().path() {
            "/one" => grpc.unary(tower::service_fn(one), request).await,
            _ => grpc.streaming(tower::service_fn(many), request).await,
        })
    });
    let http2 = hyper::server::conn::http2::Builder::new(TokioExecutor::new());
    let _ = http2.serve_connection(socket, service).await;
}

fn grpc() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    thread::spawn(move || runtime().block_on(serve_grpc(listener)));
    let tokio = runtime();
    let endpoint = tonic::transport::Endpoint::from_shared(url).unwrap();
    let mut client = tonic::client::Grpc::new(tokio.block_on(endpoint.connect()).unwrap());
    let codec = ProstCodec::<Blob, Blob>::default;
    measure("gRPC, a call for each job", || {
        tokio.block_on(async {
            client.ready().await.unwrap();
            client.unary(Request::new(JOB), "/one".parse().unwrap(), codec()).await.unwrap();
        });
    });
    let (jobs, stream) = futures::channel::mpsc::unbounded();
    let mut replies = tokio.block_on(async {
        client.ready().await.unwrap();
        let call = client.streaming(Request::new(stream), "/many".parse().unwrap(), codec());
        call.await.unwrap().into_inner()
    });
    measure("gRPC, one stream", || {
        jobs.unbounded_send(JOB).unwrap();
        tokio.block_on(replies.message()).unwrap();
    });
}

fn timers() {
    fn lateness(name: &str, mut sleep: impl FnMut(Duration)) {
        let late = |round: u32| {
            let length = Duration::from_millis(3) + Duration::from_micros(1) * round;
            let due = now() + length;
            sleep(length);
            now() - due
        };
        let mut late: Vec<_> = (0..1000).map(late).collect();
        late.sort();
        println!("{name}: late by {:.0?} at the median, {:.0?} at p99", late[500], late[990]);
    }
    let mut links = Links::<ToServer<Bytes>>::new().unwrap();
    lateness("timerfd", |length| {
        links.end_turn(Some(now() + length)).unwrap();
        links.wait().unwrap();
    });
    let tokio = runtime();
    lateness("tokio", |length| tokio.block_on(async { tokio::time::sleep(length).await }));
}
