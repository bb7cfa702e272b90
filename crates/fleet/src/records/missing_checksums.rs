//! Gives a [checksum](super::checksum) to each value that an earlier release stored without one.

use anyhow::Result;

use super::checksum::Checksum;
use super::fences;
use super::metadata::Metadata;
use crate::store::{Section, Snapshot, Store};

/// Nothing else in a value changes.
pub(crate) async fn add_missing_checksums(store: &dyn Store) -> Result<()> {
    // The fences go first, since in a secured fleet a node may write nothing else.
    let fences = (Section::Suspects, store.list_some(Section::Suspects, fences::KEY, 1).await?);
    let snapshot = store.snapshot().await?;
    let durable = Snapshot::SECTIONS.into_iter().zip(snapshot.sections().map(Clone::clone));
    for (section, entries) in Vec::from_iter([fences].into_iter().chain(durable)) {
        for (key, old) in &entries {
            let is_map = (section, &**key) == (Section::Metadata, Metadata::KEY);
            let form = if is_map { Checksum::ENTRY } else { Checksum::FIELD };
            if let Some(new) = form.added_if_missing(old) {
                store.swap(section, key, Some(old), &new).await?;
            }
        }
    }
    Ok(())
}
