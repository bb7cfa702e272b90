//! Keeps from the core what a server offers and this frontend [may not use](Announcement::may_use).
//!
//! It also keeps out a copy that may have [other scores](Scores) than its version has now.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Instant;

use tailcut_core::frontend::Ring;
use tailcut_core::protocol::{LinkId, Load, ToFrontend, Update};
use tailcut_core::{Digest, Output};
use tailcut_fleet::{Announcement, AnswersId, HeardTerms, Partners};
use tokio::sync::watch;

use super::scores::Scores;

type Message = ToFrontend<Output>;

#[derive(Default)]
pub struct Offers {
    ours: Announcement,
    heard: HeardTerms,
    ring: Arc<Ring>,
    /// Any link's offer may have changed.
    needs_review: bool,
    links: HashMap<LinkId, Offer>,
    scores: Scores,
    pub partners: Partners,
    /// The bundles whose servers all decode files.
    pub with_files: watch::Sender<HashSet<Digest>>,
}

#[derive(Default)]
struct Offer {
    /// With when we first heard its epoch. `None` until the server has sent one.
    announcement: Option<(Announcement, Instant)>,
    load: Load,
    lanes: u16,
    takes_files: bool,
    bundles: Vec<Digest>,
    /// Those that the epochs allow.
    permitted: Vec<Permitted>,
    /// Those that the core knows of.
    usable: Vec<Digest>,
}

#[derive(PartialEq)]
struct Permitted {
    bundle: Digest,
    digest: String,
    /// Servers of release 0.6 do not say.
    reproduced: Option<Vec<AnswersId>>,
}

impl Offers {
    /// What the core is to hear in place of this message.
    pub fn filter(&mut self, link: LinkId, message: Message) -> Option<Message> {
        match message.update {
            Update::Serving { lanes, bundles } => {
                let offer = self.links.entry(link).or_default();
                (offer.load, offer.lanes, offer.bundles) = (message.load, lanes, bundles);
                self.review(link);
                self.review_files();
                Some(self.links[&link].message())
            }
            Update::Class(class) => {
                self.links.entry(link).or_default().takes_files = class.takes_files;
                Some(message)
            }
            Update::Epochs(bytes) => {
                let offer = self.links.entry(link).or_default();
                let theirs = Announcement::decode(&bytes)?;
                self.partners.note(theirs.lease());
                let same = offer.announcement.take().filter(|(old, _)| old.has_epoch_of(&theirs));
                if same.is_none() {
                    self.needs_review |= self.heard.note(&self.ours, &theirs, Instant::now());
                }
                offer.announcement = Some((theirs, same.map_or_else(Instant::now, |it| it.1)));
                self.review(link).then(|| self.links[&link].message())
            }
            _ => Some(message),
        }
    }

    /// Says whether the link's usable bundles have changed.
    fn review(&mut self, link: LinkId) -> bool {
        if self.links.entry(link).or_default().permit(&self.ours, &self.heard, &self.ring) {
            self.needs_review |= self.review_scores();
        }
        self.links.entry(link).or_default().choose(&self.scores)
    }

    /// Says whether that has changed.
    fn review_scores(&mut self) -> bool {
        let copies = self.links.values().flat_map(|it| &it.permitted);
        let copies = copies.filter_map(|it| Some((&*it.digest, it.reproduced.as_deref()?)));
        let scores = self.scores.follow(self.heard.latest_answers(&self.ours), copies);
        std::mem::replace(&mut self.scores, scores) != self.scores
    }

    pub fn follow(&mut self, ring: Arc<Ring>) {
        (self.ring, self.needs_review) = (ring, true);
    }

    pub fn announce(&mut self, ours: Announcement) {
        self.heard.forget_settled(&ours);
        (self.ours, self.needs_review) = (ours, true);
    }

    pub fn is_new_order(&self, next: &Announcement) -> bool {
        !self.ours.has_epoch_of(next)
    }

    /// Our announcement, if time has changed it.
    pub fn corrected(&self) -> Option<Announcement> {
        self.ours.corrected()
    }

    /// The offers that our announcement, or another link's, has changed since the last call.
    pub fn take_changed(&mut self) -> Vec<(LinkId, Message)> {
        if !std::mem::take(&mut self.needs_review) {
            return Vec::new();
        }
        for offer in self.links.values_mut() {
            offer.permit(&self.ours, &self.heard, &self.ring);
        }
        self.review_scores();
        let offers = self.links.iter_mut();
        offers
            .filter_map(|(link, it)| it.choose(&self.scores).then(|| (*link, it.message())))
            .collect()
    }

    /// Whether an answer that left now would lack the lease that it needs, ours or a server's.
    pub fn lacks_lease(&self, bundle: Digest) -> bool {
        let vouches = |offer: &Offer| {
            offer.usable.contains(&bundle)
                && offer.announcement.as_ref().is_none_or(|(it, _)| it.has_lease())
        };
        self.ours.needs_store() && !self.ours.has_lease_now() && !self.links.values().any(vouches)
    }

    /// Servers hear of our lease while we lack it, and as it comes back.
    pub fn links_to_tell(&self, next: &Announcement) -> impl Iterator<Item = LinkId> {
        self.links.keys().copied().filter(|_| !self.ours.has_lease() || !next.has_lease())
    }

    pub fn forget(&mut self, link: LinkId) {
        self.links.remove(&link);
        self.needs_review |= self.review_scores();
        self.review_files();
    }

    pub fn takes_files(&self, link: LinkId) -> bool {
        self.links.get(&link).is_some_and(|it| it.takes_files)
    }

    fn review_files(&self) {
        let offered = |takes_files| -> HashSet<_> {
            let offers = self.links.values().filter(|it| it.takes_files == takes_files);
            offers.flat_map(|it| it.bundles.iter().copied()).collect()
        };
        self.with_files.send_replace(&offered(true) - &offered(false));
    }
}

impl Offer {
    /// Says whether the permitted bundles have changed.
    fn permit(&mut self, ours: &Announcement, heard: &HeardTerms, ring: &Ring) -> bool {
        let mut usable = self.bundles.clone();
        usable.retain(|&bundle| heard.allow(ours, bundle));
        if let Some((theirs, since)) = &self.announcement {
            if theirs.machine.as_ref().is_some_and(|it| ring.has_moved(it)) {
                usable.clear();
            }
            usable.retain(|&bundle| ours.may_use(theirs, *since, bundle));
        }
        let theirs = self.announcement.as_ref().map(|it| &it.0.reproduced);
        let permit = |bundle: Digest| {
            let digest = bundle.to_string();
            let reproduced = theirs.and_then(|it| it.get(&digest).cloned());
            Permitted { bundle, digest, reproduced }
        };
        let permitted = usable.into_iter().map(permit).collect();
        std::mem::replace(&mut self.permitted, permitted) != self.permitted
    }

    /// Says whether the usable bundles have changed.
    fn choose(&mut self, scores: &Scores) -> bool {
        let current = self.permitted.iter().filter(|Permitted { digest, reproduced, .. }| {
            reproduced.as_ref().is_none_or(|it| scores.are_given_by(digest, it))
        });
        let usable = current.map(|it| it.bundle).collect();
        std::mem::replace(&mut self.usable, usable) != self.usable
    }

    fn message(&self) -> Message {
        let update = Update::Serving { lanes: self.lanes, bundles: self.usable.clone() };
        Message { load: self.load, update }
    }
}
