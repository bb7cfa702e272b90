//! Two reasons to refuse a query before any server is asked: this frontend's [`LoopLag`], and its
//! tenant's [`Shares`].

use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;

use super::api::{Refusal, Tenant};
use super::servers::Capacity;
use crate::Time;
use crate::protocol::Priority;

/// A pause makes one round slow, and is over. Only a wait that this many in a row have is a queue.
const ROUNDS: usize = 3;
/// A query is shed unless it can spare this many waits. That is the three that it has ahead of it,
/// and as much again for a model that is slower than usual.
const WAITS_TO_SPARE: u32 = 6;
/// A wait shorter than one part in this many of a query's time is never the reason for a refusal.
const NEGLIGIBLE: u32 = 64;

/// Notices that the frontend's own thread has more work than it can do, and sheds some.
///
/// A query goes through that thread's queue four times: to be read, sent, heard of and answered. A
/// proxy's calls cannot be left unread to keep the queue short, but they are cheap to refuse.
#[derive(Default)]
pub struct LoopLag {
    /// The longest that a query waited for the dispatch task in each of the last rounds, newest first.
    waits: [Duration; ROUNDS],
    is_in_round: bool,
}

impl LoopLag {
    pub fn record(&mut self, waited: Duration) {
        if !std::mem::replace(&mut self.is_in_round, true) {
            self.waits.rotate_right(1);
            self.waits[0] = waited;
        }
        self.waits[0] = self.waits[0].max(waited);
    }

    /// No more queries are waiting.
    pub fn end_round(&mut self) {
        self.is_in_round = false;
    }

    fn standing(&self) -> Duration {
        self.waits.into_iter().min().unwrap_or_default()
    }

    /// How long an output or a refusal will wait on its way to the client.
    pub fn way_back(&self) -> Duration {
        2 * self.standing()
    }

    /// Whether to refuse a query that has this long `left`, given what its model usually takes.
    pub fn sheds(&self, left: Duration, service_time: impl FnOnce() -> Duration) -> bool {
        let wait = self.standing();
        wait > left / NEGLIGIBLE && service_time() + wait * WAITS_TO_SPARE > left
    }
}

/// Beyond its share a tenant may use idle lanes, until this many of all are in use. The rest are
/// left for the others' bursts, and for the redundancy that holds their deadlines.
const LENT_UP_TO: f32 = 0.5;

/// `--tenant-share`: keeps one tenant's flood from getting the others' queries refused.
///
/// Frontends agree on nothing. Each holds a tenant to that share of its own part of the fleet.
/// Background work has what the tenant's live queries leave of it, and never counts against those.
#[derive(Default)]
pub struct Shares(FxHashMap<Tenant, Share>);

#[derive(Default)]
struct Share {
    share: f32,
    live: Queries,
    background: Queries,
}

#[derive(Default)]
struct Queries {
    /// Its queries, and when each should be done. A client that hangs up leaves its job running, so
    /// a query counts until then, and for as long after as it is unanswered.
    running: Vec<(Admitted, Time)>,
    /// The rows still to come of a request that was admitted whole.
    promised: usize,
    /// Its latest request, if that has several rows or models.
    request: Option<u64>,
    /// Whether that came when it had no other unanswered, and whether when it had none running.
    is_alone: bool,
    is_first: bool,
}

/// Held by a query until it is answered, or its client has gone.
#[derive(Clone, Default)]
pub struct Admitted(Arc<()>);

impl Admitted {
    fn is_held(&self) -> bool {
        Arc::strong_count(&self.0) > 1
    }
}

impl Shares {
    pub fn new(shares: &[(Tenant, f32)]) -> Self {
        let share = |share| Share { share, ..Share::default() };
        Self(shares.iter().map(|&(tenant, it)| (tenant, share(it))).collect())
    }

    /// Gives `None` for a tenant with no share. A query that is the first row for its model `opens` so
    /// many rows of a [request](super::Query::batch). `outlook` gives the room that there is for the
    /// query, and when it should be done.
    pub fn admit(
        &mut self,
        (tenant, priority): (Tenant, Priority),
        opens: Option<(usize, Option<u64>)>,
        outlook: impl FnOnce() -> (Option<Capacity>, Time),
        now: Time,
    ) -> Result<Option<Admitted>, Refusal> {
        let Some(Share { share, live, background }) = self.0.get_mut(&tenant) else {
            return Ok(None);
        };
        for Queries { running, .. } in [&mut *live, &mut *background] {
            running.retain(|(query, done_at)| now < *done_at || query.is_held());
        }
        let yielding = if priority.yields() { background.running.len() as f32 } else { 0.0 };
        let used = live.running.len() as f32 + yielding;
        let Queries { running, promised, request, is_alone, is_first } =
            if priority.yields() { background } else { live };
        let (room, done_at) = outlook();
        if let Some((rows, id)) = opens {
            if std::mem::replace(request, id) != id || id.is_none() {
                *is_alone = id.is_some() && running.iter().all(|(query, _)| !query.is_held());
                *is_first = running.is_empty();
            }
            // One request is no flood, and must not be refused for the load of its own first rows.
            let fits = room.is_some_and(|it| rows as f32 <= it.reached * (1.0 - it.in_use));
            *promised = if *is_first && fits { rows } else { 0 };
        }
        // Servers that can stop background jobs leave them out of their load.
        let is_over = |it: Capacity| {
            used >= *share * it.lanes && it.in_use + yielding / it.lanes >= LENT_UP_TO
        };
        if *promised == 0 && room.is_some_and(is_over) {
            return Err(Refusal::Overloaded);
        }
        *promised = promised.saturating_sub(1);
        let query = Admitted::default();
        running.push((query.clone(), done_at));
        Ok(Some(query))
    }

