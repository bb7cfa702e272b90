//! Keeps a client from sending more calls than their way carries in time (journal 6101).
//!
//! A call waits for as long as the way takes to deliver those that are ahead of it. That queue may be of
//! others' making, and may do no harm. So nothing is refused until most calls have failed in it.

use std::time::Duration;

use crate::Time;

/// A call has queued if it took one part in this many of its time more than the quickest do.
const QUEUED: u32 = 8;
/// Each outcome and each delivery counts for one part in this many.
const MEMORY: u32 = 16;
/// The limit goes once no call has failed for this long, or once it has been of no help for as long.
const KEPT: Duration = Duration::from_secs(5);
/// The share of its time that a call may expect to queue for, at first.
const FIRST_SHARE: f32 = 0.33;
const LEAST_SHARE: f32 = 1.0 / QUEUED as f32;
/// A call that queued and failed takes this off that share.
const STEP: f32 = 0.02;
/// An answer adds this much of a step, so that one call in 20 fails.
const FOR_AN_ANSWER: f32 = 0.05;
/// So does one that came in the first half of its time. The way may only have become longer.
const FOR_AN_EARLY_ANSWER: f32 = 0.5;
/// A call overtakes those that have over this many times its time.
pub const FAR_MORE_TIME: u32 = 4;

#[derive(Default)]
pub struct Window {
    /// The share of the calls that lately queued and got no answer.
    failed: f32,
    limit: Option<Limit>,
    /// How long the way has lately taken for each call, and when it last delivered one.
    turn: Duration,
    delivered_at: Time,
    full_until: Time,
}

struct Limit {
    share: f32,
    /// That of the calls that failed.
    timeout: Duration,
    ends_at: Time,
}

impl Window {
    /// A frontend has a call that `queued` for so long.
    pub fn note_delivery(&mut self, queued: Duration, now: Time) {
        let turn = queued.min(now - std::mem::replace(&mut self.delivered_at, now));
        self.turn = (self.turn * (MEMORY - 1) + turn) / MEMORY;
    }

    /// `answered_in` is `None` for a call that got no answer.
    pub fn note_outcome(
        &mut self,
        answered_in: Option<Duration>,
        queued: Duration,
        timeout: Duration,
        now: Time,
    ) {
        let has_failed = answered_in.is_none() && queued > timeout / QUEUED;
        self.failed += (f32::from(has_failed) - self.failed) / MEMORY as f32;
        self.limit.take_if(|it| now > it.ends_at);
        if has_failed && self.failed > 0.5 {
            let share = self.limit.take().map_or(FIRST_SHARE, |it| it.share);
            self.limit = Some(Limit { share, timeout, ends_at: now + KEPT });
        }
        let Some(Limit { share, ends_at, .. }) = &mut self.limit else { return };
        let steps = match answered_in {
            Some(took) if took < timeout / 2 => FOR_AN_EARLY_ANSWER,
            Some(_) => FOR_AN_ANSWER,
            None => -f32::from(has_failed),
        };
        *share = (*share + steps * STEP).clamp(LEAST_SHARE, 1.0);
        if has_failed && *share > LEAST_SHARE + STEP {
            *ends_at = now + KEPT;
        }
    }

    /// Whether a call has just been refused.
    pub fn is_full(&self, now: Time) -> bool {
        now < self.full_until
    }

    /// Whether to refuse a call with this `timeout`. `ahead` has how long each call before it has queued.
    pub fn sheds(
        &mut self,
        timeout: Duration,
        ahead: impl Iterator<Item = Duration>,
        now: Time,
    ) -> bool {
        let applies = |it: &&Limit| now <= it.ends_at && timeout <= FAR_MORE_TIME * it.timeout;
        let Some(limit) = self.limit.as_ref().filter(applies) else { return false };
        let (calls, longest) =
            ahead.fold((0, Duration::ZERO), |all, it| (all.0 + 1, it.max(all.1)));
        // The delivery that is still to come counts too, or a way that delivers nothing would seem quick.
        let turn = self.turn + longest.min(now - self.delivered_at) / MEMORY;
        // A way that was idle may take a burst in its stride.
        let has_queue = longest > timeout / QUEUED || self.is_full(now);
        let is_shed = has_queue && turn * calls > timeout.mul_f32(limit.share);
        if is_shed {
            self.full_until = limit.ends_at.min(now + timeout);
        }
        is_shed
    }
}
