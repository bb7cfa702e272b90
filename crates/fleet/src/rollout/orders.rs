//! What an operator can ask of a rollout. Giving an order twice is the same as giving it once.

use anyhow::{Result, bail, ensure};

use crate::records::{Model, Outcome, Pauses, Phase, Plan, Rollout, Stage};

const ON_REQUEST: &str = "an operator asked for it";
const REPLACED: &str = "an operator asked for another version";
const UNDEPLOYED: &str = "an operator undeployed it";

impl Rollout {
    /// Whether it is a rollback that has moved no traffic yet.
    pub(crate) fn is_loading_the_way_back(&self) -> bool {
        self.reverts && self.phase == Phase::Loading
    }

    /// A second start of its version replaces the plan, or fails.
    fn start_again(&mut self, plan: Plan) -> Result<()> {
        let to = &self.to;
        ensure!(
            (self.plan.mirror_share > 0.0) == (plan.mirror_share > 0.0),
            "version `{to}` is already rolling out, and a second start cannot begin or end a \
             mirror\nhint: go on with `tailcut rollout promote`, or run `tailcut rollout \
             rollback` and start again"
        );
        if self.phase == Phase::Promoting || self.reverts || self.vacates {
            let is_repeat =
                plan.hold_s.is_some() && Plan { hold_s: self.plan.hold_s, ..plan } == self.plan;
            ensure!(
                is_repeat || !plan.has_trial(),
                "version `{to}` is already getting all the traffic, so it is too late for this canary\n\
                 hint: see `tailcut status`; `tailcut rollout start VERSION` moves to any other"
            );
            return Ok(());
        }
        if std::mem::replace(&mut self.plan, plan) != plan {
            let (ran_s, was_due, is_closing, is_unproven) = Default::default();
            self.pauses = Pauses { ran_s, was_due, is_closing, is_unproven, ..self.pauses };
        }
        Ok(())
    }
}

impl Model {
    /// `servers` is the size of the fleet now.
    pub fn start(mut self, to: &str, plan: Plan, servers: usize) -> Result<Self> {
        self.version(to)?;
        ensure!(
            !(self.is_being_left() && self.current == to && plan.hold_s.is_none()),
            self.too_late_to_hold()
        );
        // A way back that has moved no traffic yet has nothing to undo.
        self.rollout.take_if(|it| it.is_loading_the_way_back() && self.current == to);
        // To ask for the version that served before the rollout is to abandon that.
        if self.current == to {
            return Ok(self.abandon());
        }
        ensure!(!self.is_rolling_back(), self.rolling_back());
        match &mut self.rollout {
            Some(rollout) if rollout.to == to => rollout.start_again(plan)?,
            // A rollback that cannot load must not hold up another way out of the same version.
            Some(rollout) if rollout.is_loading_the_way_back() && !plan.has_trial() => {
                let back = rollout.instead_of.take().unwrap_or(rollout.to.clone());
                self.begin(to.to_owned(), plan, servers, true);
                self.rollout
                    .iter_mut()
                    .for_each(|it| it.instead_of = (back != to).then(|| back.clone()));
            }
            Some(rollout) => bail!(
                "`{}` is already rolling out version `{}`\n\
                 hint: end that with `tailcut rollout promote` or `tailcut rollout rollback`",
                self.name,
                rollout.to
            ),
            None => self.begin(to.to_owned(), plan, servers, false),
        }
        Ok(self)
    }

    /// Whether the rollout under way was ordered so as to be rid of the current version.
    pub(crate) fn is_being_left(&self) -> bool {
        self.rollout.as_ref().is_some_and(|it| it.reverts || it.vacates)
    }

    /// Whether it served until a rollout replaced it, and has not been rolled back since.
    pub fn has_served(&self, version: &str) -> bool {
        self.current != version && self.predecessors().any(|it| it == version)
    }

    /// Returns to a version that [has served](Self::has_served), as a rollback does.
    pub fn go_back_to(mut self, version: &str, plan: Plan, servers: usize) -> Result<Self> {
        let plan = Plan { hold_s: Some(0), load_timeout_s: plan.load_timeout_s, ..Plan::DEFAULT };
        match &self.rollout {
            Some(rollout) if rollout.to == version => return self.promote(),
            Some(_) => return self.start(version, plan, servers),
            None => self.begin(version.into(), plan, servers, true),
        }
        Ok(self)
    }

    /// Turns the rollout under way back, if there is one, to make way for another version.
    pub fn abandon(mut self) -> Self {
        if !self.is_rolling_back()
            && let Some(rollout) = &mut self.rollout
        {
            rollout.phase = Phase::RollingBack { reason: REPLACED.into() };
            rollout.instead_of = None;
        }
        self
    }

    /// Lets the rollout go on without the counts of frontends that have gone, or of a pause.
    pub fn forgo_lost_counts(mut self) -> Self {
        if let Some(Rollout { witnesses, pauses, .. }) = &mut self.rollout {
            witnesses.clear();
            let (was_due, loses_backends) = (true, true);
            *pauses = Pauses {
                stage: Stage::Excused,
                suspicion: None,
                was_due,
                loses_backends,
                ..*pauses
            };
        }
        self
    }

