//! How a new version fares beside the old one. Each frontend counts, and reports its counts.

use std::iter::Sum;
use std::sync::Mutex;

use serde::{Deserialize, Serialize};
use tailcut_core::frontend::Refusal;

/// A canary may miss this many times the old version's share, and [`SLACK`] more. It has fewer
/// queries to group and to learn its times from, so even the same weights do a little worse.
const TOLERATED_RATIO: f64 = 1.5;
const SLACK: f64 = 0.001;
/// How far past that its misses must be, in standard deviations. The counts are looked at every
/// second, so the usual two would soon be passed by chance.
const DEVIATIONS: f64 = 3.0;
/// Misses come in bunches, since a canary gets its requests in runs that share their fate.
const BUNCH: f64 = 4.0;
/// So many inputs may cost two servers each before it is put down to the new version.
const TOLERATED_HARM: f64 = 2.0;
const ENDED_FOR_EACH_OPEN: u64 = 4;

fn is_zero(count: &u64) -> bool {
    *count == 0
}

/// One frontend's counts, since the canary's share last changed.
#[derive(Debug, Default)]
pub struct Trial(Mutex<Counts>);

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Counts {
    /// Requests that named no version, by the version that they were given.
    pub old: Tally,
    pub new: Tally,
    /// Requests that were given the new version and have not ended yet.
    pub open: u64,
    /// Requests that the new version missed, and that the old one answers only at times, or just might.
    pub doubtful: u64,
    /// Of the new version's misses, those that left it too little time even at its best pace, and the
    /// old version enough.
    #[serde(skip_serializing_if = "is_zero")]
    pub too_slow: u64,
    /// Rows that the old version answered exactly, and that were then sent to the new one.
    pub mirrored: Tally,
    /// Those to which it gave the same answer.
    pub agreed: u64,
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

impl Trial {
    /// Each must be followed by one of the next four.
    pub fn open_request(&self, is_canary: bool) {
        self.0.lock().unwrap().open += u64::from(is_canary);
    }

    pub fn count_request(&self, is_canary: bool, refusal: Option<Refusal>) {
        let counts = &mut *self.0.lock().unwrap();
        counts.open = counts.open.saturating_sub(is_canary.into());
        if is_canary { &mut counts.new } else { &mut counts.old }.count(refusal);
    }

    pub fn count_too_slow(&self, refusal: Refusal) {
        self.count_request(true, Some(refusal));
        self.0.lock().unwrap().too_slow += 1;
    }

    pub fn forget_request(&self, is_canary: bool) {
        let counts = &mut *self.0.lock().unwrap();
        counts.open = counts.open.saturating_sub(is_canary.into());
    }

    pub fn doubt_request(&self) {
        let counts = &mut *self.0.lock().unwrap();
        (counts.open, counts.doubtful) = (counts.open.saturating_sub(1), counts.doubtful + 1);
    }

    pub fn count_mirrored(&self, agrees: Result<bool, Refusal>) {
        let mut counts = self.0.lock().unwrap();
        counts.mirrored.count(agrees.err());
        counts.agreed += u64::from(agrees == Ok(true));
    }

    pub fn counts(&self) -> Counts {
        *self.0.lock().unwrap()
    }
}

impl Counts {
    /// Whether the new version does worse than the old one, beyond doubt.
    pub fn is_worse(&self) -> bool {
        self.is_worse_in_bunches_of(BUNCH)
    }

    /// The same for one frontend's counts, of a canary that gets runs of `k` requests. Among many
    /// frontends, some will lose a whole run to a stall, however long the runs are.
    pub fn is_worse_alone(&self, k: usize) -> bool {
        self.is_worse_in_bunches_of(BUNCH.max(k as f64))
    }

    fn is_worse_in_bunches_of(&self, bunch: f64) -> bool {
        self.misses_more(bunch)
            || self.answers_fewer(bunch)
            || self.is_too_slow(bunch)
            || self.harms_servers()
    }

    /// For most of its requests. Its runs fill the servers, so the old version's misses are no excuse.
    fn is_too_slow(&self, bunch: f64) -> bool {
        is_beyond_chance(self.too_slow, self.new.all as f64 / 2.0, bunch)
    }

    /// By chance there are fewer doubtful requests than answered ones, so more of them is a sign too.
    pub(crate) fn with_doubtful_as_missed(self) -> Self {
        let doubtful = Tally { all: self.doubtful, missed: self.doubtful, harmful: 0 };
        Self { new: self.new.plus(doubtful), doubtful: 0, ..self }
    }

    /// Whether it has missed most of its requests, and the old version has done better if it could.
    /// A canary that fills the servers makes both miss nearly all, and is then hardly worse.
    pub(crate) fn is_mostly_missed(&self) -> bool {
        let Self { old, new, .. } = *self;
        let old_share = (old.all - old.missed + 1) as f64 / (old.all + 2) as f64;
        let answered = (new.all - new.missed) as f64;
        new.missed > new.all / 2 && TOLERATED_RATIO * answered < old_share * new.all as f64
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
        harmful > tolerated + DEVIATIONS * (BUNCH * tolerated).sqrt() + TOLERATED_HARM
    }

    /// Where one client's hopeless requests make both versions miss most, no ratio of misses tells.
    fn answers_fewer(&self, bunch: f64) -> bool {
        let old_share = (self.old.all - self.old.missed) as f64 / (self.old.all + 3) as f64;
        let least = old_share * self.new.all as f64 / TOLERATED_RATIO;
        let answered = (self.new.all - self.new.missed) as f64;
        answered < least - DEVIATIONS * (bunch * least).sqrt() - 2.0 * bunch
    }

    fn misses_more(&self, bunch: f64) -> bool {
        // A version with few requests or none is given the benefit of the doubt: up to a third.
        let old_share = (self.old.missed + 1) as f64 / (self.old.all + 3) as f64;
        // Requests that either version misses one time in n are doubtful about one time in n².
        let chance = (self.doubtful as f64 / (self.new.all + self.doubtful + 1) as f64).sqrt();
        let tolerated =
            (TOLERATED_RATIO * old_share.max(chance / 2.0) + SLACK) * self.new.all as f64;
        is_beyond_chance(self.new.missed, tolerated, bunch)
    }

    /// In words, once there is something to tell.
    pub fn summary(&self) -> Option<String> {
        let Self { old, new, mirrored, agreed, .. } = *self;
        if self.harms_servers() {
            let harmful = new.harmful + mirrored.harmful;
            return Some(format!("the new version crashed or hung servers on {harmful} requests"));
        }
        if new.all > 0 {
            let [new, old] = [new, old].map(|Tally { all, missed, .. }| {
                format!("{missed} of {all} requests ({})", percent(missed, all))
            });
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
            open: sum.open + next.open,
            doubtful: sum.doubtful + next.doubtful,
            too_slow: sum.too_slow + next.too_slow,
            mirrored: sum.mirrored.plus(next.mirrored),
            agreed: sum.agreed + next.agreed,
        })
    }
}

impl Tally {
    fn count(&mut self, refusal: Option<Refusal>) {
        let harmful = (refusal == Some(Refusal::Quarantined)).into();
        *self = self.plus(Self { all: 1, missed: refusal.is_some().into(), harmful });
    }

    fn plus(self, other: Self) -> Self {
        let (missed, harmful) = (self.missed + other.missed, self.harmful + other.harmful);
        Self { all: self.all + other.all, missed, harmful }
    }
}

fn is_beyond_chance(missed: u64, tolerated: f64, bunch: f64) -> bool {
    missed as f64 > tolerated + DEVIATIONS * (bunch * tolerated).sqrt() + 2.0 * bunch
}

fn percent(part: u64, whole: u64) -> String {
    format!("{:.2}%", 100.0 * part as f64 / whole.max(1) as f64)
}
