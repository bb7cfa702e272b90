//! Within 10 s of a fault's end, a fleet answers as well as one that never had it.
//!
//! Each random schedule is played with its fault and without. Servers stall now and then in both, so a
//! fleet that has given up its redundancy shows, as does one that leaves servers idle or refuses outright.
//!
//! To replay one: `TAILCUT_SEED=17 cargo test -p tailcut-sim --test healing`.

use std::time::Duration;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use rayon::prelude::*;
use tailcut_core::ParitySize;
use tailcut_core::frontend::{Config, Policy};
use tailcut_core::protocol::DropReason;
use tailcut_sim::{BadSpell, Outage, Settings, simulate};
use tailcut_workload::{Client, Job};

/// The first so many slow the network or the servers, and the rest take the model or its memory away.
const SLOWING: u64 = 200;
const SCHEDULES: u64 = SLOWING + 120;
const FAULT_ENDS_S: f64 = 10.0;
/// The fleets are compared over these seconds.
const JUDGED_S: (usize, usize) = (20, 30);

fn pick<T: Copy>(rng: &mut impl Rng, choices: &[T]) -> T {
    *choices.choose(rng).unwrap()
}

/// The same seed gives the same fleet and traffic, with its fault or without.
fn scenario(seed: u64, has_fault: bool) -> (String, Settings) {
    let rng = &mut Pcg64Mcg::seed_from_u64(seed);
    let (servers, lanes) = (rng.random_range(3..=10), pick(rng, &[1, 2, 8]));
    let (median_ms, deadline_ms) = pick(rng, &[(5.0, 60), (20.0, 60), (30.0, 60), (20.0, 200)]);
    let capacity = (f64::from(servers * lanes) * 1000.0 / median_ms).min(600.0);
    let [busy, load] = [0.3..0.7, 0.3..0.7].map(|it| rng.random_range(it) * capacity);
    // The traffic goes on, dwindles, or stops and comes back at once.
    let (lull, later) = pick(rng, &[(load, load), (5.0, 5.0), (3.0, load), (0.0, load)]);
    let mut text = format!(
        "seed = {seed}\nduration_s = {}\nwarmup_s = 1\ndeadline_ms = {deadline_ms}
        fleet = {{ servers = {servers}, spare = 0.25, frontends = {}, racks = {servers} }}
        service = {{ lanes = {lanes}, median_ms = {median_ms:?}, sigma = 0.1, fixed_share = 0.1 }}
        network = {{ mbit = 10000 }}
        traffic = {{ qps = [[0, {busy}], [10, {busy}], [10.01, {lull:?}], [20, {lull:?}], [20.01, {later:?}]] }}
        [[faults]]\nkind = 'stalls'\nshare = 0.02\nmedian_ms = 100\nsigma = 0.5\n",
        JUDGED_S.1,
        rng.random_range(1..=2),
    );
    if rng.random_bool(0.3) {
        let factor = pick(rng, &[1.5, 2.0]);
        text += &format!(
            "[[faults]]\nkind = 'slow'\ntarget = 'server'\nat_s = 0\nfactor = {factor:?}\n"
        );
    }

    let size = |members| {
        let job = Job::Parity { size: members as f64 / 4.0, measured_cost: 1.0 };
        (ParitySize { members, time: 0.1 + 0.225 * members as f32, agreement: 0.9 }, job)
    };
    let mut settings = Settings {
        policy: pick(rng, &[Policy::Auto, Policy::Auto, Policy::Coded, Policy::Resend]),
        client: pick(rng, &[Client::Stock, Client::Tailcut]),
        group_size: 4,
        losses_covered: 1,
        agreement: 0.9,
        sizes: (1..=4).map(size).collect(),
        round_trip: Duration::from_micros(pick(rng, &[200, 2000])),
        jitter: Duration::from_micros(50),
        most_rebuilt: Config::DEFAULT_MOST_REBUILT,
        abortable: false,
        on_cores: rng.random(),
        repeat_images: false,
        poison: None,
        canary: None,
        senders: Vec::new(),
        machines: Default::default(),
    };
    settings.machines.row_bytes = 784;
    settings.machines.large_rows = pick(rng, &[None, Some((2, 150_000)), Some((50, 500_000))]);

    let for_s = pick(rng, &[0.5, 2.0, 5.0]);
    let at_s = FAULT_ENDS_S - for_s;
    let during = Duration::from_secs_f64(at_s)..Duration::from_secs_f64(FAULT_ENDS_S);
    let outage = Outage {
        during: during.clone(),
        servers: [1, 2, usize::MAX][seed as usize / 4 % 3],
        why: DropReason::NotServing,
        least_bytes: 0,
        unloads: false,
    };
    let spell = |delay_ms, loss| BadSpell { during, delay: Duration::from_millis(delay_ms), loss };
    let mut add =
        |keys: &str| text += &format!("[[faults]]\n{keys}\nat_s = {at_s:?}\nfor_s = {for_s:?}\n");
    match seed % 6 {
        _ if !has_fault => {}
        _ if seed >= SLOWING => {
            settings.machines.outage = Some(match seed % 4 {
                0 => Outage { unloads: true, ..outage },
                1 => outage,
                2 => Outage { why: DropReason::Crashed, ..outage },
                _ => Outage { why: DropReason::Crashed, least_bytes: 100_000, ..outage },
            })
        }
        0 | 1 => settings.machines.bad_spell = Some(spell(pick(rng, &[10, 25, 75]), 0.0)),
        2 => settings.machines.bad_spell = Some(spell(0, pick(rng, &[0.01, 0.1]))),
        3 => add(&format!("kind = 'link'\ntarget = 'frontend'\nmbit = {}", pick(rng, &[100, 300]))),
        4 => add("kind = 'starve'\ntarget = 'server'\ncount = 'all'\nshare = 0.75"),
        _ => add(&format!(
            "kind = 'slow'\ntarget = 'server'\ncount = {}\nfactor = 4.0",
            pick(rng, &["2", "'all'"])
        )),
    }
    (text, settings)
}

