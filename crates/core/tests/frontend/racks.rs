//! Where a group and its parity query run, when racks are few or change.

use std::collections::BTreeSet;
use std::sync::Arc;

use tailcut_core::frontend::{Event, Policy, Ring, ServerInfo};
use tailcut_core::protocol::{DropReason, Update};

use crate::harness::{Harness, Outcome};

/// The servers of one group after another, each with its parity's last.
fn groups(h: &mut Harness, inputs: std::ops::Range<i64>) -> Vec<Vec<usize>> {
    let group = |first: i64| {
        (first..first + 4).for_each(|input| h.query(input));
        let sent = std::mem::take(&mut h.sent);
        sent.iter().for_each(|sent| h.complete(sent));
        Vec::from_iter(sent.iter().map(|sent| sent.server))
    };
    inputs.step_by(4).map(group).collect()
}

fn distinct(places: impl Iterator<Item = usize>) -> usize {
    BTreeSet::from_iter(places).len()
}

fn list(h: &mut Harness, servers: impl Iterator<Item = (String, usize, usize)>) {
    let info = |(name, address, rack): (String, usize, usize)| ServerInfo {
        name: name.into(),
        address: address.to_string().into(),
        rack: rack.to_string().into(),
        zone: Default::default(),
    };
    h.handle(Event::Fleet(Arc::new(Ring::new(servers.map(info).collect(), vec!["f".into()]))));
}

#[test]
fn with_few_racks_a_group_is_spread_as_evenly_as_it_can_be() {
    for racks in 1..=6 {
        for group in groups(&mut Harness::new(Policy::Coded, 12, racks), 0..400) {
            let on = |rack| group.iter().filter(|&server| server % racks == rack).count();
            assert_eq!(distinct(group.iter().copied()), 5);
            assert_eq!((0..racks).map(on).max(), Some(5_usize.div_ceil(racks)), "{group:?}");
        }
    }
}

#[test]
fn groups_follow_servers_that_change_racks() {
    let h = &mut Harness::new(Policy::Coded, 12, 6);
    groups(h, 0..40);
    list(h, (0..12).map(|server| (server.to_string(), server, server / 2)));
    for group in groups(h, 100..500) {
        assert_eq!(distinct(group.iter().map(|server| server / 2)), 5, "{group:?}");
    }
}

#[test]
fn a_frontend_of_a_large_fleet_finds_the_small_racks_beside_a_large_one() {
    let rack = |server: usize| server.saturating_sub(91) / 2;
    let h = &mut Harness::new(Policy::Coded, 0, 1);
    let info = |server: usize| ServerInfo {
        name: server.to_string().into(),
        address: server.to_string().into(),
        rack: rack(server).to_string().into(),
        zone: Default::default(),
    };
    let frontends = (0..19).map(|it| format!("f{it}").into()).chain(["f".into()]).collect();
    h.handle(Event::Fleet(Arc::new(Ring::new((0..101).map(info).collect(), frontends))));
    for group in groups(h, 0..40) {
        assert_eq!(distinct(group.iter().map(|&server| rack(server))), 5, "{group:?}");
    }
}

/// A server that is restarted under a new name is listed twice, until its old lease ends.
#[test]
fn a_server_that_is_listed_twice_runs_no_two_of_a_group() {
    let h = &mut Harness::new(Policy::Coded, 5, 1);
    list(h, (0..10).map(|name| (name.to_string(), name % 5, 0)));
    for group in groups(h, 0..400) {
        assert_eq!(distinct(group.iter().copied()), 5, "{group:?}");
    }
}

#[test]
fn nor_does_it_pass_for_two_that_have_failed_on_an_input() {
    let h = &mut Harness::new(Policy::Plain, 2, 1);
    list(h, (0..4).map(|name| (name.to_string(), name % 2, 0)));
    for input in 0..40 {
        h.query(input);
        while let Some(sent) = h.sent.pop() {
            let why = DropReason::Failed;
            match sent.server {
                0 => h.tell(sent.link, Update::Dropped { job: sent.job.id, why }),
                _ => h.complete(&sent),
            }
        }
        assert_eq!(h.outcome(input), Some(&Outcome::Exact(input)));
    }
}
