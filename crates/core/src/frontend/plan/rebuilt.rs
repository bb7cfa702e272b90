//! Keeps smaller jobs from hiding a fleet that is too small.

/// This much of the share is earned as answers come. The rest can be saved up for a burst.
const STEADY: f32 = 0.8;
/// The share holds over any stretch of this many reviews, which is five seconds.
const REVIEWS: f32 = 50.0;

/// How many more of a version's answers may be rebuilt for want of room.
#[derive(Default)]
pub struct Rebuilt {
    most: f32,
    saved: f32,
    /// About those of the last stretch.
    answers: f32,
    past: std::collections::VecDeque<(u32, u32)>,
    now: (u32, u32),
    all: (u32, u32),
}

impl Rebuilt {
    pub fn allow(&mut self, most: f32) {
        self.most = most;
    }

    pub fn has_room(&self) -> bool {
        let w = crate::x!("WINDOW", 0.0);
        if w > 0.0 { return self.most >= 1.0 || (self.all.1 + 1) as f32 <= w * self.most * self.all.0 as f32; }
        self.most >= 1.0 || self.most > 0.0 && self.saved >= 1.0
    }

    /// As the job is sent, or all those of one busy moment would be let through.
    pub fn spend(&mut self) {
        self.now.1 += 1; self.all.1 += 1;
        self.saved = (self.saved - 1.0).max(0.0);
    }

    pub fn answered(&mut self) {
        self.now.0 += 1; self.all.0 += 1;
        self.answers += 1.0;
        let most_saved = ((1.0 - STEADY) * self.most * self.answers).max(1.0);
        self.saved = (self.saved + STEADY * self.most).min(most_saved);
    }

    pub fn review(&mut self) {
        self.past.push_back(std::mem::take(&mut self.now));
        if self.past.len() > 50 { let old = self.past.pop_front().unwrap(); self.all.0 -= old.0; self.all.1 -= old.1; }
        self.answers -= self.answers / REVIEWS;
    }
}
