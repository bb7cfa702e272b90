use tailcut_core::frontend::ServerInfo;

use super::*;
use crate::store::Address;

fn server(index: usize, machine: usize) -> Member {
    let member = Member::server(&format!("s{index}"), &format!("10.0.0.{machine}:{index}"), "rack");
    Member { machine: Some(format!("m{machine}")), ..member }
}

fn fleet(servers: usize, per_machine: usize) -> Vec<Member> {
    (0..servers).map(|index| server(index, index / per_machine)).collect()
}

fn failure(Member { name, address, rack, .. }: &Member) -> FailedRecheck {
    let [name, address, rack] = [name, address, rack].map(|it| it.as_str().into());
    let server = ServerInfo { name, address, rack, zone: Default::default() };
    FailedRecheck {
        id: RecheckId(rand::random()),
        server,
        bundle: Digest([1; 32]),
        verdict: Verdict::Failed,
        witnesses: Vec::new(),
    }
}

fn after_failures(fleet: &[Member], failed: &[usize]) -> FenceList {
    let mut list = FenceList::default();
    failed.iter().for_each(|&it| list.record(&failure(&fleet[it]), fleet, fleet.len()));
    list
}

fn witnessed(fleet: &[Member], failed: usize, by: [usize; 2]) -> FailedRecheck {
    let witnesses = by.map(|it| ServerId::of(&fleet[it].address)).into();
    FailedRecheck { witnesses, ..failure(&fleet[failed]) }
}

fn fenced(list: &FenceList, fleet: &[Member]) -> usize {
    list.apply(fleet).counts()[0]
}

#[test]
fn exactly_a_fifth_of_any_fleet_can_be_fenced() {
    for (servers, per_machine) in (1..40).flat_map(|it| [1, 2, 3, 8, 40].map(|each| (it, each))) {
        let fleet = fleet(servers, per_machine);
        let list = after_failures(&fleet, &Vec::from_iter(0..servers));
        assert_eq!(
            fenced(&list, &fleet),
            servers / 5,
            "{servers} servers, {per_machine} a machine"
        );
    }
}

#[test]
fn a_fence_holds_for_its_machine_and_not_for_its_name_or_address_elsewhere() {
    let list = after_failures(&fleet(10, 2), &[0]);
    assert_eq!(fenced(&list, &[server(1, 0), server(77, 0)]), 2);
    let moved = Member { machine: Some("m9".into()), ..server(0, 0) };
    assert_eq!(fenced(&list, &[moved]), 0);
}

#[test]
fn a_machine_with_too_many_servers_loses_only_the_one() {
    let fleet = fleet(10, 10);
    let list = after_failures(&fleet, &[3]);
    assert_eq!((fenced(&list, &fleet), fenced(&list, &fleet[3..4])), (1, 1));
    assert_eq!(fenced(&list, &fleet[..3]), 0);
    assert_eq!(fenced(&list, &[server(3, 0), server(77, 0)]), 1);
    assert_eq!(fenced(&list, &[server(77, 0), server(78, 0)]), 1, "one has taken its place");
}

#[test]
fn but_all_of_it_is_kept_from_that_version_if_another_machine_contradicted_it() {
    for (by, counts) in [([1, 2], [1, 0]), ([1, 3], [1, 2])] {
        let (fleet, mut list) = (fleet(6, 3), FenceList::default());
        list.record(&witnessed(&fleet, 0, by), &fleet, 6);
        assert_eq!(list.apply(&fleet).counts(), counts);
    }
}

#[test]
fn servers_that_contradict_each_other_at_once_all_stay_out_whoever_records_it_first() {
    for others_come_first in [false, true] {
        let (fleet, mut list) = (fleet(3, 1), FenceList::default());
        let failures = [0, 1, 2].map(|it| witnessed(&fleet, it, [(it + 1) % 3, (it + 2) % 3]));
        let heard = failures.clone().map(|it| FailedRecheck { witnesses: Vec::new(), ..it });
        let all = heard.iter().filter(|_| others_come_first).chain(&failures).chain(&heard);
        all.for_each(|it| list.record(it, &fleet, 3));
        let fences = list.apply(&fleet);
        assert_eq!((fences.counts(), fences.lifted), ([0, 3], vec![]));
    }
}

#[test]
fn a_failure_stands_though_its_witnesses_leave_or_fail_later() {
    let (fleet, mut list) = (fleet(5, 1), FenceList::default());
    let first = witnessed(&fleet, 0, [1, 2]);
    for it in [&first, &witnessed(&fleet, 1, [3, 4]), &witnessed(&fleet, 2, [3, 4]), &first] {
        list.record(it, &fleet, 5);
    }
    list.record(&first, &fleet[..1], 1);
    assert_eq!(list.apply(&fleet).counts(), [1, 2]);
}

#[test]
fn a_fence_outlasts_an_upgrade_of_its_server_and_the_way_back() {
    let new = fleet(5, 1);
    let old = Vec::from_iter(new.iter().map(|it| Member { machine: None, ..it.clone() }));
    assert_eq!(fenced(&after_failures(&old, &[2]), &[server(77, 2)]), 1);
    assert_eq!(fenced(&after_failures(&new, &[2]), &old), 1);
}

