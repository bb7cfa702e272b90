//! What a frontend remembers of strikes, and what it tells the others.

use super::{MOST_REMEMBERED, MOST_SHARED, NEWS_FOR, Strikes, Suspect};
use crate::Time;

impl Strikes {
    /// Whether a [`review`](Self::review) is still to come, though nothing more should happen.
    pub fn is_settled(&self) -> bool {
        self.review_at.is_none() && self.late.is_empty()
    }

    /// What other frontends should know, as of the last review.
    pub fn to_share(&self) -> &[Suspect] {
        &self.shared
    }

    /// Forgets what no longer matters, and draws up the list to share.
    pub fn review(&mut self, now: Time) {
        let late = self.takers.late(now, MOST_SHARED / 2);
        if late != self.late {
            (self.late, self.review_at) = (late, Some(now));
        }
        if self.review_at.take_if(|at| *at <= now).is_none() {
            return;
        }
        // An outage leaves thousands of records, and no query moves meanwhile. So each is read once,
        // and only the few that are shared are sorted.
        let (blank, mut suspects) = (Suspect::blank, Vec::new());
        let (mut ours, mut due_now) = (Vec::new(), Vec::new());
        self.records.retain(|&input, record| {
            if !record.matters(now) {
                return false;
            } else if !record.own.is_empty() {
                let is_urgent = record.quarantine().is_some();
                let due = record.own.iter().map(|it| if is_urgent { now } else { it.share_at });
                self.review_at = due.clone().filter(|&at| at > now).chain(self.review_at).min();
                ours.push((record.rank(), input));
                if let strikes @ 1.. = due.filter(|&at| at <= now).count() {
                    due_now.push((record.rank(), input, strikes.try_into().unwrap_or(u8::MAX)));
                }
            } else if record.has_left_quarantine
                && record.heard > 0
                && suspects.len() < MOST_SHARED / 2
            {
                suspects.push(blank(input));
            }
            true
        });
        split_off_after(&mut due_now, MOST_SHARED - suspects.len());
        due_now.sort_unstable();
        for (_, input, strikes) in due_now {
            let own = &self.records[&input].own;
            let news_until = own.iter().map(|it| it.given_at + NEWS_FOR).max();
            let news_until = news_until.filter(|&until| until > now);
            self.review_at = news_until.into_iter().chain(self.review_at).min();
            suspects.push(Suspect { strikes, is_news: news_until.is_some(), ..blank(input) });
        }
        suspects.extend(self.late.iter().map(|&(input, late)| Suspect { late, ..blank(input) }));
        for (_, input) in split_off_after(&mut ours, MOST_REMEMBERED) {
            self.records.remove(&input);
        }
        self.shared = suspects;
    }
}

/// Leaves the `count` least, in any order, and returns the rest.
fn split_off_after<T: Ord>(all: &mut Vec<T>, count: usize) -> Vec<T> {
    if all.len() > count {
        all.select_nth_unstable(count);
    }
    all.split_off(count.min(all.len()))
}
