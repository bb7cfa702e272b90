//! An album's photos wait for each other here, so that they take no more of the decoding queues and of
//! the memory than a batch does.
//!
//! Each model has room for so many decoded photos. A photo is decoded once for all models that have
//! room for it, so a model that has fallen behind holds up no other, and has it decoded again.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, OnceLock, Weak};
use std::time::Instant;

use bytes::Bytes;
use tailcut_bundle::Bundle;
use tokio::sync::{OnceCell, OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout_at;

use super::workers::Work;

pub struct Turns {
    threads: usize,
    /// One for each queue, so that a small photo does not wait for the large ones before it.
    decoding: Mutex<HashMap<Work, Arc<Semaphore>>>,
    /// One for each model.
    decoded: Vec<Arc<Semaphore>>,
}

/// One photo's row for one model. It and its room last as long as that request does.
pub struct Slot {
    pub bundle: Arc<Bundle>,
    pub row: OnceLock<Bytes>,
    rooms: Arc<Semaphore>,
    room: OnceCell<OwnedSemaphorePermit>,
}

/// One of the models that a photo is for.
pub struct Sharer {
    pub bundle: Arc<Bundle>,
    /// Of models that decode the photo alike, the first one's is held while that is done.
    pub decoding: tokio::sync::Mutex<()>,
    slot: Weak<Slot>,
}

/// What a request has that is one photo of an album, or one of several models' for a photo.
pub struct Shared {
    pub own: Arc<Slot>,
    /// In the same order for every photo.
    pub sharers: Arc<[Sharer]>,
    pub turns: Arc<Turns>,
}

impl Turns {
    /// For photos that so many `threads` decode, of which each of the `models` may hold so many `decoded`.
    pub fn new(threads: usize, models: usize, decoded: usize) -> Arc<Self> {
        let decoded = (0..models).map(|_| Semaphore::new(decoded).into()).collect();
        Arc::new(Self { threads, decoding: Mutex::default(), decoded })
    }

    /// For one photo's requests to these `bundles`.
    pub fn share(self: &Arc<Self>, bundles: impl Iterator<Item = Arc<Bundle>>) -> Vec<Shared> {
        let slots = Vec::from_iter(bundles.zip(self.decoded.clone()).map(|(bundle, rooms)| {
            Arc::new(Slot { bundle, rooms, row: OnceLock::new(), room: OnceCell::new() })
        }));
        let sharers = Arc::from_iter(slots.iter().map(|it| Sharer {
            bundle: it.bundle.clone(),
            decoding: Default::default(),
            slot: Arc::downgrade(it),
        }));
        let shared = |own| Shared { own, sharers: Arc::clone(&sharers), turns: self.clone() };
        slots.into_iter().map(shared).collect()
    }

    pub async fn to_decode(&self, work: Work) -> OwnedSemaphorePermit {
        let new = || Semaphore::new(self.threads).into();
        let queue = self.decoding.lock().unwrap().entry(work).or_insert_with(new).clone();
        queue.acquire_owned().await.expect("it is never closed")
    }
}

impl Slot {
    pub async fn find_room(&self) {
        let room = async || self.rooms.clone().acquire_owned().await.expect("it is never closed");
        self.room.get_or_init(room).await;
    }
}

impl Sharer {
    /// Its slot, if that has room and no row yet.
    pub fn empty_slot(&self) -> Option<Arc<Slot>> {
        self.slot.upgrade().filter(|it| it.room.initialized() && it.row.get().is_none())
    }
}

impl Shared {
    /// Waits for its own model's room, and `until` then for that of the models that decode it `alike`.
    pub async fn find_room(&self, alike: &[&Sharer], until: Instant) {
        // All ask in one order, so that no two photos wait for each other's room.
        for sharer in alike {
            if let Some(slot) = sharer.slot.upgrade() {
                _ = timeout_at(until.into(), slot.find_room()).await;
            }
        }
        self.own.find_room().await;
    }
}
