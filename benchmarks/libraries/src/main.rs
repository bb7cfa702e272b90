//! Weighs the libraries that might replace ours.
//!
//! `serve` is an axum server on port 18765. `clients` calls it with ureq and with reqwest.
//! `pack RECORD` compresses the body of a gzipped record in several ways.

use std::io::{Read, Write};
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

const URL: &str = "http://127.0.0.1:18765/";

fn main() {
    let args = Vec::from_iter(std::env::args());
    match &*args[1] {
        "serve" => serve(),
        "clients" => clients(),
        _ => pack(&args[2]),
    }
}

#[tokio::main(flavor = "current_thread")]
async fn serve() {
    let answer = async |_: axum::body::Bytes| vec![0u8; 200];
    let routes = axum::Router::new().route("/", axum::routing::post(answer));
    let listener = tokio::net::TcpListener::bind("127.0.0.1:18765").await.unwrap();
    axum::serve(listener, routes).await.unwrap()
}

fn clients() {
    let timeout = Some(Duration::from_secs(1));
    let config = ureq::Agent::config_builder().proxy(None).timeout_recv_response(timeout);
    let config = config.timeout_send_body(timeout).timeout_recv_body(timeout);
    let ureq: ureq::Agent = config.max_idle_connections_per_host(11).build().into();
    let reqwest = reqwest::blocking::Client::builder().no_proxy().timeout(timeout).build().unwrap();
    for run in 1..=3 {
        for bytes in [1_000, 150_000] {
            let body = || vec![1u8; bytes];
            measure("ureq", run, bytes, || {
                ureq.post(URL).send(&body()).unwrap().body_mut().read_to_vec().unwrap();
            });
            measure("reqwest", run, bytes, || {
                reqwest.post(URL).body(body()).send().unwrap().bytes().unwrap();
            });
        }
    }
}

/// Ten lanes, each with a call every 10 ms.
fn measure(client: &str, run: u32, bytes: usize, call: impl Fn() + Sync) {
    let cpu = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap();
    let before = cpu();
    let lane = |lane: u64| {
        std::thread::sleep(Duration::from_millis(lane));
        Vec::from_iter((0..300).map(|_| {
            std::thread::sleep(Duration::from_millis(10));
            let start = Instant::now();
            call();
            start.elapsed().as_micros()
        }))
    };
    let mut times: Vec<_> = std::thread::scope(|scope| {
        let lanes = Vec::from_iter((0..10).map(|index| scope.spawn(move || lane(index))));
        lanes.into_iter().flat_map(|lane| lane.join().unwrap()).collect()
    });
    times.sort();
    let (cpu_us, p50_us) = ((cpu() - before).as_micros() / 3000, times[1500]);
    println!(r#"{{"client":"{client}","run":{run},"bytes":{bytes},"cpu_us":{cpu_us},"p50_us":{p50_us}}}"#);
}

fn pack(path: &str) {
    let (file, mut body) = (std::fs::read(path).unwrap(), Vec::new());
    flate2::read::GzDecoder::new(&file["tailcut record 5\n".len()..]).read_to_end(&mut body).unwrap();
    for (codec, level) in [("gzip", 6), ("zstd", 3), ("zstd", 9)] {
        let start = Instant::now();
        let packed = if codec == "gzip" {
            let mut encoder = flate2::write::GzEncoder::new(Vec::new(), Default::default());
            encoder.write_all(&body).unwrap();
            encoder.finish().unwrap()
        } else {
            zstd::encode_all(&body[..], level).unwrap()
        };
        let (raw, bytes, ms) = (body.len(), packed.len(), start.elapsed().as_millis());
        println!(r#"{{"codec":"{codec}","level":{level},"raw":{raw},"bytes":{bytes},"ms":{ms}}}"#);
    }
}
