//! What is wrong with a fleet, in words that name the fix.

use std::collections::{BTreeMap, BTreeSet};

use super::model::ModelStatus;
use crate::records::{Contents, Member, Model, ModelSummary, Report};

/// How many nodes a warning names.
const EXAMPLES: usize = 3;

/// A group's k members and its parity query should all be on different racks.
pub fn too_few_racks(model: &Model, nodes: &[Report]) -> Option<String> {
    let holders = nodes.iter().filter(|node| node.is_server_of(&model.name));
    let racks = BTreeSet::from_iter(holders.clone().map(|server| &server.member.rack)).len();
    let servers = holders.count();
    let jobs = model.live().map(|version| version.group_size).max()? + 1;
    let name = &model.name;
    if servers == 0 {
        Some(format!("no server is registered to run `{name}`; start one with `tailcut server`"))
    } else if model.live().all(|version| version.exact_only.is_some()) {
        None
    } else if servers < jobs {
        Some(format!(
            "a group of `{name}` and its parity query need {jobs} servers on {jobs} racks, and \
             the fleet has {servers} on {racks}: groups are smaller, and cost more"
        ))
    } else if racks < jobs {
        Some(format!(
            "a group of `{name}` and its parity query need {jobs} racks, and the fleet has \
             {racks}: they go to different servers, over as many racks as there are, so losing a \
             rack can cost a group more than its parity covers; see `tailcut server --rack`"
        ))
    } else {
        None
    }
}

pub fn failed_loads(model: &Model, nodes: &[Report]) -> impl Iterator<Item = String> {
    model.versions.iter().filter_map(move |(name, version)| {
        let mut troubled = nodes.iter().filter(|node| node.problems.contains_key(&version.digest));
        let first = troubled.next()?;
        Some(format!(
            "version {name} of `{}` does not load on {} of the nodes; {} says: {}",
            model.name,
            1 + troubled.count(),
            first.member.name,
            first.problems[&version.digest].reason
        ))
    })
}

/// Live versions whose reconstructions were found too poor to serve, in training or since.
pub fn below_floor(model: &Model, nodes: &[Report]) -> impl Iterator<Item = String> {
    model.live_by_name().filter(|(_, it)| it.group_size > 1).filter_map(move |(name, version)| {
        let key = format!("{}/{name}", model.name);
        let why = version.exact_only.clone().or_else(|| {
            let names = names(nodes.iter().filter(|node| node.findings.withheld.contains(&key)))?;
            Some(format!(
                "its agreement is below the floor on {names}; if the photos have changed for good, \
                 run `tailcut train` on recent ones"
            ))
        })?;
        Some(format!(
            "version {name} of `{}` serves exact answers only, and spends nothing on parity: {why}",
            model.name
        ))
    })
}

/// A load that hangs reports no problem, so this goes by what is missing.
pub fn unserved(model: &Model, nodes: &[Report]) -> Option<String> {
    let (name, digest) = (&model.name, &model.default_version().digest);
    if model.closing {
        return Some(format!(
            "`{name}` is being undeployed, and takes no new queries; if that command was interrupted, \
             run it again, or deploy the model again to keep it"
        ));
    }
    let mut servers = nodes.iter().filter(|node| node.is_server_of(name)).peekable();
    servers.peek()?;
    (!servers.any(|server| server.loaded.contains(digest)))
        .then(|| format!("no server has loaded `{name}` yet, so its queries are refused"))
}

pub fn unplaced(model: &Model, nodes: &[Report]) -> Option<String> {
    let (mut servers, name) =
        (nodes.iter().filter(|node| node.is_server()).peekable(), &model.name);
    servers.peek()?;
    (!servers.any(|server| server.is_server_of(name))).then(|| {
        format!(
            "`{name}` is placed on none of the servers, so its queries are refused; start some with \
             `tailcut server --label`, or see `tailcut configure {name} --place-on`"
        )
    })
}

/// It lasts only where frontends may not write to the store, and no `rollout` command is running.
pub fn bad_canary(ModelStatus { model, trial, .. }: &ModelStatus) -> Option<String> {
    let name = &model.name;
    trial.is_worse().then(|| {
        format!(
            "the canary of `{name}` does worse than the old version; run `tailcut rollout \
             rollback --model {name}`"
        )
    })
}

pub const REPLACED_TOKEN: &str = "etcd has gone back to an admin token that was replaced, so running \
                                  nodes follow no order; set the newer token again with `etcdctl user \
                                  passwd tailcut-admin`, and run `tailcut sync` with it";

pub fn replaced_token(nodes: &[Report]) -> Option<String> {
    nodes.iter().any(|it| it.refuses_key).then(|| REPLACED_TOKEN.into())
}

pub fn stalled(Model { name, rollout, .. }: &Model, nodes: &[Report]) -> Option<String> {
    (rollout.is_some() && nodes.iter().any(|node| node.stalled.contains(name))).then(|| {
        format!(
            "no process with the admin token is carrying the rollout of `{name}` on; run its command \
             again"
        )
    })
}

