//! Lets a process that must exit have its last counts seen.

use std::sync::{Condvar, Mutex};
use std::thread::sleep;
use std::time::{Duration, Instant};

use crate::web::Request;

/// Prometheus and the agents that stand in for it send this, and they will come again.
const SCRAPERS_HEADER: &str = "x-prometheus-scrape-timeout-seconds";
/// A little over Prometheus's default interval.
const LONGEST_INTERVAL: Duration = Duration::from_secs(65);
/// For the last counts to reach a snapshot, and for the reply to leave.
const TIME_TO_PASS_ON: Duration = Duration::from_millis(500);

static LAST_SCRAPE: Mutex<Option<Instant>> = Mutex::new(None);
static SCRAPED: Condvar = Condvar::new();

pub(super) fn note_scrape(request: &Request, asked_at: Instant) {
    if request.headers().contains_key(SCRAPERS_HEADER) {
        *LAST_SCRAPE.lock().unwrap() = Some(asked_at);
        SCRAPED.notify_all();
    }
}

/// Blocks until the next scrape, if one is due.
pub fn wait_for_scrape() {
    let (last, settled) = (LAST_SCRAPE.lock().unwrap(), Instant::now() + TIME_TO_PASS_ON);
    if last.is_some_and(|at| at.elapsed() < LONGEST_INTERVAL) {
        drop(SCRAPED.wait_timeout_while(last, LONGEST_INTERVAL, |at| *at < Some(settled)));
        sleep(TIME_TO_PASS_ON);
    }
}
