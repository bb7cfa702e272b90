//! The members that a frontend follows: all of them, or those of its [cell](crate::records::cells).

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

use super::state::Session;
use crate::backoff::jittered;
use crate::records::{Kind, Layout, Member};
use crate::store::{Entries, Section};

/// Only this many frontends need to know their rank.
const LEADERS: usize = 3;
/// How often the first frontend of a cell asks for the first of the fleet. Each later one is slower.
const POLL_EVERY: Duration = Duration::from_secs(5);
const EMPTY_CELL_RETRY: Duration = Duration::from_secs(2);

pub struct Directory {
    session: Arc<Session>,
    layouts: watch::Receiver<Option<Layout>>,
    /// What its cell's keys begin with. It is empty if the fleet is not split.
    cell: String,
    members: watch::Receiver<Entries>,
    has_read: bool,
    rank: Option<usize>,
    poll_at: Instant,
}

impl Directory {
    /// Waits until the layout has been read.
    pub async fn open(session: Arc<Session>) -> Self {
        session.wait_for_layout().await;
        let (layouts, cell) = (session.layout.subscribe(), cell_keys(&session));
        let (members, poll_at) = (watch(&session, &cell), Instant::now());
        Self { session, layouts, cell, members, has_read: false, rank: None, poll_at }
    }

    /// Tells one set of members from the next.
    pub fn cell(&self) -> &str {
        &self.cell
    }

    /// Hands over the members' keys and values, unless they are not known yet.
    pub fn with_members<T>(
        &self,
        take: impl FnOnce(&mut dyn Iterator<Item = (&str, &str)>) -> T,
    ) -> Option<T> {
        let (is_known, entries) = (self.is_known(), self.members.borrow());
        let members = entries.iter().map(|(key, json)| (&key[self.cell.len()..], json.as_str()));
        let mut members = members.filter(|(key, _)| !key.is_empty());
        is_known.then(|| take(&mut members))
    }

    /// A cell that is empty has not been written yet, or is of a layout that has been replaced.
    fn is_known(&self) -> bool {
        self.has_read && (self.cell.is_empty() || !self.members.borrow().is_empty())
    }

    /// How many frontends come before this one by name, if it is one of the first few. That needs no
    /// election: when they die, their leases end and the next few take over.
    pub fn rank(&self) -> Option<usize> {
        if self.cell.is_empty() && self.has_read {
            self.rank_among(&self.members.borrow(), "", LEADERS)
        } else {
            self.rank
        }
    }

    fn rank_among(&self, entries: &Entries, prefix: &str, below: usize) -> Option<usize> {
        let ahead =
            [prefix, Kind::Frontend.keys()].concat()..[prefix, &self.session.me.key()].concat();
        let staying = entries.range(ahead).filter(|(_, json)| Member::stays(json));
        Some(staying.take(below).count()).filter(|rank| *rank < below)
    }

    /// Ends when the members or the rank may have changed.
    pub async fn changed(&mut self) {
        loop {
            let cell = cell_keys(&self.session);
            if cell != self.cell {
                self.rank = self.rank();
                (self.members, self.has_read) = (watch(&self.session, &cell), false);
                (self.cell, self.poll_at) = (cell, Instant::now());
            }
            tokio::select! {
                Ok(()) = self.layouts.changed() => {}
                Ok(()) = self.members.changed() => {
                    self.has_read = true;
                    if !self.is_known() {
                        self.poll_at = self.poll_at.min(Instant::now() + jittered(EMPTY_CELL_RETRY));
                    }
                    return;
                }
                () = sleep_until(self.poll_at), if !self.cell.is_empty() => {
                    let before = self.rank;
                    self.poll().await;
                    if self.rank != before {
                        return;
                    }
                }
            }
        }
    }

    /// No cell is kept up while the first frontend is dead, so this asks the members' own keys.
    async fn poll(&mut self) {
        let Session { store, me, recheck, .. } = &*self.session;
        let mut most = LEADERS;
        while let Ok(first) = store.list_some(Section::Members, me.kind.keys(), most).await {
            let rank = self.rank_among(&first, "", LEADERS);
            if rank.is_none() || first.len() < most || first.range(me.key()..).next().is_some() {
                self.rank = rank;
                break;
            }
            // Those that have said goodbye stay listed for a lease.
            most *= 2;
        }
        let slowest = self.session.layout().check_interval().max(POLL_EVERY);
        let turns = slowest.div_duration_f32(POLL_EVERY) as usize;
        let interval = match self.rank_among(&self.members.borrow(), &self.cell, turns) {
            _ if self.has_read && !self.is_known() => {
                recheck.notify_one();
                EMPTY_CELL_RETRY
            }
            Some(place) => POLL_EVERY * (place as u32 + 1),
            None => slowest,
        };
        self.poll_at = Instant::now() + jittered(interval);
    }
}

fn cell_keys(session: &Session) -> String {
    let layout = session.layout();
    layout.cell_of(&session.me.name).map(|cell| layout.keys_of(cell)).unwrap_or_default()
}

fn watch(session: &Session, cell: &str) -> watch::Receiver<Entries> {
    session.store.watch(if cell.is_empty() { Section::Members } else { Section::Reports }, cell)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::store::{Address, Lease};

    #[tokio::test]
    async fn frontends_that_have_said_goodbye_keep_no_other_from_leading() {
        let dir = tempfile::tempdir().unwrap();
        let store = Address::Folder(dir.path().into()).open().unwrap();
        for name in ["a", "b", "c", "d", "e"] {
            let member = Member { leaving: name != "e", ..Member::frontend(name, "") };
            let json = serde_json::to_string(&member).unwrap();
            store.put(Section::Members, &member.key(), &json, Lease::NONE).await.unwrap();
        }
        let session = Session::new(store, Member::frontend("e", ""));
        session.layout.send_replace(Some(Layout { cells: 2, ..Layout::default() }));
        let mut directory = Directory::open(session).await;
        directory.poll().await;
        assert_eq!(directory.rank(), Some(0));
    }
}
