//! Whose turn is next at the gate, and how many make a round.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use super::backoff::Backoff;
use crate::triage::{HASTY, LONG_PAUSE};

/// The CPU time that one round of requests should take, and the bounds on their number.
const ROUND: Duration = Duration::from_millis(2);
const TURNS: (f32, f32) = (8.0, 256.0);
/// In overload, a request is stale once it has waited for one part in this many of its time.
const STALE: u32 = 4;
/// While both kinds wait, stale requests get so many of every eight rounds: the second number while
/// the [`Backoff`] to refuse them in time is in vain.
const STALE_ROUNDS: (u32, u32) = (6, 1);
/// A round's time includes work for earlier rounds, so refusals would look dearer than they are.
const FEWEST_REFUSALS: f32 = 32.0;
/// So many may go ahead between two rounds.
const AHEAD: u32 = 16;
/// If they have in so many rounds in a row, it is a flood, and queues like any other until none waits.
const FLOOD_ROUNDS: u32 = 3;
/// With more than this waiting, only a hasty request that has just come may go ahead. A timer for each
/// of the others would slow the refusals.
const FEW: usize = 256;
/// Leave to go on.
#[derive(Clone, Copy, Default)]
pub struct Turn {
    /// How long the request waited, if that was for overload.
    pub(super) passed_over: Duration,
    /// Many others have been waiting too, so a refusal should cost as little as it can.
    pub(crate) is_in_crowd: bool,
}

impl Turn {
    /// Whether to refuse the request, if it has this long in all.
    pub fn is_shed(self, timeout: Duration) -> bool {
        self.passed_over > timeout / STALE
    }
}

/// Whose turn it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Round {
    InOrder,
    Fresh,
    Stale,
}

/// A request's arrival, and a number that tells it from others.
type Key = (Instant, u64);

pub struct Queue<W> {
    pub deadline: Duration,
    pub waiting: BTreeMap<Key, W>,
    waiters_seen: u64,
    /// Since when some have been waiting, and how long the oldest had then.
    behind: Option<(Instant, Duration)>,
    /// How many have had their turn since then.
    served: f32,
    /// While refusals are late.
    backoff: Option<Backoff>,
    pub round: Round,
    rounds: u32,
    /// The turns in a round, for requests that are served and for stale ones, which cost less.
    sizes: [f32; 2],
    taken: f32,
    gone_ahead: u32,
    flooded_rounds: u32,
}

impl<W> Queue<W> {
    pub fn new(deadline: Duration) -> Self {
        Self {
            deadline,
            waiting: BTreeMap::new(),
            waiters_seen: 0,
            behind: None,
            served: 0.0,
            backoff: None,
            round: Round::InOrder,
            rounds: 0,
            sizes: [4.0 * TURNS.0; 2],
            taken: 0.0,
            gone_ahead: 0,
            flooded_rounds: 0,
        }
    }

    fn size(&mut self) -> &mut f32 {
        &mut self.sizes[usize::from(self.round == Round::Stale)]
    }

    fn is_stale(&self, arrived: Instant, now: Instant) -> bool {
        now - arrived > self.deadline / STALE
    }

    /// Gives a turn, if this round has one for such a request.
    pub fn pass(&mut self, arrived: Instant, now: Instant) -> Option<Turn> {
        let is_its_round = match self.round {
            Round::InOrder => true,
            Round::Fresh => !self.is_stale(arrived, now),
            Round::Stale => self.is_stale(arrived, now),
        };
        (is_its_round && self.taken < *self.size()).then(|| {
            self.taken += 1.0;
            self.turn_of(arrived, now)
        })
    }

    fn turn_of(&self, arrived: Instant, now: Instant) -> Turn {
        let passed_over = if self.round == Round::InOrder { Duration::ZERO } else { now - arrived };
        Turn { passed_over, is_in_crowd: self.behind.is_some() }
    }

    pub fn wait(&mut self, arrived: Instant, waiter: W) -> Key {
        self.waiters_seen += 1;
        self.waiting.insert((arrived, self.waiters_seen), waiter);
        (arrived, self.waiters_seen)
    }

    /// How long a request that has `waited` unread waits in all before it tries to go ahead.
    pub fn patience(
        &self,
        waited: Duration,
        timeout: impl FnOnce() -> Option<Duration>,
    ) -> Option<Duration> {
        let is_crowd = self.waiting.len() >= FEW;
        if self.flooded_rounds >= FLOOD_ROUNDS || is_crowd && waited > LONG_PAUSE {
            return None;
        }
        let timeout = timeout().unwrap_or(self.deadline);
        let is_hasty = !timeout.is_zero() && timeout < self.deadline / 2;
        let last_moments = HASTY.min(self.deadline / STALE);
        (is_hasty || !is_crowd).then(|| timeout.saturating_sub(last_moments))
    }

    pub fn go_ahead(&mut self, place: Key, now: Instant) -> Option<Turn> {
        (self.gone_ahead < AHEAD).then(|| self.waiting.remove(&place))??;
        self.gone_ahead += 1;
        Some(self.turn_of(place.0, now))
    }

