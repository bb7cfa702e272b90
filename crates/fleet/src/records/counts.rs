//! How a new version fares beside the old one, as the nodes report it.

use std::fmt;
use std::iter::Sum;
use std::ops::Add;

use serde::{Deserialize, Serialize};
use tailcut_core::frontend::Refusal;

use super::pauses::Stage;

/// A canary may miss this many times the old version's share, and [`SLACK`] more. It has fewer
/// queries to group and to learn its times from, so even the same weights do a little worse.
const TOLERATED_RATIO: f64 = 1.5;
const SLACK: f64 = 0.001;
/// How far past that its misses must be, in standard deviations. The counts are looked at every
/// second, so the usual two would soon be passed by chance.
const DEVIATIONS: f64 = 3.0;
/// So many inputs may cost two servers each before it is put down to the new version.
const TOLERATED_HARM: f64 = 2.0;
const ENDED_FOR_EACH_OPEN: u64 = 4;
/// With a larger share, the old version has too few requests to compare the two.
const MOST_NEW_FOR_EACH_OLD: u64 = 4;

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

/// One node's counts since the canary's share last changed, or their sum.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Counts {
    /// Requests that named no version, by the version that they were given, outside pauses.
    pub old: Tally,
    pub new: Tally,
    /// Those of `new` that began in earlier [rounds](super::Pauses::round).
    #[serde(skip_serializing_if = "is_default")]
    pub earlier: Tally,
    /// A request that names no version has come in the last few seconds.
    #[serde(skip_serializing_if = "is_default")]
    pub has_traffic: bool,
    /// Requests that were given the new version and have not ended yet.
    pub open: u64,
    /// Rows that the old version answered exactly, and that were then sent to the new one.
    pub mirrored: Tally,
    /// Those to which it gave the same answer.
    pub agreed: u64,
    /// The three periods of this [round](super::Pauses::round), by the [`Stage`] that each was in.
    #[serde(skip_serializing_if = "is_default")]
    pub running: Period,
    #[serde(skip_serializing_if = "is_default")]
    pub draining: Period,
    #[serde(skip_serializing_if = "is_default")]
    pub paused: Period,
    /// The canary has answered requests that named it, but none within the time that its misses had.
    #[serde(skip_serializing_if = "is_default")]
    pub is_too_slow: bool,
    /// Those of the `running` period's requests that came before its latest spell of misses.
    #[serde(skip_serializing_if = "is_default")]
    pub before_trouble: u64,
    /// A frontend has missed so much in this round that it has paused the canary.
    #[serde(skip_serializing_if = "is_default")]
    pub is_alarmed: bool,
    /// A frontend has missed one of its last few requests in this pause.
    #[serde(skip_serializing_if = "is_default")]
    pub is_still_missing: bool,
}

/// What befell both versions together in a stretch of time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Period {
    /// Requests that named no version.
    pub all: u64,
    pub missed: u64,
    pub lost_backends: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Tally {
    pub all: u64,
    /// Refused or failed, for whatever reason.
    pub missed: u64,
    /// Of those, the ones with an input that had cost two servers.
    pub harmful: u64,
}

impl Counts {
    /// Misses come in bunches, since a canary gets its requests in runs that share their fate.
    pub(crate) const BUNCH: f64 = 4.0;

    pub(crate) fn period(&mut self, stage: Stage) -> &mut Period {
        match stage {
            Stage::Watching | Stage::Excused => &mut self.running,
            Stage::Draining => &mut self.draining,
            Stage::Paused => &mut self.paused,
        }
    }

    /// The canary's part of the `running` period, and the old version's.
    pub(crate) fn of_this_round(&self) -> (Tally, Tally) {
        let canary = self.new.minus(self.earlier);
        let Period { all, missed, .. } = self.running;
        (canary, Tally { all, missed, harmful: 0 }.minus(canary))
    }

    /// Whether the new version does worse than the old one beside it, beyond doubt.
    pub fn is_worse(&self) -> bool {
        self.is_worse_in_bunches_of(Self::BUNCH)
    }

    /// Whether one frontend's counts show a canary that always fails, if it gets runs of `k` requests.
    /// Among many frontends some will lose a few runs to stalls, so a lesser fault must show in the sum.
    pub fn is_worse_alone(&self, k: usize) -> bool {
        let bunch = Self::BUNCH.max(k as f64);
        self.new.is_all_missed() && self.is_worse_in_bunches_of(bunch) || self.harms_servers()
    }

    fn is_worse_in_bunches_of(&self, bunch: f64) -> bool {
        let can_compare = self.new.all <= MOST_NEW_FOR_EACH_OLD * self.old.all;
        can_compare && (self.misses_more(bunch) || self.answers_fewer(bunch))
            || self.harms_servers()
    }

    /// Whether it has missed most of its requests, and the old version has done better if it could.
    pub(crate) fn is_unproven(&self) -> bool {
        let Self { old, new, .. } = *self;
        let old_share = (old.all - old.missed + 1) as f64 / (old.all + 2) as f64;
        let answered = (new.all - new.missed) as f64;
        new.is_mostly_missed() && TOLERATED_RATIO * answered < old_share * new.all as f64
    }

