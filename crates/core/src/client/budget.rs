//! Keeps clients from multiplying the load when every frontend is in trouble, or their own path is.

use std::time::Duration;

use crate::Time;

/// A call goes to no more frontends than this.
pub const MOST_TRIES: usize = 4;
/// In the long run, one call in this many may be sent again.
const PRICE: usize = 10;
/// What can be saved up for moves, besides one for each call that is open. A congested path makes
/// every frontend look silent, and a larger burst would congest it further.
const SAVED_MOVES: usize = 32;
const SAVED_RETRIES: usize = 128;
/// Both are saved in full once neither has been needed for this long, however few calls came meanwhile.
const RESTORED_AFTER: Duration = Duration::from_secs(5);

pub struct Budget {
    moves: usize,
    retries: usize,
    last_spent: Time,
    /// The pings that have left since any frontend spoke, and when the last did.
    unanswered: usize,
    last_ping: Time,
}

impl Budget {
    pub fn new() -> Self {
        Self {
            moves: SAVED_MOVES * PRICE,
            retries: SAVED_RETRIES * PRICE,
            last_spent: Time::ZERO,
            unanswered: 0,
            last_ping: Time::ZERO,
        }
    }

    pub fn earn(&mut self, open_calls: usize, now: Time) {
        if now > self.last_spent + RESTORED_AFTER {
            (self.moves, self.retries) =
                (self.moves.max(SAVED_MOVES * PRICE), SAVED_RETRIES * PRICE);
        }
        self.moves = (self.moves + 1).min((SAVED_MOVES + open_calls) * PRICE);
        self.retries = (self.retries + 1).min(SAVED_RETRIES * PRICE);
    }

    /// When several frontends in a row say nothing, and no other does, it is our own path that has
    /// stalled. More pings, and the moves that follow, would only lengthen its queue.
    fn hears_nobody(&self) -> bool {
        self.unanswered >= MOST_TRIES
    }

    /// While we hear nobody, a ping leaves only now and then.
    pub fn spend_ping(&mut self, usual_timeout: Duration, now: Time) -> bool {
        if self.hears_nobody() && now - self.last_ping < usual_timeout / 4 {
            return false;
        }
        (self.unanswered, self.last_ping) = (self.unanswered + 1, now);
        true
    }

    pub fn heard(&mut self) {
        self.unanswered = 0;
    }

    pub fn can_move(&self) -> bool {
        self.moves >= PRICE
    }

    pub fn spend_move(&mut self, now: Time) {
        self.last_spent = now;
        self.moves = self.moves.saturating_sub(PRICE);
    }

    /// Whether a refusal is rare enough for another frontend to be worth asking. Each one is paid
    /// for, asked again or not, so in lasting overload none is.
    pub fn refusal_is_rare(&mut self, now: Time) -> bool {
        self.last_spent = now;
        self.retries = self.retries.saturating_sub(PRICE);
        self.retries >= 8 * PRICE
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_quiet_client_can_move_and_retry_its_first_call_after_a_fault() {
        let mut budget = Budget::new();
        while budget.refusal_is_rare(Time::ZERO) | budget.can_move() {
            budget.spend_move(Time::ZERO);
        }
        let later = Time::ZERO + Duration::from_secs(10);
        budget.earn(1, later);
        assert!(budget.can_move() && budget.refusal_is_rare(later));
    }
}
