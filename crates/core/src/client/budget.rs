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

pub struct Budget {
    moves: usize,
    retries: usize,
    /// The pings that have left since any frontend spoke, and when the last did.
    unanswered: usize,
    last_ping: Time,
}

impl Budget {
    pub fn new() -> Self {
        Self {
            moves: SAVED_MOVES * PRICE,
            retries: SAVED_RETRIES * PRICE,
            unanswered: 0,
            last_ping: Time::ZERO,
        }
    }

    pub fn earn(&mut self, open_calls: usize) {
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

    pub fn spend_move(&mut self) {
        self.moves = self.moves.saturating_sub(PRICE);
    }

    /// Whether a refusal is rare enough for another frontend to be worth asking. Each one is paid
    /// for, asked again or not, so in lasting overload none is.
    pub fn refusal_is_rare(&mut self) -> bool {
        self.retries = self.retries.saturating_sub(PRICE);
        self.retries >= 8 * PRICE
    }
}
