//! How far frontends have taken a rollout whose record they may not write, as in a secured fleet.
//!
//! A step lies among the frontends' reports, where any frontend's key can write anything. So it counts
//! only if the rollout that an administrator ordered could have led there. The next process with the
//! admin token moves it into the model's record.

use anyhow::Result;
use serde::{Deserialize, Serialize};

use super::checksum::Checksum;
use super::model::{Model, Outcome, Phase, Plan, Rollout};
use crate::store::{Entries, Entry, STEP_KEYS, Section, Snapshot, Store};

/// No rollout takes so many steps, and later orders must be able to count on from the last.
const MOST_STEPS: u64 = 1 << 24;
/// A step becomes the model's record, which must leave room for a withdrawal.
const MOST_ADDED_BYTES: usize = 4096;

#[derive(Serialize, Deserialize)]
pub(crate) struct Step {
    /// The epoch of the record that it goes on from.
    after: u64,
    model: Model,
}

/// All that the store holds of how far one model has come.
#[derive(Clone, Copy)]
pub(crate) struct Stored<'a> {
    pub name: &'a str,
    pub record: &'a str,
    pub step: Option<&'a str>,
}

/// Every model's record, and the steps by model.
pub(crate) struct StoredModels {
    pub records: Entries,
    steps: Entries,
}

impl StoredModels {
    /// The steps are read first, since one that is moved meanwhile is then in its record.
    pub async fn read(store: &dyn Store) -> Result<Self> {
        let steps = match store.fleet_name() {
            Some(_) => store.list_some(Section::Reports, STEP_KEYS, usize::MAX).await?,
            None => Entries::new(),
        };
        let steps = steps.into_iter().map(|(key, json)| (key[STEP_KEYS.len()..].into(), json));
        Ok(Self { steps: steps.collect(), records: store.list(Section::Models).await? })
    }

    pub fn iter(&self) -> impl Iterator<Item = Stored<'_>> {
        Stored::all(&self.records, &self.steps)
    }
}

impl Step {
    pub fn key(model: &str) -> String {
        [STEP_KEYS, model].concat()
    }

    /// Moves each step into its model's record. That takes the admin token.
    pub async fn adopt_all(store: &dyn Store) -> Result<()> {
        for stored in StoredModels::read(store).await?.iter().filter(|it| it.step.is_some()) {
            if let Ok(model) = stored.model() {
                stored.write_record(store, &model).await?;
            }
        }
        Ok(())
    }
}

impl<'a> Stored<'a> {
    pub fn of(snapshot: &'a Snapshot) -> impl Iterator<Item = Self> {
        Self::all(&snapshot.models, &snapshot.steps)
    }

    fn all(records: &'a Entries, steps: &'a Entries) -> impl Iterator<Item = Self> {
        records.iter().map(|(name, record)| Self {
            name,
            record,
            step: steps.get(name).map(String::as_str),
        })
    }

    /// As its record has it, or else as a step that counts has left it.
    pub fn model(&self) -> Result<Model> {
        let ordered = Model::parse(self.name, self.record)?;
        Ok(self.step.and_then(|it| self.check(&ordered, it)).unwrap_or(ordered))
    }

    fn check(&self, ordered: &Model, json: &str) -> Option<Model> {
        let is_small = json.len() <= self.record.len() + MOST_ADDED_BYTES;
        let Step { after, model } = is_small.then(|| Checksum::FIELD.read(json))??;
        let steps = model.epoch.checked_sub(after)?;
        (after == ordered.epoch && (1..MOST_STEPS).contains(&steps) && ordered.may_lead_to(&model))
            .then_some(model)
    }

    /// Says whether nobody else wrote first.
    pub async fn write_record(&self, store: &dyn Store, next: &Model) -> Result<bool> {
        let (key, json) = (Step::key(self.name), next.to_json()?);
        let removal = self.step.map(|_| (Section::Reports, &*key, None));
        let writes = [(Section::Models, self.name, Some(&*json))].into_iter().chain(removal);
        self.write(store, &Vec::from_iter(writes)).await
    }

    /// Says whether such a step counts. Another may have been written first.
    pub async fn write_step(&self, store: &dyn Store, next: &Model) -> Result<bool> {
        let ordered = Model::parse(self.name, self.record)?;
        let json = Checksum::FIELD.write(&Step { after: ordered.epoch, model: next.clone() })?;
        let counts = self.check(&ordered, &json).is_some();
        if counts {
            self.write(store, &[(Section::Reports, &Step::key(self.name), Some(&json))]).await?;
        }
        Ok(counts)
    }

    async fn write(&self, store: &dyn Store, writes: &[Entry<'_>]) -> Result<bool> {
        let key = Step::key(self.name);
        let step = store.fleet_name().map(|_| (Section::Reports, &*key, self.step));
        let read = [(Section::Models, self.name, Some(self.record))].into_iter().chain(step);
        store.write_if(&Vec::from_iter(read), writes).await
    }
}

impl Model {
    /// Whether its rollout could come to this state with no further order.
    pub(crate) fn may_lead_to(&self, later: &Self) -> bool {
        let wanted = Self { epoch: self.epoch, ..later.outline() };
        let mut states = vec![self.clone()];
        while let Some(state) = states.pop() {
            if state.outline() == wanted {
                return true;
            }
            states.extend(state.successors());
        }
        false
    }

