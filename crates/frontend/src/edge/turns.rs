//! An album's photos wait for each other here, so that they take no more of the decoding queues and of
//! the memory than a batch does.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::workers::Work;

pub struct Turns {
    threads: usize,
    /// One for each queue, so that a small photo does not wait for the large ones before it.
    decoding: Mutex<HashMap<Work, Arc<Semaphore>>>,
    decoded: Arc<Semaphore>,
}

impl Turns {
    /// For photos that so many `threads` decode, of which so many may be held once they are `decoded`.
    pub fn new(threads: usize, decoded: usize) -> Arc<Self> {
        let decoded = Semaphore::new(decoded).into();
        Arc::new(Self { threads, decoding: Mutex::default(), decoded })
    }

    pub async fn to_decode(&self, work: Work) -> OwnedSemaphorePermit {
        let new = || Semaphore::new(self.threads).into();
        let queue = self.decoding.lock().unwrap().entry(work).or_insert_with(new).clone();
        queue.acquire_owned().await.expect("it is never closed")
    }

    pub async fn to_hold_rows(&self) -> OwnedSemaphorePermit {
        self.decoded.clone().acquire_owned().await.expect("it is never closed")
    }
}
