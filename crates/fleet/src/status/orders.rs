//! Whether etcd and the bundle store hold the same orders.

use std::time::Duration;

use anyhow::Result;

use crate::records::{Contents, Ledger};
use crate::store::Store;

const PATIENCE: Duration = Duration::from_secs(2);

/// The store as nodes take it.
pub struct Compared {
    pub contents: Contents,
    /// Says which orders etcd has lost.
    pub loss: Option<String>,
    /// Says which orders would not survive a loss.
    pub risk: Option<String>,
}

impl Compared {
    pub async fn read(store: &dyn Store) -> Result<Self> {
        let contents = Contents::read(store).await?;
        let (Some(fleet), Some(location)) = (store.fleet_name(), contents.ledger_location()) else {
            return Ok(Self { contents, loss: None, risk: None });
        };
        let key = contents.key.clone().unwrap_or_default();
        let mut ledger = Ledger::new(location, fleet, &contents, PATIENCE);
        let recorded = match ledger.read(&key, &contents).await {
            Ok(recorded) => recorded,
            Err(error) => {
                let risk =
                    Some(format!("cannot tell from here whether all orders are durable: {error}"));
                return Ok(Self { contents, loss: None, risk });
            }
        };
        if let Err(error) = ledger.check_owner(&recorded, key.id()) {
            return Ok(Self { contents, loss: Some(error.to_string()), risk: None });
        }
        let unrecorded = contents.orders().filter(|it| !recorded.has(it));
        let risk = list(unrecorded.map(|it| it.name)).map(|names| {
            format!("the last orders on {names} are not yet durable, as only etcd has them; run `tailcut sync`")
        });
        // Read again, or an order that was given meanwhile would look lost.
        let mut contents = Contents::read(store).await?;
        let [signed, unknown] = recorded.beyond(&contents, &[key]);
        contents.make_up_for(&signed);
        let untrusted =
            unknown.iter().find(|it| contents.has_lost(it)).map(|it| it.why_untrusted());
        let loss = list(contents.lost.keys().cloned()).map(|names| {
            format!(
                "etcd has lost orders on {names}; nodes follow the copy in the bundle store, but no \
                 rollout goes on until you run `tailcut sync`"
            )
        });
        Ok(Self { contents, loss: untrusted.or(loss), risk })
    }
}

fn list(names: impl Iterator<Item = String>) -> Option<String> {
    names.map(|it| format!("`{it}`")).reduce(|all, next| format!("{all}, {next}"))
}
