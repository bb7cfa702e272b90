//! Shares a photo's tiles among a few threads.

use std::sync::Mutex;
use std::thread;

use crate::{MOST_THREADS, PhotoError};

/// Each thread takes the next job when it is free, so one whose core is busy holds up no other.
pub fn share<T>(
    jobs: impl Iterator<Item = T> + Send,
    work: impl Fn(T) -> Result<(), PhotoError> + Sync,
) -> Result<(), PhotoError> {
    let jobs = Mutex::new(jobs);
    let take = || std::iter::from_fn(|| jobs.lock().unwrap().next()).try_for_each(&work);
    thread::scope(|scope| {
        let threads = Vec::from_iter((0..MOST_THREADS).map(|_| scope.spawn(take)));
        threads.into_iter().try_for_each(|it| it.join().expect("it had memory"))
    })
}
