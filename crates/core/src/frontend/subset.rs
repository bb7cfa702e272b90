//! Keeps links open to the nearest servers on the ring: as many as this frontend's load needs.

use std::sync::Arc;
use std::time::Duration;

use super::link::{Link, State};
use super::{Action, Disconnect, Frontend, LinkId, Ring, ServerInfo};
use crate::{Code, Time};

/// Enough for a group to find different racks, and a free lane on each.
const SMALLEST: usize = 16;
/// A frontend's own jobs should fill no more than this share of its servers' lanes.
const OWN_SHARE: f32 = 0.4;
/// What is left of a past peak in load after each round of upkeep.
const PEAK_DECAY: f32 = 0.995;
/// With more of its servers out than this, the trouble is more likely at the frontend's end.
const MOST_STAND_INS: usize = 64;

const UPKEEP_EVERY: Duration = Duration::from_millis(100);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
const FIRST_RETRY: Duration = Duration::from_millis(50);
const SLOWEST_RETRY: Duration = Duration::from_millis(800);
/// A link is reopened when a job is this far past its deadline. After a partition heals, that is
/// quicker than waiting for TCP's backed-off retransmission.
const STUCK_AFTER: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Subset {
    pub links: Vec<Link>,
    pub ring: Arc<Ring>,
    /// The names of the racks that links have used; a rack's number is its place here.
    racks: Vec<Arc<str>>,
    peak_flights: f32,
    last_link: u64,
    next_upkeep: Time,
}

impl Subset {
    pub fn position(&self, id: LinkId) -> Option<usize> {
        self.links.iter().position(|link| link.id == id)
    }

    /// An idle frontend whose links are all up never wakes.
    pub fn next_upkeep(&self) -> Option<Time> {
        let settled =
            |link: &Link| link.wanted && link.state == State::Up && link.flights.is_empty();
        (!self.links.iter().all(settled)).then_some(self.next_upkeep)
    }

    pub fn upkeep_is_due(&self, now: Time) -> bool {
        now >= self.next_upkeep
    }

    fn size_needed(&mut self) -> usize {
        let flights: usize = self.links.iter().map(|link| link.flights.len()).sum();
        self.peak_flights = (self.peak_flights * PEAK_DECAY).max(flights as f32);
        let lanes = self.links.iter().map(|link| link.lanes).max().unwrap_or(1);
        let for_load = (self.peak_flights / OWN_SHARE / f32::from(lanes)) as usize;
        for_load.max(SMALLEST).max(self.ring.covering_size())
    }

    /// Marks the nearest servers as wanted, passing over those that are out.
    fn choose_servers(&mut self, frontend: &str, now: Time) {
        let (ring, mut needed) = (self.ring.clone(), self.size_needed());
        self.links.iter_mut().for_each(|link| link.wanted = false);
        for server in ring.nearest(frontend).take(needed + MOST_STAND_INS) {
            let link = self.link_to(server, now);
            link.wanted = true;
            needed -= usize::from(!link.is_out());
            if needed == 0 {
                break;
            }
        }
    }

    fn link_to(&mut self, server: &ServerInfo, now: Time) -> &mut Link {
        let known = self.links.iter().position(|link| link.server == *server);
        let index = known.unwrap_or_else(|| {
            let rack =
                self.racks.iter().position(|rack| *rack == server.rack).unwrap_or_else(|| {
                    self.racks.push(server.rack.clone());
                    self.racks.len() - 1
                });
            let id = self.new_link_id();
            self.links.push(Link::new(id, server.clone(), rack as u32, now));
            self.links.len() - 1
        });
        &mut self.links[index]
    }

    fn new_link_id(&mut self) -> LinkId {
        self.last_link += 1;
        LinkId(self.last_link)
    }
}

impl<C: Code, T> Frontend<C, T> {
    /// Follows the ring and the load, and opens, retries and closes links to match.
    pub(super) fn upkeep(&mut self, now: Time) {
        self.subset.next_upkeep = now + UPKEEP_EVERY;
        self.subset.choose_servers(&self.config.name, now);
        for index in 0..self.subset.links.len() {
            let link = &mut self.subset.links[index];
            match link.state {
                State::Down { retry_at } if link.wanted && now >= retry_at => {
                    link.state = State::Connecting { give_up_at: now + CONNECT_TIMEOUT };
                    let address = link.server.address.clone();
                    self.actions.push_back(Action::Connect { link: link.id, address });
                }
                State::Connecting { give_up_at } if now >= give_up_at => {
                    self.cut_off(index, Disconnect::NoGreeting, now)
                }
                State::Up if link.flights.iter().any(|job| now >= job.expires + STUCK_AFTER) => {
                    self.cut_off(index, Disconnect::Stuck, now);
                }
                _ => {}
            }
        }
        self.close_unwanted_links();
        self.versions.forget_unused();
        self.budget.review(&self.subset.links, now);
    }

    /// Old links stay until their replacements have connected, so a new ring costs no query.
    fn close_unwanted_links(&mut self) {
        let opening = |link: &Link| link.wanted && link.state != State::Up && !link.is_out();
        if self.subset.links.iter().any(opening) {
            return;
        }
        for link in self.subset.links.extract_if(.., |link| !link.wanted && link.flights.is_empty())
        {
            if !matches!(link.state, State::Down { .. }) {
                self.actions.push_back(Action::Disconnect(link.id, Disconnect::Unneeded));
            }
        }
    }

    /// Closes a link that is stuck or talks nonsense.
    pub(super) fn cut_off(&mut self, index: usize, why: Disconnect, now: Time) {
        self.actions.push_back(Action::Disconnect(self.subset.links[index].id, why));
        self.link_down(index, now);
    }

    pub(super) fn link_down(&mut self, index: usize, now: Time) {
        let fresh_id = self.subset.new_link_id();
        let link = &mut self.subset.links[index];
        let wait = (FIRST_RETRY * (1 << link.failures.min(8))).min(SLOWEST_RETRY);
        link.id = fresh_id;
        link.state = State::Down { retry_at: now + wait };
        link.failures = link.failures.saturating_add(1);
        for flight in std::mem::take(&mut link.flights) {
            self.job_in_trouble(flight.job, now);
        }
    }
}
