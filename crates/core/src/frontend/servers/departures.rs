//! Servers that have just stopped serving a bundle, as in a restart (journal 4561).
//!
//! Their links may be gone, since a server that drains leaves the ring.

use std::time::Duration;

use super::link::Link;
use crate::point::ServerId;
use crate::{Digest, Time};

/// After this long a server is not restarting: the fleet has become smaller.
const EXPECTED_BACK_WITHIN: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Departures(Vec<Departure>);

struct Departure {
    server: ServerId,
    bundle: Digest,
    expected_by: Time,
}

impl Departures {
    /// Call it before the link learns that its server now `offers` these bundles.
    pub fn note(&mut self, link: &Link, offers: &[Digest], now: Time) {
        let server = link.server_id;
        let is_back = |it: &Departure| it.server == server && offers.contains(&it.bundle);
        self.0.retain(|it| now < it.expected_by && !is_back(it));
        let expected_by = now + EXPECTED_BACK_WITHIN;
        let lost = link.bundles.iter().filter(|it| link.is_up() && !offers.contains(it));
        self.0.extend(lost.map(|&bundle| Departure { server, bundle, expected_by }));
    }

    pub fn count(&self, bundle: Digest, now: Time) -> usize {
        self.0.iter().filter(|it| it.bundle == bundle && now < it.expected_by).count()
    }
}