    /// Whether a row that has just been refused should wait for the rows before it to make room.
    /// Otherwise a batch that is larger than the share could never be answered.
    pub fn may_wait(&self, (tenant, priority): (Tenant, Priority)) -> bool {
        let share = self.0.get(&tenant);
        share.is_some_and(
            |it| if priority.yields() { it.background.is_alone } else { it.live.is_alone },
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ANN: Tenant = Tenant(1);
    const LIVE: (Tenant, Priority) = (ANN, Priority::LIVE);

    fn at(ms: u64) -> Time {
        Time::ZERO + Duration::from_millis(ms)
    }

    fn room(lanes: f32, in_use: f32) -> Option<Capacity> {
        Some(Capacity { lanes, reached: lanes, in_use })
    }

    fn sheds(waits_us: &[u64], left_ms: u64) -> bool {
        let mut lag = LoopLag::default();
        for &wait in waits_us {
            lag.record(Duration::from_micros(wait));
            lag.record(Duration::ZERO);
            lag.end_round();
        }
        lag.sheds(Duration::from_millis(left_ms), || Duration::from_millis(32))
    }

    #[test]
    fn only_a_standing_queue_sheds_and_only_what_it_would_make_late() {
        assert!(sheds(&[6000; 3], 60));
        assert!(!sheds(&[6000; 3], 1000), "this query has time");
        assert!(!sheds(&[2000; 3], 60), "the queue is short");
        assert!(!sheds(&[50, 40_000, 9000], 60), "it was a pause");
        assert!(!sheds(&[6000, 6000, 6000, 50], 60), "it has cleared");
        assert!(!sheds(&[50; 3], 20), "a deadline that is too short is the core's business");
    }

    #[test]
    fn a_tenant_that_hangs_up_is_held_to_its_share() {
        let mut shares = Shares::new(&[(ANN, 0.25)]);
        let outlook = || (room(8.0, 0.9), at(500));
        let admitted = [0, 0, 0, 500].map(|now| shares.admit(LIVE, None, outlook, at(now)).is_ok());
        assert_eq!(admitted, [true, true, false, true]);
    }

    #[test]
    fn background_work_is_held_to_the_share_and_leaves_all_of_it_to_live_queries() {
        for (in_use, rows) in [(0.0, 4), (0.9, 2)] {
            let mut shares = Shares::new(&[(ANN, 0.25)]);
            let admitted = [Priority::BACKGROUND, Priority::LIVE].map(|priority| {
                let outlook = || (room(8.0, if priority.yields() { in_use } else { 0.9 }), at(500));
                (0..20)
                    .filter(|_| shares.admit((ANN, priority), None, outlook, at(0)).is_ok())
                    .count()
            });
            assert_eq!(admitted, [rows, 2]);
        }
    }

    #[test]
    fn a_quick_job_does_not_count_for_as_long_as_a_slow_one_before_it() {
        let mut shares = Shares::new(&[(ANN, 0.25)]);
        let mut admit = |now, done_at| {
            shares.admit(LIVE, None, || (room(8.0, 0.9), at(done_at)), at(now)).is_ok()
        };
        assert!(admit(0, 5000) && admit(0, 10) && admit(20, 30));
    }

    #[test]
    fn one_request_that_fits_in_the_idle_lanes_is_admitted_whole() {
        let admitted = |requests: &[usize]| {
            let (mut shares, mut jobs) = (Shares::new(&[(ANN, 0.25)]), 0);
            let rows = |(id, &it)| (0..it).map(move |row| (row == 0).then_some((it, Some(id))));
            for opens in (0..).zip(requests).flat_map(rows) {
                let outlook = || (room(40.0, jobs as f32 / 40.0), at(32));
                jobs += usize::from(shares.admit(LIVE, opens, outlook, at(0)).is_ok());
            }
            jobs
        };
        assert_eq!([&[24][..], &[24, 8], &[200]].map(admitted), [24, 24, 20]);
    }
}
