//! Servers that do anything that the protocol allows, at random, under several tenants' traffic.
//!
//! Each input is one bit, and comes round only after its deadline, so a parity query shows its members.

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg32;
use tailcut_core::Role;
use tailcut_core::frontend::{Event, LinkId, Policy, Tenant};
use tailcut_core::protocol::{DropReason, Update};

use crate::harness::{DEADLINE_MS, Harness, Multiply, Outcome, Owner, Sent, sizes};
use crate::planning::{ACCELERATOR, CPU};

const BITS: i64 = 40;
/// The model fails on this one.
const FAILS: i64 = 1 << 7;

struct Chaos {
    h: Harness,
    rng: Pcg32,
    parity_time: fn(usize) -> f32,
    /// With when each ends.
    running: Vec<(Sent, u64)>,
    frozen: Vec<LinkId>,
    /// By input: when it was last asked, and the parity query that a server has since lost with it.
    asked: BTreeMap<i64, (u64, Option<Option<Owner>>)>,
    failed_at: Option<u64>,
}

fn members(sent: &Sent) -> impl Iterator<Item = i64> + use<> {
    let input = if sent.job.role.is_parity() { sent.job.input } else { 0 };
    (0..BITS).map(|bit| 1 << bit).filter(move |member| input & member != 0)
}

impl Chaos {
    fn lose(&mut self, sent: &Sent) {
        for member in members(sent) {
            let (asked_at, lost) = self.asked.get_mut(&member).unwrap();
            if sent.job.sent_at.as_nanos() / 1_000_000 >= *asked_at {
                lost.get_or_insert(self.h.owner(sent));
            }
        }
    }

    fn start_jobs(&mut self) {
        for sent in std::mem::take(&mut self.h.sent) {
            for member in members(&sent) {
                let lost = self.asked[&member].1;
                assert!(
                    lost.is_none_or(|it| it == self.h.owner(&sent)),
                    "{member} has a second group"
                );
            }
            let share = sent.job.role.size().map_or(1.0, |it| (self.parity_time)(it.index() + 1));
            let luck = if self.rng.random_bool(0.05) { 2.0 } else { 1.0 };
            let takes = if self.rng.random_bool(0.1) { 1.0 } else { 32.0 * share * luck };
            self.running.push((sent, self.h.now_ms() + takes as u64));
        }
    }

    fn take_a_due_job(&mut self) -> Option<Sent> {
        let is_due =
            |(sent, at): &(Sent, u64)| *at <= self.h.now_ms() && !self.frozen.contains(&sent.link);
        Some(self.running.remove(self.running.iter().position(is_due)?).0)
    }

    fn end(&mut self, sent: &Sent) {
        let why = match self.rng.random_range(0..100) {
            _ if sent.job.input == FAILS && sent.job.role == Role::Model => {
                self.failed_at.get_or_insert(self.h.now_ms());
                DropReason::Failed
            }
            0..4 => DropReason::Busy,
            4 => DropReason::BackendFailed,
            5 => {
                self.lose(sent);
                DropReason::BackendFailed
            }
            _ => return self.h.complete(sent),
        };
        self.h.tell(sent.link, Update::Dropped { job: sent.job.id, why });
    }

    fn upset_a_server(&mut self) {
        let link = *Vec::from_iter(self.h.servers.keys().copied()).choose(&mut self.rng).unwrap();
        match self.rng.random_range(0..3) {
            0 => self.frozen.push(link),
            1 => self.frozen.clear(),
            _ => {
                let lost = Vec::from_iter(self.running.extract_if(.., |it| it.0.link == link));
                lost.iter().for_each(|(sent, _)| self.lose(sent));
                self.h.handle(Event::LinkDown(link));
            }
        }
    }
}

fn play(seed: u64) {
    let mut rng = Pcg32::seed_from_u64(seed);
    let policy = *[Policy::Auto, Policy::Coded].choose(&mut rng).unwrap();
    let parity_time = *[CPU, ACCELERATOR].choose(&mut rng).unwrap();
    let mut h = Harness::new(policy, rng.random_range(1..=16), rng.random_range(1..=6));
    h.versions[0] = Arc::new(Multiply { sizes: sizes(parity_time), ..Multiply::new(1) });
    let start = h.warm_up_with(*[0, 20, 100].choose(&mut rng).unwrap(), 32);
    let (tenants, most_rebuilt) =
        (rng.random_range(1..=3), *[0.0, 0.05, 1.0].choose(&mut rng).unwrap());
    let (running, frozen, asked) = Default::default();
    let it = &mut Chaos { h, rng, parity_time, running, frozen, asked, failed_at: None };

    const QUERIES: i64 = 1500;
    for step in 0..3 * QUERIES + DEADLINE_MS as i64 {
        if let (client @ ..QUERIES, 0) = (step / 3, step % 3) {
            let (input, tenant) = (1 << (client % BITS), Tenant(it.rng.random_range(0..tenants)));
            it.asked.insert(input, (it.h.now_ms(), None));
            it.h.query_with(client, |query| {
                (query.input, query.tenant, query.most_rebuilt) = (input, tenant, most_rebuilt);
                query.batch = Some(client as u64 / 8);
            });
        }
        it.start_jobs();
        while let Some(sent) = it.take_a_due_job() {
            it.end(&sent);
            it.start_jobs();
        }
        if it.rng.random_bool(0.05) {
            it.upset_a_server();
            it.start_jobs();
        }
        it.h.run_until(it.h.now_ms() + 1, &it.frozen);
    }

    assert!(it.h.frontend.is_idle());
    for client in 0..QUERIES {
        let (input, (outcome, at)) = (1 << (client % BITS), &it.h.outcomes[&client]);
        assert!(*at <= start + 3 * client as u64 + DEADLINE_MS, "{client} was late");
        match outcome {
            Outcome::Rebuilt(_) if input == FAILS => {
                assert!(it.failed_at.is_none_or(|it| *at <= it))
            }
            Outcome::Exact(output) | Outcome::Rebuilt(output) => assert_eq!(*output, input),
            Outcome::Refused(_) => {}
        }
    }
}

#[test]
fn every_answer_is_right_and_in_time_and_no_query_has_two_groups() {
    let seeds = std::env::var("TAILCUT_SEEDS").map_or(40, |it| it.parse().unwrap());
    let failed = (0..seeds).filter(|&seed| std::panic::catch_unwind(|| play(seed)).is_err());
    assert_eq!(Vec::from_iter(failed), [0; 0]);
}
