//! The memory that large photos are decoded into.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tailcut_photo::Photo;
use tailcut_transport::error::{Error, Reason};
use tailcut_transport::memory::{Lease, Memory, OtherLease, TenantMemory};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::Settings;

/// Connections and bodies do not say when they free memory, so a photo that needs it looks this often.
const LOOK_EVERY: Duration = Duration::from_millis(5);
/// Each worker may decode into this many MiB without asking, so that ordinary photos never wait for room.
const OWN_MIB: usize = 4;
/// How many times one tenant's room all photos may take. The Helm chart's limit on memory goes by this.
const IN_ALL: usize = 3;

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
}

/// Room for one photo, which is given back when this is dropped.
pub struct Reserved {
    /// Which of the four pools it is from, and its share of what the tenants may take there.
    pub share: (usize, f64),
    _permits: Vec<OwnedSemaphorePermit>,
    _leases: (Lease, OtherLease),
}

/// A tenant waits for its own room first, and there is twice that in all, so no one tenant's photos
/// can keep another's waiting. All background work has as much as one tenant, and none of theirs.
/// There too a tenant waits for its own room first, so only that much of its work is ever ahead of another's.
/// Originals have room of their own, or a smaller photo would wait behind them.
///
/// Those rooms overlap. All photos together have [`IN_ALL`], which tenants share as they do the memory for bodies.
pub struct Pixels {
    /// For this process and for its children, each for smaller photos and for originals.
    pools: [[Pool; 2]; 2],
    /// For this process and for its children.
    in_all: [TenantMemory; 2],
    memory: Arc<Memory>,
}

/// A tenant, if there are any, and whether the room is for its live photos.
type Holder = (Option<u64>, bool);

/// A permit for each MiB.
struct Pool {
    mib_each: usize,
    each: Mutex<HashMap<Holder, Arc<Semaphore>>>,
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
        let in_all = sizes.map(|mib| TenantMemory::new(Memory::new((IN_ALL * mib) << 20), []));
        Self { pools: sizes.map(|mib| [mib; 2].map(pool)), in_all, memory }
    }

    /// Waits for room.
    pub async fn take(&self, tenant: Option<u64>, is_live: bool, need: Need) -> Reserved {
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
            match self.take_if_free(tenant, is_live, need) {
                Some(room) => return Reserved { share, _permits, ..room },
                None => tokio::time::sleep(LOOK_EVERY).await,
            }
        }
    }

    /// It takes no room that a tenant has to itself. Background work leaves enough for the largest live photo.
    pub fn take_if_free(&self, tenant: Option<u64>, is_live: bool, need: Need) -> Option<Reserved> {
        let (all, bytes) = (&self.in_all[usize::from(need.is_apart)], (need.mib as usize) << 20);
        let for_background = all.whole.most_alone(false) - all.whole.limit() / IN_ALL;
        if !is_live && bytes > for_background.saturating_sub(all.whole.held()) {
            return None;
        }
        let lease = all.of(tenant).try_lease(bytes, !need.is_original)?;
        let in_process = self.memory.lease_other(if need.is_apart { 0 } else { bytes })?;
        Some(Reserved { share: (0, 0.0), _permits: Vec::new(), _leases: (lease, in_process) })
    }
}

#[cfg(test)]
mod tests {
    use clap::{Args, Command, FromArgMatches};
    use futures::FutureExt;
    use tokio::task::unconstrained;

    use super::*;

    fn pixels() -> Pixels {
        let flags = Settings::augment_args(Command::new("test")).get_matches_from(["test"]);
        Pixels::new(&Settings::from_arg_matches(&flags).unwrap(), Memory::new(80 << 20))
    }

    fn apart(mib: u32, is_original: bool) -> Need {
        Need { mib, is_apart: true, is_original, has_tiles: false }
    }

    /// Takes all that a tenant can have at once, in photos of 32 MiB of every kind.
    fn fill(pixels: &Pixels, tenant: u64) -> Vec<Reserved> {
        let all_of = |(is_live, is_original)| {
            let take = move || pixels.take(Some(tenant), is_live, apart(32, is_original));
            std::iter::from_fn(move || unconstrained(take()).now_or_never())
        };
        let kinds = [(false, true), (true, true), (false, false), (true, false)];
        kinds.into_iter().flat_map(all_of).collect()
    }

    #[tokio::test]
    async fn all_tenants_photos_together_stay_within_what_the_chart_allows() {
        let pixels = pixels();
        let held = Vec::from_iter((0..24).flat_map(|tenant| fill(&pixels, tenant)));
        assert!((2 * 768..=3 * 768).contains(&(32 * held.len())), "{}", 32 * held.len());
    }

    #[test]
    fn background_work_leaves_room_for_the_largest_live_photo() {
        let pixels = pixels();
        let background = || pixels.take_if_free(None, false, apart(32, false));
        let _held = Vec::from_iter(std::iter::from_fn(background));
        assert!(pixels.take_if_free(None, true, apart(768, true)).is_some());
    }

    #[tokio::test]
    async fn one_tenant_leaves_room_for_anothers_original() {
        let pixels = pixels();
        let _held = fill(&pixels, 0);
        assert!(pixels.take(Some(1), true, apart(200, true)).now_or_never().is_some());
    }
}