    /// Sets the canary's share, and holds it there until the next order.
    pub fn canary(mut self, share: f64) -> Result<Self> {
        match &mut self.rollout {
            Some(Rollout { phase: Phase::Loading | Phase::Canary, plan, pauses, .. }) => {
                (plan.canary_share, plan.mirror_share, plan.hold_s) = (share, 0.0, None);
                (pauses.is_closing, pauses.is_unproven) = (false, false);
            }
            _ => bail!(
                "`{}` has no rollout that is loading or in canary\n\
                 hint: begin one with `tailcut rollout start VERSION --manual`",
                self.name
            ),
        }
        Ok(self)
    }

    /// Ends the canary. The traffic still waits until the servers have loaded the version.
    pub fn promote(mut self) -> Result<Self> {
        match (&mut self.rollout, &self.outcome) {
            (Some(Rollout { phase: Phase::RollingBack { .. }, .. }), _) => {
                bail!(self.rolling_back())
            }
            (Some(rollout), _) => rollout.plan.hold_s = Some(0),
            (None, Some(Outcome::Finished { .. })) => {}
            (None, _) => bail!(
                "`{}` has no rollout to promote\n\
                 hint: `tailcut status` shows how the last one ended; `tailcut rollout start` begins one",
                self.name
            ),
        }
        Ok(self)
    }

    /// Abandons the rollout under way, or else undoes the one that finished last.
    pub fn roll_back(mut self, servers: usize) -> Result<Self> {
        if let Some(resumed) = self.with_rollback_resumed() {
            return Ok(resumed);
        }
        match (&mut self.rollout, &self.outcome) {
            // This ends on the very version that the operator wants to leave.
            (Some(Rollout { phase: Phase::RollingBack { .. }, reverts: true, .. }), _) => bail!(
                "going back was stopped, and version `{}` is still serving\n\
                 hint: run this again once `tailcut status` shows no rollout",
                self.current
            ),
            (Some(Rollout { phase: Phase::RollingBack { .. }, .. }), _) => {}
            (Some(rollout), _) if rollout.reverts => rollout.plan.hold_s = Some(0),
            (Some(rollout), _) => rollout.phase = Phase::RollingBack { reason: ON_REQUEST.into() },
            // The servers may have dropped the old version, so going back is a rollout too.
            (None, Some(Outcome::Finished { from, .. })) => {
                self.begin(from.clone(), Plan { hold_s: Some(0), ..Plan::DEFAULT }, servers, true);
            }
            // Unless it repeats the last order, it may be meant for the rollout that has just
            // stopped, or for the one before it.
            (None, Some(Outcome::RolledBack { version, reason })) => {
                let others =
                    self.versions.keys().filter(|it| ![version, &self.current].contains(it));
                let others = Vec::from_iter(others.map(String::as_str)).join(", ");
                ensure!(
                    reason == ON_REQUEST || others.is_empty(),
                    "the rollout of version `{version}` had stopped already, so nothing was rolled \
                     back now, and version `{0}` is still serving\n\
                     hint: to leave version `{0}` too, run `tailcut rollout start VERSION --hold-s 0` \
                     with one of: {others}",
                    self.current
                );
            }
            (None, None) => bail!(
                "no version that `{}` still has served before, so there is nothing to go back to\n\
                 hint: `tailcut rollout start VERSION` moves to any deployed version",
                self.name
            ),
        }
        Ok(self)
    }

    /// With the rollback whose place the rollout [has taken](Rollout::instead_of), unless that has the traffic.
    pub(crate) fn with_rollback_resumed(&self) -> Option<Self> {
        let rollout = self.rollout.as_ref().filter(|it| it.phase != Phase::Promoting)?;
        let back = rollout.instead_of.clone().filter(|it| self.versions.contains_key(it))?;
        let mut resumed = self.clone();
        resumed.begin(back, Plan { hold_s: Some(0), ..Plan::DEFAULT }, rollout.servers, true);
        Some(resumed)
    }

    /// As it will be once the frontends have followed a promotion or a rollback.
    pub(crate) fn ended(&self) -> Option<Self> {
        let (from, rollout) = (self.current.clone(), self.rollout.as_ref()?);
        let to = &rollout.to;
        let finished = |from| self.settled(to, Some(Outcome::Finished { from, to: to.clone() }));
        Some(match &rollout.phase {
            Phase::Loading | Phase::Canary => return None,
            Phase::Promoting if rollout.reverts => match rollout.instead_of.clone() {
                Some(from) if self.versions.contains_key(&from) => finished(from),
                _ => self.rolled_back()?,
            },
            Phase::Promoting => finished(from),
            // The last rollout stands, and so it can still be undone.
            Phase::RollingBack { .. } if rollout.reverts => {
                self.with_rollback_resumed().unwrap_or(Self { rollout: None, ..self.clone() })
            }
            Phase::RollingBack { reason } => {
                let outcome = Outcome::RolledBack { version: to.clone(), reason: reason.clone() };
                self.settled(&from, Some(outcome))
            }
        })
    }

