//! Collects the outputs of queries that another frontend sent to their servers before it fell silent.
//!
//! Those servers are seldom in our own subset, so this part has [`links`] of its own. A query that
//! none of them has is handed back, to be admitted like any other.

mod links;

use std::collections::VecDeque;
use std::time::Duration;

use links::Links;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::{Action, Answer, Cause, Disconnect, LinkId, Miss, Query, Refusal, Ring};
use crate::point::stable_hash;
use crate::protocol::{Tag, ToServer, Update};
use crate::{Code, Digest, Point, Role, Time};

/// Enough to dial a server. Time that is shorter than this is of no use for running the query anew.
const LEAST_PATIENCE: Duration = Duration::from_millis(15);
const MOST_PATIENCE: Duration = Duration::from_millis(500);

/// What lets one frontend finish a query that another began.
#[derive(Clone, Debug)]
pub struct Claim {
    /// Its jobs' outputs are kept under this.
    pub tag: Tag,
    /// Where it is said to run already. That is the client's word, and is only a place to look.
    pub servers: SmallVec<[ServerId; 2]>,
}

/// Stands for a server's address in a receipt, so that a client can neither learn one nor name one
/// outside the fleet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ServerId(pub u64);

impl ServerId {
    pub fn of(address: &str) -> Self {
        Self(stable_hash(address))
    }

    pub fn point(self) -> Point {
        Point::scatter(self.0)
    }
}

struct Wanted<C: Code, T> {
    query: Query<C, T>,
    /// The servers that may have it, and whether each has spoken since it was last asked.
    asked: SmallVec<[(LinkId, bool); 2]>,
    patience: Duration,
    ask_again_at: Time,
    expires: Time,
}

type Actions<C, T> = VecDeque<Action<C, T>>;

pub struct Collection<C: Code, T> {
    links: Links,
    wanted: FxHashMap<Tag, Wanted<C, T>>,
    to_run: VecDeque<Query<C, T>>,
    collected: u64,
}

impl<C: Code, T> Collection<C, T> {
    pub fn new(frontend: &str) -> Self {
        Self {
            links: Links::new(Point::of_frontend(frontend)),
            wanted: FxHashMap::default(),
            to_run: VecDeque::new(),
            collected: 0,
        }
    }

    pub fn follow(&mut self, ring: &Ring) {
        self.links.follow(ring);
    }

    pub fn owns(&self, link: LinkId) -> bool {
        Links::owns(link)
    }

    /// Takes a query that may run somewhere already, and hands any other straight back.
    pub fn begin(&mut self, query: Query<C, T>, expires: Time, now: Time, out: &mut Actions<C, T>) {
        if query.claim.is_some() {
            self.links.stand_by(now, out);
        }
        let claim = query.claim.as_ref().filter(|claim| !self.wanted.contains_key(&claim.tag));
        let Some(&Claim { tag, ref servers }) = claim.filter(|_| now < expires) else {
            return self.to_run.push_back(query);
        };
        let ask = |&server| Some((self.ask(server, tag, expires, out)?, false));
        let asked: SmallVec<_> = servers.iter().filter_map(ask).collect();
        if asked.is_empty() {
            return self.to_run.push_back(query);
        }
        let patience = ((expires - now) / 4).clamp(LEAST_PATIENCE, MOST_PATIENCE);
        let ask_again_at = now + patience;
        self.wanted.insert(tag, Wanted { query, asked, patience, ask_again_at, expires });
    }

    fn ask(
        &mut self,
        server: ServerId,
        tag: Tag,
        expires: Time,
        out: &mut Actions<C, T>,
    ) -> Option<LinkId> {
        let link = self.links.reach(server, expires, out)?;
        if link.greeted {
            out.push_back(Action::Send { link: link.id, message: ToServer::Collect(tag) });
        }
        Some(link.id)
    }

