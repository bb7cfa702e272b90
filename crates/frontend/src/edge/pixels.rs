//! The memory that large photos are decoded into.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tailcut_core::frontend::Tenant;
use tailcut_photo::Photo;
use tailcut_transport::error::{Error, Reason};
use tailcut_transport::memory::{Memory, OtherLease};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::Settings;

/// Connections and bodies do not say when they free memory, so a photo that needs it looks this often.
const LOOK_EVERY: Duration = Duration::from_millis(5);
/// Each worker may decode into this many MiB without asking, so that ordinary photos never wait for room.
const OWN_MIB: usize = 4;

/// Longer than any photo from an app takes in a usual format.
const SLOW: Duration = Duration::from_millis(60);

/// What one photo must ask for.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Need {
    mib: u32,
    /// It is a child process's memory.
    pub is_apart: bool,
    /// It is as a camera saves it, or takes as long.
    pub is_original: bool,
    pub has_tiles: bool,
}

impl Need {
    pub fn of(photo: &Photo, settings: &Settings) -> Result<Self, Error> {
        let (mib, is_apart) = (photo.decoding_memory().div_ceil(1 << 20), photo.is_decoded_apart());
        let (own, shared, flag) = match is_apart {
            true => (0, settings.max_heif_mb as usize, "--max-heif-mb"),
            false => (OWN_MIB, settings.pixels_mib(), "--max-buffered-mb"),
        };
        if mib <= own + shared {
            let is_original = photo.is_original() || photo.decoding_time() > SLOW;
            // Many originals are decoded at once, and what each took uncounted would add up.
            let counted = if is_original { mib.min(shared) } else { mib.saturating_sub(own) };
            return Ok(Self {
                mib: counted as u32,
                is_apart,
                is_original,
                has_tiles: photo.has_tiles(),
            });
        }
        let advice = format!(
            "the photo would take {mib} MiB to decode, and there is room for {}; shrink it, \
             send a JPEG that is not progressive, or raise `{flag}` to {mib}",
            own + shared
        );
        Err(Error::new(Reason::TooLarge, advice))
    }

    /// Its part of this process's memory, if that is free now.
    pub fn lease(self, memory: &Arc<Memory>) -> Option<OtherLease> {
        memory.lease_other(if self.is_apart { 0 } else { (self.mib as usize) << 20 })
    }
}

/// Room for one photo, which is given back when this is dropped.
pub struct Reserved {
    /// Which of the four pools it is from, and its share of what the tenants may take there.
    pub share: (usize, f64),
    _permits: Vec<OwnedSemaphorePermit>,
    _lease: OtherLease,
}

/// A tenant waits for its own room first, and there is twice that in all, so no one tenant's photos
/// can keep another's waiting. All background work has as much as one tenant, and none of theirs.
/// There too a tenant waits for its own room first, so only that much of its work is ever ahead of another's.
/// Originals have room of their own, or a smaller photo would wait behind them.
pub struct Pixels {
    /// For this process and for its children, each for smaller photos and for originals.
    pools: [[Pool; 2]; 2],
    memory: Arc<Memory>,
}

/// A permit for each MiB.
struct Pool {
    mib_each: usize,
    each: Mutex<HashMap<(Tenant, bool), Arc<Semaphore>>>,
    live: Arc<Semaphore>,
    background: Arc<Semaphore>,
}

impl Pixels {
    pub fn new(settings: &Settings, memory: Arc<Memory>) -> Self {
        let pool = |mib_each| Pool {
            mib_each,
            each: Mutex::default(),
            live: Semaphore::new(2 * mib_each).into(),
            background: Semaphore::new(mib_each).into(),
        };
        let sizes = [settings.pixels_mib(), settings.max_heif_mb as usize];
        Self { pools: sizes.map(|mib| [mib; 2].map(pool)), memory }
    }

    /// Waits for room.
    pub async fn take(&self, tenant: Tenant, is_live: bool, need: Need) -> Reserved {
        let pool = 2 * usize::from(need.is_apart) + usize::from(need.is_original);
        let Pool { mib_each, each, live, background } = &self.pools.as_flattened()[pool];
        let new = || Arc::new(Semaphore::new(*mib_each));
        let own = each.lock().unwrap().entry((tenant, is_live)).or_insert_with(new).clone();
        let tenants = each.lock().unwrap().keys().filter(|it| it.1).take(2).count();
        let share = (pool, f64::from(need.mib) / (mib_each * tenants).max(1) as f64);
        let mut _permits = Vec::new();
        for room in [own, if is_live { live } else { background }.clone()] {
            _permits.push(room.acquire_many_owned(need.mib).await.expect("it is never closed"));
        }
        loop {
            match need.lease(&self.memory) {
                Some(_lease) => return Reserved { share, _permits, _lease },
                None => tokio::time::sleep(LOOK_EVERY).await,
            }
        }
    }
}
