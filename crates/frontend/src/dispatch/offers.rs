//! Keeps from the core what a server offers and this frontend [may not use](Announcement::may_use).

use std::collections::HashMap;
use std::time::Instant;

use tailcut_core::protocol::{LinkId, Load, ToFrontend, Update};
use tailcut_core::{Digest, Output};
use tailcut_fleet::{Announcement, Partners};

type Message = ToFrontend<Output>;

#[derive(Default)]
pub struct Offers {
    ours: Announcement,
    links: HashMap<LinkId, Offer>,
    pub partners: Partners,
}

#[derive(Default)]
struct Offer {
    /// With when we first heard its epoch. A server of the previous release sends none.
    announcement: Option<(Announcement, Instant)>,
    load: Load,
    lanes: u16,
    bundles: Vec<Digest>,
    /// Those that the core knows of.
    usable: Vec<Digest>,
}

impl Offers {
    /// What the core is to hear in place of this message.
    pub fn filter(&mut self, link: LinkId, message: Message) -> Option<Message> {
        match message.update {
            Update::Serving { lanes, bundles } => {
                let offer = self.links.entry(link).or_default();
                (offer.load, offer.lanes, offer.bundles) = (message.load, lanes, bundles);
                offer.review(&self.ours);
                Some(offer.message())
            }
            Update::Epochs(bytes) => {
                let offer = self.links.entry(link).or_default();
                let theirs = Announcement::decode(&bytes)?;
                self.partners.note(theirs.lease());
                let same = offer.announcement.take().filter(|(old, _)| old.has_epoch_of(&theirs));
                offer.announcement = Some((theirs, same.map_or_else(Instant::now, |it| it.1)));
                offer.review(&self.ours).then(|| offer.message())
            }
            _ => Some(message),
        }
    }

    /// Returns the offers that this changes.
    pub fn announce(&mut self, ours: Announcement) -> Vec<(LinkId, Message)> {
        self.ours = ours;
        let offers = self.links.iter_mut();
        offers
            .filter_map(|(link, it)| it.review(&self.ours).then(|| (*link, it.message())))
            .collect()
    }

    /// Servers hear of our lease while we lack it, and as it comes back.
    pub fn links_to_tell(&self, next: &Announcement) -> impl Iterator<Item = LinkId> {
        self.links.keys().copied().filter(|_| !self.ours.has_lease() || !next.has_lease())
    }

    pub fn forget(&mut self, link: LinkId) {
        self.links.remove(&link);
    }
}

impl Offer {
    /// Says whether the usable bundles have changed.
    fn review(&mut self, ours: &Announcement) -> bool {
        let mut usable = self.bundles.clone();
        if let Some((theirs, since)) = &self.announcement {
            usable.retain(|&bundle| ours.may_use(theirs, *since, bundle));
        }
        std::mem::replace(&mut self.usable, usable) != self.usable
    }

    fn message(&self) -> Message {
        let update = Update::Serving { lanes: self.lanes, bundles: self.usable.clone() };
        Message { load: self.load, update }
    }
}
