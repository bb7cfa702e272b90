//! What a node says in the store of the models that it follows and has loaded.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use tailcut_bundle::answers::{Precedent, Summary};

use super::counts::Counts;
use super::layout::CELL_KEYS;
use super::member::{Kind, Member};
use super::model::Model;
use super::settings::Settings;
use super::shared::{Part, Parts};
use crate::store::{Entries, Section, Store};

/// The other keys among the reports have one of these.
const OTHER_KEYS: [&str; 2] = ["-[process]", "-[shared]"];

/// Rollouts and `status` read these. Bundles go by their digests.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    #[serde(flatten)]
    pub member: Member,
    /// A random number that tells this process from others of its name, once it has read the store.
    #[serde(default)]
    pub life: Option<u32>,
    /// For each model, the [`Model::epoch`] that this node is acting on.
    pub epochs: Arc<BTreeMap<String, u64>>,
    /// For each model, the [`Settings::epoch`](crate::Settings::epoch) that this node is acting on.
    pub settings: Arc<BTreeMap<String, u64>>,
    /// By model.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub memories: Arc<BTreeMap<String, ModelSummary>>,
    /// The models that are placed on other servers than this one.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub elsewhere: Arc<BTreeSet<String>>,
    /// The models that it has from another store than this one, as after a wipe.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub foreign: BTreeSet<String>,
    pub loaded: Arc<BTreeSet<String>>,
    /// Those whose first try is under way.
    #[serde(skip)]
    pub loading: BTreeSet<String>,
    pub problems: BTreeMap<String, Problem>,
    #[serde(flatten)]
    pub findings: Findings,
    /// Its counts, for each model that has a canary or is mirrored.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub trials: BTreeMap<String, Counts>,
    /// The models being promoted for which a frontend still has requests that it took before.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub finishing: BTreeSet<String>,
    /// The models whose rollouts have a step overdue, which this frontend has no right to take.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub stalled: BTreeSet<String>,
    /// etcd has gone back to the key of an admin token that this node saw replaced, so it follows no order.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub refuses_key: bool,
    /// It is still loading its first models, and takes no queries yet.
    #[serde(default)]
    pub joining: bool,
    /// A server that has joined, and that no frontend has got through to.
    #[serde(default)]
    pub unreached: bool,
    pub release: Release,
    /// Only in the store: the key of its [`Common`] part, and which of that part's bundles it lacks.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub shared: Option<(String, Vec<usize>)>,
}

/// The part of a report that many nodes [share](crate::records::shared).
#[derive(Clone, Serialize, Deserialize)]
struct Common {
    epochs: Arc<BTreeMap<String, u64>>,
    settings: Arc<BTreeMap<String, u64>>,
    memories: Arc<BTreeMap<String, ModelSummary>>,
    elsewhere: Arc<BTreeSet<String>>,
    /// Loaded or not, or nodes that load in different orders would have nothing in common.
    bundles: Arc<BTreeSet<String>>,
}

/// What `deploy` needs of a model's record, should the store lose it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ModelSummary {
    /// As in [`Model`].
    pub rank: u64,
    /// The name of its [default version](Model::default_version).
    pub serving: String,
    /// That version's bundle.
    #[serde(default)]
    pub digest: String,
    /// Any of its settings differs from a new model's.
    #[serde(default)]
    pub has_settings: bool,
}

impl ModelSummary {
    pub fn of(model: &Model, settings: &Settings) -> Self {
        let has_settings = settings.summary().is_some();
        let digest = model.default_version().digest.clone();
        Self { rank: model.rank, serving: model.default_name().to_owned(), digest, has_settings }
    }
}

/// What a server or a frontend has found out in the course of serving.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Findings {
    pub withdrawn: Withdrawn,
    /// Those of them that the server's CPU answers for, while its backend is down.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub on_cpu: BTreeSet<String>,
    /// How often the server's backend has crashed or hung since it started. [`Counts`] report it.
    #[serde(skip)]
    pub lost_backends: u64,
    /// How a model last went wrong, if one has since the server started.
    pub was_wrong: Option<String>,
    /// Each `MODEL/VERSION` whose agreement is below a frontend's floor, for any tenant.
    pub withheld: BTreeSet<String>,
    /// By bundle: why a server computes it slowly, or holds it to less than its known answers.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub arithmetic: BTreeMap<String, String>,
    /// By bundle: the precedent that a server's latest load would set.
    #[serde(skip)]
    pub precedents: BTreeMap<String, Precedent>,
    /// What a server gave for the probes of each bundle that has no known answers.
    #[serde(skip)]
    pub outputs: BTreeMap<String, Summary>,
    /// For those bundles: the outputs that it may serve with, or why it may not.
    #[serde(skip)]
    pub confirmed: BTreeMap<String, Result<Summary, String>>,
    /// A frontend's recent dispute, after which a server that may be wrong stayed in service.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unsettled: Option<String>,
    /// A server to which no frontend is connected now.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub has_no_frontend: bool,
    /// A server with which no frontend has yet agreed on a version of the wire.
    #[serde(skip)]
    pub awaits_greeting: bool,
    /// The bundles that a server has failed to load again, whose cached files may be damaged.
    #[serde(skip)]
    pub cannot_reload: BTreeSet<String>,
}

impl Findings {
    pub(crate) const NO_WITNESS: &str = "no other machine has confirmed its outputs yet";

    /// Whether some version is kept from frontends only for that reason.
    pub fn awaits_witness(&self) -> bool {
        let mut reasons = self.confirmed.values().filter_map(|it| it.as_ref().err());
        reasons.any(|it| it.starts_with(Self::NO_WITNESS))
    }
}

