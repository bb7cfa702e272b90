//! What `tailcut status` shows.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use anyhow::Result;
use serde::Serialize;
use tailcut_core::frontend::Accused;

use super::fences::FenceStatus;
use super::model::ModelStatus;
use super::orders::Compared;
use super::{fences, warnings};
use crate::processes::{ProcessRecord, Processes};
use crate::records::{Contents, FenceList, Member, Report};
use crate::store::{Entries, Section, Store};

#[derive(Debug, Serialize)]
pub struct Status {
    pub servers: usize,
    pub frontends: usize,
    /// The number of servers on each rack.
    pub racks: BTreeMap<String, usize>,
    pub models: Vec<ModelStatus>,
    pub fences: Vec<FenceStatus>,
    pub warnings: Vec<String>,
    pub nodes: Vec<Report>,
    pub absent: Vec<Absent>,
    /// The nodes that have just said goodbye.
    #[serde(skip)]
    pub left: Vec<Member>,
    /// Commands or new nodes would stop at a value in the store.
    #[serde(skip)]
    pub is_damaged: bool,
    #[serde(skip)]
    pub(super) lost_orders: Option<String>,
    #[serde(skip)]
    pub(super) accused: Vec<Accused>,
}

/// A node that has gone from the store, and could be answering though an order has said otherwise.
#[derive(Debug, Serialize)]
pub struct Absent {
    #[serde(flatten)]
    pub node: Member,
    /// Each `MODEL/VERSION` that it knew as live.
    pub versions: BTreeSet<String>,
}

impl Absent {
    fn new(ProcessRecord { node, bundles, .. }: &ProcessRecord, stored: &Contents) -> Self {
        let mut versions = BTreeSet::new();
        for (model, digests) in bundles.as_deref().into_iter().flatten() {
            for digest in digests {
                let name =
                    stored.versions(model).find(|it| it.1 == digest).map_or(digest, |it| it.0);
                versions.insert(format!("{model}/{name}"));
            }
        }
        Self { node: node.clone(), versions }
    }
}

impl Status {
    pub async fn read(store: &dyn Store) -> Result<Self> {
        let suspects = store.list(Section::Suspects).await?;
        let Compared { contents, loss, risk } = Compared::read(store).await?;
        let mut status = Self::new(&contents, &Processes::read(store).await?, &suspects);
        status.warnings.splice(..0, loss.clone().into_iter().chain(risk));
        Ok(Self { lost_orders: loss, ..status })
    }

    fn new(stored: &Contents, processes: &Processes, suspects: &Entries) -> Self {
        let nodes = Vec::from_iter(processes.reports().cloned());
        let absent =
            Vec::from_iter(processes.unchecked().iter().map(|it| Absent::new(&it.record, stored)));
        let mut racks = BTreeMap::<String, usize>::new();
        for server in nodes.iter().filter(|node| node.is_server()) {
            *racks.entry(server.member.rack.clone()).or_default() += 1;
        }
        let servers = racks.values().sum();
        let (mut models, mut warnings) =
            (Vec::new(), Vec::from_iter(stored.damage.values().chain(&stored.blocked).cloned()));
        warnings.extend(warnings::replaced_token(&nodes));
        for (name, model) in &stored.models {
            let settings = stored.settings.get(name).cloned().unwrap_or_default();
            models.push(ModelStatus { settings, ..ModelStatus::new(model.clone(), &nodes) });
            warnings.extend(warnings::foreign(model, &nodes));
        }
        for status @ ModelStatus { model, .. } in &models {
            warnings.extend(warnings::bad_canary(status));
            warnings.extend(warnings::stalled(model, &nodes));
            warnings.extend(
                warnings::unplaced(model, &nodes).or(warnings::too_few_racks(model, &nodes)),
            );
            warnings.extend(warnings::unserved(model, &nodes));
            warnings.extend(warnings::failed_loads(model, &nodes));
            warnings.extend(super::arithmetic::warnings(model, &nodes));
            warnings.extend(warnings::below_floor(model, &nodes));
        }
        let fences = FenceStatus::list(suspects, &nodes).unwrap_or_else(|error| {
            warnings.push(error.to_string());
            Vec::new()
        });
        warnings.extend(fences.iter().map(FenceStatus::warning).chain(fences::unsettled(&nodes)));
        warnings.extend(fences::accusations(suspects));
        warnings.extend(warnings::withdrawn(&nodes));
        warnings.extend(warnings::was_wrong(&nodes));
        warnings.extend(warnings::joining(&nodes));
        warnings.extend(warnings::unreached(&nodes));
        warnings.extend(warnings::behind(&models, &nodes));
        warnings.extend(warnings::absent(absent.iter().map(|it| &it.node)));
        warnings.extend(warnings::orphans(stored, &nodes));
        let list = FenceList::parse(suspects);
        let members =
            Vec::from_iter(nodes.iter().filter(|it| it.is_server()).map(|it| it.member.clone()));
        let is_model = |name: &String| stored.metadata.rank_of(name).is_some();
        Self {
            servers,
            frontends: nodes.len() - servers,
            racks,
            models,
            fences,
            warnings,
            nodes,
            absent,
            is_damaged: stored.blocked.is_some()
                || list.is_err()
                || stored.damage.keys().any(is_model),
            lost_orders: None,
            accused: list.map(|it| it.apply(&members).accused).unwrap_or_default(),
            left: processes.left.clone(),
        }
    }
}

impl fmt::Display for Status {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { servers, frontends, racks, .. } = self;
        writeln!(f, "servers {servers}, racks {}, frontends {frontends}", racks.len())?;
        let releases: BTreeSet<_> = self.nodes.iter().map(|node| &node.release.name).collect();
        for release in &releases {
            let nodes = self.nodes.iter().filter(|node| node.release.name == **release);
            let names = warnings::names(nodes).filter(|_| releases.len() > 1);
            writeln!(f, "release {release} on {}", names.as_deref().unwrap_or("every node"))?;
        }
        if self.models.is_empty() {
            writeln!(f, "\nno model is deployed; run `tailcut deploy BUNDLE`")?;
        }
        for status @ ModelStatus { model, settings, servers, loaded_on, .. } in &self.models {
            writeln!(f, "\n{}", model.name)?;
            if let Some(summary) = settings.summary() {
                writeln!(f, "  {summary}")?;
            }
            for (name, version) in &model.versions {
                let role = if version == model.default_version() { "serving" } else { "live" };
                let state = match loaded_on.get(name) {
                    Some(count) => format!("{role}, loaded on {count}/{servers} servers"),
                    None => "stored".to_owned(),
                };
                writeln!(f, "  version {name}  {:.12}  {state}", version.digest)?;
                if let Some(why) = &version.exact_only {
                    writeln!(f, "    exact answers only: {why}")?;
                }
            }
            if let Some(line) = status.rollout_line() {
                writeln!(f, "  {line}")?;
            }
            if let Some(summary) = status.trial.summary() {
                writeln!(f, "  {summary}")?;
            }
        }
        if !self.absent.is_empty() {
            writeln!(f, "\nabsent, and may still be serving")?;
        }
        for Absent { node, versions } in &self.absent {
            let versions = Vec::from_iter(versions.iter().map(String::as_str)).join(", ");
            let kind = node.kind.keys().trim_end_matches('-');
            writeln!(f, "  {kind} {}  {}  {versions}", node.name, node.address)?;
        }
        self.warnings.iter().try_for_each(|warning| writeln!(f, "\nwarning: {warning}"))
    }
}
