//! One rule, and what it makes of different hardware.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tailcut_core::Role;
use tailcut_core::frontend::{Event, LinkId, Policy};
use tailcut_core::protocol::{Load, Opening};

use crate::harness::{DEADLINE_MS, Harness, Multiply, Outcome, Sent, sizes};

/// A frontend with a steady stream of queries, whose servers take known times.
pub struct Stream {
    pub h: Harness,
    query_ms: f32,
    /// Jobs take up to this share more or less than is usual.
    spread: f32,
    parity_time: fn(usize) -> f32,
    next_input: i64,
    frozen: Vec<LinkId>,
    running: Vec<Sent>,
    started: Vec<Sent>,
}

pub const CPU: fn(usize) -> f32 = |members| 0.1 + 0.25 * members as f32;
pub const ACCELERATOR: fn(usize) -> f32 = |_| 1.1;

impl Stream {
    /// The bundle was always measured on a CPU.
    pub fn new(query_ms: f32, parity_time: fn(usize) -> f32, load: Load) -> Self {
        Self::uneven((query_ms, 0.0), parity_time, load)
    }

    pub fn uneven(
        (query_ms, spread): (f32, f32),
        parity_time: fn(usize) -> f32,
        load: Load,
    ) -> Self {
        let mut h = Harness::new(Policy::Auto, 16, 8);
        (h.versions[0], h.load) =
            (Arc::new(Multiply { sizes: sizes(CPU), ..Multiply::new(1) }), load);
        let (frozen, running, started) = (Vec::new(), Vec::new(), Vec::new());
        let mut stream =
            Self { h, query_ms, spread, parity_time, next_input: 1, frozen, running, started };
        stream.play(3000);
        stream.started.clear();
        stream
    }

    /// Lets every job end, and returns the frontend with nothing in flight.
    pub fn settled(mut self) -> Harness {
        while !(self.running.is_empty() && self.h.sent.is_empty()) {
            self.step();
        }
        self.h.outcomes.clear();
        self.h
    }

    fn play(&mut self, ms: u64) {
        for _ in 0..ms {
            self.h.query(self.next_input);
            self.next_input += 1;
            self.step();
        }
    }

    fn step(&mut self) {
        self.h.run_until(self.h.now_ms() + 1, &self.frozen);
        self.started.extend(self.h.sent.iter().cloned());
        self.running.append(&mut self.h.sent);
        let has_ended = |sent: &mut Sent| {
            let time = match sent.job.role {
                Role::Model => 1.0,
                Role::Parity(size) => (self.parity_time)(size.index() + 1),
            };
            let time = time * (1.0 + self.spread * ((sent.job.id.0 % 9) as f32 / 4.0 - 1.0));
            let end = sent.job.sent_at + Duration::from_secs_f32(time * self.query_ms / 1e3);
            end.as_nanos() / 1_000_000 <= self.h.now_ms() && !self.frozen.contains(&sent.link)
        };
        let ended: Vec<Sent> = self.running.extract_if(.., has_ended).collect();
        ended.iter().for_each(|sent| self.h.complete(sent));
    }

    /// Extra jobs for each of a thousand queries.
    pub fn extra_work(&mut self) -> f32 {
        self.play(1000);
        self.started.len() as f32 / 1000.0 - 1.0
    }

    /// Freezes the server of the next query once that is `age_ms` old, and returns its outcome.
    fn stall(&mut self, age_ms: u64) -> &Outcome {
        let input = self.next_input;
        self.play(age_ms);
        let job =
            self.running.iter().find(|it| it.job.input == input && it.job.role == Role::Model);
        self.frozen.push(job.expect("it is still running").link);
        self.play(DEADLINE_MS);
        self.h.outcome(input).expect("its deadline has passed")
    }
}

pub fn half_busy() -> Load {
    Load { busy_percent: 50, ..Load::default() }
}

#[test]
fn where_a_small_job_is_quick_only_a_late_query_gets_parity() {
    let mut stream = Stream::new(32.0, CPU, half_busy());
    assert!(stream.extra_work() < 0.01);
    assert!(matches!(stream.stall(30), Outcome::Rebuilt(_)));
}

#[test]
fn where_it_is_not_groups_fill_at_once_whatever_the_bundle_says() {
    let mut stream = Stream::new(32.0, ACCELERATOR, half_busy());
    assert!((0.24..0.28).contains(&stream.extra_work()));
    assert!(matches!(stream.stall(30), Outcome::Rebuilt(_)));
}

#[test]
fn a_frontend_that_is_short_of_cpu_sends_no_parity_and_one_that_was_paused_once_still_does() {
    let seats_after = |pauses, pause_ms| {
        let mut stream = Stream::new(32.0, ACCELERATOR, half_busy());
        for _ in 0..pauses {
            let due = stream.h.frontend.next_tick().expect("queries wait").as_nanos() / 1_000_000;
            stream.h.pause(due.saturating_sub(stream.h.now_ms()) + pause_ms);
            stream.play(1);
        }
        stream.started.clear();
        stream.play(100);
        stream.started.iter().filter(|sent| sent.job.role.is_parity()).count()
    };
    assert!(seats_after(1, 300) >= 20);
    assert!(seats_after(100, 5) <= 2);
}

