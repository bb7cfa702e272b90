//! A server that starts short of memory loads its bundles in the order in which they were deployed.
//!
//! A load briefly needs several times the memory that it keeps, and what a model's jobs need is known
//! only once it has run. So sizes cannot tell which order fits, but that one has mostly fitted before.
//! If it does not, the manager tries another.

use std::sync::Mutex;
use std::time::{Duration, Instant};
use std::{fs, thread};

use tailcut_bundle::{Bundle, memory};

/// A load needs less than this many times the size of its files, even one that takes more to end sooner.
const LOAD_IN_COPIES: u64 = 12;
/// Loads run together if they leave this much for the models' jobs.
const AMPLE_BYTES: u64 = 1 << 30;
/// A load waits this long to learn the size of an earlier bundle that is still being fetched.
const LONGEST_FETCH: Duration = Duration::from_secs(20);
/// An earlier load may hang, or wait for a backend. It is passed once the memory in use has not moved
/// by so much for this long.
const STILL_FOR: Duration = Duration::from_secs(10);
const STILL_BYTES: u64 = 16 << 20;
const LONGEST_LOAD: Duration = Duration::from_mins(2);
const LOOK_EVERY: Duration = Duration::from_millis(20);

/// Whether there is ample memory for the bundle's load, which may then take more to end sooner.
pub fn fits_with_ease(bundle: &Bundle) -> bool {
    memory::room_after(LOAD_IN_COPIES * file_bytes(bundle) + AMPLE_BYTES).is_ok()
}

fn file_bytes(bundle: &Bundle) -> u64 {
    let files = bundle.manifest().files.keys().map(|it| fs::metadata(bundle.dir().join(it)));
    files.flatten().map(|it| it.len()).sum()
}

#[derive(Default)]
pub struct LoadOrder {
    /// Those of the server's first bundles whose first try has yet to end.
    queue: Mutex<Option<Vec<Queued>>>,
}

struct Queued {
    digest: String,
    /// Once it has been fetched.
    bytes: Option<u64>,
}

impl LoadOrder {
    /// Only the first call counts, so no later load waits, such as a rollback's.
    pub fn start_with(&self, digests: Vec<String>) {
        let queued = digests.into_iter().map(|digest| Queued { digest, bytes: None });
        self.queue.lock().unwrap().get_or_insert_with(|| queued.collect());
    }

    pub fn in_turn<T>(&self, bundle: &Bundle, load: impl FnOnce() -> T) -> T {
        let digest = bundle.digest_hex();
        self.set_size(digest, file_bytes(bundle));
        self.wait_for_turn(digest, Duration::ZERO);
        let loaded = load();
        self.retain(|it| it != digest);
        loaded
    }

    /// As a further load would, but for no fetch.
    pub fn wait_for_all(&self) {
        let last = Queued { digest: String::new(), bytes: Some(0) };
        self.queue.lock().unwrap().get_or_insert_default().push(last);
        self.wait_for_turn("", LONGEST_FETCH);
    }

    fn wait_for_turn(&self, digest: &str, waited: Duration) {
        let (fits, began) = (|bytes| memory::room_after(bytes).is_ok(), Instant::now());
        let (mut last_room, mut moved_at) = (0, began);
        while memory::is_limited()
            && self.must_wait(digest, [waited + began.elapsed(), moved_at.elapsed()], fits)
        {
            thread::sleep(LOOK_EVERY);
            let room = memory::room_for_jobs(0).unwrap_or(0);
            if room.abs_diff(last_room) > STILL_BYTES {
                (last_room, moved_at) = (room, Instant::now());
            }
        }
    }

    /// Whether it is one of the server's first bundles, at its first try.
    pub fn has(&self, digest: &str) -> bool {
        self.queue.lock().unwrap().iter().flatten().any(|it| it.digest == digest)
    }

    pub fn retain(&self, is_kept: impl Fn(&str) -> bool) {
        if let Some(queue) = &mut *self.queue.lock().unwrap() {
            queue.retain(|it| it.digest.is_empty() || is_kept(&it.digest));
        }
    }

    fn set_size(&self, digest: &str, bytes: u64) {
        let queue = &mut *self.queue.lock().unwrap();
        if let Some(queued) = queue.iter_mut().flatten().find(|it| it.digest == digest) {
            queued.bytes = Some(bytes);
        }
    }

    fn must_wait(
        &self,
        digest: &str,
        [waited, still]: [Duration; 2],
        fits: impl Fn(u64) -> bool,
    ) -> bool {
        let queue = self.queue.lock().unwrap();
        let queue = queue.as_deref().unwrap_or_default();
        let Some(place @ 1..) = queue.iter().position(|it| it.digest == digest) else {
            return false;
        };
        let bytes: u64 = queue.iter().filter_map(|it| it.bytes).sum();
        waited < LONGEST_FETCH && queue[..place].iter().any(|it| it.bytes.is_none())
            || waited < LONGEST_LOAD
                && still < STILL_FOR
                && queue[..place].iter().any(|it| it.bytes.is_some())
                && !fits(LOAD_IN_COPIES * bytes + AMPLE_BYTES)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn started() -> LoadOrder {
        let order = LoadOrder::default();
        order.start_with(vec!["old".into(), "new".into()]);
        order
    }

    #[test]
    fn the_later_bundle_waits_whatever_its_size_unless_memory_is_ample() {
        for bytes in [1, 3] {
            let order = started();
            order.set_size("old", 2);
            order.set_size("new", bytes);
            let waits = |digest, fits| order.must_wait(digest, [Duration::ZERO; 2], |_| fits);
            assert!(waits("new", false) && !waits("new", true) && !waits("old", false));
            assert!(!order.must_wait("new", [LONGEST_LOAD, Duration::ZERO], |_| false));
        }
    }

    #[test]
    fn a_load_that_stands_still_is_passed() {
        let order = started();
        order.set_size("old", 1);
        assert!(!order.must_wait("new", [STILL_FOR; 2], |_| false));
    }

    #[test]
    fn a_fetch_is_awaited_until_it_fails_or_is_overdue() {
        let order = started();
        let waits = |waited| order.must_wait("new", [waited; 2], |_| false);
        assert!(waits(Duration::ZERO) && !waits(LONGEST_FETCH));
        order.retain(|it| it != "old");
        assert!(!waits(Duration::ZERO));
    }

    #[test]
    fn a_rollback_waits_for_no_other_load() {
        let order = started();
        order.set_size("old", 1 << 30);
        order.start_with(vec!["old".into(), "fallback".into()]);
        order.set_size("fallback", 1);
        assert!(!order.must_wait("fallback", [Duration::ZERO; 2], |_| false));
    }
}
