//! Collects the outputs of queries that another frontend sent to their servers before it fell silent.
//!
//! Those servers are seldom in a frontend's own subset, so this has [`links`] of its own. A query
//! that none of them has is handed back, to be admitted like any other.

mod links;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use links::Links;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::Time;
use crate::numerics::Numerics;
use crate::point::{Point, ServerId};
use crate::protocol::{LinkId, Tag, Update};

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

pub enum Action<Q> {
    Connect(LinkId, Arc<str>),
    Disconnect(LinkId),
    Ask(LinkId, Tag),
    /// Nobody else is running it for us.
    HandBack(Q),
    /// Its job was still running when its time ran out.
    Expired(Q),
}

struct Wanted<Q> {
    query: Q,
    /// The servers that may have it, and whether each has spoken since it was last asked.
    asked: SmallVec<[(LinkId, bool); 2]>,
    patience: Duration,
    ask_again_at: Time,
    expires: Time,
}

/// `Q` is a query, which it only holds.
pub struct Collector<Q> {
    links: Links,
    wanted: FxHashMap<Tag, Wanted<Q>>,
    actions: VecDeque<Action<Q>>,
}

impl<Q> Collector<Q> {
    pub fn new(frontend: &str) -> Self {
        let links = Links::new(Point::of_frontend(frontend));
        Self { links, wanted: FxHashMap::default(), actions: VecDeque::new() }
    }

    pub fn follow<'a>(&mut self, servers: impl Iterator<Item = &'a Arc<str>>, frontends: usize) {
        self.links.follow(servers, frontends);
    }

    pub fn owns(&self, link: LinkId) -> bool {
        Links::owns(link)
    }

    pub fn begin(&mut self, query: Q, Claim { tag, servers }: Claim, expires: Time, now: Time) {
        self.links.stand_by(now);
        let is_new = !self.wanted.contains_key(&tag) && now < expires;
        let mut asked = SmallVec::new();
        for server in servers.into_iter().filter(|_| is_new) {
            let Some(link) = self.links.reach(server, expires) else { continue };
            self.actions.extend(link.greeted.then_some(Action::Ask(link.id, tag)));
            asked.push((link.id, false));
        }
        if asked.is_empty() {
            return self.actions.push_back(Action::HandBack(query));
        }
        let patience = ((expires - now) / 4).clamp(LEAST_PATIENCE, MOST_PATIENCE);
        let ask_again_at = now + patience;
        self.wanted.insert(tag, Wanted { query, asked, patience, ask_again_at, expires });
    }

    /// The server has said that it is there.
    pub fn hear(&mut self, id: LinkId) {
        let Some(link) = self.links.get_mut(id) else { return };
        let was_greeted = std::mem::replace(&mut link.greeted, true);
        for (&tag, wanted) in &mut self.wanted {
            for (_, has_spoken) in wanted.asked.iter_mut().filter(|(asked, _)| *asked == id) {
                *has_spoken = true;
                self.actions.extend((!was_greeted).then_some(Action::Ask(id, tag)));
            }
        }
    }

    pub fn declares<O>(&mut self, id: LinkId, update: &Update<O>) {
        if let Some(link) = self.links.get_mut(id) {
            link.numerics.hear(update);
        }
    }

    /// The server at the end of a link, and what it has declared.
    pub fn server(&mut self, id: LinkId) -> Option<(ServerId, Numerics)> {
        self.links.get_mut(id).map(|link| (link.server, link.numerics))
    }

    /// The server has said its last word on this tag. Returns the query, if that answers it.
    pub fn settle(&mut self, link: LinkId, tag: Tag, answers: impl Fn(&Q) -> bool) -> Option<Q> {
        self.links.get_mut(link)?;
        let wanted = self.wanted.get_mut(&tag)?;
        if answers(&wanted.query) {
            return Some(self.wanted.remove(&tag)?.query);
        }
        wanted.asked.retain(|(asked, _)| *asked != link);
        self.hand_back_lost();
        None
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
    pub fn tick(&mut self, now: Time) {
        let expired = self.wanted.extract_if(|_, wanted| now >= wanted.expires);
        self.actions.extend(expired.map(|(_, wanted)| Action::Expired(wanted.query)));
        let mut done = self.links.sweep(now);
        for (&tag, wanted) in self.wanted.iter_mut().filter(|(_, it)| now >= it.ask_again_at) {
            wanted.ask_again_at = now + wanted.patience;
            for (link, has_spoken) in &mut wanted.asked {
                if std::mem::take(has_spoken) {
                    self.actions.push_back(Action::Ask(*link, tag));
                } else if !done.contains(link) {
                    done.push(*link);
                }
            }
        }
        for link in done {
            self.actions.push_back(Action::Disconnect(link));
            self.link_down(link);
        }
    }

    fn hand_back_lost(&mut self) {
        let lost = self.wanted.extract_if(|_, wanted| wanted.asked.is_empty());
        self.actions.extend(lost.map(|(_, wanted)| Action::HandBack(wanted.query)));
    }

    pub fn poll_action(&mut self) -> Option<Action<Q>> {
        let dial = self.links.poll_dial().map(|(link, address)| Action::Connect(link, address));
        dial.or_else(|| self.actions.pop_front())
    }

    /// How many queries it holds.
    pub fn held(&self) -> usize {
        self.wanted.len()
    }

    pub fn is_idle(&self) -> bool {
        self.wanted.is_empty()
    }
}