/// How many of the judged queries there were, and how many of them had no answer and no exact one.
fn play(seed: u64, has_fault: bool) -> [u64; 3] {
    let (text, settings) = scenario(seed, has_fault);
    let report = simulate(&text.parse().unwrap(), &settings);
    assert_eq!(report.violation_examples, [""; 0], "seed {seed}");
    report.summary.seconds[JUDGED_S.0..].iter().fold([0; 3], |sum, it| {
        [sum[0] + it.offered, sum[1] + it.offered - it.answered(), sum[2] + it.offered - it.exact]
    })
}

#[test]
fn within_ten_seconds_a_fleet_answers_as_well_as_one_that_never_had_the_fault() {
    let replay = std::env::var("TAILCUT_SEED").ok().map(|seed| seed.parse().unwrap());
    let seeds = replay.map_or_else(|| (0..SCHEDULES).collect(), |seed| vec![seed]);
    let both = |seed| (seed, [true, false].map(|has_fault| play(seed, has_fault)));
    let runs: Vec<_> = seeds.into_par_iter().map(both).collect();

    // The two runs draw different times, and one stall costs several queries.
    let is_worse = |&(_, [healed, calm]): &(u64, [[u64; 3]; 2])| {
        (1..3).any(|at| healed[at] > 2 * calm[at] + calm[0] / 100 + 5)
    };
    let worse = Vec::from_iter(runs.iter().copied().filter(is_worse));
    let missed = |runs: &[(u64, [[u64; 3]; 2])]| {
        [0, 1].map(|run| runs.iter().map(|it| it.1[run][1]).sum::<u64>())
    };
    let [healed, calm] = missed(&runs);
    let example = worse.first().map(|it| scenario(it.0, true));
    assert!(worse.is_empty(), "{healed} missed against {calm}: {worse:?}\n{example:?}");
    for [healed, calm] in runs.chunks(SLOWING as usize).map(missed) {
        assert!(replay.is_some() || healed <= calm * 3 / 2, "{healed} missed against {calm}");
    }
}
