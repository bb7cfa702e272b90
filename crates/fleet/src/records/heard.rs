//! What any server has told a frontend binds it on every link, and outlasts the link that it came by.

use std::collections::BTreeMap;
use std::time::Instant;

use tailcut_core::Digest;

use super::epoch::{Announcement, AnswersId, Terms};

/// By model, the latest terms that a server has announced, and when we first heard them.
#[derive(Default)]
pub struct HeardTerms(BTreeMap<String, (Terms, Instant)>);

impl HeardTerms {
    /// Says whether any of the `server`'s terms are later than `ours` and than all that we had heard.
    pub fn note(&mut self, ours: &Announcement, server: &Announcement, now: Instant) -> bool {
        if ours.is_stranger_to(server) {
            return false;
        }
        let mut is_news = false;
        for (name, terms) in &server.epoch.models {
            let known = [self.0.get(name).map(|it| &it.0), ours.epoch.models.get(name)];
            if known.into_iter().flatten().all(|it| it.number < terms.number) {
                self.0.insert(name.clone(), (terms.clone(), now));
                is_news = true;
            }
        }
        is_news
    }

    /// The store has the last word on whatever we heard before we read it.
    pub fn forget_settled(&mut self, ours: &Announcement) {
        self.0.retain(|name, (theirs, since)| !ours.has_read(name, Some(theirs), *since));
    }

    /// For each of our live bundles, its known answers by the latest terms that name them, and whether a
    /// server has missed those.
    pub fn latest_answers<'a>(
        &'a self,
        ours: &'a Announcement,
    ) -> impl Iterator<Item = (&'a str, (&'a AnswersId, bool))> {
        ours.epoch.models.iter().flat_map(|(name, own)| {
            let is_later =
                |it: &&Terms| it.number > own.number && !ours.confirmed.declined.contains(name);
            let later = self.0.get(name).map(|it| &it.0).filter(is_later);
            own.shares.keys().filter_map(move |digest| {
                let answers = later.and_then(|it| it.answers_of(digest)).or(own.answers_of(digest));
                Some((digest.as_str(), answers?))
            })
        })
    }

    pub fn allow(&self, ours: &Announcement, bundle: Digest) -> bool {
        let digest = bundle.to_string();
        self.0.iter().all(|(name, (theirs, _))| {
            let own = ours.epoch.models.get(name).filter(|it| it.shares.contains_key(&digest));
            ours.confirmed.declined.contains(name)
                || own.is_none_or(|own| theirs.allow(own, &digest))
        })
    }
}