#[test]
fn where_there_is_time_to_ask_twice_the_answer_is_exact() {
    let mut stream = Stream::new(10.0, ACCELERATOR, half_busy());
    assert!(stream.extra_work() < 0.01);
    assert!(matches!(stream.stall(8), Outcome::Exact(_)));
}

#[test]
fn where_servers_are_nearly_idle_every_query_gets_a_copy_at_once() {
    let mut h =
        Stream::new(32.0, ACCELERATOR, Load { busy_percent: 3, ..Load::default() }).settled();
    h.query(0);
    assert_eq!(h.jobs(0).len(), 2);
}

#[test]
fn where_servers_run_one_batch_at_a_time_there_is_no_parity() {
    let opening = Some(Opening { wait: Duration::ZERO, room: 10, is_batch: true });
    let mut stream = Stream::new(32.0, ACCELERATOR, Load { opening, ..half_busy() });
    stream.play(1000);
    assert!(stream.started.iter().all(|sent| sent.job.role == Role::Model));
}

#[test]
fn parity_stops_where_it_would_slow_the_queries_past_their_deadline() {
    let crowded = Load { crowding_percent: 75, ..half_busy() };
    assert!(Stream::new(36.0, ACCELERATOR, crowded).extra_work() < 0.01);
}

#[test]
fn a_query_with_too_little_time_for_the_model_gets_a_small_job() {
    let mut stream = Stream::new(32.0, CPU, half_busy());
    stream.h.query_with(0, |query| query.deadline = query.deadline - Duration::from_millis(40));
    stream.play(20);
    assert_eq!(stream.h.outcome(0), Some(&Outcome::Rebuilt(0)));
}

#[test]
fn redundancy_keeps_to_a_quarter_of_the_lanes_however_much_more_would_help() {
    // Queries need half of the lanes, and each would gladly pay for a whole copy.
    let mut h = Harness::new(Policy::Auto, 16, 8);
    h.load = half_busy();
    let mut jobs = 0;
    for input in 0..2000 {
        h.query_with(input, |query| query.exact_only = true);
        h.run_until(h.now_ms() + 32, &[]);
        let sent = std::mem::take(&mut h.sent);
        jobs += sent.len();
        h.complete(&sent[0]);
        sent[1..].iter().for_each(|copy| h.turn_away(copy));
    }
    assert!((2900..3150).contains(&jobs), "{jobs}");
}

#[test]
fn a_query_whose_parity_is_running_is_sent_again_to_a_third_server() {
    let mut stream = Stream::new(32.0, ACCELERATOR, half_busy());
    let input = stream.next_input;
    stream.play(4);
    let h = &mut stream.h;
    let first = stream.running.iter().find(|it| it.job.input == input).unwrap().link;
    h.run_until(h.now_ms() + 16, &[first]);
    let again = h.jobs(input);
    let has_parity =
        |link| stream.running.iter().any(|it| it.link == link && it.job.role.is_parity());
    assert!(again.len() == 1 && again[0].link != first && !has_parity(again[0].link));
}

#[test]
fn a_query_whose_parity_found_no_room_may_still_get_one() {
    let mut stream = Stream::new(32.0, CPU, half_busy());
    let h = &mut stream.h;
    stream.running.drain(..).for_each(|sent| h.complete(&sent));
    h.query_with(0, |it| it.deadline = it.deadline - Duration::from_millis(25));
    let own = h.jobs(0)[0].link;
    h.sent.clear();
    while h.sent.is_empty() {
        h.run_until(h.now_ms() + 1, &[]);
    }
    while let Some(parity) = h.sent.pop() {
        h.turn_away(&parity);
    }
    h.handle(Event::LinkDown(own));
    assert!(h.sent.iter().any(|sent| sent.job.role.is_parity()));
}

#[test]
fn a_query_that_joins_its_group_late_shares_no_rack_with_it() {
    let mut late_groups = 0;
    for (query_ms, busy_percent) in [(20.0, 50), (30.0, 80)] {
        let h = &mut Stream::new(query_ms, ACCELERATOR, Load { busy_percent, ..Load::default() })
            .settled();
        for round in 0..20 {
            let (start, inputs) = (h.now_ms(), (0..16).map(|bit| 1 << (20 + bit)));
            inputs.clone().for_each(|it| h.query_with(it + round, |query| query.input = it));
            h.run_until(start + 40, &[]);
            for parity in h.sent.iter().filter(|it| it.job.input.count_ones() > 1) {
                let members = inputs.clone().filter(|it| it & parity.job.input != 0);
                let racks = BTreeSet::from_iter(members.map(|it| h.jobs(it)[0].server % 8));
                assert_eq!(racks.len() as u32, parity.job.input.count_ones());
                late_groups += 1;
            }
            std::mem::take(&mut h.sent).iter().for_each(|sent| h.complete(sent));
        }
    }
    assert!(late_groups > 10, "{late_groups}");
}
