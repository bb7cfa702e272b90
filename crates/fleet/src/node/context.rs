//! What a node's tasks have in common.

use std::collections::BTreeSet;
use std::sync::Arc;

use tailcut_secure::Dialer;
use tokio::sync::{Notify, watch};

use super::host::Host;
use super::ring::Placements;
use super::view::View;
use crate::processes::Quorum;
use crate::records::{Announcement, Epoch, Member, Report, Vouched};
use crate::session::{Registered, Session};

pub struct Context {
    pub session: Arc<Session>,
    pub host: Box<dyn Host>,
    pub dialer: Dialer,
    pub registered: watch::Receiver<Registered>,
    pub view: watch::Sender<View>,
    /// The store has been read, though the view may be as it was.
    pub has_read: Notify,
    pub applied: watch::Sender<Applied>,
    /// The registration writes it to the store.
    pub report: watch::Sender<Report>,
    /// How many frontends come before this one by name, if it is one of the first few.
    pub rank: watch::Sender<Option<usize>>,
    pub has_ring: watch::Sender<bool>,
    pub peers: watch::Sender<Peers>,
    /// The one that our record should have.
    pub quorum: watch::Sender<Quorum>,
    /// How many other frontends have suspects in the store.
    pub suspect_lists: watch::Sender<usize>,
    pub vouched: watch::Sender<Vouched>,
    /// What the host was last told.
    pub announced: watch::Sender<Announcement>,
    /// It has a receiver for each version that has been fetched and is on its first try to load.
    pub first_loads: watch::Sender<()>,
}

impl Context {
    pub fn new(
        session: Arc<Session>,
        host: impl Host,
        dialer: Dialer,
        registered: watch::Receiver<Registered>,
    ) -> Arc<Self> {
        let report = watch::Sender::new(Report::new(session.me.clone()));
        let (host, (view, has_read, applied, rank, has_ring)) =
            (Box::new(host), Default::default());
        let (peers, quorum, vouched, announced, first_loads) = Default::default();
        Self {
            session,
            host,
            dialer,
            registered,
            view,
            has_read,
            applied,
            report,
            rank,
            has_ring,
            peers,
            quorum,
            suspect_lists: Default::default(),
            vouched,
            announced,
            first_loads,
        }
        .into()
    }
}

/// What follows from the view. It is published only after the host has been told.
#[derive(Clone, Default, PartialEq)]
pub struct Applied {
    pub epoch: Epoch,
    /// The models that have a rollout.
    pub rolling_out: BTreeSet<String>,
    pub placements: Placements,
}

/// The members, as one frontend sees them.
#[derive(Clone, Default)]
pub struct Peers {
    /// The servers that it routes to.
    pub routed: Vec<Member>,
    /// All the servers, and the number of frontends, that have a lease.
    pub servers: Vec<Member>,
    pub frontends: usize,
    /// Some node that it knows of does not [gossip](Member::gossips).
    pub has_older: bool,
}

/// Wakes the receivers only if the value is another.
pub fn publish<T: PartialEq>(sender: &watch::Sender<T>, value: T) {
    sender.send_if_modified(|old| std::mem::replace(old, value) != *old);
}

#[cfg(test)]
impl Context {
    pub fn of_server(
        store: Arc<dyn crate::store::Store>,
        host: impl Host,
        registered: Registered,
    ) -> Arc<Self> {
        let session = Session::new(store, crate::Member::server("s", "", ""));
        session.layout.send_replace(Some(Default::default()));
        Self::new(session, host, Dialer::new(None).unwrap(), watch::channel(registered).1)
    }
}
