//! A client's decisions: which frontend gets a call, and when another must take over.
//!
//! A frontend owes a call two things: a receipt at once, and the response in good time. When either
//! is overdue the frontend is pinged, and if it lets that go unanswered too, its calls move. One
//! that has a receipt is not run again: the next frontend collects the output from its server.
//! While all is well there are no pings at all. Receipts also time each frontend's round trip, and
//! one that is late far more often than the others is given no calls.

mod api;
mod budget;
mod calls;
mod congestion;
mod frontends;
mod in_transit;
mod lateness;
mod round_trip;
mod window;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

pub use api::{Action, CallId, Event, FromClient, FromFrontend, Payload, Reply, Stats, Status};
use budget::{Budget, MOST_TRIES};
use calls::{Call, Calls};
use frontends::{Frontends, Health};
use round_trip::RoundTrip;
use window::Window;

use crate::Time;
use crate::frontend::Refusal;
use crate::protocol::LinkId;

/// Any less, and the scheduler's hiccups would pass for stalls.
const LEAST_PATIENCE: Duration = Duration::from_millis(2);
/// It grows with a share that is above the default.
const MOST_PATIENCE: Duration = Duration::from_millis(250);
/// A response is overdue once this share of the answers would have come.
const ANSWERED_WHEN_DUE: f32 = 0.9;
/// That is within these numbers of patiences, and each answer moves it by up to a step.
const RESPONSE_DUE: (f32, f32) = (5.0, 10.0);
const RESPONSE_DUE_STEP: f32 = 0.1;
/// Patiences that must then be left: for one ping, and for a collector that is frozen too.
const KEPT_FOR_COLLECTING: u32 = 5;
/// A tick that comes this late shows that we were paused, so a silence may be of our own making.
const LATE_TICK: Duration = Duration::from_millis(2);
/// While our own path seems stalled, a silence is borne for this many patiences. A copy would wait there too.
const OWN_STALL: u32 = 4;
/// How long before its deadline a call is given up, so that the caller hears of it in time.
const MARGIN: Duration = Duration::from_millis(1);
/// A stuck connection is kept while a call on it has this long to go.
const WORTH_WAITING: Duration = Duration::from_secs(1);
/// Stands in for the frontends' usual timeout until one of them has spoken.
const GUESSED_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// The share of a call's time for which a frontend may leave a ping unanswered. With `None`,
    /// a frontend is left only when its connection ends or a call on it runs out of time.
    pub patience: Option<f32>,
    pub seed: u64,
}

impl Config {
    pub const DEFAULT_PATIENCE: f32 = 1.0 / 15.0;
}

/// One client. Call [`handle`](Self::handle), drain [`poll_action`](Self::poll_action), and sleep
/// until the next event or [`next_tick`](Self::next_tick).
pub struct Client<C: Payload> {
    patience: Option<f32>,
    usual_timeout: Duration,
    /// In patiences.
    response_due: f32,
    frontends: Frontends,
    calls: Calls<C>,
    budget: Budget,
    window: Window,
    stats: Stats,
    actions: VecDeque<Action<C>>,
}

/// The moments that matter in a call's life.
#[derive(Clone, Copy)]
struct Schedule {
    timeout: Duration,
    /// On a quick path.
    patience: Duration,
    response_due: Time,
    /// When it is refused, whatever its frontend is doing.
    expires: Time,
}

/// Whatever has misled an estimate of the round trip, it cannot cost a call much of its time.
impl Schedule {
    fn receipt_wait(&self, round_trip: RoundTrip) -> Duration {
        let bound = round_trip.bound().max(round_trip.least() * 5 / 4);
        (self.patience / 2).max(bound.min(self.timeout / 6))
    }

    fn ping_wait(&self, round_trip: RoundTrip) -> Duration {
        self.patience.max(self.receipt_wait(round_trip))
    }

    /// What is kept from the frontend's time. It takes the quickest way there for no time at all.
    fn way_back(&self, round_trip: RoundTrip) -> Duration {
        round_trip.mean().min(self.timeout / 8) * 3 / 5
    }
}

fn patience_for(timeout: Duration, share: f32) -> Duration {
    let most = MOST_PATIENCE.mul_f32((share / Config::DEFAULT_PATIENCE).max(1.0));
    timeout.mul_f32(share).clamp(LEAST_PATIENCE, most)
}