    pub fn hear(
        &mut self,
        id: LinkId,
        update: Update<C::Output>,
        now: Time,
        out: &mut Actions<C, T>,
    ) {
        let Some(link) = self.links.get_mut(id) else { return };
        if let Update::Collected { tag, found } = update {
            return self.take_output(id, tag, found, now, out);
        }
        let was_greeted = std::mem::replace(&mut link.greeted, true);
        for (&tag, wanted) in &mut self.wanted {
            for (_, has_spoken) in wanted.asked.iter_mut().filter(|(asked, _)| *asked == id) {
                *has_spoken = true;
                if !was_greeted {
                    out.push_back(Action::Send { link: id, message: ToServer::Collect(tag) });
                }
            }
        }
    }

    /// An output is checked as if we had asked for it ourselves.
    fn take_output(
        &mut self,
        link: LinkId,
        tag: Tag,
        found: Option<(Digest, C::Output)>,
        now: Time,
        out: &mut Actions<C, T>,
    ) {
        let Some(wanted) = self.wanted.get_mut(&tag) else { return };
        let code = &wanted.query.code;
        let is_sound = |(bundle, output): &(_, _)| {
            *bundle == code.digest() && code.is_plausible(Role::Model, output)
        };
        let Some((_, output)) = found.filter(is_sound) else {
            wanted.asked.retain(|(asked, _)| *asked != link);
            return self.hand_back_lost();
        };
        let Query { client, deadline, .. } = self.wanted.remove(&tag).expect("it is there").query;
        let answer = Answer { output, reconstruction: None };
        let outcome = if now > deadline {
            Err(Miss { refusal: Refusal::Deadline, cause: Cause::OwnPause })
        } else {
            Ok(answer)
        };
        self.collected += u64::from(outcome.is_ok());
        out.push_back(Action::Respond { client, outcome });
    }

    pub fn link_down(&mut self, id: LinkId) {
        self.links.forget(id);
        self.wanted.values_mut().for_each(|wanted| wanted.asked.retain(|(asked, _)| *asked != id));
        self.hand_back_lost();
    }

    pub fn next_tick(&self) -> Option<Time> {
        let queries = self.wanted.values().map(|wanted| wanted.ask_again_at.min(wanted.expires));
        queries.chain(self.links.next_sweep()).min()
    }

    /// A server that still runs the job answers each question with a heartbeat. One that does not
    /// has stalled too, and its link is closed in case the trouble is on the way there.
    pub fn tick(&mut self, now: Time, out: &mut Actions<C, T>) {
        for (_, wanted) in self.wanted.extract_if(|_, wanted| now >= wanted.expires) {
            let outcome = Err(Miss { refusal: Refusal::Deadline, cause: Cause::StalledServer });
            out.push_back(Action::Respond { client: wanted.query.client, outcome });
        }
        let mut done = self.links.sweep(now);
        for (&tag, wanted) in self.wanted.iter_mut().filter(|(_, it)| now >= it.ask_again_at) {
            wanted.ask_again_at = now + wanted.patience;
            for (link, has_spoken) in &mut wanted.asked {
                if std::mem::take(has_spoken) {
                    out.push_back(Action::Send { link: *link, message: ToServer::Collect(tag) });
                } else if !done.contains(link) {
                    done.push(*link);
                }
            }
        }
        for link in done {
            out.push_back(Action::Disconnect(link, Disconnect::Unneeded));
            self.link_down(link);
        }
    }

    fn hand_back_lost(&mut self) {
        let lost = self.wanted.extract_if(|_, wanted| wanted.asked.is_empty());
        self.to_run.extend(lost.map(|(_, wanted)| wanted.query));
    }

    /// A query that nobody else has run for us.
    pub fn poll_to_run(&mut self) -> Option<Query<C, T>> {
        self.to_run.pop_front()
    }

    pub fn is_idle(&self) -> bool {
        self.wanted.is_empty()
    }

    /// How many queries have been answered this way.
    pub fn collected(&self) -> u64 {
        self.collected
    }
}