    /// `grant` returns whether the waiter was still there.
    pub fn start_round(&mut self, now: Instant, mut grant: impl FnMut(W, Turn) -> bool) {
        let [oldest, newest] = [self.waiting.first_key_value(), self.waiting.last_key_value()]
            .map(|end| end.map_or(now, |((arrived, _), _)| *arrived));
        let (since, first_wait) = *self.behind.get_or_insert((now, now - oldest));
        // A burst that is draining will soon be through, however long its last members have waited.
        let is_long = self.waiting.len() as f32
            > self.served * (self.deadline / 2).div_duration_f32(now - since);
        let is_overload = self.round != Round::InOrder
            || now - since > 2 * self.deadline
            || is_long && now - oldest > first_wait + self.deadline / 2;
        let (has_stale, had_stale) = (self.is_stale(oldest, now), self.round == Round::Stale);
        let (backlog, deadline) = (self.waiting.len(), self.deadline);
        self.backoff = (now - oldest > deadline)
            .then(|| self.backoff.unwrap_or_else(|| Backoff::begin(backlog, deadline, now)));
        let is_in_vain =
            self.backoff.as_mut().is_some_and(|it| it.is_in_vain(backlog, deadline, now));
        let share = match is_in_vain {
            true => STALE_ROUNDS.1,
            // A refusal that is about to be late comes before any answer.
            false if now - oldest > deadline * 2 / 3 => 8,
            false => STALE_ROUNDS.0,
        };
        let is_owed = has_stale && self.rounds * share % 8 < share;
        self.round = match is_overload {
            false => Round::InOrder,
            true if is_owed || self.is_stale(newest, now) => Round::Stale,
            true => Round::Fresh,
        };
        // A backlog that is all fresh, as a client with a few hundred connections keeps, stays in order.
        let newest_first = self.round == Round::Fresh && (has_stale || had_stale);
        if self.flooded_rounds < FLOOD_ROUNDS {
            self.flooded_rounds = if self.gone_ahead < AHEAD { 0 } else { self.flooded_rounds + 1 };
        }
        (self.rounds, self.taken, self.gone_ahead) = ((self.rounds + 1) % 8, 0.0, 0);
        loop {
            let mut keys = self.waiting.keys();
            let Some(&key) = (if newest_first { keys.next_back() } else { keys.next() }) else {
                return;
            };
            let Some(turn) = self.pass(key.0, now) else { return };
            if !grant(self.waiting.remove(&key).expect("it was just seen"), turn) {
                self.taken -= 1.0;
            }
        }
    }