/// The bundles that a server has loaded and does not serve, each with the reason.
pub type Withdrawn = BTreeMap<String, String>;

/// Which tailcut a node runs.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Release {
    pub name: String,
    /// The newest format of bundle that it loads. Release 0.5 cannot read a report without it.
    pub bundle_format: u32,
}

/// Why a node has not loaded a bundle. It keeps trying either way.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Problem {
    pub reason: String,
    /// The bundle itself is at fault, not the network or this node's disk.
    pub fatal: bool,
}

impl Report {
    /// Of a node that has only just started.
    pub fn new(member: Member) -> Self {
        let name = env!("CARGO_PKG_VERSION").to_owned();
        let release = Release { name, bundle_format: tailcut_bundle::manifest::FORMAT };
        Self { member, joining: true, release, ..Self::default() }
    }

    /// The reports of the nodes that are in the fleet now.
    pub async fn list(store: &dyn Store) -> Result<Vec<Self>> {
        let skipped = [CELL_KEYS, "frontend-[process]", "server-[process]"];
        let mut reports =
            Self::parse_all(&store.list_except(Section::Reports, &skipped).await?, &mut |_| {});
        reports.retain(|report| !report.member.leaving);
        Ok(reports)
    }

    /// Of the servers that must give this model's known answers.
    pub(crate) fn platforms_of(model: &str, nodes: &[Self]) -> Vec<String> {
        nodes
            .iter()
            .filter(|it| it.is_server_of(model))
            .filter_map(|it| it.member.platform().map(Into::into))
            .collect()
    }

    /// `note` is told the key of each shared part that they name.
    pub(crate) fn parse_all(entries: &Entries, note: &mut dyn FnMut(&String)) -> Vec<Self> {
        let mut parts = Parts::<Common>::new(entries);
        let own = entries.iter().filter(|(key, _)| !OTHER_KEYS.iter().any(|it| key.contains(it)));
        let reports = own.filter_map(|(_, json)| serde_json::from_str::<Self>(json).ok());
        let fill = |mut report: Self| {
            let Some((key, lacking)) = report.shared.take() else { return report };
            note(&key);
            let Some(common) = parts.get(key) else {
                return Self { life: None, joining: true, ..report };
            };
            let Common { epochs, settings, memories, elsewhere, bundles: mut loaded } =
                Common::clone(&common);
            if !lacking.is_empty() {
                let held = loaded.iter().enumerate().filter(|(at, _)| !lacking.contains(at));
                loaded = Arc::new(held.map(|it| it.1.clone()).collect());
            }
            Self { epochs, settings, memories, elsewhere, loaded, ..report }
        };
        reports.map(fill).collect()
    }

    pub(crate) fn to_stored(&self, compact: bool) -> Result<(String, Option<Part>)> {
        use std::mem::take;
        if !compact {
            return Ok((serde_json::to_string(self)?, None));
        }
        let mut own = self.clone();
        let mut bundles = take(&mut own.loaded);
        for digest in self.loading.iter().chain(self.problems.keys()) {
            Arc::make_mut(&mut bundles).insert(digest.clone());
        }
        let lacking = bundles.iter().enumerate().filter(|(_, it)| !self.loaded.contains(*it));
        let lacking = lacking.map(|(at, _)| at).collect();
        let (epochs, settings) = (take(&mut own.epochs), take(&mut own.settings));
        let (memories, elsewhere) = (take(&mut own.memories), take(&mut own.elsewhere));
        let part = Part::new(
            self.member.kind,
            &Common { epochs, settings, memories, elsewhere, bundles },
        )?;
        own.shared = Some((part.key.clone(), lacking));
        Ok((serde_json::to_string(&own)?, Some(part)))
    }

    /// Whether it was written before the node had read the store, and so says nothing of what it has.
    pub(crate) fn is_blank(&self) -> bool {
        self.joining && self.life.is_none() && self.epochs.is_empty()
    }

    pub(crate) fn is_server(&self) -> bool {
        self.member.kind == Kind::Server
    }

    pub fn is_server_of(&self, model: &str) -> bool {
        self.is_server() && !self.elsewhere.contains(model)
    }

    /// The epoch of the model's settings that it acts on.
    pub(crate) fn settings_epoch(&self, model: &str) -> u64 {
        self.settings.get(model).copied().filter(|_| !self.foreign.contains(model)).unwrap_or(0)
    }

    pub(crate) fn has_seen(&self, model: &str, epoch: u64) -> bool {
        self.epochs.get(model).is_some_and(|&seen| seen >= epoch) && !self.foreign.contains(model)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_compact_report_reads_back_whole_and_says_nothing_without_its_shared_part() {
        let report = |name, loaded: &str, loading: &str| Report {
            life: Some(1),
            joining: false,
            epochs: Arc::new([("m".into(), 7)].into()),
            loaded: Arc::new([loaded.into()].into()),
            loading: [loading.into()].into(),
            ..Report::new(Member::server(name, "", ""))
        };
        let (reports, mut entries) =
            ([report("s1", "a", "b"), report("s2", "b", "a")], Entries::new());
        for report in &reports {
            let (json, part) = report.to_stored(true).unwrap();
            entries.extend(
                part.map(|it| (it.key, it.json)).into_iter().chain([(report.member.key(), json)]),
            );
        }
        assert_eq!(entries.len(), 3);
        let expected = reports.map(|it| Report { loading: [].into(), ..it });
        assert_eq!(Report::parse_all(&entries, &mut |_| {}), expected);
        entries.pop_first().filter(|(key, _)| key.contains("[shared]")).unwrap();
        assert!(Report::parse_all(&entries, &mut |_| {}).iter().all(Report::is_blank));
    }
}
