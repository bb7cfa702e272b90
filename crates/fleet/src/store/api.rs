//! The little that the fleet asks of a store.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::Result;
use async_trait::async_trait;
use futures::future::select_all;
use tokio::sync::watch;

use super::election::Election;

/// Keys are grouped by who needs them, so that each node watches as little as it can.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Section {
    /// Versions and rollouts. Durable, and watched by every node.
    Models,
    /// Each model's defaults and placement, and what was undeployed. Durable, and watched likewise.
    Settings,
    /// The models' order, and the store's key. Durable, and watched likewise.
    Metadata,
    /// Who is in the fleet. Leased, and watched by frontends only.
    Members,
    /// What each node has loaded, which is leased, and whatever else nodes write. Nobody watches the
    /// reports themselves, since every step of a rollout changes all of them.
    Reports,
    /// The inputs that each frontend has seen harm servers, which are leased, and the durable list of
    /// fences. Watched by frontends only.
    Suspects,
}

impl Section {
    pub(super) const ALL: [Self; 6] = [
        Self::Models,
        Self::Settings,
        Self::Metadata,
        Self::Members,
        Self::Reports,
        Self::Suspects,
    ];

    pub(super) fn is_leased(self) -> bool {
        matches!(self, Self::Members | Self::Reports | Self::Suspects)
    }

    pub(crate) fn name(self) -> &'static str {
        match self {
            Self::Models => "models",
            Self::Settings => "settings",
            Self::Metadata => "lasting",
            Self::Members => "members",
            Self::Reports => "reports",
            Self::Suspects => "suspects",
        }
    }
}

/// A section's keys and their values.
pub type Entries = BTreeMap<String, String>;

/// The durable sections, as they were at one moment.
#[derive(Clone, Default)]
pub struct Snapshot {
    pub models: Entries,
    pub settings: Entries,
    pub metadata: Entries,
    /// From etcd, the [connection](Store::changes) and the revision at which it was read.
    pub revision: Option<(u64, i64)>,
    pub election: Option<Election>,
}

impl Snapshot {
    pub(crate) const SECTIONS: [Section; 3] =
        [Section::Models, Section::Settings, Section::Metadata];

    pub fn sections(&self) -> [&Entries; 3] {
        [&self.models, &self.settings, &self.metadata]
    }

    pub(crate) fn get(&self, section: Section, key: &str) -> Option<&str> {
        let (_, entries) =
            Self::SECTIONS.iter().zip(self.sections()).find(|it| *it.0 == section)?;
        entries.get(key).map(String::as_str)
    }
}

/// A durable key, and what it holds or is to hold. `None` is no such key.
pub type Entry<'a> = (Section, &'a str, Option<&'a str>);

/// etcd takes 128 steps in a transaction.
pub(crate) const MOST_WRITES: usize = 100;

pub struct Put {
    pub section: Section,
    pub key: String,
    pub value: String,
    pub lease: Lease,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Lease(pub(super) i64);

impl Lease {
    /// For a key that lasts until it is removed. To etcd, this number is no lease.
    pub const NONE: Self = Self(0);
}

/// Every call but [`Store::watch`] ends within seconds. A write that fails may still have happened.
#[async_trait]
pub trait Store: Send + Sync {
    /// Never older than a write that was confirmed before the call.
    async fn list(&self, section: Section) -> Result<Entries> {
        self.list_some(section, "", usize::MAX).await
    }

    /// Like [`Self::list`], but only the first `most` of the keys that begin with `start`.
    async fn list_some(&self, section: Section, start: &str, most: usize) -> Result<Entries>;

    /// All but the keys that begin with one of `skipped`, which are in order.
    async fn list_except(&self, section: Section, skipped: &[&str]) -> Result<Entries> {
        let mut entries = self.list(section).await?;
        entries.retain(|key, _| !skipped.iter().any(|it| key.starts_with(it)));
        Ok(entries)
    }

    /// No value is older than one before it.
    async fn get_all(&self, keys: &[(Section, &str)]) -> Result<Vec<Option<String>>> {
        let mut values = Vec::new();
        for &(section, key) in keys {
            values.push(self.list_some(section, key, 1).await?.remove(key));
        }
        Ok(values)
    }

    async fn get(&self, section: Section, key: &str) -> Result<Option<String>> {
        Ok(self.get_all(&[(section, key)]).await?.remove(0))
    }

