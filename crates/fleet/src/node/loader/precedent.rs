//! The processor that a version's servers compute it as, if no known answers say so.
//!
//! The first server to load it writes that to the store, so servers that start together cannot differ.

use std::time::Duration;

use anyhow::Result;
use tailcut_bundle::answers::Precedent;
use tailcut_bundle::{Bundle, Processor};
use tokio::time::sleep;

use crate::records::{Kind, Report};
use crate::store::{Section, Store};

/// The choice is given up once no server has been able to follow it for this long.
const ABSENT_FOR: Duration = Duration::from_secs(5);

pub async fn find(store: &dyn Store, bundle: &Bundle, ours: &Processor) -> Result<Precedent> {
    let (digest, mut has_waited) = (bundle.digest_hex(), false);
    // In a secured store, servers may write only keys that start as theirs do.
    let key = format!("{}[precedent]{digest}", Kind::Server.keys());
    loop {
        let stored = store.get(Section::Reports, &key).await?;
        let nodes = Report::list(store).await?;
        let peers = Report::processors_of(&bundle.manifest().model, &nodes);
        let mut followed = nodes.iter().filter_map(|it| it.findings.precedents.get(digest));
        let next = match stored.as_ref().and_then(|it| serde_json::from_str(it).ok()) {
            Some(processor) if peers.iter().chain([ours]).any(|it| it.covers(&processor)) => {
                let outputs =
                    followed.find(|it| it.processor == processor).and_then(|it| it.outputs.clone());
                return Ok(Precedent { processor, outputs });
            }
            Some(_) if !std::mem::replace(&mut has_waited, true) => {
                sleep(ABSENT_FOR).await;
                continue;
            }
            // If the store has lost it, running servers still know it.
            None if let Some(it) = followed.next() => it.processor.clone(),
            _ => ours.shared_with(&peers),
        };
        store
            .swap(Section::Reports, &key, stored.as_deref(), &serde_json::to_string(&next)?)
            .await?;
    }
}
