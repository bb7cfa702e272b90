//! Logs as they are kept in a file: a few bytes a query, so that one machine can collect and check
//! a run of millions. Nothing is lost, since logs keep time in whole microseconds.
//!
//! Each field has a column of its own, and holds only how it differs from a guess: arrivals follow
//! from the seed, and an image mostly gets the response that it got before. Zstd does the rest.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tailcut_workload::{Arrival, Arrivals, Workload};

use super::{Entry, Log, LogWriter, QueryId, Response};

const DAMAGED: &str = "the record is damaged";

#[derive(Default, Serialize, Deserialize)]
pub struct Packed {
    kinds: Vec<Kind>,
    homes: Vec<u32>,
    // Of each query sent.
    due_errors_ns: Vec<i64>,
    image_errors: Vec<u32>,
    stream_errors: Vec<u16>,
    lags_us: Vec<i64>,
    detours: Vec<Option<u32>>,
    // Of each response.
    sent_since: Vec<u32>,
    gaps_us: Vec<i64>,
    /// 0 for the same as its image last got, or else how far back in `responses` it is, from 1.
    choices: Vec<usize>,
    /// Each different response once, without its id.
    responses: Vec<Vec<u8>>,
    /// The entries that fit no column, as they were.
    others: Vec<Vec<u8>>,
    /// Shows if another machine's arithmetic draws other arrivals from the seed.
    sum_of_images: u64,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Kind {
    Sent,
    /// A response with its query's id.
    Received,
    Other,
}

/// What packing and unpacking both know at each point in a log.
struct Guesses<'a> {
    workload: &'a Workload,
    images: usize,
    homes: FxHashMap<u32, Home>,
    last_choice: FxHashMap<u32, usize>,
    last_response_us: i64,
    sum_of_images: u64,
}

struct Home {
    arrivals: Arrivals,
    /// The image of each query so far.
    sent: Vec<u32>,
}

impl<'a> Guesses<'a> {
    fn new(workload: &'a Workload, images: usize) -> Self {
        let (homes, last_choice) = Default::default();
        Self { workload, images, homes, last_choice, last_response_us: 0, sum_of_images: 0 }
    }

    fn sent(&mut self, home: u32) -> &mut Vec<u32> {
        &mut self.home(home).sent
    }

    fn next_arrival(&mut self, home: u32) -> Arrival {
        let none = Arrival { due: Duration::ZERO, image: 0, stream: 0 };
        let arrival = self.home(home).arrivals.next().unwrap_or(none);
        self.sum_of_images += u64::from(arrival.image);
        arrival
    }

    fn home(&mut self, home: u32) -> &mut Home {
        let arrivals = || self.workload.arrivals(home as usize, self.images);
        self.homes.entry(home).or_insert_with(|| Home { arrivals: arrivals(), sent: Vec::new() })
    }
}

/// `images` is how many images the run drew from.
pub fn pack(log: &Log, workload: &Workload, images: usize) -> Result<Packed> {
    let (mut packed, mut guesses) = (Packed::default(), Guesses::new(workload, images));
    let mut places = FxHashMap::default();
    for entry in log.entries() {
        match entry? {
            Entry::Sent { query, due, at, image, stream, frontend } => {
                let guess = guesses.next_arrival(query.home);
                let sent = guesses.sent(query.home);
                ensure!(sent.len() == query.number as usize, "query {query} is out of order");
                sent.push(image);
                packed.kinds.push(Kind::Sent);
                packed.homes.push(query.home);
                packed.due_errors_ns.push(due.as_nanos() as i64 - guess.due.as_nanos() as i64);
                packed.image_errors.push(image ^ guess.image);
                packed.stream_errors.push(stream ^ guess.stream);
                packed.lags_us.push(micros(at) - micros(due));
                packed.detours.push(frontend.map(|frontend| frontend ^ query.home));
            }
            Entry::Received { query, at, response } if response.id == Some(&query.to_string()) => {
                let sent = guesses.sent(query.home);
                let image = *sent.get(query.number as usize).context(DAMAGED)?;
                packed.kinds.push(Kind::Received);
                packed.homes.push(query.home);
                packed.sent_since.push(sent.len() as u32 - query.number);
                packed.gaps_us.push(micros(at) - guesses.last_response_us);
                guesses.last_response_us = micros(at);

                let (bytes, known) = (Response { id: None, ..response }, packed.responses.len());
                let place = *places.entry(postcard::to_stdvec(&bytes)?).or_insert_with_key(|new| {
                    packed.responses.push(Vec::clone(new));
                    known
                });
                let same = guesses.last_choice.insert(image, place) == Some(place);
                packed.choices.push(if same { 0 } else { known + 1 - place });
            }
            other => {
                packed.kinds.push(Kind::Other);
                packed.others.push(postcard::to_stdvec(&other)?);
            }
        }
    }
    Ok(Packed { sum_of_images: guesses.sum_of_images, ..packed })
}

