//! `--tenant-share`: keeps one tenant's flood from getting the others' queries refused.
//!
//! Frontends agree on nothing. Each holds a tenant to that share of its own part of the fleet.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use tailcut_core::Time;
use tailcut_core::frontend::{Refusal, Room, Tenant};

/// Beyond its share a tenant may use idle lanes, until this many of all are in use. The rest are
/// left for the others' bursts, and for the redundancy that holds their deadlines.
const LENT_UP_TO: f32 = 0.5;

#[derive(Default)]
pub struct Shares(HashMap<Tenant, Share>);

struct Share {
    share: f32,
    /// Each of the tenant's unanswered queries holds a clone.
    count: Arc<()>,
    /// A client that hangs up leaves its job running. So each query counts until it should be done.
    running: VecDeque<(Time, Counted)>,
}

pub type Counted = Arc<Arc<()>>;

impl Shares {
    pub fn new(shares: &[(Tenant, f32)]) -> Self {
        let share = |share| Share { share, count: Arc::default(), running: VecDeque::new() };
        Self(shares.iter().map(|&(tenant, it)| (tenant, share(it))).collect())
    }

    /// What a query must hold until it is answered, if its tenant has a share. `outlook` gives the
    /// room that there is for it, and when it should be done.
    pub fn admit(
        &mut self,
        tenant: Tenant,
        outlook: impl FnOnce() -> (Option<Room>, Time),
        now: Time,
    ) -> Result<Option<Counted>, Refusal> {
        let Some(Share { share, count, running }) = self.0.get_mut(&tenant) else {
            return Ok(None);
        };
        while running.pop_front_if(|(done_at, _)| *done_at <= now).is_some() {}
        let (unanswered, (room, done_at)) = ((Arc::strong_count(count) - 1) as f32, outlook());
        if room.is_some_and(|it| unanswered >= *share * it.lanes && it.in_use >= LENT_UP_TO) {
            return Err(Refusal::Overloaded);
        }
        let counted = Arc::new(count.clone());
        running.push_back((done_at, counted.clone()));
        Ok(Some(counted))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_tenant_that_hangs_up_is_held_to_its_share() {
        let (tenant, done_at) = (Tenant::default(), Time::ZERO + Duration::from_millis(500));
        let mut shares = Shares::new(&[(tenant, 0.25)]);
        let outlook = || (Some(Room { lanes: 8.0, in_use: 0.9 }), done_at);
        let admitted = [Time::ZERO, Time::ZERO, Time::ZERO, done_at]
            .map(|now| shares.admit(tenant, outlook, now).is_ok());
        assert_eq!(admitted, [true, true, false, true]);
    }
}
