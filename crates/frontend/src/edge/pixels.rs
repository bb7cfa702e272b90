//! The memory that large photos are decoded into.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

use tailcut_core::frontend::Tenant;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// A permit for each MiB. A tenant waits for its own room first, and there is twice that in all,
/// so no one tenant's photos can keep another's waiting.
pub struct Pixels {
    mib_each: usize,
    each: Mutex<HashMap<Tenant, Arc<Semaphore>>>,
    all: Arc<Semaphore>,
}

impl Pixels {
    pub fn new(mib_each: usize) -> Self {
        Self { mib_each, each: Mutex::default(), all: Arc::new(Semaphore::new(2 * mib_each)) }
    }

    pub fn bytes_held(&self) -> usize {
        (2 * self.mib_each - self.all.available_permits()) << 20
    }

    /// Waits for room, which is given back when the result is dropped.
    pub async fn take(&self, tenant: Tenant, mib: u32) -> [OwnedSemaphorePermit; 2] {
        let new = || Arc::new(Semaphore::new(self.mib_each));
        let own = self.each.lock().unwrap().entry(tenant).or_insert_with(new).clone();
        let own = own.acquire_many_owned(mib).await;
        let shared = self.all.clone().acquire_many_owned(mib).await;
        [own, shared].map(|permit| permit.expect("neither is ever closed"))
    }
}
