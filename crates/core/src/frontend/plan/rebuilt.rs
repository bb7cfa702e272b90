//! Keeps smaller jobs from hiding a fleet that is too small.

use std::collections::VecDeque;

/// The share holds over any stretch of this many reviews, which is five seconds.
const REVIEWS: usize = 50;
/// A little of it is kept back, as no two stretches have quite as many answers.
const USED: f32 = 0.9;

/// Whether more of a version's answers may be rebuilt for want of room. All that a stretch allows
/// may go in one burst, which is when it is needed.
#[derive(Default)]
pub struct Rebuilt {
    most: f32,
    /// What answers have earned less what smaller jobs have spent, in all and by each review.
    balance: f64, earned: f64, pe: VecDeque<f64>,
    past: VecDeque<f64>,
}

impl Rebuilt {
    pub fn allow(&mut self, most: f32) {
        self.most = most;
    }

    pub fn has_room(&self, stays_saturated: bool) -> bool {
        let has_left = |reviews| self.balance - self.past.get(reviews).unwrap_or(&0.0) >= 1.0;
        // Lasting overload would spend each stretch's worth in its first moment.
        let shortest = if stays_saturated { REVIEWS / 5 } else { REVIEWS };
        self.most >= 1.0 || self.most > 0.0 && has_left(REVIEWS) && has_left(shortest)
    }

    pub fn used(&self) -> f32 { if self.most >= 1.0 { return 0.0 } let left = self.balance - self.past.back().unwrap_or(&0.0); let all = self.earned - self.pe.back().unwrap_or(&0.0); (1.0 - left / all.max(1.0)).clamp(0.0, 1.0) as f32 }
    /// As the job is sent, or all those of one busy moment would be let through.
    pub fn spend(&mut self) {
        self.balance -= 1.0;
    }

    pub fn answered(&mut self) {
        self.balance += f64::from(USED * self.most); self.earned += f64::from(USED * self.most);
    }

    pub fn review(&mut self) {
        self.past.truncate(REVIEWS); self.pe.truncate(REVIEWS); self.pe.push_front(self.earned);
        self.past.push_front(self.balance);
    }
}