    /// Without what only says how the judging went.
    fn outline(&self) -> Self {
        let mut outline = self.clone();
        if let Some(Rollout { phase, witnesses, pauses, .. }) = &mut outline.rollout {
            (*witnesses, *pauses) = Default::default();
            if let Phase::RollingBack { reason } = phase {
                reason.clear();
            }
        }
        if let Some(Outcome::RolledBack { reason, .. }) = &mut outline.outcome {
            reason.clear();
        }
        outline
    }

    /// Only an administrator gives up a withdrawal.
    fn successors(&self) -> Vec<Self> {
        let Some(rollout @ Rollout { phase, plan, .. }) = &self.rollout else { return Vec::new() };
        let mut next = Vec::new();
        let mut go_on = |is_allowed: bool, phase, plan| {
            let rollout = Some(Rollout { phase, plan, ..rollout.clone() });
            next.extend(is_allowed.then(|| Self { rollout, ..self.clone() }));
        };
        match phase {
            Phase::Loading | Phase::Canary => {
                let (is_loading, is_timed) = (*phase == Phase::Loading, plan.hold_s.is_some());
                go_on(is_loading && plan.has_trial(), Phase::Canary, *plan);
                go_on(is_timed, Phase::Promoting, *plan);
                go_on(is_timed && plan.has_trial(), Phase::Canary, Plan { hold_s: None, ..*plan });
                go_on(!self.is_being_left(), Phase::RollingBack { reason: String::new() }, *plan);
                next
            }
            Phase::Promoting | Phase::RollingBack { .. } => Vec::from_iter(self.ended()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::records::Version;

    const MANUAL: Plan = Plan { hold_s: None, ..Plan::DEFAULT };

    fn started(plan: Plan) -> Model {
        let version = |name: &str| Version { digest: name.into(), ..Version::default() };
        let mut model = Model::new("m", "1", version("1"));
        model.versions.extend(["2", "3"].map(|name| (name.to_owned(), version(name))));
        model.start("2", plan, 1).unwrap()
    }

    fn finished(model: &Model, to: &str) -> Model {
        model.settled(to, Some(Outcome::Finished { from: model.current.clone(), to: to.into() }))
    }

    fn counts_after(ordered: &Model, after: u64, model: Model) -> bool {
        let (record, step) = (ordered.to_json().unwrap(), Step { after, model });
        let json = Checksum::FIELD.write(&step).unwrap();
        Stored { name: "m", record: &record, step: Some(&json) }.model().unwrap() == step.model
    }

    fn counts(ordered: &Model, model: Model) -> bool {
        counts_after(ordered, ordered.epoch, Model { epoch: ordered.epoch + 1, ..model })
    }

    fn changed(model: &Model, change: impl FnOnce(&mut Rollout)) -> Model {
        let mut model = model.clone();
        change(model.rollout.as_mut().unwrap());
        model
    }

    #[test]
    fn a_step_leads_to_no_third_version_and_changes_no_bundle_or_share() {
        let ordered = started(Plan::DEFAULT);
        assert!(counts(&ordered, finished(&ordered, "2")));
        assert!(!counts(&ordered, finished(&ordered, "3")));
        assert!(!counts(&ordered, changed(&ordered, |it| it.to = "3".into())));
        assert!(!counts(&ordered, changed(&ordered, |it| it.plan.canary_share = 1.0)));
        let mut other_bundle = finished(&ordered, "2");
        other_bundle.versions.get_mut("2").unwrap().digest = "3".into();
        assert!(!counts(&ordered, other_bundle));
    }

    #[test]
    fn a_step_leads_past_no_manual_hold() {
        let ordered = started(MANUAL);
        assert!(counts(&ordered, changed(&ordered, |it| it.phase = Phase::Canary)));
        assert!(!counts(&ordered, changed(&ordered, |it| it.phase = Phase::Promoting)));
        assert!(!counts(&ordered, changed(&ordered, |it| it.plan.hold_s = Some(0))));
        assert!(!counts(&ordered, finished(&ordered, "2")));
    }

    #[test]
    fn a_step_undoes_no_rollback() {
        let abandoned = started(Plan::DEFAULT).roll_back(1).unwrap();
        assert!(counts(&abandoned, abandoned.ended().unwrap()));
        assert!(!counts(&abandoned, finished(&abandoned, "2")));
        assert!(!counts(&abandoned.ended().unwrap(), finished(&abandoned, "2")));

        let going_back = finished(&started(Plan::DEFAULT), "2").roll_back(1).unwrap();
        let giving_up = Phase::RollingBack { reason: String::new() };
        assert!(counts(&going_back, going_back.rolled_back().unwrap()));
        assert!(!counts(&going_back, changed(&going_back, |it| it.phase = giving_up)));
        assert!(!counts(&going_back, Model { rollout: None, ..going_back.clone() }));
    }

    #[test]
    fn a_step_counts_only_for_its_own_record_and_leaves_room_for_later_orders() {
        let ordered = Model { epoch: 7, ..started(Plan::DEFAULT) };
        let at = |epoch| Model { epoch, ..finished(&ordered, "2") };
        assert!(counts_after(&ordered, 7, at(9)));
        for (after, epoch) in [(5, 9), (7, 7), (7, 6), (7, u64::MAX)] {
            assert!(!counts_after(&ordered, after, at(epoch)), "{after}, {epoch}");
        }
        let phase = Phase::RollingBack { reason: "x".repeat(2 * MOST_ADDED_BYTES) };
        assert!(!counts(&ordered, changed(&ordered, |it| it.phase = phase)));
    }
}
