//! The connections to a backend: one for each lane, and none opened without our knowing.
//!
//! A connection that stays open leads to the same process. A new one may lead to a backend that has
//! restarted with other weights, so it carries no query until it has carried a probe.

use std::ops::{Deref, DerefMut};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Condvar, Mutex};
use std::time::{Duration, Instant};

use tailcut_core::Digest;
use ureq::config::Config;
use ureq::http::{Response, Version, header};
use ureq::unversioned::resolver::DefaultResolver;
use ureq::unversioned::transport::{ConnectionDetails, Connector, TcpConnector};
use ureq::{Agent, Body};

use super::patience::Patience;

/// Below uvicorn's five seconds, so that we never send on a connection that MLServer is closing.
pub const IDLE: Duration = Duration::from_secs(4);

pub struct Connections {
    pool: Mutex<Pool>,
    returned: Condvar,
    breaks: AtomicU64,
    doubts: AtomicU64,
    /// On any connection.
    last_answer: Mutex<Instant>,
    hung_at: Mutex<Option<Instant>>,
}

struct Pool {
    /// The last was used last, so that few connections serve light traffic and stay open.
    idle: Vec<Connection>,
    probes_waiting: usize,
}

pub struct Connection {
    config: Config,
    agent: Agent,
    door: Arc<Door>,
    /// When it last brought an answer, if the backend meant to keep it open then.
    kept_at: Option<Instant>,
    /// The versions whose probes it has carried, each with the count of breaks at the time.
    proofs: Vec<(Digest, u64)>,
}

/// The HTTP client must pass this to open a connection.
#[derive(Debug, Default)]
struct Door {
    is_open: AtomicBool,
    was_tried: AtomicBool,
}

#[derive(Debug)]
struct Doorman(Arc<Door>);

impl Connector for Doorman {
    type Out = ();

    fn connect(&self, _: &ConnectionDetails, _: Option<()>) -> Result<Option<()>, ureq::Error> {
        self.0.was_tried.store(true, SeqCst);
        if self.0.is_open.load(SeqCst) { Ok(None) } else { Err(ureq::Error::ConnectionFailed) }
    }
}

/// The request was not sent, since it would have needed a new connection.
#[derive(Debug, thiserror::Error)]
#[error("it keeps closing its connections")]
pub struct Closed;

impl Connections {
    pub fn new(lanes: u16, config: &Config) -> Self {
        let idle = (0..lanes).map(|_| Connection::new(config.clone())).collect();
        Self {
            pool: Mutex::new(Pool { idle, probes_waiting: 0 }),
            returned: Condvar::new(),
            breaks: AtomicU64::new(0),
            doubts: AtomicU64::new(0),
            last_answer: Mutex::new(Instant::now()),
            hung_at: Mutex::default(),
        }
    }

    /// How often the backend may have restarted, or been left with a request that we gave up on.
    pub fn breaks(&self) -> u64 {
        self.breaks.load(SeqCst)
    }

    /// How often it was more likely full than gone, though a gateway could have hidden a restart.
    pub fn doubts(&self) -> u64 {
        self.doubts.load(SeqCst)
    }

    /// When a call last timed out, unless the backend has answered any since that one began.
    pub fn hung_at(&self) -> Option<Instant> {
        *self.hung_at.lock().unwrap()
    }

    pub fn count_break(&self) {
        self.breaks.fetch_add(1, SeqCst);
    }

    /// A probe takes a lane as a query does, so that it is never one too many. It goes first.
    pub fn take(&self, is_probe: bool) -> Lane<'_> {
        let mut pool = self.pool.lock().unwrap();
        pool.probes_waiting += usize::from(is_probe);
        let must_wait =
            |pool: &mut Pool| pool.idle.len() <= if is_probe { 0 } else { pool.probes_waiting };
        let mut pool = self.returned.wait_while(pool, must_wait).unwrap();
        pool.probes_waiting -= usize::from(is_probe);
        Lane { home: self, connection: pool.idle.pop() }
    }
}

impl Connection {
    fn new(config: Config) -> Self {
        let door = Arc::<Door>::default();
        let connector = Doorman(door.clone()).chain(TcpConnector::default()).chain(Patience);
        let agent = Agent::with_parts(config.clone(), connector, DefaultResolver::default());
        Self { config, agent, door, kept_at: None, proofs: Vec::new() }
    }

    pub fn is_kept(&self) -> bool {
        self.kept_at.is_some()
    }

    pub fn close(&mut self) {
        *self = Self::new(self.config.clone());
    }
}

/// A connection on loan.
pub struct Lane<'a> {
    home: &'a Connections,
    connection: Option<Connection>,
}

impl Lane<'_> {
    pub fn is_proven(&self, bundle: Digest) -> bool {
        self.is_kept() && self.proofs.contains(&(bundle, self.home.breaks()))
    }

    pub fn note_proof(&mut self, bundle: Digest, breaks: u64) {
        self.proofs.retain(|proof| proof.0 != bundle && proof.1 == breaks);
        self.proofs.push((bundle, breaks));
    }

    /// Less than a break, which would have every lane send all the probes to a backend that is full.
    pub fn count_doubt(&mut self) {
        self.home.doubts.fetch_add(1, SeqCst);
        self.proofs.clear();
    }

    /// Makes one call. Its response must be read to the end.
    pub fn call(
        &mut self,
        may_open: bool,
        call: impl FnOnce(&Agent) -> Result<Response<Body>, ureq::Error>,
    ) -> Result<Result<Response<Body>, ureq::Error>, Closed> {
        let is_fresh = |at: Instant| at.elapsed() < IDLE;
        let was_open = self.kept_at.is_some_and(is_fresh);
        let answer_before = *self.home.last_answer.lock().unwrap();
        let was_watched = is_fresh(answer_before);
        self.door.is_open.store(may_open, SeqCst);
        let response = call(&self.agent);
        if self.door.was_tried.swap(false, SeqCst) {
            // Either the backend has closed it, or we had no connection on which to see it do so.
            if was_open || !was_watched {
                self.home.count_break();
            }
            (self.kept_at, self.proofs) = Default::default();
            if !may_open {
                return Err(Closed);
            }
        }
        let last_answer = &mut *self.home.last_answer.lock().unwrap();
        if let Ok(response) = &response {
            let said = response.headers().get(header::CONNECTION);
            let is_kept = response.version() == Version::HTTP_11
                && !said.is_some_and(|it| it.as_bytes().eq_ignore_ascii_case(b"close"));
            self.kept_at = is_kept.then(Instant::now);
            (*last_answer, *self.home.hung_at.lock().unwrap()) = (Instant::now(), None);
        } else if matches!(response, Err(ureq::Error::Timeout(_))) && *last_answer == answer_before
        {
            *self.home.hung_at.lock().unwrap() = Some(Instant::now());
        }
        Ok(response)
    }
}

impl Deref for Lane<'_> {
    type Target = Connection;

    fn deref(&self) -> &Connection {
        self.connection.as_ref().expect("it goes back only when the loan ends")
    }
}

impl DerefMut for Lane<'_> {
    fn deref_mut(&mut self) -> &mut Connection {
        self.connection.as_mut().expect("it goes back only when the loan ends")
    }
}

impl Drop for Lane<'_> {
    fn drop(&mut self) {
        self.home.pool.lock().unwrap().idle.extend(self.connection.take());
        self.home.returned.notify_all();
    }
}