    /// As it will be once the rollback under way has ended.
    pub(crate) fn rolled_back(&self) -> Option<Self> {
        let version = self.withdrawn()?;
        let outcome = Outcome::RolledBack { version: version.into(), reason: ON_REQUEST.into() };
        Some(self.settled(self.other_live(version)?, Some(outcome)))
    }

    /// As it will be once `version` serves, and any rollout has ended.
    pub(crate) fn ended_on(&self, version: &str) -> Self {
        let turned_down = |version: &String, reason: &str| {
            Some(Outcome::RolledBack { version: version.clone(), reason: reason.into() })
        };
        let outcome = match &self.rollout {
            Some(Rollout { to, .. }) if to == version => {
                Some(Outcome::Finished { from: self.current.clone(), to: to.clone() })
            }
            Some(Rollout { to, .. }) => turned_down(to, REPLACED),
            None if self.has_served(version) => turned_down(&self.current, ON_REQUEST),
            None => self.outcome.clone().filter(|_| self.current == version),
        };
        let rolled_back = self.rolled_back().filter(|it| it.current == version);
        rolled_back.unwrap_or_else(|| self.settled(version, outcome))
    }

    /// The version that takes over if this live one is undeployed: the other end of the rollout, unless
    /// that is held with no traffic, else the one that served before, else the only one that may, if it
    /// is untried. It never guesses.
    pub fn successor(&self, version: &str) -> Option<&str> {
        let is_to_serve = |it: &&Rollout| it.plan.canary_share > 0.0 || it.plan.hold_s.is_some();
        let next = self
            .rollout
            .as_ref()
            .filter(|it| !self.is_rolling_back() && is_to_serve(it))
            .map(|it| &it.to);
        let candidates = [&self.current].into_iter().chain(next).chain(self.predecessors());
        candidates.chain(self.only_choice()).map(String::as_str).find(|it| *it != version)
    }

    fn only_choice(&self) -> Option<&String> {
        let turned_down = match &self.outcome {
            Some(Outcome::RolledBack { version, .. }) => Some(version),
            _ => None,
        };
        let mut rest =
            self.versions.keys().filter(|it| !self.is_live(it) && Some(*it) != turned_down);
        rest.next().filter(|it| rest.next().is_none() && self.is_untried(it))
    }

    /// Moves all traffic from `version` to its successor, with no canary.
    pub fn vacate(mut self, version: &str, servers: usize) -> Self {
        let successor =
            self.successor(version).filter(|_| self.is_live(version)).map(str::to_owned);
        let Some(successor) = successor else { return self };
        match &mut self.rollout {
            // No rollout can finish without servers, and there is no traffic to spare.
            _ if servers == 0 => return self.settled(&successor, None),
            Some(Rollout { phase: Phase::RollingBack { .. }, .. }) => {}
            Some(rollout) if rollout.to == version => {
                rollout.phase = Phase::RollingBack { reason: UNDEPLOYED.into() };
            }
            Some(rollout) if rollout.to != successor => return self.abandon(),
            Some(rollout) => (rollout.plan.hold_s, rollout.witnesses) = (Some(0), [].into()),
            None => {
                self.begin(successor, Plan { hold_s: Some(0), ..Plan::DEFAULT }, servers, false)
            }
        }
        self.rollout.iter_mut().for_each(|rollout| rollout.vacates |= self.current == version);
        self
    }

    /// Forgets a version that is only stored.
    pub fn without(mut self, version: &str) -> Result<Self> {
        ensure!(!self.is_live(version), "version `{version}` has just begun to serve again");
        self.versions.remove(version);
        self.earlier.retain(|it| it != version);
        self.untried.remove(version);
        // `rollout rollback` would go back to it.
        self.outcome.take_if(|it| matches!(it, Outcome::Finished { from, .. } if from == version));
        Ok(self)
    }

    pub fn is_rolling_back(&self) -> bool {
        matches!(self.rollout, Some(Rollout { phase: Phase::RollingBack { .. }, .. }))
    }

    fn begin(&mut self, to: String, plan: Plan, servers: usize, reverts: bool) {
        self.untried.remove(&to);
        let (phase, began, witnesses) = (Phase::Loading, self.epoch + 1, [].into());
        let (instead_of, vacates, pauses) = Default::default();
        self.rollout = Some(Rollout {
            to,
            phase,
            plan,
            began,
            servers,
            reverts,
            instead_of,
            vacates,
            witnesses,
            pauses,
        });
    }

    pub(crate) fn too_late_to_hold(&self) -> String {
        format!(
            "version `{}` is the serving one, so it cannot be held as a canary\n\
             hint: run `tailcut rollout rollback`, and start it once that has ended",
            self.current
        )
    }

    fn rolling_back(&self) -> String {
        format!(
            "`{}` is rolling back\nhint: wait until `tailcut status` shows that it has ended",
            self.name
        )
    }
}
