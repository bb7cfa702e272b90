//! Keeps clients from multiplying the load when every frontend is in trouble.

/// Enough for all the calls that one client has on one frontend.
const MOST: u32 = 512 * PRICE;
/// In the long run, one call in this many may be sent again.
const PRICE: u32 = 10;

pub struct Budget(u32);

impl Budget {
    pub fn new() -> Self {
        Self(MOST)
    }

    pub fn earn(&mut self) {
        self.0 = (self.0 + 1).min(MOST);
    }

    pub fn spend(&mut self) -> bool {
        self.0.checked_sub(PRICE).map(|left| self.0 = left).is_some()
    }

    /// Whether a refusal is rare enough for another frontend to be worth asking. Refusals use up
    /// the top quarter of the budget, asked again or not, and leave the rest for silent frontends.
    pub fn refusal_is_rare(&mut self) -> bool {
        const FLOOR: u32 = MOST / 4 * 3;
        if self.0 >= FLOOR + PRICE {
            self.0 -= PRICE;
        }
        self.0 >= FLOOR + 8 * PRICE
    }
}
