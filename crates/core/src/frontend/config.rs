use std::sync::Arc;
use std::time::Duration;

use super::plan::Policy;
use crate::Time;

const LONGEST_HICCUP: Duration = Duration::from_millis(100);

#[derive(Clone, Debug)]
pub struct Config {
    /// Decides this frontend's place on the ring.
    pub name: Arc<str>,
    pub policy: Policy,
    /// Spare servers, as a share of those the traffic was sized for. Idle lanes are used for up to
    /// a quarter more work whatever this is; a larger share allows more.
    pub spare: f64,
    /// How long before its deadline a response must leave, to reach the client in time. Each query
    /// gets no less than a 32nd of its time, up to 100 ms, and no more than a quarter.
    pub margin: Duration,
    /// While its agreement, held out or live, is below this, a version gets no parity. The default
    /// is [`Self::DEFAULT_AGREEMENT_FLOOR`], or four fifths of what training measured if that is more.
    pub agreement_floor: Option<f32>,
    pub seed: u64,
}

impl Config {
    pub const DEFAULT_MARGIN: Duration = Duration::from_micros(2500);
    /// Below this a reconstruction is more of a guess than an answer.
    pub const DEFAULT_AGREEMENT_FLOOR: f32 = 0.6;
    /// For [`Query::most_rebuilt`](super::Query::most_rebuilt).
    pub const DEFAULT_MOST_REBUILT: f32 = 0.05;

    /// A client with a long deadline can spare more of it against hiccups on the way back.
    pub(super) fn expiry(&self, deadline: Time, now: Time) -> Time {
        let allowed = deadline - now;
        deadline - self.margin.clamp((allowed / 32).min(LONGEST_HICCUP), allowed / 4)
    }
}
