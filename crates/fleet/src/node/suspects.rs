//! Tells a frontend which inputs have harmed other frontends' servers.

use std::sync::Arc;

use tailcut_core::frontend::Suspect;

use super::Host;
use crate::store::{Entries, Section, Store};

pub async fn follow(store: Arc<dyn Store>, own_key: String, host: Arc<dyn Host>) {
    let (mut changes, mut entries) = (store.watch(Section::Suspects), Entries::new());
    let mut batch = Vec::new();
    while changes.recv_many(&mut batch, usize::MAX).await > 0 {
        batch.drain(..).for_each(|change| change.apply_to(&mut entries));
        entries.remove(&own_key);
        let lists = entries.values().flat_map(|json| serde_json::from_str::<Vec<Suspect>>(json));
        host.set_suspects(lists.flatten().collect());
    }
}
