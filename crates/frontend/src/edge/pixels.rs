//! The memory that large photos are decoded into.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tailcut_core::frontend::Tenant;
use tailcut_transport::memory::{Memory, OtherLease};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Connections and bodies do not say when they free memory, so a photo that needs it looks this often.
const LOOK_EVERY: Duration = Duration::from_millis(5);

/// Room for one photo, which is given back when this is dropped.
pub struct Reserved {
    _permits: [OwnedSemaphorePermit; 2],
    _lease: OtherLease,
}

/// A permit for each MiB. A tenant waits for its own room first, and there is twice that in all,
/// so no one tenant's photos can keep another's waiting.
pub struct Pixels {
    mib_each: usize,
    each: Mutex<HashMap<Tenant, Arc<Semaphore>>>,
    all: Arc<Semaphore>,
    memory: Arc<Memory>,
}

impl Pixels {
    pub fn new(mib_each: usize, memory: Arc<Memory>) -> Self {
        let all = Arc::new(Semaphore::new(2 * mib_each));
        Self { mib_each, each: Mutex::default(), all, memory }
    }

    /// Waits for room.
    pub async fn take(&self, tenant: Tenant, mib: u32) -> Reserved {
        let new = || Arc::new(Semaphore::new(self.mib_each));
        let own = self.each.lock().unwrap().entry(tenant).or_insert_with(new).clone();
        let own = own.acquire_many_owned(mib).await;
        let shared = self.all.clone().acquire_many_owned(mib).await;
        let _permits = [own, shared].map(|permit| permit.expect("neither is ever closed"));
        loop {
            match self.memory.lease_other((mib as usize) << 20) {
                Some(_lease) => return Reserved { _permits, _lease },
                None => tokio::time::sleep(LOOK_EVERY).await,
            }
        }
    }
}
