//! Two reasons to refuse a query before any server is asked: this frontend's [`Lag`], and its
//! tenant's [`Shares`].

use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;

use super::api::{Refusal, Tenant};
use super::servers::Room;
use crate::Time;

/// One pause is no lag. Only a wait that this many spells of this length have all had is.
const SPELLS: usize = 3;
const SPELL: Duration = Duration::from_millis(30);
/// A query is shed unless it can spare the lag this many times, besides its model's usual time.
const LAGS_TO_SPARE: f32 = 1.5;
/// A lag under one part in this many of a query's time is never the reason for a refusal.
const NEGLIGIBLE: u32 = 16;

/// How long this frontend takes to notice anything, as its timers show.
///
/// On a machine that is out of CPU, a frontend has no queue of its own: it waits for a core, and
/// then does all that there is to do. Each query costs its full price, and its output is heard too
/// late. Refusing some frees the cores for the others.
#[derive(Default)]
pub struct Lag {
    /// The longest wait in each of the last spells, newest first.
    waits: [Duration; SPELLS],
    spell_began: Time,
}

impl Lag {
    pub fn timer_fired(&mut self, due: Time, now: Time) {
        if now >= self.spell_began + SPELL {
            self.waits.rotate_right(1);
            (self.waits[0], self.spell_began) = (Duration::ZERO, now);
        }
        self.waits[0] = self.waits[0].max(now - due);
    }

    /// With no timers to go by, as when every query has been refused, it is soon forgotten.
    pub fn get(&self, now: Time) -> Duration {
        let is_known = now < self.spell_began + SPELL * SPELLS as u32;
        self.waits.into_iter().min().filter(|_| is_known).unwrap_or_default()
    }

    /// Whether to refuse a query with this `deadline`, given what its model usually takes.
    pub fn sheds(
        &self,
        deadline: Time,
        service_time: impl FnOnce() -> Duration,
        now: Time,
    ) -> bool {
        let (lag, left) = (self.get(now), deadline - now);
        lag > left / NEGLIGIBLE && service_time() + lag.mul_f32(LAGS_TO_SPARE) > left
    }
}

/// Beyond its share a tenant may use idle lanes, until this many of all are in use. The rest are
/// left for the others' bursts, and for the redundancy that holds their deadlines.
const LENT_UP_TO: f32 = 0.5;

/// `--tenant-share`: keeps one tenant's flood from getting the others' queries refused.
///
/// Frontends agree on nothing. Each holds a tenant to that share of its own part of the fleet.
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
    use super::*;

    const ANN: Tenant = Tenant(1);

    fn at(ms: u64) -> Time {
        Time::ZERO + Duration::from_millis(ms)
    }

    fn room(lanes: f32, in_use: f32) -> Option<Room> {
        Some(Room { lanes, reached: lanes, in_use })
    }

    #[test]
    fn only_a_lasting_lag_sheds_and_only_what_it_would_make_late() {
        let sheds = |waits_ms: &[u64], idle_ms: u64, left_ms: u64| {
            let (mut lag, mut now) = (Lag::default(), 0);
            for &wait in waits_ms {
                now += wait.max(30);
                lag.timer_fired(at(now - wait), at(now));
                lag.timer_fired(at(now), at(now));
            }
            lag.sheds(at(now + idle_ms + left_ms), || Duration::from_millis(32), at(now + idle_ms))
        };
        assert!(sheds(&[14; 3], 0, 50));
        assert!(!sheds(&[14; 3], 0, 60), "this query is fresh enough");
        assert!(!sheds(&[0, 400, 14], 0, 50), "it was a pause");
        assert!(!sheds(&[14, 14, 14, 0], 0, 50), "it has cleared");
        assert!(!sheds(&[14; 3], 100, 50), "it was long ago");
        assert!(
            !sheds(&[1; 3], 0, 20),
            "a deadline that is too short is for the planner to refuse"
        );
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
