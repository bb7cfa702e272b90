//! A frame that has begun holds its connection until its end, and so does all that the kernel has been
//! given. So bulky work has connections of its own, and live queries never wait behind it.

use std::io;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use tailcut_core::client::Stats;
use tailcut_transport::MAX_TIMEOUT;

use crate::driver::Driver;
use crate::names::Found;

/// It takes a millisecond at 10 Gbit/s.
const LARGE_BYTES: usize = 1 << 20;
/// Patient requests come hundreds at a time, so smaller ones add up.
const LARGE_IF_PATIENT_BYTES: usize = 64 << 10;
const PATIENT: Duration = Duration::from_secs(2);

pub struct Clients {
    pub live: Arc<Driver>,
    /// For large requests, and for patient ones. Each connects once it is first wanted.
    bulk: [(Arc<Driver>, OnceLock<()>); 2],
    frontends: Mutex<Found>,
}

impl Clients {
    pub fn start(driver: impl Fn() -> io::Result<Arc<Driver>>) -> io::Result<Self> {
        let bulk = [driver()?, driver()?].map(|it| (it, OnceLock::new()));
        Ok(Self { live: driver()?, bulk, frontends: Mutex::default() })
    }

    fn in_use(&self) -> impl Iterator<Item = &Arc<Driver>> {
        let bulk = self.bulk.iter().filter_map(|(it, is_wanted)| is_wanted.get().and(Some(it)));
        [&self.live].into_iter().chain(bulk)
    }

    /// One that knows the models. A frontend tells only the links that have carried a token.
    pub fn informed(&self) -> &Driver {
        self.in_use().find(|it| it.hears_of_models()).unwrap_or(&self.live)
    }

    pub fn set_frontends(&self, found: Found) {
        self.in_use().for_each(|it| it.set_frontends(found.clone()));
        *self.frontends.lock().unwrap() = found;
    }

    /// For a request with so many `bytes`, and this `timeout` in place of its model's `usual` one.
    pub async fn choose(&self, bytes: usize, timeout: Duration, usual: Duration) -> &Arc<Driver> {
        let is_patient = timeout > usual.max(PATIENT)
            && (bytes > LARGE_IF_PATIENT_BYTES || timeout == MAX_TIMEOUT);
        if !is_patient && bytes <= LARGE_BYTES {
            return &self.live;
        }
        let (client, is_wanted) = &self.bulk[usize::from(is_patient)];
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