    /// Learns how many requests make a round, and returns whether another is needed.
    pub fn end_round(&mut self, took: Duration) -> bool {
        let fewest = if self.round == Round::Stale { FEWEST_REFUSALS } else { TURNS.0 };
        let (taken, size) = (self.taken, self.size());
        if taken >= *size {
            let fitting = taken * ROUND.div_duration_f32(took);
            *size = size.midpoint(fitting).clamp(fewest, TURNS.1);
        }
        self.served += taken;
        if self.waiting.is_empty() {
            (self.behind, self.round, self.taken) = (None, Round::InOrder, 0.0);
            (self.served, self.backoff, self.flooded_rounds) = (0.0, None, 0);
        }
        !self.waiting.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;
    use crate::gate::Gate;

    const DEADLINE: Duration = Duration::from_millis(60);
    const ANSWER: Duration = Duration::from_micros(40);
    /// A refusal at sight, and one of a request that had to be parsed.
    const REFUSAL: Duration = Duration::from_micros(16);
    const PARSED_REFUSAL: Duration = Duration::from_micros(25);

    /// A core that can answer 25,000 requests a second, for clients with 8,000 connections.
    struct Core {
        queue: Queue<Instant>,
        now: Instant,
        refusal: Duration,
        late_refusals: u32,
    }

    impl Core {
        fn new() -> Self {
            Self {
                queue: Queue::new(DEADLINE),
                now: Instant::now(),
                refusal: REFUSAL,
                late_refusals: 0,
            }
        }

        /// Offers `rate` for a second. Returns how many were answered in time, and how many refused.
        fn offer(&mut self, rate: u32, timeout: Duration) -> (u32, u32) {
            let (start, mut sent, mut answered, mut refused) = (self.now, 0, 0, 0);
            while self.now < start + Duration::from_secs(1) {
                while let due = start + Duration::from_secs(1) * sent / rate
                    && due <= self.now
                {
                    sent += 1;
                    if self.queue.waiting.len() < 8000 {
                        self.queue.wait(due, due);
                    }
                }
                let (now, mut took) = (self.now, Duration::from_micros(10));
                self.queue.start_round(now, |arrived, turn| {
                    let is_answered = !turn.is_shed(timeout) && now + took - arrived < timeout;
                    *if is_answered { &mut answered } else { &mut refused } += 1;
                    self.late_refusals += u32::from(now + took - arrived >= timeout);
                    took += if is_answered { ANSWER } else { self.refusal };
                    true
                });
                self.queue.end_round(took);
                self.now += took;
            }
            (answered, refused)
        }
    }

    #[test]
    fn refusals_are_in_time_for_as_long_as_the_core_can_make_them() {
        // The most that each leaves time for is 21,666, 15,000, 8,333 and 16,666.
        for (refusal, rate, least_answered) in [
            (REFUSAL, 30_000, 20_000),
            (REFUSAL, 40_000, 14_000),
            (REFUSAL, 50_000, 7000),
            (PARSED_REFUSAL, 30_000, 15_500),
        ] {
            let mut core = Core { refusal, ..Core::new() };
            for _ in 0..3 {
                let (answered, _) = core.offer(rate, DEADLINE);
                assert!(answered > least_answered, "{answered} of {rate}");
            }
            assert_eq!(core.late_refusals, 0, "at {rate}");
            assert!(core.offer(12_000, DEADLINE).0 > 11_900);
            assert_eq!(core.offer(12_000, DEADLINE).1, 0);
        }
    }

    #[test]
    fn refusals_take_more_than_their_share_if_that_keeps_them_in_time() {
        let mut core = Core::new();
        assert!((0..3).all(|_| core.offer(55_000, DEADLINE).0 > 3000));
        core.offer(12_000, DEADLINE);
        assert_eq!((core.offer(12_000, DEADLINE).1, core.late_refusals), (0, 0));
    }

    #[test]
    fn overload_leaves_most_of_the_best_rate_and_ends_with_the_load() {
        let at_sight = [30_000, 75_000, 125_000].map(|rate| (REFUSAL, rate));
        let parsed = [50_000, 125_000].map(|rate| (PARSED_REFUSAL, rate));
        for (refusal, rate) in at_sight.into_iter().chain(parsed) {
            let mut core = Core { refusal, ..Core::new() };
            core.offer(rate, DEADLINE);
            let (answered, refused) = core.offer(rate, DEADLINE);
            assert!(answered > 20_000, "{answered} of {rate}");
            assert!(refused > 4000, "nobody waits for ever, yet only {refused} were refused");
            assert!(core.offer(12_000, DEADLINE).0 > 11_900);
            assert_eq!(core.offer(12_000, DEADLINE).1, 0);
        }
    }

    #[test]
    fn refusals_are_in_time_again_once_the_core_can_make_them_though_overload_goes_on() {
        let mut core = Core::new();
        for rate in [125_000, 40_000, 40_000, 40_000] {
            core.offer(rate, DEADLINE);
        }
        core.late_refusals = 0;
        assert!(core.offer(40_000, DEADLINE).0 > 14_000);
        assert_eq!(core.late_refusals, 0);
    }

    #[test]
    fn a_burst_that_is_draining_is_answered_and_a_larger_one_is_refused_in_time() {
        for (burst, can_be_answered) in [(800, true), (2000, false)] {
            let mut core = Core::new();
            (0..burst).for_each(|_| _ = core.queue.wait(core.now, core.now));
            assert_eq!(core.offer(20_000, DEADLINE).1 == 0, can_be_answered, "{burst}");
            assert_eq!(core.late_refusals, 0, "{burst}");
        }
    }

    #[tokio::test]
    async fn a_few_whose_time_is_nearly_up_do_not_wait_for_a_round_to_end() {
        let gate = Gate::new(Duration::from_secs(600));
        let turn = |timeout| gate.turn(Instant::now(), move || timeout);
        while turn(None).now_or_never().is_some() {}
        let soon = tokio::time::timeout(Duration::from_secs(30), turn(Some(DEADLINE)));
        assert!(soon.await.is_ok());
        let hasty = (0..100).filter_map(|_| turn(Some(HASTY / 2)).now_or_never());
        assert_eq!(hasty.count() as u32, AHEAD - 1);
    }

    #[test]
    fn a_flood_goes_ahead_no_more_until_none_waits() {
        let Core { mut queue, now, .. } = Core::new();
        let gone_ahead = [60, 60, 60, 60, 0, 0, 0, 0, 60].map(|hasty| {
            queue.start_round(now, |_, _| true);
            queue.end_round(ROUND);
            let places = Vec::from_iter((0..hasty).map(|_| queue.wait(now, now)));
            let may_try = queue.patience(Duration::ZERO, || None).is_some();
            places.iter().filter(|&&it| may_try && queue.go_ahead(it, now).is_some()).count() as u32
        });
        assert_eq!([2, 3, 8].map(|round| gone_ahead[round]), [AHEAD, 0, AHEAD]);
    }

    #[test]
    fn a_request_with_time_to_spare_is_not_shed() {
        assert_eq!(Core::new().offer(50_000, Duration::from_secs(30)).1, 0);
    }

    #[test]
    fn the_backlog_of_a_pause_is_served_in_order() {
        let mut core = Core::new();
        for waited in 0..480 {
            let arrived = core.now + Duration::from_millis(40) * waited / 480;
            core.queue.wait(arrived, arrived);
        }
        core.now += Duration::from_millis(40);
        assert_eq!(core.offer(12_000, DEADLINE).1, 0);
    }
}
