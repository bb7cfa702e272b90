//! What frontends are told of this server's load, and when.
//!
//! Every message carries a report. A frontend works out from it how the queue will move, so it needs
//! another only when that picture has become wrong by more than a tolerance.

use std::time::Duration;

use super::Server;
use super::api::{Action, PeerId};
use super::job::{Held, lanes_held};
use super::queue::Queued;
use crate::protocol::{Cores, Load, Opening, Priority, ToFrontend, Update};
use crate::{Digest, PeerClock, Role, Time};

/// The tolerance grows by this for each frontend, since a change may cost a report to each. One
/// takes about a hundredth of this.
const TOLERANCE_EACH: Duration = Duration::from_millis(1);

pub struct Peer {
    pub id: PeerId,
    pub clock: PeerClock,
    /// When it should hear from us again, if we hold a job that asked for heartbeats.
    pub heartbeat: Option<Heartbeat>,
    /// The bundle of its last job.
    pub bundle: Option<Digest>,
    believes: Outlook,
}

impl Peer {
    pub fn new(id: PeerId) -> Self {
        let (clock, believes) = Default::default();
        Self { id, clock, heartbeat: None, bundle: None, believes }
    }
}

/// Waking up costs about as much as the message does, so a heartbeat leaves a little early if we are
/// awake anyway.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Heartbeat {
    pub latest: Time,
    pub earliest: Time,
}

impl Heartbeat {
    pub fn within(silence: Duration, now: Time) -> Self {
        Self { latest: now + silence, earliest: now + silence * 7 / 8 }
    }
}

/// Whose jobs have changed the load since frontends' beliefs were last compared with it.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Changes {
    #[default]
    None,
    /// Only this frontend's, which knows of them anyway.
    By(PeerId),
    ByAnyone,
}

impl Changes {
    pub fn note_change(&mut self, owner: Option<PeerId>) {
        let own = owner.map_or(Self::ByAnyone, Self::By);
        *self = if [Self::None, own].contains(self) { own } else { Self::ByAnyone };
    }
}

/// The part of a report that decides where jobs go.
#[derive(Clone, Copy, Default)]
struct Outlook {
    /// When a query could start, a patient job, and a background job.
    opens: [Time; 3],
    free_lanes: u32,
    /// The usual time of the job that a query would stop.
    would_waste: Duration,
    /// When that job started.
    since: Time,
}

impl Outlook {
    /// What a job could lose by going on this one, where a lane comes free every `gap`.
    fn error(self, truth: Self, gap: Duration, now: Time) -> Duration {
        // However short that job was, its frontend would take it to be growing older for ever.
        if truth.would_waste.is_zero() && !self.would_waste.is_zero() {
            return Duration::MAX;
        }
        let [query, patient, background] =
            [0, 1, 2].map(|at| (self.opens[at] - now).abs_diff(truth.opens[at] - now));
        let query = query + gap * self.free_lanes.abs_diff(truth.free_lanes);
        let age = (now - self.since).abs_diff(now - truth.since).min(truth.would_waste);
        let waste = self.would_waste.abs_diff(truth.would_waste).max(age);
        query.max(patient).max(background).max(waste)
    }
}

