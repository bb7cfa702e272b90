//! Keeps from the core what a server offers and this frontend [may not use](Announcement::may_use).

use std::collections::HashMap;

use tailcut_core::protocol::{LinkId, Load, ToFrontend, Update};
use tailcut_core::{Digest, Output};
use tailcut_fleet::Announcement;

type Message = ToFrontend<Output>;

#[derive(Default)]
pub struct Offers {
    ours: Announcement,
    links: HashMap<LinkId, Offer>,
}

#[derive(Default)]
struct Offer {
    /// A server of the previous release sends none.
    announcement: Option<Announcement>,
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
                offer.announcement = Announcement::decode(&bytes);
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

    pub fn links(&self) -> impl Iterator<Item = LinkId> {
        self.links.keys().copied()
    }

    pub fn forget(&mut self, link: LinkId) {
        self.links.remove(&link);
    }
}

impl Offer {
    /// Says whether the usable bundles have changed.
    fn review(&mut self, ours: &Announcement) -> bool {
        let mut usable = self.bundles.clone();
        if let Some(theirs) = &self.announcement {
            usable.retain(|&bundle| ours.may_use(theirs, bundle));
        }
        std::mem::replace(&mut self.usable, usable) != self.usable
    }

    fn message(&self) -> Message {
        let update = Update::Serving { lanes: self.lanes, bundles: self.usable.clone() };
        Message { load: self.load, update }
    }
}
