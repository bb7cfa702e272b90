//! Keeping queries from the servers that are on [probation](crate::frontend::trust::Probation).

use super::link::Link;
use super::{ServerInfo, Servers};
use crate::frontend::trust::{Culprit, Witness};
use crate::point::ServerId;
use crate::protocol::LinkId;
use crate::{Digest, Time};

impl Servers {
    /// Replaces those that get no queries, and returns the new ones. Nor do the links that are `held`
    /// for a vote. We keep a link to each of the `sought`.
    pub fn shun(
        &mut self,
        shunned: Vec<Culprit>,
        held: Vec<(LinkId, Digest)>,
        sought: Vec<ServerId>,
    ) -> Vec<Culprit> {
        let new = shunned.iter().filter(|it| !self.shunned.contains(it)).copied().collect();
        self.sought = sought;
        if shunned != self.shunned || held != self.held {
            (self.shunned, self.held) = (shunned, held);
            self.prefer_homes();
        }
        new
    }

    /// They may be none of our subset, and the other frontends wait for us to try them.
    pub(super) fn keep_sought(&mut self, now: Time) {
        for server in self.sought.clone() {
            if let Some(server) = self.find(server).cloned() {
                self.link_to(&server, now).wanted = true;
            }
        }
    }

    /// Those that could run the bundle, whether or not they get its queries.
    pub fn offering(&self, bundle: Digest) -> impl Iterator<Item = Witness> {
        let links = self.links.iter().filter(move |it| it.is_up() && it.offered.contains(&bundle));
        links.filter_map(|link| self.witness(link.id))
    }

    /// Notes what its server says of itself. Returns the culprit, if that is news.
    pub fn confesses(&mut self, id: LinkId, bundle: Digest) -> Option<Culprit> {
        let link = self.link_mut(id)?;
        if !link.confessed[1].contains(&bundle) {
            link.confessed[1].push(bundle);
        }
        let is_known = link.is_up() && link.confessed[0].contains(&bundle);
        (!is_known).then_some(Culprit { server: link.server_id, bundle })
    }

    /// Those whose own word keeps them out, however many they are. Else the loss of sound servers
    /// would let wrong ones back.
    pub fn confessors(&self) -> impl Iterator<Item = Culprit> {
        self.links.iter().flat_map(|link| {
            link.confessed[0].iter().map(|&bundle| Culprit { server: link.server_id, bundle })
        })
    }

    /// Whether it offers the bundle and does not say that it was outvoted.
    pub fn is_blameless(&self, id: LinkId, bundle: Digest) -> bool {
        self.link(id)
            .is_some_and(|it| it.offered.contains(&bundle) && !it.confessed[0].contains(&bundle))
    }

    /// The servers that a majority is counted among. One that is out of reach counts too, and so does
    /// one that should offer the bundle and does not.
    fn electorate(&self, bundle: Digest) -> impl Iterator<Item = &Link> {
        let homes = self.ring.homes.iter().find(|it| it.0 == bundle);
        let is_home = move |it: &Link| homes.is_none_or(|homes| homes.1.contains(&it.server.name));
        self.links.iter().filter(move |it| {
            self.is_listed(it.server_id)
                && (!it.is_up() || it.offered.contains(&bundle) || is_home(it))
        })
    }

    /// The fewest that are a majority of them all, outvoted or not.
    pub fn majority(&self, bundle: Digest) -> usize {
        self.electorate(bundle).count() / 2 + 1
    }

    /// Those of them that have a say in its appeal, each with a link if it can be asked.
    pub fn jury(&self, of: Culprit) -> impl Iterator<Item = (ServerId, Option<LinkId>)> {
        let links = self.electorate(of.bundle).filter(move |it| {
            it.server_id != of.server
                && !self.shunned.contains(&Culprit { server: it.server_id, ..of })
        });
        let can_run =
            move |it: &Link| it.is_up() && it.offered.contains(&of.bundle) && !it.is_suspect();
        links.map(move |it| (it.server_id, can_run(it).then_some(it.id)))
    }

    /// Each listed server's link, and how many bundles it is in service for. It shows a change of jury.
    pub fn roll_call(&self) -> impl Iterator<Item = (LinkId, usize)> {
        let links = self.links.iter().filter(|it| self.is_listed(it.server_id));
        links.map(|it| (it.id, if it.is_up() { it.bundles.len() } else { 0 }))
    }

    pub fn open_link(&self, server: ServerId) -> Option<LinkId> {
        Some(self.links.iter().find(|it| it.server_id == server && it.is_up())?.id)
    }

    pub fn is_listed(&self, server: ServerId) -> bool {
        self.listed.contains(&server)
    }

    pub fn is_present(&self, server: ServerId) -> bool {
        self.is_listed(server) && self.open_link(server).is_some()
    }

    /// Whether some server is about to be of use.
    pub fn expects_more(&self) -> bool {
        !self.held.is_empty() || self.links.iter().any(Link::is_opening)
    }

    pub fn is_shunned(&self, id: LinkId, bundle: Digest) -> bool {
        let is_it = |it: &Culprit| self.link(id).is_some_and(|link| link.server_id == it.server);
        self.shunned.iter().any(|it| it.bundle == bundle && is_it(it))
    }

    /// The link on which it could be tried at once.
    pub fn ready_for_trial(&self, Culprit { server, bundle }: Culprit) -> Option<LinkId> {
        let mut links = self.links.iter().filter(|link| link.server_id == server && link.is_up());
        Some(links.find(|link| link.offered.contains(&bundle) && link.flights().is_empty())?.id)
    }

    pub fn find(&self, server: ServerId) -> Option<&ServerInfo> {
        self.ring.find(server)
    }

    pub fn is_linked_to(&self, server: ServerId) -> bool {
        self.links.iter().any(|link| link.server_id == server)
    }

    pub fn tolerates(&mut self, id: LinkId, distance: f32) {
        if let Some(link) = self.link_mut(id) {
            link.tolerance = distance;
        }
    }

    pub fn witness(&self, id: LinkId) -> Option<Witness> {
        let link = self.link(id)?;
        let (server, tolerance) = (link.server_id, link.tolerance);
        Some(Witness { link: id, server, tolerance, ran_our_job: true })
    }
}
