use super::*;
use crate::records::{Plan, Version};

fn deployed() -> Order {
    let mut model = Model::new("m", "1", Version::default());
    model.versions.insert("2".into(), Version::default());
    Order {
        store: StoreId::default(),
        election: Election::default(),
        clusters: Clusters::default(),
        name: "m".into(),
        serials: Serials::default().then(1),
        model: Some(model),
        settings: Settings::default(),
        metadata: Some(ModelMetadata::default()),
        keeps_ledger: false,
        is_merged: false,
    }
}

fn then(before: &Order, serial: u64, change: impl Fn(&mut Model, &mut Settings)) -> Order {
    let (mut model, mut settings) = (before.model.clone().unwrap(), before.settings.clone());
    change(&mut model, &mut settings);
    model.epoch += u64::from(before.model.as_ref() != Some(&model));
    settings.epoch += u64::from(before.settings != settings);
    let model = Some(model).filter(|_| !settings.undeployed);
    Order { serials: before.serials.clone().then(serial), model, settings, ..before.clone() }
}

#[test]
fn an_order_given_on_a_stale_state_keeps_the_lost_settings_and_versions() {
    let lost = then(&deployed(), 2, |model, settings| {
        model.versions.insert("3".into(), Version::default());
        settings.defaults.min_confidence = 0.9;
    });
    let later = then(&deployed(), 3, |model, _| model.current = "2".into());
    let merged = later.clone().merge(lost.clone());
    assert!(merged.follows(&lost) && merged.follows(&later));
    assert_eq!(merged.settings.defaults.min_confidence, 0.9);
    let model = merged.model.unwrap();
    assert!(model.current == "2" && model.versions.contains_key("3"));
}

#[test]
fn an_order_given_on_a_stale_state_brings_back_nothing_that_was_undeployed() {
    let later = then(&deployed(), 3, |model, _| model.untried = ["2".into()].into());
    let without_model = then(&deployed(), 2, |_, settings| settings.undeployed = true);
    assert!(later.clone().merge(without_model).model.is_none());
    let without_version = then(&deployed(), 2, |model, settings| {
        settings.retired.insert("2".into(), model.versions.remove("2").unwrap().digest);
    });
    assert_eq!(later.merge(without_version).model.unwrap().versions.len(), 1);
}

#[test]
fn a_summary_ends_its_rollout_only_if_that_has_no_trial() {
    for (hold_s, serving) in [(Some(0), "2"), (Some(10), "1"), (None, "1")] {
        let plan = Plan { hold_s, ..Plan::DEFAULT };
        let start =
            |model: &mut Model, _: &mut _| *model = model.clone().start("2", plan, 1).unwrap();
        let summary = Order { metadata: None, ..then(&deployed(), 2, start) };
        assert_eq!(deployed().merge(summary).model.unwrap().default_name(), serving);
    }
}

#[test]
fn a_state_follows_an_order_that_is_too_old_for_its_list() {
    let latest = (2..1000).fold(deployed(), |it, serial| then(&it, serial, |_, _| {}));
    assert!(latest.follows(&deployed()) && !deployed().follows(&latest));
}
