//! Versions that a server computes slowly, or holds to less than their known answers.

use super::warnings::names;
use crate::records::{Model, Report};

pub fn warnings(model: &Model, nodes: &[Report]) -> impl Iterator<Item = String> {
    model.live_by_name().filter_map(move |(name, version)| {
        let note = |node: &Report| {
            let note = node.findings.arithmetic.get(&version.digest);
            note.filter(|_| node.loaded.contains(&version.digest)).cloned()
        };
        let first = nodes.iter().find_map(note)?;
        let servers = names(nodes.iter().filter(|it| note(it).as_ref() == Some(&first)))?;
        Some(format!("on {servers}, version {name} of `{}` {first}", model.name))
    })
}