#[test]
fn a_lifted_failure_is_not_recorded_again_and_leaves_room() {
    let (fleet, mut list) = (fleet(5, 1), FenceList::default());
    let first = failure(&fleet[0]);
    list.record(&first, &fleet, 5);
    list.lift(&Lifts { rechecks: list.against("m0") });
    list.record(&first, &fleet, 5);
    assert_eq!(list.fences, []);
    list.record(&failure(&fleet[1]), &fleet, 5);
    assert_eq!(fenced(&list, &fleet), 1);
}

#[test]
fn frontends_that_race_fence_a_fifth_between_them_and_lose_no_failure() {
    let (folder, fleet) = (tempfile::tempdir().unwrap(), fleet(20, 1));
    let open = || Address::Folder(folder.path().into()).open().unwrap();
    let runtime = || tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let (store, start) = (open(), std::sync::Barrier::new(10));
    std::thread::scope(|scope| {
        for failed in fleet[..10].iter().map(failure) {
            let (fleet, start) = (&fleet, &start);
            scope.spawn(move || {
                let (store, runtime) = (open(), runtime());
                start.wait();
                let write = FenceList::update(&*store, |it| it.record(&failed, fleet, 20));
                runtime.block_on(write).unwrap();
            });
        }
    });
    let list = runtime().block_on(FenceList::update(&*store, |it| it.clone())).unwrap();
    assert_eq!((fenced(&list, &fleet), list.fences.len()), (4, 10));
}

#[test]
fn an_accusation_covers_the_newcomers_to_its_machine_and_not_its_neighbours() {
    let (fleet, mut list) = (fleet(4, 2), FenceList::default());
    let outvoted = FailedRecheck { verdict: Verdict::Outvoted, ..failure(&fleet[0]) };
    list.record(&outvoted, &fleet, 4);
    let later =
        [server(1, 0), server(77, 0), Member { name: "s0".into(), ..server(78, 1) }, server(0, 0)];
    let accused = Vec::from_iter(list.apply(&later).accused.iter().map(|it| it.culprit.server));
    assert_eq!(accused, [3, 1].map(|at| ServerId::of(&later[at].address)));

    list.record(&FailedRecheck { verdict: Verdict::Cleared, ..outvoted.clone() }, &fleet, 4);
    list.record(&outvoted, &fleet, 4);
    assert_eq!(list.apply(&later).accused, []);
}

#[test]
fn an_older_list_neither_lifts_a_fence_nor_brings_one_back() {
    let fleet = fleet(10, 1);
    let mut older = after_failures(&fleet, &[0]);
    let mut known = older.clone();
    known.lift(&Lifts { rechecks: known.against("m0") });
    known.record(&failure(&fleet[1]), &fleet, 10);
    known.record(&FailedRecheck { verdict: Verdict::Outvoted, ..failure(&fleet[2]) }, &fleet, 10);
    older.restore(&known);
    assert_eq!(older, known);
}

#[test]
fn a_renamed_server_counts_once_though_the_frontend_still_routes_to_its_old_name() {
    let (mut fleet, mut list) = (fleet(5, 1), FenceList::default());
    let outvoted = FailedRecheck { verdict: Verdict::Outvoted, ..failure(&fleet[0]) };
    list.record(&outvoted, &fleet, 5);
    fleet.push(server(77, 0));
    let failed = FailedRecheck { id: outvoted.id, ..failure(&fleet[5]) };

    let after = |failed: &FailedRecheck, fleet: &[Member]| {
        let mut list = list.clone();
        list.record(failed, fleet, 5);
        list.fences
    };
    let fences = after(&failed, &fleet);
    assert_eq!((fences[0].name(), fences[0].suspension), ("m0", false));
    assert_eq!(fences, after(&failed, &fleet[1..]));
    assert_eq!(after(&failure(&fleet[5]), &fleet)[0].name(), "s77", "another recheck");
}

#[test]
fn a_dispute_between_machines_covers_all_their_servers_and_outlasts_the_others_lift() {
    let (fleet, mut list) = (fleet(6, 2), FenceList::default());
    let dispute = |list: &mut FenceList, server: usize| {
        let (id, verdict) = (RecheckId((server as u64) << 32), Verdict::Disputed { side: 0 });
        list.record(&FailedRecheck { id, verdict, ..failure(&fleet[server]) }, &fleet, fleet.len());
        id
    };
    let disputed = |list: &FenceList| {
        let accused = list.apply(&fleet).accused;
        let is_named = |at: &usize| {
            accused.iter().any(|it| it.culprit.server == ServerId::of(&fleet[*at].address))
        };
        Vec::from_iter((0..fleet.len()).filter(is_named))
    };
    let first = dispute(&mut list, 0);
    assert_eq!(disputed(&list), [0]);
    let rival = dispute(&mut list, 2);
    assert_eq!(disputed(&list), [0, 1, 2, 3]);
    list.lift(&Lifts { rechecks: vec![rival] });
    assert_eq!((disputed(&list), list.apply(&fleet).between_machines), (vec![0, 1], vec![first]));
}