/// Nodes that do not follow this store's record of a model, as they have another store's.
pub fn foreign(model: &Model, nodes: &[Report]) -> Option<String> {
    let Model { name, current, .. } = model;
    let foreign = nodes.iter().filter(|node| node.foreign.contains(name));
    let Some(ModelSummary { serving: theirs, digest, .. }) =
        foreign.clone().find_map(|node| node.memories.get(name))
    else {
        return Some(format!(
            "the store was restored or has lost orders, and `{name}` stays undeployed on {}. To \
             bring it back, run `tailcut rollout start {current} --model {name} --hold-s 0`. \
             Otherwise undeploy it again",
            names(foreign)?
        ));
    };
    if model.versions.get(theirs).is_some_and(|it| it.digest != *digest) {
        return Some(format!(
            "the store has lost orders, and its version `{theirs}` of `{name}` is another bundle \
             than {digest:.12}, which had that name before, so its queries are refused on {}. To serve \
             the new one, run `tailcut rollout start {current} --model {name} --hold-s 0`. To keep the \
             old one, restore the store",
            names(foreign)?
        ));
    }
    Some(format!(
        "the store was wiped or replaced, or has lost orders, and version `{theirs}` of `{name}` \
         goes on serving as it \
         did before on {}, since this store would change its version, its settings or the model of \
         `/classify`. To keep it, deploy it, give its settings again, and run `tailcut rollout start \
         {theirs} --model {name}`. To follow this store at once, run `tailcut rollout start {current} \
         --model {name} --hold-s 0`",
        names(foreign)?
    ))
}

pub fn absent<'a>(nodes: impl Iterator<Item = &'a Member>) -> Option<String> {
    let names = names_of(nodes)?;
    Some(format!(
        "gone from the store without a goodbye, and may still be serving: {names}; stop them or let \
         them reach it, or if they are down for good, pass `--forget-absent` with your next order"
    ))
}

pub fn withdrawn(nodes: &[Report]) -> Option<String> {
    let mut withdrawn = nodes.iter().filter(|node| !node.findings.withdrawn.is_empty());
    let (names, first) = (names(withdrawn.clone())?, withdrawn.next()?);
    let why = first.findings.withdrawn.values().next()?;
    Some(format!("out of service: {names}; {} says: {why}", first.member.name))
}

pub fn was_wrong(nodes: &[Report]) -> Option<String> {
    let mut wrong = nodes.iter().filter(|node| node.findings.was_wrong.is_some());
    let (names, first) = (names(wrong.clone())?, wrong.next()?);
    Some(format!(
        "found wrong by their own checks, and may have given wrong answers: {names}; check their \
         hardware and backends, and restart them to clear this; {} says of {}",
        first.member.name,
        first.findings.was_wrong.as_ref()?
    ))
}

pub fn joining(nodes: &[Report]) -> Option<String> {
    let names = names(nodes.iter().filter(|node| node.joining))?;
    Some(format!("still loading, and taking no queries: {names}"))
}

pub fn unreached(nodes: &[Report]) -> Option<String> {
    let names = names(nodes.iter().filter(|node| node.unreached))?;
    Some(format!(
        "not ready, as no frontend has reached them: {names}; check their `--advertise` and \
         `--cluster-tls`, and that they are within one release of the frontends"
    ))
}

/// Nodes that act on another state than the store's. Epochs start again when the store is wiped, so
/// a node that holds a bundle which no model wants counts too.
pub fn behind(models: &[ModelStatus], nodes: &[Report]) -> Option<String> {
    let live = models.iter().flat_map(|status| status.model.live());
    let live = BTreeSet::from_iter(live.map(|version| &version.digest));
    let is_behind = |node: &&Report| {
        let has_orphans = node.epochs.len() > models.len();
        let follows = |ModelStatus { model, settings, .. }: &ModelStatus| {
            node.epochs.get(&model.name) == Some(&model.epoch)
                && node.settings_epoch(&model.name) == settings.epoch
        };
        !models.iter().all(follows)
            || !has_orphans && node.loaded.iter().any(|digest| !live.contains(digest))
    };
    let names = names(nodes.iter().filter(|node| !node.joining).filter(is_behind))?;
    Some(format!(
        "not caught up with the store: {names}; a node that stays so for more than a few seconds \
         is frozen or cut off from it, and may serve an old version"
    ))
}

/// Models that the store has lost, which running nodes go on serving.
pub fn orphans(stored: &Contents, nodes: &[Report]) -> impl Iterator<Item = String> {
    let mut orphans = BTreeMap::<_, Vec<_>>::new();
    for node in nodes {
        for model in node.epochs.keys().filter(|model| !stored.has_record(model)) {
            orphans.entry(model).or_default().push(node);
        }
    }
    orphans.into_iter().filter_map(|(model, nodes)| {
        Some(format!(
            "`{model}` is not in the store, and still runs on {} until they restart; if etcd was \
             wiped, run `tailcut sync --bundle-store LOCATION`; otherwise deploy it again, or run \
             `tailcut undeploy {model} --force`",
            names(nodes.into_iter())?
        ))
    })
}

pub fn names<'a>(nodes: impl Iterator<Item = &'a Report>) -> Option<String> {
    names_of(nodes.map(|node| &node.member))
}

pub fn names_of<'a>(mut nodes: impl Iterator<Item = &'a Member>) -> Option<String> {
    let first = Vec::from_iter(nodes.by_ref().take(EXAMPLES).map(|node| &*node.name));
    match nodes.count() {
        _ if first.is_empty() => None,
        0 => Some(first.join(", ")),
        more => Some(format!("{} and {more} more", first.join(", "))),
    }
}