impl<C: Payload> Client<C> {
    pub fn new(config: Config) -> Self {
        Self {
            patience: config.patience,
            usual_timeout: GUESSED_TIMEOUT,
            response_due: RESPONSE_DUE.1,
            frontends: Frontends::new(config.seed),
            calls: Calls::new(),
            budget: Budget::new(),
            window: Window::default(),
            stats: Stats::default(),
            actions: VecDeque::new(),
        }
    }

    /// Applies one event. `now` must never go backwards.
    pub fn handle(&mut self, event: Event<C>, now: Time) {
        match event {
            Event::Call { id, caller, request, arrived, timeout } => {
                self.stats.calls += 1;
                let in_transit = || self.frontends.calls_in_transit(now);
                if self.window.sheds(timeout.unwrap_or(self.usual_timeout), in_transit, now) {
                    let outcome = Err(Refusal::Overloaded);
                    return self.actions.push_back(Action::Respond { caller, outcome });
                }
                self.calls.add(id, Call::new(caller, request, arrived, timeout));
                self.budget.earn(self.calls.len(), now);
                self.move_on(id, now);
                if self.frontends.upkeep_is_due(now) {
                    self.upkeep(now);
                }
            }
            Event::HungUp(id) => _ = self.withdraw(id, now),
            Event::Message { link, message } => self.hear(link, message, now),
            Event::Receiving { link, id, ends_at } => {
                if let Some(frontend) = self.frontends.get_mut(link) {
                    (frontend.receiving, frontend.received_at) = (Some((id, ends_at)), now);
                }
            }
            Event::LinkDown(link) => self.link_down(link, now),
            Event::Frontends(addresses) => {
                self.frontends.list(addresses);
                self.upkeep(now);
            }
            Event::Tick => self.tick(now),
        }
    }

    pub fn poll_action(&mut self) -> Option<Action<C>> {
        self.actions.pop_front()
    }

    /// When to deliver [`Event::Tick`]. The time may already have passed.
    pub fn next_tick(&self) -> Option<Time> {
        let check = self.calls.next_check().map(|(at, _)| at);
        check.into_iter().chain(self.frontends.next_upkeep()).min()
    }

    /// Whether every call has had its outcome.
    pub fn is_idle(&self) -> bool {
        self.calls.is_empty() && self.actions.is_empty()
    }

    pub fn status(&self, now: Time) -> Status {
        let healths = || self.frontends.healths(now);
        Status {
            ready: healths().filter(|&health| health <= Health::Resting).count(),
            is_connecting: healths().any(|health| health == Health::Connecting),
            stats: self.stats,
        }
    }

    /// The listed frontends that are silent, or have no connection yet.
    pub fn out_of_reach(&self) -> impl Iterator<Item = &Arc<str>> {
        self.frontends.out_of_reach()
    }