impl<I, O: Clone> Server<I, O> {
    /// Any message shows that we are alive, so each one puts off the peer's next heartbeat.
    pub(super) fn tell(&mut self, to: PeerId, update: Update<O>, now: Time) {
        let Some(at) = self.peers.iter().position(|peer| peer.id == to) else { return };
        let queued = self.queue.iter().map(|it| &it.job);
        let held = self.lanes.jobs().chain(queued).chain(self.stopping.iter().map(|it| &it.1));
        let mut ours = held.filter(|job| job.peer == to).peekable();
        let holds_ours = ours.peek().is_some();
        let silence = ours.filter_map(|job| job.silence(now)).min();

        // A slow model's job concerns the frontends of a quick one too.
        let bundles = self.lanes.bundles().chain(self.queue.front().map(|queued| queued.bundle));
        let gap =
            self.peers[at].bundle.and_then(|own| bundles.chain([own]).map(|it| self.gap(it)).max());
        let reports_changes = gap.is_some_and(|it| it > self.tolerance());
        let would_stop = self.would_stop(now).map(|(age, _)| age);
        let (opening, yielding) = self.openings(now);
        let load = Load {
            others: lanes_held(self.rivals().filter(|it| it.peer != to)).min(u16::MAX.into())
                as u16,
            opening: Some(opening),
            yielding,
            cores: self.is_on_cores.then_some(Cores { reports_changes, would_stop }),
            passing: self.passing(now),
            largest: (!opening.wait.is_zero()).then(|| self.largest(now)).flatten(),
            holds_ours,
            has_backend: self.has_backend,
            ..self.lanes.usage(now)
        };
        self.peers[at].believes = self.outlook((opening, yielding), now);
        self.peers[at].heartbeat = silence.map(|silence| Heartbeat::within(silence, now));
        self.outbox.push_back(Action::Send { peer: to, message: ToFrontend { load, update } });
    }

    /// Sends a report to each frontend whose picture of us has become wrong. Elsewhere than on cores
    /// jobs are too many for that to pay.
    pub(super) fn report_changes(&mut self, now: Time) {
        let changes = std::mem::take(&mut self.reports);
        if changes == Changes::None || !self.is_on_cores {
            return;
        }
        let (truth, tolerance) = (self.outlook(self.openings(now), now), self.tolerance());
        for at in 0..self.peers.len() {
            let Peer { id, bundle: Some(bundle), believes, .. } = self.peers[at] else { continue };
            if changes == Changes::By(id) {
                self.peers[at].believes = truth;
            } else if believes.error(truth, self.gap(bundle), now) > tolerance {
                self.tell(id, Update::Heartbeat, now);
            }
        }
    }

    fn tolerance(&self) -> Duration {
        TOLERANCE_EACH * self.peers.iter().filter(|peer| peer.bundle.is_some()).count() as u32
    }

    /// How often a lane comes free, if all are busy with this bundle.
    fn gap(&self, bundle: Digest) -> Duration {
        self.lanes.usual((bundle, Role::Model)) / self.lanes.count() as u32
    }

    /// The jobs that a query cannot displace.
    fn rivals(&self) -> impl Iterator<Item = &Held> {
        let held = self.lanes.jobs().chain(self.queue.iter().map(|queued| &queued.job));
        let claim = self.claim_of(Priority::LIVE);
        held.filter(move |job| !job.priority.yields_to(claim))
    }

    fn would_stop(&self, now: Time) -> Option<(Duration, Duration)> {
        let starting = self.queue.iter().filter(|it| self.may_start(it, now));
        self.lanes.would_stop(starting.map(|it| (&it.job, it.kind())), now)
    }

    /// See [`Load::opening`] and [`Load::yielding`].
    fn openings(&self, now: Time) -> (Opening, Option<[Opening; 2]>) {
        let ahead = |priority| {
            let ahead = self.queue.iter().filter(move |it| !it.job.priority.yields_to(priority));
            ahead.map(Queued::booking)
        };
        let claim = self.claim_of(Priority::LIVE);
        let opening =
            self.lanes.opening((None, self.last_width), ahead(Priority::LIVE), claim, 0, now);
        let yielding = [Priority::PATIENT, Priority::BACKGROUND].map(|it| {
            self.opening_to_yield((None, it), ahead(it), Time::from_nanos(u64::MAX), now)
        });
        (opening, (yielding != [opening; 2]).then_some(yielding))
    }

    fn outlook(&self, (opening, yielding): (Opening, Option<[Opening; 2]>), now: Time) -> Outlook {
        let [patient, background] = yielding.unwrap_or([opening; 2]);
        let (age, would_waste) = self.would_stop(now).unwrap_or_default();
        Outlook {
            opens: [opening, patient, background].map(|it| now + it.wait),
            free_lanes: self.lanes.count().saturating_sub(lanes_held(self.rivals())) as u32,
            would_waste,
            since: now - age,
        }
    }
}