    /// Whether enough of the canary's requests have ended. Those that will fail often end last.
    pub(crate) fn are_settled(&self) -> bool {
        self.open.saturating_mul(ENDED_FOR_EACH_OPEN) <= self.new.all
    }

    /// The servers that it takes down are the old version's too, so both would miss alike.
    fn harms_servers(&self) -> bool {
        let old_share = self.old.harmful as f64 / self.old.all.max(1) as f64;
        let tolerated = TOLERATED_RATIO * old_share * self.new.all as f64;
        let harmful = (self.new.harmful + self.mirrored.harmful) as f64;
        harmful > tolerated + DEVIATIONS * (Self::BUNCH * tolerated).sqrt() + TOLERATED_HARM
    }

    /// Where one client's hopeless requests make both versions miss most, no ratio of misses tells.
    fn answers_fewer(&self, bunch: f64) -> bool {
        let old_share = (self.old.all - self.old.missed) as f64 / (self.old.all + 3) as f64;
        let least = old_share * self.new.all as f64 / TOLERATED_RATIO;
        let answered = (self.new.all - self.new.missed) as f64;
        answered < least - DEVIATIONS * (bunch * least).sqrt() - 2.0 * bunch
    }

    fn misses_more(&self, bunch: f64) -> bool {
        // A version with few requests may have been lucky.
        let old_share = (self.old.missed + 1) as f64 / (self.old.all + 3) as f64;
        let tolerated = (TOLERATED_RATIO * old_share + SLACK) * self.new.all as f64;
        self.new.missed as f64 > tolerated + DEVIATIONS * (bunch * tolerated).sqrt() + 2.0 * bunch
    }

    /// In words, once there is something to tell.
    pub fn summary(&self) -> Option<String> {
        let Self { old, new, mirrored, agreed, .. } = *self;
        if self.harms_servers() {
            let harmful = new.harmful + mirrored.harmful;
            return Some(format!("the new version crashed or hung servers on {harmful} requests"));
        }
        if new.all > 0 {
            return Some(format!("the canary missed {new}, and the old version {old}"));
        }
        let compared = mirrored.all - mirrored.missed;
        (mirrored.all > 0).then(|| {
            format!(
                "the versions agree on {agreed} of {compared} queries ({}), and the new one failed \
                 or was late on {} more",
                percent(agreed, compared),
                mirrored.missed
            )
        })
    }
}

impl Sum for Counts {
    fn sum<I: Iterator<Item = Self>>(all: I) -> Self {
        all.fold(Self::default(), |sum, next| Self {
            old: sum.old.plus(next.old),
            new: sum.new.plus(next.new),
            earlier: sum.earlier.plus(next.earlier),
            has_traffic: sum.has_traffic || next.has_traffic,
            open: sum.open + next.open,
            mirrored: sum.mirrored.plus(next.mirrored),
            agreed: sum.agreed + next.agreed,
            running: sum.running + next.running,
            draining: sum.draining + next.draining,
            paused: sum.paused + next.paused,
            before_trouble: sum.before_trouble + next.before_trouble,
            is_too_slow: sum.is_too_slow || next.is_too_slow,
            is_alarmed: sum.is_alarmed || next.is_alarmed,
            is_still_missing: sum.is_still_missing || next.is_still_missing,
        })
    }
}

impl Tally {
    pub(crate) fn is_mostly_missed(&self) -> bool {
        2 * self.missed > self.all
    }

    pub(crate) fn is_all_missed(&self) -> bool {
        self.missed == self.all && self.all > 0
    }

    pub(crate) fn count(&mut self, refusal: Option<Refusal>) {
        let harmful = (refusal == Some(Refusal::Quarantined)).into();
        *self = self.plus(Self { all: 1, missed: refusal.is_some().into(), harmful });
    }

    fn minus(self, other: Self) -> Self {
        Self {
            all: self.all.saturating_sub(other.all),
            missed: self.missed.saturating_sub(other.missed),
            harmful: self.harmful.saturating_sub(other.harmful),
        }
    }

    pub(crate) fn plus(self, other: Self) -> Self {
        let (missed, harmful) = (self.missed + other.missed, self.harmful + other.harmful);
        Self { all: self.all + other.all, missed, harmful }
    }
}

impl Period {
    /// A share of misses that is no trouble worth a pause.
    pub(crate) const USUAL_MISSES: f64 = 0.02;

    pub(crate) fn has_unusual_misses(&self, more_than: f64) -> bool {
        self.missed as f64 > Self::USUAL_MISSES * self.all as f64 + more_than
    }
}

impl Add for Period {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            all: self.all + other.all,
            missed: self.missed + other.missed,
            lost_backends: self.lost_backends + other.lost_backends,
        }
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        Period { all: self.all, missed: self.missed, lost_backends: 0 }.fmt(f)
    }
}

impl fmt::Display for Period {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { all, missed, .. } = *self;
        write!(f, "{missed} of {all} requests ({})", percent(missed, all))
    }
}

fn percent(part: u64, whole: u64) -> String {
    format!("{:.2}%", 100.0 * part as f64 / whole.max(1) as f64)
}
