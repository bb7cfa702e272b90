//! Under a memory limit, the largest bundle is loaded first.
//!
//! A load briefly needs several times the memory that it keeps. So bundles that fit in some order, such
//! as the one in which they were deployed, fit in this one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;
use std::time::{Duration, Instant};
use std::{fs, thread};

use tailcut_bundle::{Bundle, memory};

/// A load needs less than this many times the size of its files.
const LOAD_IN_COPIES: u64 = 5;
/// A new server waits this long to learn the size of a bundle that it has yet to fetch.
const LONGEST_FETCH: Duration = Duration::from_secs(20);
/// And this long for a larger one's load, which may be waiting for a backend.
const LONGEST_LOAD: Duration = Duration::from_mins(2);
const LOOK_EVERY: Duration = Duration::from_millis(20);

/// The size of each bundle that has come, by its digest. It is zero once its load has ended.
#[derive(Default)]
pub struct LoadOrder(Mutex<BTreeMap<String, u64>>);

impl LoadOrder {
    /// `awaited` gives the digests that must have come before it starts.
    pub fn in_turn<T>(
        &self,
        bundle: &Bundle,
        awaited: impl Fn() -> BTreeSet<String>,
        load: impl FnOnce() -> T,
    ) -> T {
        let files = bundle.manifest().files.keys().map(|it| fs::metadata(bundle.dir().join(it)));
        let (digest, bytes) = (bundle.digest_hex(), files.flatten().map(|it| it.len()).sum());
        self.0.lock().unwrap().insert(digest.into(), bytes);
        let began = Instant::now();
        while memory::is_limited()
            && (began.elapsed() < LONGEST_FETCH && !self.knows(&awaited())
                || began.elapsed() < LONGEST_LOAD && self.could_crowd_out_another(bytes))
        {
            thread::sleep(LOOK_EVERY);
        }
        let loaded = load();
        self.0.lock().unwrap().insert(digest.into(), 0);
        loaded
    }

    pub fn keep(&self, wanted: &BTreeSet<String>) {
        self.0.lock().unwrap().retain(|digest, _| wanted.contains(digest));
    }

    fn knows(&self, digests: &BTreeSet<String>) -> bool {
        digests.iter().all(|it| self.0.lock().unwrap().contains_key(it))
    }

    fn could_crowd_out_another(&self, bytes: u64) -> bool {
        let sizes = Vec::from_iter(self.0.lock().unwrap().values().copied());
        sizes.iter().any(|&it| it > bytes)
            && memory::room_after(LOAD_IN_COPIES * sizes.iter().sum::<u64>()).is_err()
    }
}
