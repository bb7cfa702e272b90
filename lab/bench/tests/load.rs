//! The checker sees only what the clients log, so misbehaviour on the wire must reach it.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::thread;
use std::time::Instant;

use tailcut_bench::assets::{self, BundleArgs};
use tailcut_bench::check::{Violation, check};
use tailcut_bench::load::{Load, Progress};
use tailcut_bench::record::Record;

const WORKLOAD: &str = "
    duration_s = 0.2
    warmup_s = 0
    deadline_ms = 60
    fleet = { servers = 4, spare = 0.25, frontends = 1, racks = 5 }
    service = { lanes = 1, median_ms = 0, sigma = 0 }
    traffic = { qps = [[0, 200]] }
";
const REFUSAL: &str = "HTTP/1.1 429 Busy\r\ncontent-length: 17\r\n\r\n{\"reason\":\"busy\"}";

/// Answers every request with `reply`, or hangs up on it if that is empty.
fn serve(mut stream: TcpStream, reply: &str) -> Option<()> {
    let mut reader = BufReader::new(stream.try_clone().ok()?);
    loop {
        let mut length = 0;
        while let Some(line) =
            Some(reader.by_ref().lines().next()?.ok()?).filter(|line| !line.is_empty())
        {
            length =
                line.strip_prefix("content-length: ").map_or(length, |text| text.parse().unwrap());
        }
        reader.read_exact(&mut vec![0; length]).ok().filter(|()| !reply.is_empty())?;
        stream.write_all(reply.as_bytes()).ok()?;
    }
}

fn violations_of_a_frontend_that_sends(reply: String) -> Vec<Violation> {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let frontends = vec![listener.local_addr().unwrap()];
    thread::spawn(move || {
        for stream in listener.incoming() {
            let reply = reply.clone();
            thread::spawn(move || serve(stream.unwrap(), &reply));
        }
    });

    let workload = WORKLOAD.parse().unwrap();
    let bundles = BundleArgs::default().open(&workload).unwrap();
    let each = assets::tensors(&bundles[0], None, 0).unwrap()[..4].to_vec();
    let images = assets::Images { each, ..Default::default() };
    let manifest = bundles[0].manifest();
    let load = Load {
        workload: &workload,
        manifest,
        images: &images,
        frontends,
        first_frontend: 0,
        trace_every: None,
        progress: Progress::default(),
    };
    let log = load.players(&[0]).unwrap().remove(0).play(Instant::now()).unwrap();

    let (workload, digests) = (WORKLOAD.into(), vec![bundles[0].digest().to_string()]);
    let record =
        Record { workload, bundles: digests, images, logs: vec![log], ..Record::default() };
    let verdict = check(&[record], &bundles).unwrap();
    assert!(verdict.tally.summary(Default::default(), 0).counts.offered > 10);
    verdict.violations.kinds()
}

#[test]
fn whatever_a_frontend_does_on_the_wire_reaches_the_checker() {
    assert_eq!(violations_of_a_frontend_that_sends(REFUSAL.into()), []);
    assert_eq!(violations_of_a_frontend_that_sends(REFUSAL.repeat(2)), [Violation::Doubled]);
    assert_eq!(
        violations_of_a_frontend_that_sends(format!("{REFUSAL}HTT")),
        [Violation::StrayBytes]
    );
    assert_eq!(violations_of_a_frontend_that_sends(String::new()), [Violation::Disconnected]);
}
