//! Tells a frontend which inputs have harmed other frontends' servers.

use std::sync::Arc;

use tailcut_core::frontend::Suspect;

use super::Host;
use crate::store::{Section, Store};

pub async fn follow(store: Arc<dyn Store>, own_key: String, host: Arc<dyn Host>) {
    let mut changes = store.watch(Section::Suspects);
    while changes.changed().await.is_ok() {
        let view = changes.borrow_and_update();
        let others = view.entries.iter().filter(|(key, _)| **key != own_key);
        let lists = others.flat_map(|(_, json)| serde_json::from_str::<Vec<Suspect>>(json));
        host.set_suspects(lists.flatten().collect());
    }
}
