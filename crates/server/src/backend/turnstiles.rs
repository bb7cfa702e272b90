//! One request at a time for a model whose rows could affect each other, so that the backend never
//! has two to batch.
//!
//! That goes by the model's name in the backend, which several bundles may share.

use std::collections::HashMap;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Instant;

use super::shapes::OneShape;

#[derive(Default)]
pub struct Turnstiles(Mutex<HashMap<String, Arc<Turnstile>>>);

#[derive(Default)]
struct Turnstile {
    /// How many of its passes are for a model that mixes rows.
    mixers: AtomicUsize,
    /// How many of its passes have not been given up. It is locked while the last unloads the model.
    users: Mutex<usize>,
    losses: Mutex<Losses>,
    shapes: OneShape,
}

#[derive(Default)]
pub struct Losses {
    /// When a request last went unanswered.
    pub last: Option<Instant>,
    /// That request may still be in the backend, and would be batched with the next.
    pub may_linger: bool,
}

/// One bundle's use of a name.
pub struct Pass {
    turnstile: Arc<Turnstile>,
    mixes_rows: bool,
}

impl Turnstiles {
    pub fn pass(&self, name: &str, mixes_rows: bool) -> Pass {
        let mut all = self.0.lock().unwrap();
        all.retain(|_, it| Arc::strong_count(it) > 1);
        let turnstile = all.entry(name.to_owned()).or_default().clone();
        drop(all);
        *turnstile.users.lock().unwrap() += 1;
        turnstile.mixers.fetch_add(mixes_rows.into(), SeqCst);
        Pass { turnstile, mixes_rows }
    }
}

impl Pass {
    /// Waits until no other request is out, if any bundle that uses the name needs that.
    pub fn enter(&self) -> Option<MutexGuard<'_, Losses>> {
        let Turnstile { mixers, losses, .. } = &*self.turnstile;
        (mixers.load(SeqCst) > 0).then(|| losses.lock().unwrap())
    }

    /// It calls `unload` unless another load, of this bundle or any other, still uses the name.
    pub fn give_up(self, unload: impl FnOnce()) {
        let users = &mut *self.turnstile.users.lock().unwrap();
        *users -= 1;
        if *users == 0 {
            unload();
        }
    }

    pub fn shapes(&self) -> &OneShape {
        &self.turnstile.shapes
    }
}

impl Drop for Pass {
    fn drop(&mut self) {
        self.turnstile.mixers.fetch_sub(self.mixes_rows.into(), SeqCst);
    }
}
