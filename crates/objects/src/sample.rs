//! Which photos stand for a folder that may be too large to copy.

use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::path::Path;
use std::time::Instant;

use anyhow::{Result, ensure};
use tailcut_bundle::sha256;

use crate::bucket::Object;
use crate::mirror::{Mirror, REPORT_EVERY};

/// A sample ends at whichever it reaches first.
const MOST_PHOTOS: usize = 20_000;
const MOST_BYTES: u64 = 4 << 30;
/// Folders that divide a data set. Each is sampled by itself, since a command reads only one.
const PARTS: [&str; 7] = ["train", "training", "validation", "valid", "val", "testing", "test"];

/// Takes those whose paths have the lowest hashes, which favours no class, age or size.
pub fn copy(mirror: &Mirror, prefix: &str, wanted: fn(&Path) -> bool) -> Result<()> {
    let url = mirror.bucket.url_of(prefix);
    let mut samples = BTreeMap::<_, BinaryHeap<_>>::new();
    let (mut found, mut reported) = (0, Instant::now());
    for object in mirror.bucket.list(prefix) {
        let Object { key, bytes, .. } = object?;
        let inside = key.strip_prefix(prefix).unwrap_or(&key);
        if wanted(inside.as_ref()) && Object::has_url(&key) {
            let first = inside.split('/').next().unwrap_or_default();
            let part = PARTS.into_iter().find(|it| first.eq_ignore_ascii_case(it));
            let sample = samples.entry(part).or_default();
            sample.push((sha256(inside.as_bytes()).0, bytes, key));
            if sample.len() > MOST_PHOTOS {
                sample.pop();
            }
            found += 1;
        }
        if reported.elapsed() >= REPORT_EVERY {
            eprintln!("listed {found} photos in `{url}` so far; a smaller folder would be quicker");
            reported = Instant::now();
        }
    }
    ensure!(found > 0, "`{url}` holds no images\nhint: name a folder of photos, or of IDX files");

    let (mut keys, mut all_bytes) = (Vec::new(), 0);
    for sample in samples.into_values() {
        let start = all_bytes;
        for (_, bytes, key) in sample.into_sorted_vec() {
            if all_bytes - start < MOST_BYTES {
                all_bytes += bytes;
                keys.push(key);
            }
        }
    }
    // A key may be both a photo's and a folder's, as no path can.
    let folders =
        keys.iter().flat_map(|key| key.match_indices('/').map(|it| key[..it.0].to_owned()));
    let folders = BTreeSet::from_iter(folders);
    keys.retain(|key| !folders.contains(key));
    let (count, megabytes) = (keys.len(), all_bytes.div_ceil(1_000_000));
    eprintln!("note: copying {count} of the {found} images in `{url}` ({megabytes} MB)");
    mirror.copy(&keys)
}