    fn hear(&mut self, link: LinkId, message: FromFrontend<C>, now: Time) {
        let Some(frontend) = self.frontends.get_mut(link) else { return };
        frontend.last_heard = now;
        self.budget.heard();
        let word = match message {
            FromFrontend::Alive { .. } | FromFrontend::Decoding { .. } => None,
            FromFrontend::Receipt { id, held, .. } => Some((id, held)),
            FromFrontend::Response { id, .. } | FromFrontend::Unknown { id, .. } => {
                Some((id, Duration::ZERO))
            }
        };
        if let Some((id, held)) = word
            && let Some((took, timeout)) = frontend.in_transit.arrive(id, held, now)
        {
            frontend.round_trip.takes_at_best(took, now);
            let queued = took - frontend.round_trip.least().min(timeout);
            self.window.note_trip(id, queued, timeout, now);
        }
        let stall = self.usual_timeout / 4;
        match message {
            FromFrontend::Alive { ready, usual_timeout, point, is_remote } => {
                if let Some(took) = frontend.is_alive(ready, now) {
                    frontend.replied(took, stall, now);
                }
                (frontend.point, frontend.is_remote) = (point, is_remote);
                self.usual_timeout = usual_timeout.unwrap_or(self.usual_timeout);
            }
            FromFrontend::Decoding { waiting } => frontend.decoding = (waiting, now),
            FromFrontend::Receipt { id, receipt, timeout, held, server } => {
                let call = self.calls.get_mut(id).filter(|call| call.open.last() == Some(&link));
                let Some(call) = call else { return };
                call.receipt = Some((receipt, server));
                call.timeout.get_or_insert(timeout);
                if !std::mem::replace(&mut call.acknowledged, true) {
                    let took = (now - call.sent_at).saturating_sub(held);
                    frontend.replied(took, stall, now);
                    if call.tried.len() == 1 {
                        call.preparation = (call.sent_at - call.arrived) + held;
                    }
                }
                self.check(id, now, now);
            }
            FromFrontend::Response { id, response, refusal } => {
                let is_awaited = self.calls.get_mut(id).is_some_and(|it| it.open.contains(&link));
                if is_awaited && refusal.is_none() {
                    frontend.answered();
                }
                let Some((call, reply)) = self.take_reply(link, id, response) else { return };
                let Some(refusal) = refusal else {
                    self.time_answer(id, now);
                    return self.finish(id, Ok(reply), now);
                };
                call.refusal = Some(reply);
                self.frontends.refused(link, now);
                self.refused(id, refusal, now);
            }
            // It may be cut off from the store. Asking the others costs no inference.
            FromFrontend::Unknown { id, response } => {
                let Some((call, reply)) = self.take_reply(link, id, response) else { return };
                if !call.open.is_empty() {
                    return;
                }
                // One that refused the call knew its model.
                if let Some(refusal) = call.refusal.take() {
                    self.finish(id, Ok(refusal), now);
                } else if !self.send(id, Health::Resting, now) {
                    self.finish(id, Ok(reply), now);
                }
            }
        }
    }

    /// The sooner a silence shows, the more time there is to collect the output or to run it again.
    fn time_answer(&mut self, id: CallId, now: Time) {
        let was_overdue = now > self.schedule(id).response_due;
        let step = RESPONSE_DUE_STEP * (f32::from(was_overdue) - (1.0 - ANSWERED_WHEN_DUE));
        self.response_due = (self.response_due + step).clamp(RESPONSE_DUE.0, RESPONSE_DUE.1);
    }

    /// `None` unless the call was waiting for it.
    fn take_reply(
        &mut self,
        link: LinkId,
        id: CallId,
        response: C::Response,
    ) -> Option<(&mut Call<C>, Reply<C>)> {
        let (frontend, call) = (self.frontends.get_mut(link)?, self.calls.get_mut(id)?);
        call.open.remove(call.open.iter().position(|&open| open == link)?);
        frontend.open_calls -= 1;
        Some((call, Reply { frontend: frontend.address.clone(), response }))
    }

    /// One other frontend may have room, or the model. It cannot have more time.
    fn refused(&mut self, id: CallId, refusal: Refusal, now: Time) {
        let (is_rare, timeout) = (self.budget.refusal_is_rare(now), self.schedule(id).timeout);
        let call = self.calls.get_mut(id).expect("it is open");
        if !call.open.is_empty() {
            return;
        }
        // A busy frontend gives up early, as `overloaded`, even on an input that has hung its servers.
        // If its servers were lost under it, it may have crashed them, and would crash the rest.
        let was_sent = call.receipt.is_some();
        let is_final = match refusal {
            Refusal::Overloaded => was_sent && now - call.arrived > timeout / 2,
            Refusal::Unavailable => was_sent,
            _ => true,
        };
        let is_worth_it = call.tried.len() == 1 && is_rare && !is_final && !self.window.is_full();
        if !(is_worth_it && self.send(id, Health::Resting, now)) {
            self.finish(id, Err(refusal), now);
        }
    }

    fn link_down(&mut self, link: LinkId, now: Time) {
        self.frontends.link_down(link, now, &mut self.actions);
        for id in self.calls.open_on(link) {
            let open = &mut self.calls.get_mut(id).expect("just listed").open;
            let was_counted_on = open.last() == Some(&link);
            open.retain(|open| *open != link);
            if was_counted_on {
                self.move_on(id, now);
            }
        }
    }

    fn tick(&mut self, now: Time) {
        while let Some((due, id)) = self.calls.next_check().filter(|&(due, _)| due <= now) {
            self.check(id, due, now);
        }
        if self.frontends.next_upkeep().is_some_and(|due| due <= now) {
            self.upkeep(now);
        }
    }