pub fn unpack(packed: &Packed, workload: &Workload, images: usize) -> Result<Log> {
    let mut guesses = Guesses::new(workload, images);
    let log = replay(packed, &mut guesses).context(DAMAGED)?;
    ensure!(
        guesses.sum_of_images == packed.sum_of_images,
        "this machine draws other arrivals from the seed than the one that wrote the record\n\
         hint: run `tailcut check` on one of the run's hosts"
    );
    Ok(log)
}

fn replay(packed: &Packed, guesses: &mut Guesses) -> Option<Log> {
    let mut log = LogWriter::default();
    let (mut homes, mut others) = (packed.homes.iter().copied(), packed.others.iter());
    let (mut queries, mut responses, mut known) = (0.., 0.., 0);
    for kind in &packed.kinds {
        match kind {
            Kind::Sent => {
                let (home, row) = (homes.next()?, queries.next()?);
                let guess = guesses.next_arrival(home);
                let due_ns = guess.due.as_nanos() as i64 + packed.due_errors_ns.get(row)?;
                let due = Duration::from_nanos(due_ns.try_into().ok()?);
                let at = from_micros(micros(due) + packed.lags_us.get(row)?)?;
                let image = guess.image ^ packed.image_errors.get(row)?;
                let stream = guess.stream ^ packed.stream_errors.get(row)?;
                let frontend = packed.detours.get(row)?.map(|detour| detour ^ home);
                let query = QueryId { home, number: guesses.sent(home).len() as u32 };
                guesses.sent(home).push(image);
                log.push(Entry::Sent { query, due, at, image, stream, frontend });
            }
            Kind::Received => {
                let (home, row) = (homes.next()?, responses.next()?);
                let sent = guesses.sent(home);
                let number = (sent.len() as u32).checked_sub(*packed.sent_since.get(row)?)?;
                let (query, image) = (QueryId { home, number }, *sent.get(number as usize)?);
                guesses.last_response_us += packed.gaps_us.get(row)?;
                let place = match *packed.choices.get(row)? {
                    0 => *guesses.last_choice.get(&image)?,
                    back => usize::checked_sub(known + 1, back)?,
                };
                known += usize::from(place == known);
                guesses.last_choice.insert(image, place);

                let id = query.to_string();
                let response = postcard::from_bytes(packed.responses.get(place)?).ok()?;
                let response = Response { id: Some(&id), ..response };
                let at = from_micros(guesses.last_response_us)?;
                log.push(Entry::Received { query, at, response });
            }
            Kind::Other => log.push(postcard::from_bytes(others.next()?).ok()?),
        }
    }
    Some(log.finish())
}

fn micros(time: Duration) -> i64 {
    time.as_micros() as i64
}

fn from_micros(micros: i64) -> Option<Duration> {
    Some(Duration::from_micros(micros.try_into().ok()?))
}

#[cfg(test)]
mod tests {
    use super::*;

    const WORKLOAD: &str = "
        duration_s = 5
        deadline_ms = 60
        fleet = { servers = 4, spare = 0.25, frontends = 2, racks = 5 }
        service = { lanes = 1, median_ms = 0, sigma = 0 }
        traffic = { qps = [[0, 200]] }
    ";

    #[test]
    fn a_log_comes_back_byte_for_byte_however_odd() {
        let workload: Workload = WORKLOAD.parse().unwrap();
        let mut log = LogWriter::default();
        for (number, Arrival { due, image, .. }) in (0..).zip(workload.arrivals(1, 20)) {
            let (query, at) = (QueryId { home: 1, number }, from_micros(micros(due) + 7).unwrap());
            let image = if number % 11 == 0 { 3 } else { image };
            let frontend = [Some(1), Some(0), None][number as usize % 3];
            log.push(Entry::Sent { query, due, at, image, stream: number as u16 % 2, frontend });

            let query = QueryId { number: number.saturating_sub(number % 4), ..query };
            let (id, scores) = (query.to_string(), [image as u8, u8::from(number % 7 == 0)]);
            let id = [Some(&*id), Some(&*id), Some(&*id), Some("other"), None][number as usize % 5];
            let response = Response { status: 200, id, scores: &scores, ..Response::default() };
            log.push(Entry::Received { query, at, response });
            if number % 13 == 0 {
                log.push(Entry::Broken { query, at, last_used: due });
                log.push(Entry::Retry { query, of: query });
                log.push(Entry::Stray { frontend: 0, bytes: b"junk" });
            }
        }
        let log = log.finish();
        let packed = pack(&log, &workload, 20).unwrap();
        assert_eq!(unpack(&packed, &workload, 20).unwrap().0, log.0);
        assert!(unpack(&packed, &Workload { seed: 2, ..workload }, 20).is_err());
    }
}
