use std::time::Duration;

use tailcut_bundle::answers::{Bound, COUNT, Outcome, probes, stripes};
use tailcut_bundle::{Endless, Output};

use super::*;
use crate::{Device, Runtime};

fn demo(version: u8) -> Bundle {
    Bundle::open(format!("{}/../../demo/bundles/{version}", env!("CARGO_MANIFEST_DIR"))).unwrap()
}

fn recorded(bundle: &Bundle) -> Vec<u8> {
    record_here(bundle, Device::ONE_CORE, Duration::MAX, &|_| ()).unwrap().0.to_bytes()
}

/// Whether a server meets each bound, the closest first, once these probes' outcomes have been changed.
fn passes(places: std::ops::Range<usize>, change: impl Fn(&Output) -> Outcome) -> [bool; 3] {
    let bundle = demo(1);
    let known = KnownAnswers::from_bytes(&bundle, &recorded(&bundle)).unwrap();
    let mut runtime = Runtime::load(&bundle).unwrap();
    let mut ours = record(&bundle, |role, input| runtime.run(role, input), |_, a, b| a == b);
    ours[places].iter_mut().for_each(|it| it.outcome = change(it.outcome.output().unwrap()));
    let ours = Vec::from_iter(ours.iter().map(|it| Known::new(&bundle, it.role, &it.outcome)));
    let bounds = [Bound::Identical, Bound::Exact, Bound::Rough(0.0)];
    bounds.map(|it| known.check_outputs(&bundle, &ours, it).is_ok())
}

fn times(factor: f32) -> impl Fn(&Output) -> Outcome {
    move |output| Outcome::Gives(Vec::from_iter(output.iter().map(|it| it * factor)).into())
}

#[test]
fn a_smooth_model_may_differ_only_by_rounding_and_only_on_another_platform() {
    assert_eq!(passes(0..2 * COUNT, times(1.0)), [true; 3]);
    assert_eq!(passes(0..1, times(1.0 + f32::EPSILON)), [false, true, true]);
    assert_eq!(passes(0..2 * COUNT, times(1.0001)), [false, false, true]);
    assert_eq!(passes(0..3, times(-1.0)), [false, false, true]);
    assert_eq!(passes(0..4, times(1.01)), [false; 3]);
}

#[test]
fn the_parity_model_is_held_to_its_answers_too() {
    assert_eq!(passes(COUNT..2 * COUNT, times(-1.0)), [false; 3]);
}

#[test]
fn a_server_that_fails_or_varies_does_not_pass_for_a_model_that_does() {
    assert_eq!(passes(0..COUNT, |_| Outcome::Varies), [false; 3]);
    assert_eq!(passes(0..COUNT, |_| Outcome::Fails), [false; 3]);
    assert_eq!(passes(0..COUNT, |_| Outcome::Overruns), [true; 3]);
}

#[test]
fn another_bundles_answers_are_refused() {
    assert!(KnownAnswers::from_bytes(&demo(2), &recorded(&demo(1))).is_err());
}

#[test]
fn the_probes_are_those_that_stored_answers_were_recorded_for() {
    let bundle = demo(1);
    let inputs = probes(&bundle).flat_map(|(role, index)| stripes(&bundle, role, index));
    assert_eq!(crc32fast::hash(&Vec::from_iter(inputs)), 3_385_296_137);
}

#[test]
fn a_repeat_that_overruns_does_not_show_that_the_model_varies() {
    let bundle =
        Bundle::open(concat!(env!("CARGO_MANIFEST_DIR"), "/../../demo/bundles/1")).unwrap();
    let (mut runtime, mut first_runs) = (Runtime::load(&bundle).unwrap(), probes(&bundle));
    let run = |role, input: &[u8]| match first_runs.next() {
        Some(_) => runtime.run(role, input),
        None => Err(Endless(DEFAULT_TIMEOUT).into()),
    };
    assert!(record(&bundle, run, |_, a, b| a == b).iter().all(|it| it.outcome.output().is_some()));
}