    fn upkeep(&mut self, now: Time) {
        if let Some(share) = self.patience {
            let tolerance = patience_for(self.usual_timeout, share);
            self.frontends.find_laggards(tolerance, now, &mut self.actions);
        }
        for link in self.frontends.upkeep(now, &mut self.actions) {
            // It may be all that a call with a long deadline has.
            let mut calls = self.calls.open_on(link).into_iter();
            if calls.all(|id| self.schedule(id).expires <= now + WORTH_WAITING) {
                self.actions.push_back(Action::Disconnect(link));
                self.link_down(link, now);
            } else {
                self.frontends.replace(link, now, &mut self.actions);
            }
        }
    }

    /// Looks at a call and its frontend, as was `due`. It ends the call, or sets its next check.
    fn check(&mut self, id: CallId, due: Time, now: Time) {
        let schedule @ Schedule { response_due, expires, .. } = self.schedule(id);
        let call = self.calls.get_mut(id).expect("only open calls are checked");
        let link = *call.open.last().expect("a call with no frontend has ended");
        let frontend = self.frontends.get_mut(link).expect("it has an open call");
        let patience = schedule.ping_wait(frontend.round_trip);
        if now >= expires {
            // Without pings, this is the only sign: it should have refused the call by now.
            let is_silent = self.patience.is_none() && frontend.last_heard <= response_due;
            if is_silent && frontend.pinged_at.is_none() {
                self.actions.push_back(frontend.ping(now));
                frontend.fall_silent();
            }
            // On a full network a long call is abandoned on its way, so no reply will show its trip.
            if !call.acknowledged && now - frontend.last_heard < schedule.timeout / 4 {
                self.window.note_trip(id, now - call.sent_at, schedule.timeout, now);
            }
            return self.finish(id, Err(Refusal::Deadline), now);
        }
        if frontend.health(now) == Health::Silent {
            // A hastier call may have found that out.
            if let Some(at) = frontend.pinged_at.map(|it| it + patience).filter(|&it| now < it)
                && self.patience.is_some()
            {
                return self.calls.check_at(id, at.min(expires));
            }
            // Another frontend would only send the same bytes again, and slow these down.
            let is_near = |(first, ends_at)| {
                ends_at < if first == id { expires } else { now + (expires - now) / 2 }
            };
            let stalls_at = frontend.received_at + patience;
            if now < stalls_at && frontend.receiving.is_some_and(is_near) {
                return self.calls.check_at(id, stalls_at.min(expires));
            }
            return self.move_on(id, now);
        }
        let news_due = response_due.max(frontend.last_heard + patience);
        let next = match frontend.pinged_at {
            _ if call.acknowledged && now < news_due => news_due,
            // Its silence would show too late to collect the output elsewhere.
            None if call.acknowledged
                && now + patience + 2 * frontend.round_trip.mean() > expires =>
            {
                expires
            }
            // A full network makes everything overdue, and pings would only fill it further.
            None if self.window.is_full() && now < frontend.last_heard + schedule.timeout => {
                now + patience
            }
            None if self.budget.spend_ping(self.usual_timeout, now) => {
                self.stats.pings += 1;
                self.actions.push_back(frontend.ping(now));
                now + patience
            }
            None => now + patience,
            Some(pinged_at) if now < pinged_at + patience => pinged_at + patience,
            Some(_) if now - due >= LATE_TICK => now + LEAST_PATIENCE / 2,
            Some(at) => {
                if now < at + patience * OWN_STALL && self.frontends.is_our_path_stalled() {
                    return self.calls.check_at(id, expires.min(now + LEAST_PATIENCE / 2));
                }
                let frontend = self.frontends.get_mut(link).expect("it has an open call");
                self.stats.silences += u64::from(frontend.fall_silent());
                // One of them may find another frontend silent, and so end some of the rest.
                for id in self.calls.open_on(link) {
                    if self.calls.get_mut(id).is_some() {
                        self.check(id, now, now);
                    }
                }
                return;
            }
        };
        self.calls.check_at(id, next.min(expires));
    }

