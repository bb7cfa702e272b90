//! A load needs several times the memory that it keeps, so a server's models may fit in one order and
//! not in another. It tries another as it starts, and for a version that it held and must load again.

use std::sync::Arc;
use std::thread::{self, sleep};
use std::time::Duration;

use tailcut_bundle::{Bundle, memory};
use tokio::sync::oneshot;

use super::{ModelManager, RETRY_AFTER};
use crate::Priority;
use crate::model::Model;
use crate::process::{exit_to_restart, is_unloading};

const LOOK_EVERY: Duration = Duration::from_millis(20);
const LOOK_AT_RELOADS_EVERY: Duration = Duration::from_millis(200);
const MOST_LOOKS: usize = 1000;
const RELOAD_TRIES: usize = 10;

impl ModelManager {
    /// Ends once no model will be unloaded for another's sake. A rolling restart must wait for that.
    pub async fn settle(&self) {
        let Self { order, is_settled, .. } = self.clone();
        let (end, ended) = oneshot::channel();
        let settle = move || {
            order.wait_for_all();
            *is_settled.lock().unwrap() = true;
            end.send(())
        };
        // The runtime's own threads would hold up an exit.
        if memory::is_limited() && thread::Builder::new().spawn(settle).is_ok() {
            _ = ended.await;
        }
    }

    /// Makes room for each model that has lost its loader, and whose next does not fit. It never ends.
    pub async fn make_room_for_reloads(&self) {
        let mut findings = self.server.findings.subscribe();
        while findings.wait_for(|it| !it.cannot_reload.is_empty()).await.is_ok() {
            let (manager, (end, ended)) = (self.clone(), oneshot::channel());
            _ = thread::Builder::new().spawn(move || end.send(manager.replace_one_without_room()));
            _ = ended.await;
            tokio::time::sleep(LOOK_AT_RELOADS_EVERY).await;
        }
    }

    fn replace_one_without_room(&self) -> Option<()> {
        let bundle = &self.unload_if(|it| it.examiner.has_no_room())?;
        self.held.lock().unwrap().displaced.insert(bundle.digest_hex().into());
        match self.load_afresh(bundle, Priority::normal()) {
            Ok(model) => self.offer(model),
            Err(_) => self.load_again(bundle, || ()),
        }
        Some(())
    }

    /// Unloads the latest models until the bundle loads, and then loads them again. If they no longer
    /// fit, it is the bundle that goes.
    pub(super) fn load_before_others(&self, bundle: &Arc<Bundle>) -> Option<Arc<Model>> {
        let is_settled = self.is_settled.lock().unwrap();
        let has_fitted = self.held.lock().unwrap().displaced.remove(bundle.digest_hex());
        if !has_fitted && (*is_settled || !self.order.has(bundle.digest_hex())) {
            return None;
        }
        let (mut unloaded, mut model) = (Vec::new(), None);
        while model.is_none()
            && let Some(other) = self.unload_if(|_| true)
        {
            unloaded.push(other);
            model = self.try_load(bundle).ok();
        }
        for other in unloaded.iter().rev() {
            self.load_again(other, || model.take().into_iter().for_each(unload));
        }
        model
    }

    /// The latest such model.
    fn unload_if(&self, is_it: impl Fn(&Model) -> bool) -> Option<Arc<Bundle>> {
        let mut held = self.held.lock().unwrap();
        let place = held.models.iter().rposition(|it| is_it(it))?;
        let model = held.models.remove(place);
        self.server.offer(held.offered());
        drop(held);
        let bundle = model.bundle.clone();
        tracing::info!(
            "memory is short, so {} will be loaded again later",
            bundle.manifest().model
        );
        unload(model);
        Some(bundle)
    }

    /// The fleet has been told that we hold it, so we must not go on without it.
    fn load_again(&self, bundle: &Arc<Bundle>, mut make_room: impl FnMut()) {
        for tries in 1.. {
            match self.try_load(bundle) {
                Ok(model) => return self.offer(model),
                Err(_) if !self.is_wanted(bundle) => return,
                Err(error) if tries == RELOAD_TRIES => exit_to_restart(&format!("{error:#}")),
                Err(_) => make_room(),
            }
            sleep(RETRY_AFTER);
        }
    }

    fn try_load(&self, bundle: &Arc<Bundle>) -> anyhow::Result<Arc<Model>> {
        wait_for_memory(|| false);
        self.server.load_while(bundle, Priority::normal(), &|| self.is_wanted(bundle))
    }
}

pub(super) fn unload(model: Arc<Model>) {
    let engine = Arc::downgrade(&model.engine);
    drop(model);
    wait_for_memory(|| engine.strong_count() > 0);
    sleep(LOOK_EVERY);
}

/// Until dropped models' processes have ended.
pub(super) fn wait_for_memory(is_held: impl Fn() -> bool) {
    (0..MOST_LOOKS).take_while(|_| is_held() || is_unloading()).for_each(|_| sleep(LOOK_EVERY));
}
