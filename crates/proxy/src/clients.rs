//! A frame that has begun holds its connection until its end, and so does all that the kernel has been
//! given. So bulky work has connections of its own, and live queries never wait behind it.

use std::collections::HashMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::io;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use tailcut_core::client::Stats;
use tailcut_transport::MAX_TIMEOUT;

use crate::driver::{Driver, wait_for_frontends};
use crate::names::Found;

/// The bounds between classes of requests and responses. Above the first, none waits behind another
/// that is over four times as long.
const SIZES: [usize; 4] = [64 << 10, 256 << 10, 1 << 20, 4 << 20];
const PATIENT: Duration = Duration::from_secs(2);

const MOST_KINDS: usize = 1024;

/// Requests for one model, and of about one length, get answers of about one length.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Kind(u64);

impl Kind {
    pub fn of(model: &str, bytes: usize) -> Self {
        Self(BuildHasherDefault::<DefaultHasher>::new().hash_one((model, bytes.checked_ilog2())))
    }
}

pub struct Clients {
    pub live: Arc<Driver>,
    /// For each of the longer classes, and for patient requests. Each connects once it is first wanted.
    bulk: Vec<(Arc<Driver>, OnceLock<()>)>,
    /// The last answer's length, unless it was small.
    answers: Mutex<HashMap<Kind, usize>>,
    frontends: Mutex<Found>,
}

impl Clients {
    pub fn start(driver: impl Fn() -> io::Result<Arc<Driver>>) -> io::Result<Self> {
        let bulk = (0..=SIZES.len()).map(|_| Ok((driver()?, OnceLock::new())));
        let bulk = bulk.collect::<io::Result<_>>()?;
        Ok(Self { live: driver()?, bulk, answers: Mutex::default(), frontends: Mutex::default() })
    }

    fn in_use(&self) -> impl Iterator<Item = &Arc<Driver>> {
        let bulk = self.bulk.iter().filter_map(|(it, is_wanted)| is_wanted.get().and(Some(it)));
        [&self.live].into_iter().chain(bulk)
    }

    /// One that knows the models. A frontend tells only the links that have carried a token.
    pub fn informed(&self) -> &Driver {
        self.in_use().find(|it| it.hears_of_models()).unwrap_or(&self.live)
    }

    /// A frontend that has this model, and this `version` unless that is empty, as it last told any of them.
    pub fn holder_of(&self, model: &str, version: &str) -> Option<Arc<str>> {
        self.in_use().find_map(|it| it.holder_of(model, version))
    }

    /// A silent frontend that may have this model, since it has never said which it has. A silence may
    /// be a hiccup, so this spends a little of the time that is `left` on it.
    pub async fn unheard(&self, model: &str, left: Duration) -> Option<Arc<str>> {
        let find = || {
            let mut silent = self.in_use().flat_map(|it| it.silent());
            silent.find(|address| !self.in_use().any(|it| it.can_tell(address, model)))
        };
        wait_for_frontends(left / 8, || find().is_some()).await;
        find()
    }

    pub fn set_frontends(&self, found: Found) {
        self.in_use().for_each(|it| it.set_frontends(found.clone()));
        *self.frontends.lock().unwrap() = found;
    }

    pub fn note_answer(&self, kind: Kind, bytes: usize) {
        let answers = &mut *self.answers.lock().unwrap();
        if answers.len() >= MOST_KINDS {
            answers.clear();
        }
        _ = if bytes > SIZES[0] { answers.insert(kind, bytes) } else { answers.remove(&kind) };
    }

    /// For a request with so many `bytes`, and this `timeout` in place of its model's `usual` one.
    pub async fn choose(
        &self,
        kind: Kind,
        bytes: usize,
        timeout: Duration,
        usual: Duration,
    ) -> &Arc<Driver> {
        let bytes = self.answers.lock().unwrap().get(&kind).map_or(bytes, |&it| it.max(bytes));
        let size = SIZES.partition_point(|&it| it < bytes);
        let is_patient = timeout > usual.max(PATIENT) && (size > 0 || timeout == MAX_TIMEOUT);
        let (client, is_wanted) = match size {
            _ if is_patient => &self.bulk[SIZES.len()],
            0 => return &self.live,
            _ => &self.bulk[size - 1],
        };
        is_wanted.get_or_init(|| client.set_frontends(self.frontends.lock().unwrap().clone()));
        if client.status().ready == 0 {
            Box::pin(client.connected(timeout / 8)).await;
        }
        if client.status().ready > 0 { client } else { &self.live }
    }

    pub fn count(&self, of: impl Fn(Stats) -> u64) -> u64 {
        self.in_use().map(|it| of(it.status().stats)).sum()
    }
}