    /// Finds a frontend for a call that has none to count on. Silent ones may still answer first.
    fn move_on(&mut self, id: CallId, now: Time) {
        let Schedule { patience, expires, .. } = self.schedule(id);
        let call = self.calls.get_mut(id).expect("it is open");
        let has_none = call.open.is_empty();
        let has_hope = call.refusal.is_none() && now < expires;
        let worst = if has_none { Health::Silent } else { Health::Resting };
        // Taking over from a frontend that has gone adds no load.
        if has_hope && (has_none || self.budget.can_move()) && self.send(id, worst, now) {
            if !has_none {
                self.budget.spend_move(now);
            }
            return;
        }
        if now >= expires {
            self.finish(id, Err(Refusal::Deadline), now);
        } else if has_none {
            self.finish(id, Err(Refusal::Unavailable), now);
        } else {
            self.calls.check_at(id, expires.min(now + patience));
        }
    }

    /// Returns whether there was a frontend for it.
    fn send(&mut self, id: CallId, worst: Health, now: Time) -> bool {
        let schedule @ Schedule { expires, .. } = self.schedule(id);
        let call = self.calls.get_mut(id).expect("it is open");
        let (receipt, server) = call.receipt.clone().unzip();
        let Some(frontend) = self.frontends.choose(&call.tried, worst, server, now) else {
            return false;
        };
        if !call.tried.is_empty() {
            if call.tried.len() >= MOST_TRIES {
                return false;
            }
            let Stats { collected, resent, .. } = &mut self.stats;
            *if call.receipt.is_some() { collected } else { resent } += 1;
        }
        self.stats.cross_zone += u64::from(frontend.is_remote);
        frontend.open_calls += 1;
        frontend.in_transit.add(id, schedule.timeout, now);
        call.tried.push(frontend.link);
        call.open.push(frontend.link);
        (call.acknowledged, call.sent_at) = (false, now);
        let request = call.request.clone();
        let arrived = call.arrived - schedule.way_back(frontend.round_trip);
        let message = FromClient::Call { id, request, receipt, arrived, sent_at: now };
        self.actions.push_back(Action::Send { link: frontend.link, message });
        let receipt_due = now + schedule.receipt_wait(frontend.round_trip);
        self.calls.check_at(id, receipt_due.min(expires));
        true
    }

    fn schedule(&mut self, id: CallId) -> Schedule {
        let call = self.calls.get_mut(id).expect("it is open");
        let timeout = call.timeout.unwrap_or(self.usual_timeout);
        let expires = call.arrived + timeout - MARGIN.min(timeout / 8);
        let (patience, response_due) = match self.patience {
            None => (2 * timeout, timeout / 2),
            Some(share) => {
                let patience = patience_for(timeout, share);
                let kept = patience * KEPT_FOR_COLLECTING + call.preparation;
                (patience, timeout.saturating_sub(kept).min(patience.mul_f32(self.response_due)))
            }
        };
        Schedule { timeout, patience, response_due: call.arrived + response_due, expires }
    }

    /// The only way for a call to leave the table. A frontend that wakes finds the cancellation
    /// right behind the call, unless that has expired anyway.
    fn withdraw(&mut self, id: CallId, now: Time) -> Option<Call<C>> {
        let call = self.calls.remove(id)?;
        let has_expired = now + MARGIN >= call.arrived + call.timeout.unwrap_or(self.usual_timeout);
        for &link in &call.open {
            self.frontends.get_mut(link).expect("it has an open call").open_calls -= 1;
            if !has_expired {
                self.actions.push_back(Action::Send { link, message: FromClient::Cancel(id) });
            }
        }
        Some(call)
    }

    fn finish(&mut self, id: CallId, outcome: Result<Reply<C>, Refusal>, now: Time) {
        let Some(call) = self.withdraw(id, now) else { return };
        // If we were paused ourselves, an answer may be waiting that is no longer wanted.
        let is_late = now > call.arrived + call.timeout.unwrap_or(self.usual_timeout);
        let outcome = if is_late { Err(Refusal::Deadline) } else { outcome };
        self.window.note_outcome(outcome.is_ok(), now);
        let outcome = outcome.or_else(|ours| call.refusal.ok_or(ours));
        self.actions.push_back(Action::Respond { caller: call.caller, outcome });
    }
}
