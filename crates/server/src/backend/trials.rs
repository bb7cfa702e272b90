//! Counts the backend's losses for each version that a rollout is judging. See [`BackendLosses`].

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;

use tailcut_fleet::{BackendLosses, Findings};
use tokio::sync::watch;

/// A version's presence is a mean over about this many of the backend's latest jobs.
const JOBS_IN_MEAN: f64 = 32.0;
/// A canary can be held for days, and each report is a revision that etcd has to keep.
const REPORTS_PER_DOUBLING: u64 = 16;

pub struct Trials {
    state: Mutex<State>,
    findings: watch::Sender<Findings>,
}

#[derive(Default)]
struct State {
    /// By digest.
    trials: BTreeMap<String, Trial>,
    /// Jobs that were under way together are lost together, which counts once.
    losses: u64,
}

#[derive(Default)]
struct Trial {
    /// Those that are in the backend now.
    jobs: usize,
    /// How often it had one there as any job ended.
    presence: f64,
    losses: BackendLosses,
    has_erred: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Loss {
    Crash,
    Hang,
}

impl Trials {
    pub fn new(findings: watch::Sender<Findings>) -> Self {
        Self { state: Mutex::default(), findings }
    }

    pub fn follow(&self, digests: &BTreeSet<String>) {
        let trials = &mut self.state.lock().unwrap().trials;
        let keep = |digest: &String| (digest.clone(), trials.remove(digest).unwrap_or_default());
        *trials = digests.iter().map(keep).collect();
        self.findings.send_modify(|it| it.backend_losses.retain(|it, _| digests.contains(it)));
    }

    /// A backend that has lost only a worker may show that by an error.
    pub fn note_error(&self, bundle: &str) {
        let trials = &mut self.state.lock().unwrap().trials;
        trials.get_mut(bundle).into_iter().for_each(|it| it.has_erred = true);
    }

    /// Whether it is on trial, and may be why the backend is in trouble.
    pub fn suspects(&self, bundle: &str) -> bool {
        let trials = &self.state.lock().unwrap().trials;
        trials.get(bundle).is_some_and(|it| it.has_erred || it.losses.with_canary > 0)
    }

    /// Runs a `job` of this bundle. `loss_in` says whether the backend was lost under it.
    pub fn watch<T>(
        &self,
        bundle: &str,
        job: impl FnOnce() -> T,
        loss_in: impl FnOnce(&T) -> Option<Loss>,
    ) -> T {
        let mut state = self.state.lock().unwrap();
        state.trials.get_mut(bundle).into_iter().for_each(|it| it.jobs += 1);
        let losses_before = state.losses;
        drop(state);

        let result = job();

        let State { trials, losses } = &mut *self.state.lock().unwrap();
        let loss = loss_in(&result).filter(|_| *losses == losses_before);
        *losses += u64::from(loss.is_some());
        for (digest, trial) in trials {
            if let Some(loss) = loss {
                // The first job to time out is the oldest. The others have only piled up behind it.
                let was_there = digest == bundle || loss == Loss::Crash && trial.jobs > 0;
                self.count(digest, trial, was_there);
            }
            trial.presence += (f64::from(trial.jobs > 0) - trial.presence) / JOBS_IN_MEAN;
            // A job may be older than its version's trial.
            trial.jobs = trial.jobs.saturating_sub((digest == bundle).into());
        }
        result
    }

    fn count(&self, digest: &str, Trial { losses, presence, .. }: &mut Trial, was_there: bool) {
        losses.all += 1;
        losses.with_canary += u64::from(was_there);
        losses.by_chance += *presence;
        let step = losses.all.next_power_of_two().div_ceil(2 * REPORTS_PER_DOUBLING);
        if losses.all.is_multiple_of(step) {
            self.findings.send_modify(|it| _ = it.backend_losses.insert(digest.into(), *losses));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn of_new() -> Trials {
        let trials = Trials::new(watch::Sender::default());
        trials.follow(&["new".into()].into());
        trials
    }

    /// The jobs are in the backend together. The last of them ends first.
    fn run(trials: &Trials, jobs: &[&str], loss: Option<Loss>) {
        if let [first, rest @ ..] = jobs {
            trials.watch(first, || run(trials, rest, loss), |()| loss);
        }
    }

    fn reported(trials: &Trials) -> BackendLosses {
        trials.findings.borrow().backend_losses.get("new").copied().unwrap_or_default()
    }

    #[test]
    fn a_crash_counts_once_for_all_that_were_there_and_a_hang_for_the_first_to_time_out() {
        for (jobs, loss, with_canary) in [
            (["new", "new", "old"], Loss::Crash, 1),
            (["old", "old", "old"], Loss::Crash, 0),
            (["new", "new", "old"], Loss::Hang, 0),
            (["old", "old", "new"], Loss::Hang, 1),
        ] {
            let trials = of_new();
            run(&trials, &jobs, Some(loss));
            assert_eq!(reported(&trials), BackendLosses { all: 1, with_canary, by_chance: 0.0 });
        }
    }

    #[test]
    fn a_version_that_is_always_there_is_there_by_chance() {
        let trials = of_new();
        (0..100).for_each(|_| run(&trials, &["new", "old"], None));
        run(&trials, &["new", "old"], Some(Loss::Crash));
        assert!(reported(&trials).by_chance > 0.99);
    }

    #[test]
    fn only_a_loss_or_an_error_that_it_had_a_part_in_makes_it_suspect() {
        let [lost, erred] = [of_new(), of_new()];
        run(&lost, &["old"], Some(Loss::Crash));
        lost.note_error("old");
        assert!(!lost.suspects("new") && !lost.suspects("old"));
        run(&lost, &["new"], Some(Loss::Crash));
        erred.note_error("new");
        assert!(lost.suspects("new") && erred.suspects("new"));
    }

    #[test]
    fn a_second_trial_starts_afresh() {
        let trials = of_new();
        run(&trials, &["new"], Some(Loss::Crash));
        [[].into(), ["new".into()].into()].iter().for_each(|it| trials.follow(it));
        assert_eq!(reported(&trials).all, 0);
        run(&trials, &["new"], Some(Loss::Crash));
        assert_eq!(reported(&trials).all, 1);
    }
}