    /// As fresh as a [`list`](Self::list).
    async fn snapshot(&self) -> Result<Snapshot> {
        let mut last = None;
        loop {
            let metadata = self.list(Section::Metadata).await?;
            let models = self.list(Section::Models).await?;
            let settings = self.list(Section::Settings).await?;
            let read = Snapshot { models, settings, metadata, ..Snapshot::default() };
            if last.as_ref().map(Snapshot::sections) == Some(read.sections()) {
                return Ok(read);
            }
            last = Some(read);
        }
    }

    /// Brings a snapshot up to date, and says whether that changed it.
    async fn refresh(&self, snapshot: &mut Snapshot) -> Result<bool> {
        let old = std::mem::replace(snapshot, self.snapshot().await?);
        Ok(old.sections() != snapshot.sections())
    }

    /// Durably makes the `writes`, each to a key of its own, if all that was `read` still holds, and
    /// says whether it did. No other writer comes in between. But on a folder a reader may see only
    /// the first few of them, and a crash may leave only those, so their order matters.
    async fn write_if(&self, read: &[Entry<'_>], writes: &[Entry<'_>]) -> Result<bool>;

    /// Like [`Self::write_if`], but it refuses values that come near the store's limit on their size.
    /// That leaves room for the withdrawal that may have to follow.
    async fn write_leaving_room(&self, read: &[Entry<'_>], writes: &[Entry<'_>]) -> Result<bool> {
        self.write_if(read, writes).await
    }

    /// Durably writes `new` if the key still holds `old`, and says whether it did.
    async fn swap(
        &self,
        section: Section,
        key: &str,
        old: Option<&str>,
        new: &str,
    ) -> Result<bool> {
        self.write_if(&[(section, key, old)], &[(section, key, Some(new))]).await
    }

    /// Tells it how long a large fleet's calls may queue when all nodes make one at once.
    fn set_spread(&self, _spread: Duration) {}

    /// Takes our calls to another of its members, if it has one, since this one is silent.
    fn move_on(&self) {}

    /// The name of our keys in etcd. A folder has none, and needs no second copy of its orders.
    fn fleet_name(&self) -> Option<&str> {
        None
    }

    /// Where we reach etcd. A loopback address comes with the name of our machine.
    fn addresses(&self) -> BTreeSet<String> {
        BTreeSet::new()
    }

    /// Where etcd's members say that clients reach them. Empty if that cannot be read.
    async fn advertised(&self) -> BTreeSet<String> {
        BTreeSet::new()
    }

    /// A time in Unix milliseconds that stays the same, to about a second, until etcd restarts or changes
    /// its leader. It then moves on by as long as has passed since it last did. No backup holds it.
    async fn run_mark(&self) -> Result<u64> {
        Ok(0)
    }

    /// What gives us the right to write, if nodes that can read lack it.
    fn admin_token(&self) -> Option<&str> {
        None
    }

    async fn grant(&self, ttl: Duration) -> Result<Lease>;

    /// Writes a key that lasts as long as `lease`.
    async fn put(&self, section: Section, key: &str, value: &str, lease: Lease) -> Result<()>;

    /// Makes the `puts` in their order, if all the `needed` keys are there, and says whether they are.
    async fn put_all(&self, needed: &[(Section, &str)], puts: &[Put]) -> Result<bool> {
        if self.get_all(needed).await?.contains(&None) {
            return Ok(false);
        }
        for Put { section, key, value, lease } in puts {
            self.put(*section, key, value, *lease).await?;
        }
        Ok(true)
    }

    /// Whether it is known to refuse writes for want of room.
    async fn is_full(&self) -> bool {
        false
    }

    /// False if the lease has expired: its holder must get a new one and write its keys again.
    async fn renew(&self, lease: Lease) -> Result<bool>;

    /// Follows the keys that begin with `start` through any outage, until the receiver is dropped. Its
    /// first change is the first reading.
    fn watch(&self, section: Section, start: &str) -> watch::Receiver<Entries>;

    /// Changes once it is in place, and then whenever a [`Snapshot`] may have. Its value is another after
    /// each break in the connection, when the store may have been wiped or restored.
    fn changes(&self) -> watch::Receiver<u64> {
        let (sender, receiver) = watch::channel(0);
        let mut watches = Snapshot::SECTIONS.map(|section| self.watch(section, ""));
        tokio::spawn(async move {
            while select_all(watches.iter_mut().map(|it| Box::pin(it.changed()))).await.0.is_ok()
                && sender.send(0).is_ok()
            {}
        });
        receiver
    }
}
