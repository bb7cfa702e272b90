//! What machines and their network do to Kestrel's traffic with no tailcut on them.
//!
//!     rustc -O --edition 2024 6010-floor.rs -o floor
//!     floor pauses SECONDS                         # on any machine
//!     floor server SECONDS
//!     floor relay SECONDS SERVER...
//!     floor caller SECONDS RATE RELAY...           # once the others listen
//!
//! A caller sends 79 kB at random times to a random relay, which passes it to a random server, and 4 kB come back.

use std::hash::{BuildHasher, RandomState};
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::mpsc::{Sender, channel};
use std::sync::{Arc, Mutex};
use std::thread::{sleep, spawn};
use std::time::{Duration, Instant};

const PHOTO: usize = 79_000;
const ANSWER: usize = 4_000;
const PORT: u16 = 9000;
const LINKS: usize = 16;

fn random() -> f64 {
    (RandomState::new().hash_one(0) >> 11) as f64 / (1u64 << 53) as f64
}

fn word(message: &[u8], at: usize) -> u64 {
    u64::from_le_bytes(message[8 * at..][..8].try_into().unwrap())
}

fn writer(link: &TcpStream) -> Sender<Vec<u8>> {
    link.set_nodelay(true).unwrap();
    let (mut link, (sender, messages)) = (link.try_clone().unwrap(), channel::<Vec<u8>>());
    spawn(move || messages.iter().try_for_each(|it| link.write_all(&it)));
    sender
}

fn reader(mut link: TcpStream, size: usize, take: impl Fn(Vec<u8>) + Send + 'static) {
    spawn(move || {
        let mut message = vec![0; size];
        while link.read_exact(&mut message).is_ok() {
            take(message.clone());
        }
    });
}

/// Returns what sends a photo to one of some of those hosts.
fn dial<T: Fn(Vec<u8>) + Clone + Send + 'static>(
    hosts: &[String],
    take: T,
) -> impl Fn(Vec<u8>) + Clone + Send + use<T> {
    let mut hosts = hosts.to_vec();
    hosts.sort_by_cached_key(|_| random().to_bits());
    let link = |host: &String| loop {
        match TcpStream::connect((host.as_str(), PORT)) {
            Ok(link) => break link,
            Err(_) => sleep(Duration::from_millis(100)),
        }
    };
    let links = Vec::from_iter(hosts.iter().take(LINKS).map(link).map(|link| {
        let sender = writer(&link);
        reader(link, ANSWER, take.clone());
        sender
    }));
    move |photo| _ = links[(random() * links.len() as f64) as usize].send(photo)
}

fn listen(accept: impl Fn(TcpStream) + Send + 'static) {
    let listener = TcpListener::bind(("0.0.0.0", PORT)).unwrap();
    spawn(move || listener.incoming().flatten().for_each(accept));
}

/// The share of the time that four threads, each a third busy, spend over 10 ms behind.
fn pauses(length: Duration) -> f64 {
    let thread = move || {
        let (start, mut lost) = (Instant::now(), Duration::ZERO);
        while start.elapsed() < length {
            let turn = Instant::now();
            while turn.elapsed() < Duration::from_micros(300) {}
            sleep(Duration::from_micros(600));
            lost += turn.elapsed().saturating_sub(Duration::from_millis(10));
        }
        lost.div_duration_f64(length)
    };
    [(); 4].map(|()| spawn(thread)).map(|it| it.join().unwrap()).iter().sum::<f64>() / 4.0
}

fn call(length: Duration, rate: f64, relays: &[String]) {
    let (start, times) = (Instant::now(), Arc::new(Mutex::new(Vec::new())));
    let seen = times.clone();
    let send = dial(relays, move |answer| {
        let due = Duration::from_nanos(word(&answer, 0));
        seen.lock().unwrap().push((due, start.elapsed() - due));
    });
    let counted = start.elapsed() + Duration::from_secs(3);
    let (mut due, mut sent) = (start.elapsed(), 0);
    while due < counted + length {
        sleep(due.saturating_sub(start.elapsed()));
        let mut photo = vec![0; PHOTO];
        photo[..8].copy_from_slice(&(due.as_nanos() as u64).to_le_bytes());
        send(photo);
        sent += usize::from(due >= counted);
        due += Duration::from_secs_f64(-(1.0 - random()).ln() / rate);
    }
    sleep(Duration::from_millis(500));
    let times = times.lock().unwrap();
    let mut ms = Vec::from_iter(
        times.iter().filter(|it| it.0 >= counted).map(|it| it.1.as_secs_f64() * 1e3),
    );
    ms.resize(sent, f64::INFINITY);
    ms.sort_by(f64::total_cmp);
    let [median, most, nearly_all] = [0.5, 0.9, 0.99].map(|it| ms[(it * sent as f64) as usize]);
    let late = ms.iter().filter(|&&it| it > 57.0).count();
    println!("{sent} sent, {late} over 57 ms; {median:.1} {most:.1} {nearly_all:.1} ms");
}

fn main() {
    let args = Vec::from_iter(std::env::args().skip(1));
    let length = Duration::from_secs_f64(args[1].parse().unwrap());
    match args[0].as_str() {
        "pauses" => return println!("{:.5}", pauses(length)),
        "caller" => return call(length, args[2].parse().unwrap(), &args[3..]),
        "server" => listen(|link| {
            let back = writer(&link);
            reader(link, PHOTO, move |photo| _ = back.send(photo[..ANSWER].to_vec()));
        }),
        _ => {
            let callers = Arc::new(Mutex::new(Vec::<Sender<Vec<u8>>>::new()));
            let known = callers.clone();
            let send = dial(&args[2..], move |answer| {
                _ = known.lock().unwrap()[word(&answer, 1) as usize].send(answer)
            });
            listen(move |link| {
                let (mut callers, send) = (callers.lock().unwrap(), send.clone());
                let caller = callers.len() as u64;
                callers.push(writer(&link));
                reader(link, PHOTO, move |mut photo| {
                    photo[8..16].copy_from_slice(&caller.to_le_bytes());
                    send(photo);
                });
            });
        }
    }
    sleep(length);
}
