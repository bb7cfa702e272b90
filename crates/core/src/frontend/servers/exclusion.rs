//! Which servers can check each other, and keeping queries from those that others have contradicted.

use rand::Rng;
use rustc_hash::FxHashSet;

use super::fences::{Culprit, Fences};
use super::link::{Health, Link, State};
use super::{Machines, ServerInfo, Servers};
use crate::numerics::Numerics;
use crate::point::ServerId;
use crate::protocol::{LinkId, RecheckId, ToServer};
use crate::{Digest, Time};

/// A server that has given an output.
#[derive(Clone, Copy)]
pub struct Witness {
    pub link: LinkId,
    pub server: ServerId,
    pub numerics: Numerics,
}

impl Servers {
    pub fn fences(&self) -> &Fences {
        &self.ring.fences
    }

    pub fn machines(&self) -> &Machines {
        &self.ring.machines
    }

    /// Replaces those that get no queries, besides the fenced and those that say so themselves.
    /// Returns the bundles for which some server is newly among them.
    pub fn exclude(&mut self, mut excluded: FxHashSet<Culprit>) -> Vec<Digest> {
        for link in &self.links {
            excluded.extend(link.notices.current.iter().map(|it| link.culprit(it.0)));
            let offered = link.offered.iter().map(|&bundle| link.culprit(bundle));
            excluded.extend(offered.filter(|&it| self.is_barred(it)));
        }
        let new = excluded.difference(&self.excluded).map(|it| it.bundle).collect();
        if excluded != self.excluded {
            self.excluded = excluded;
            self.prefer_homes();
        }
        new
    }

    /// Replaces those whose outputs need a second server's word.
    pub fn set_disputed(&mut self, disputed: &[Culprit]) {
        for link in &mut self.links {
            let own = disputed.iter().filter(|it| it.server == link.server_id);
            link.notices.disputed = own.map(|it| it.bundle).collect();
        }
        self.prefer_homes();
    }

    /// A query there takes two jobs, so they get none while as many others serve the bundle.
    pub(super) fn avoid_disputed(&mut self) {
        let bundles = self.links.iter().flat_map(|it| it.notices.disputed.iter().copied());
        for bundle in FxHashSet::from_iter(bundles) {
            let serving = self.links.iter_mut().filter(|it| it.serves(bundle));
            let (disputed, others): (Vec<_>, Vec<_>) =
                serving.partition(|it| it.notices.disputed.contains(&bundle));
            if others.len() >= disputed.len() {
                disputed.into_iter().for_each(|link| link.bundles.retain(|it| *it != bundle));
            }
        }
    }

    pub fn is_excluded(&self, culprit: Culprit) -> bool {
        self.excluded.contains(&culprit) || self.is_barred(culprit)
    }

    fn is_barred(&self, culprit: Culprit) -> bool {
        self.fences().against(culprit).is_some() || self.fences().unlike.contains(&culprit)
    }

    pub fn is_link_excluded(&self, id: LinkId, bundle: Digest) -> bool {
        self.link(id).is_some_and(|link| self.excluded.contains(&link.culprit(bundle)))
    }

    /// Its server says that it was contradicted. That holds from the offer which follows.
    pub fn note_contradicted(&mut self, id: LinkId, bundle: Digest, failed: Option<RecheckId>) {
        if let Some(link) = self.link_mut(id) {
            link.notices.next.retain(|&it| it != (bundle, failed));
            link.notices.next.push((bundle, failed));
        }
    }

    /// Servers do not read fences from the store. This is what they have yet to be told of them.
    pub fn fence_messages<I>(&mut self) -> Vec<(LinkId, ToServer<I>)> {
        let (fences, mut messages) = (&self.ring.fences, Vec::new());
        for link in self.links.iter_mut().filter(|link| link.is_up()) {
            for (_, failed) in &mut link.notices.current {
                let lifted = failed.take_if(|id| fences.lifted.contains(id));
                messages.extend(lifted.map(|id| (link.id, ToServer::Lift(id))));
            }
            let fence = |&bundle| Some((bundle, fences.against(link.culprit(bundle))?));
            let due = Vec::from_iter(link.offered.iter().filter_map(fence));
            let unsent = due.iter().filter(|it| !link.notices.fences_sent.contains(it));
            messages.extend(unsent.map(|&(bundle, id)| (link.id, ToServer::Fence(bundle, id))));
            link.notices.fences_sent = due;
        }
        messages
    }

