//! Whether a server may answer for a version that has no known answers.
//!
//! Only another machine can show that this one is wrong in every process. So servers write their
//! outputs for the probes to the store until two machines agree, and each serves once its own are
//! another machine's too. One that has no other machine to wait for serves alone (journal 3701).

use std::future::pending;

use anyhow::{Context as _, Result};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use tailcut_bundle::Bundle;
use tailcut_bundle::answers::Summary;
use tokio::time::sleep;

use crate::backoff::Backoff;
use crate::node::context::Context;
use crate::records::checksum::Checksum;
use crate::records::{Findings, Kind, Report};
use crate::store::{Section, Store};

/// A new one replaces the oldest whose machine has left.
const MOST_WITNESSES: usize = 16;

#[derive(Clone, Serialize, Deserialize)]
struct Witness {
    machine: Option<String>,
    outputs: Summary,
}

impl Witness {
    fn is_confirmed_by(&self, others: &[Self]) -> bool {
        others.iter().any(|it| it.machine != self.machine && it.outputs.agrees_with(&self.outputs))
    }
}

/// Tells the host whether it may serve the bundle, and returns whether another machine has confirmed it.
pub async fn judge(context: &Context, bundle: &Bundle) -> Result<bool> {
    let (store, digest) = (&*context.session.store, bundle.digest_hex());
    let findings = context.host.findings().borrow().clone();
    let outputs = findings.outputs.get(digest).context("it is not loaded")?.clone();
    let ours = Witness { machine: context.session.me.machine.clone(), outputs };
    let witnesses = testify(store, digest, &ours).await?;
    if ours.is_confirmed_by(&witnesses) {
        context.host.confirm(digest, Ok(ours.outputs));
        return Ok(true);
    }
    let mut peers = Report::list(store).await?;
    peers.retain(|it| {
        it.is_server_of(&bundle.manifest().model)
            && it.member.machine != ours.machine
            && it.member.platform().is_some()
            && it.problems.get(digest).is_none_or(|it| !it.fatal)
    });
    // A lone witness that has left may have been the faulty one.
    let counts = |witness: &&Witness| {
        witness.machine != ours.machine && witness.is_confirmed_by(&witnesses)
            || peers.iter().any(|it| it.member.machine == witness.machine)
    };
    let others = Vec::from_iter(witnesses.iter().filter(counts).flat_map(|it| it.machine.clone()));
    // One that served alone goes on while a second machine loads.
    let has_served = findings.confirmed.get(digest).is_some_and(Result::is_ok);
    let why = match (&others[..], &peers[..]) {
        ([], []) => None,
        ([], _) => (!has_served).then(|| Findings::NO_WITNESS.into()),
        _ => Some(format!("its outputs differ from those on {}", others.join(" and "))),
    };
    let explained = |why: String| {
        let model = &bundle.manifest().model;
        format!("{why}, and it has no known answers; run `tailcut record-answers {model}`")
    };
    context.host.confirm(digest, why.map(explained).map_or(Ok(ours.outputs), Err));
    Ok(false)
}

/// Judges again whenever the result may have changed, or the store has lost the witnesses.
pub async fn keep(context: &Context, bundle: &Bundle) {
    let (store, mut backoff) = (&*context.session.store, Backoff::default());
    let (mut changes, mut was_confirmed) =
        (store.watch(Section::Reports, &key(bundle.digest_hex())), true);
    while changes.changed().await.is_ok() {
        match judge(context, bundle).await {
            Ok(is_confirmed) if is_confirmed == was_confirmed => {}
            Ok(is_confirmed) => {
                let start =
                    if is_confirmed { &key(bundle.digest_hex()) } else { Kind::Server.keys() };
                (changes, was_confirmed) = (store.watch(Section::Reports, start), is_confirmed);
            }
            Err(_) => {
                sleep(backoff.next()).await;
                changes.mark_changed();
            }
        }
    }
    pending().await
}

/// Adds ours to the store's, unless it would tell others nothing new, and returns them all.
async fn testify(store: &dyn Store, digest: &str, ours: &Witness) -> Result<Vec<Witness>> {
    loop {
        let stored = store.get(Section::Reports, &key(digest)).await?;
        let mut all = stored.as_deref().map(parse).unwrap_or_default();
        let alike = Vec::from_iter(all.iter().filter(|it| it.outputs.agrees_with(&ours.outputs)));
        if alike.iter().any(|it| it.machine == ours.machine || it.machine != alike[0].machine) {
            return Ok(all);
        }
        if all.len() >= MOST_WITNESSES {
            let nodes = Report::list(store).await?;
            let has_left =
                |witness: &Witness| nodes.iter().all(|it| it.member.machine != witness.machine);
            let Some(place) = all.iter().position(has_left) else { return Ok(all) };
            all.remove(place);
        }
        all.push(ours.clone());
        let json = to_json(&all)?;
        if store.swap(Section::Reports, &key(digest), stored.as_deref(), &json).await? {
            return Ok(all);
        }
    }
}

/// One that is damaged counts as lost.
fn parse(json: &str) -> Vec<Witness> {
    let each: Vec<&RawValue> = serde_json::from_str(json).unwrap_or_default();
    each.iter().filter_map(|it| Checksum::FIELD.read(it.get())).collect()
}

fn to_json(witnesses: &[Witness]) -> Result<String> {
    let each = witnesses.iter().map(|it| Checksum::FIELD.write(it));
    Ok(format!("[{}]", each.collect::<Result<Vec<_>>>()?.join(",")))
}

fn key(digest: &str) -> String {
    format!("{}[witnesses]{digest}", Kind::Server.keys())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_flipped_bit_makes_a_machine_its_own_witness() {
        let ours = Witness { machine: Some("one".into()), outputs: Summary::default() };
        let stored = to_json(std::slice::from_ref(&ours)).unwrap();
        assert_eq!(parse(&stored).len(), 1);
        for bit in 0..8 * stored.len() {
            let mut bytes = stored.clone().into_bytes();
            bytes[bit / 8] ^= 1 << (bit % 8);
            assert!(!ours.is_confirmed_by(&parse(&String::from_utf8_lossy(&bytes))), "{bit}");
        }
    }
}
