//! Keeps clients from multiplying the load when every frontend is in trouble, or their own path is.

/// In the long run, one call in this many may be sent again.
const PRICE: usize = 10;
/// What can be saved up for moves, besides one for each call that is open. A congested path makes
/// every frontend look silent, and a larger burst would congest it further.
const SAVED_MOVES: usize = 32;
const SAVED_RETRIES: usize = 128;

pub struct Budget {
    moves: usize,
    retries: usize,
}

impl Budget {
    pub fn new() -> Self {
        Self { moves: SAVED_MOVES * PRICE, retries: SAVED_RETRIES * PRICE }
    }

    pub fn earn(&mut self, open_calls: usize) {
        self.moves = (self.moves + 1).min((SAVED_MOVES + open_calls) * PRICE);
        self.retries = (self.retries + 1).min(SAVED_RETRIES * PRICE);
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