    /// Keeps links to these servers, though they be none of our subset.
    pub fn seek(&mut self, servers: Vec<ServerId>) {
        self.sought = servers;
    }

    pub(super) fn keep_sought(&mut self, now: Time) {
        for server in self.sought.clone() {
            if let Some(server) = self.find(server).cloned() {
                self.link_to(&server, now).wanted = true;
            }
        }
    }

    pub fn find(&self, server: ServerId) -> Option<&ServerInfo> {
        self.ring.find(server)
    }

    /// If the server is connected: whether it offers the bundle, and whether it is rechecking it.
    pub fn state_of(&self, Culprit { server, bundle }: Culprit) -> Option<(Witness, bool, bool)> {
        let link = self.links.iter().find(|it| it.server_id == server && it.is_up())?;
        let is_rechecking = link.notices.current.contains(&(bundle, None));
        Some((self.witness(link.id)?, link.offered.contains(&bundle), is_rechecking))
    }

    pub fn numerics(&mut self, id: LinkId) -> Option<&mut Numerics> {
        Some(&mut self.link_mut(id)?.numerics)
    }

    pub fn witness(&self, id: LinkId) -> Option<Witness> {
        let link = self.link(id)?;
        Some(Witness { link: id, server: link.server_id, numerics: link.numerics })
    }

    pub fn offering(&self, bundle: Digest) -> Vec<LinkId> {
        let links = self.links.iter().filter(|it| it.is_up() && it.offered.contains(&bundle));
        links.map(|it| it.id).collect()
    }

    /// The servers that serve the bundle, or would if they were not disputed.
    pub fn voters(&self, bundle: Digest) -> impl Iterator<Item = ServerId> {
        self.voting_links(bundle).map(|it| it.server_id)
    }

    pub fn are_on_one_machine(&self, servers: impl Iterator<Item = ServerId>) -> bool {
        let mut machines = servers.map(|it| self.machines().of(it));
        machines.next().is_none_or(|first| machines.all(|it| it == first))
    }

    fn voting_links(&self, bundle: Digest) -> impl Iterator<Item = &Link> {
        let is_avoided = move |it: &Link| {
            it.notices.disputed.contains(&bundle)
                && it.offered.contains(&bundle)
                && !self.excluded.contains(&it.culprit(bundle))
        };
        self.links.iter().filter(move |it| it.is_up() && (it.serves(bundle) || is_avoided(it)))
    }

    /// Draws another server of our zone that has no job at all, and would stop ours for any query. It
    /// is on another machine than the `first`, if it can be.
    pub fn idle_peer(&self, bundle: Digest, first: ServerId, rng: &mut impl Rng) -> Option<LinkId> {
        let is_idle = |it: &&Link| {
            it.is_on_cores()
                && it.flights().is_empty()
                && it.free_lanes() == usize::from(it.lanes)
                && it.would_stop().is_none()
        };
        let is_peer = |it: &&Link| {
            it.server_id != first && it.remote.is_none() && it.health() == Health::Healthy
        };
        let is_neighbour = |it: &Link| self.are_on_one_machine([first, it.server_id].into_iter());
        let peers =
            self.links.iter().filter(|it| it.serves(bundle)).filter(is_peer).filter(is_idle);
        Some(peers.min_by_key(|it| (is_neighbour(it), rng.random::<u32>()))?.id)
    }

    /// Draws one of the [voters](Self::voters) that is not silent, among those whose `turn` is lowest,
    /// and from our zone if it `stays_near`. Its load does not count. But it stops no job if another need
    /// not, and otherwise the youngest, so that long background jobs can end.
    pub fn peer(
        &self,
        bundle: Digest,
        turn: impl Fn(ServerId) -> Option<usize>,
        stays_near: bool,
        rng: &mut impl Rng,
    ) -> Option<LinkId> {
        let peers = self.voting_links(bundle).filter(|it| it.state != State::Silent);
        let best =
            peers.filter_map(|it| Some((it, turn(it.server_id)?))).min_by_key(|&(it, turn)| {
                let is_far = stays_near && it.remote.is_some();
                (it.is_suspect(), turn, is_far, it.loss_if_stopped(), rng.random::<u32>())
            });
        Some(best?.0.id)
    }
}
