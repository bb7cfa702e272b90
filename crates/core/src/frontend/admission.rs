//! `--tenant-share`: keeps one tenant's flood from getting the others' queries refused.
//!
//! Frontends agree on nothing. Each holds a tenant to that share of its own part of the fleet.

use std::sync::Arc;

use rustc_hash::FxHashMap;

use super::api::{Refusal, Tenant};
use super::servers::Room;
use crate::Time;

/// Beyond its share a tenant may use idle lanes, until this many of all are in use. The rest are
/// left for the others' bursts, and for the redundancy that holds their deadlines.
const LENT_UP_TO: f32 = 0.5;

#[derive(Default)]
pub struct Shares(FxHashMap<Tenant, Share>);

#[derive(Default)]
struct Share {
    share: f32,
    /// Its queries, and when each should be done. A client that hangs up leaves its job running, so
    /// a query counts until then, and for as long after as it is unanswered.
    running: Vec<(Admitted, Time)>,
    /// The rows still to come of a request that was admitted whole.
    promised: usize,
}

/// Held by a query until it is answered, or its client has gone.
#[derive(Clone, Default)]
pub struct Admitted(Arc<()>);

impl Shares {
    pub fn new(shares: &[(Tenant, f32)]) -> Self {
        let share = |share| Share { share, ..Share::default() };
        Self(shares.iter().map(|&(tenant, it)| (tenant, share(it))).collect())
    }

    /// Gives `None` for a tenant with no share. `rows` is the size of the request whose first row
    /// this is. `outlook` gives the room that there is for the query, and when it should be done.
    pub fn admit(
        &mut self,
        tenant: Tenant,
        rows: Option<usize>,
        outlook: impl FnOnce() -> (Option<Room>, Time),
        now: Time,
    ) -> Result<Option<Admitted>, Refusal> {
        let Some(Share { share, running, promised }) = self.0.get_mut(&tenant) else {
            return Ok(None);
        };
        running.retain(|(query, done_at)| now < *done_at || Arc::strong_count(&query.0) > 1);
        let (room, done_at) = outlook();
        if let Some(rows) = rows {
            // One request is no flood, and must not be refused for the load of its own first rows.
            let fits = room.is_some_and(|it| rows as f32 <= it.reached * (1.0 - it.in_use));
            *promised = if running.is_empty() && fits { rows } else { 0 };
        }
        let is_over =
            |it: Room| running.len() as f32 >= *share * it.lanes && it.in_use >= LENT_UP_TO;
        if *promised == 0 && room.is_some_and(is_over) {
            return Err(Refusal::Overloaded);
        }
        *promised = promised.saturating_sub(1);
        let query = Admitted::default();
        running.push((query.clone(), done_at));
        Ok(Some(query))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const ANN: Tenant = Tenant(1);

    fn at(ms: u64) -> Time {
        Time::ZERO + Duration::from_millis(ms)
    }

    fn room(lanes: f32, in_use: f32) -> Option<Room> {
        Some(Room { lanes, reached: lanes, in_use })
    }

    #[test]
    fn a_tenant_that_hangs_up_is_held_to_its_share() {
        let mut shares = Shares::new(&[(ANN, 0.25)]);
        let outlook = || (room(8.0, 0.9), at(500));
        let admitted = [0, 0, 0, 500].map(|now| shares.admit(ANN, None, outlook, at(now)).is_ok());
        assert_eq!(admitted, [true, true, false, true]);
    }

    #[test]
    fn a_quick_job_does_not_count_for_as_long_as_a_slow_one_before_it() {
        let mut shares = Shares::new(&[(ANN, 0.25)]);
        let mut admit = |now, done_at| {
            shares.admit(ANN, None, || (room(8.0, 0.9), at(done_at)), at(now)).is_ok()
        };
        assert!(admit(0, 5000) && admit(0, 10) && admit(20, 30));
    }

    #[test]
    fn one_request_that_fits_in_the_idle_lanes_is_admitted_whole() {
        let admitted = |requests: &[usize]| {
            let (mut shares, mut jobs) = (Shares::new(&[(ANN, 0.25)]), 0);
            for rows in
                requests.iter().flat_map(|&it| (0..it).map(move |row| (row == 0).then_some(it)))
            {
                let outlook = || (room(40.0, jobs as f32 / 40.0), at(32));
                jobs += usize::from(shares.admit(ANN, rows, outlook, at(0)).is_ok());
            }
            jobs
        };
        assert_eq!([&[24][..], &[24, 8], &[200]].map(admitted), [24, 24, 20]);
    }
}
