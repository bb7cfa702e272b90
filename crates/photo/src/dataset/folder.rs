//! A folder of photos. Subfolders, if all photos are in them, name the classes.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::Result;
use tailcut_bundle::manifest::OutputSpec;

use super::{Evidence, Found, Image, Labels, entries, name};

const EXTENSIONS: [&str; 8] = ["jpg", "jpeg", "png", "webp", "gif", "heic", "heif", "avif"];

pub(super) fn open(dir: &Path, output: &OutputSpec) -> Result<Found> {
    let mut photos = Vec::new();
    let mut folders = Vec::new();
    for path in entries(&test_part(dir)?)? {
        let before = photos.len();
        collect_photos(&path, &mut photos)?;
        if path.is_dir() && photos.len() > before {
            folders.push((path, photos.len() - before));
        }
    }

    let names: Vec<&str> = folders.iter().map(|(path, _)| name(path)).collect();
    let counts = || folders.iter().map(|(_, count)| *count);
    let is_all_in_folders = counts().sum::<usize>() == photos.len();
    let labels = classes(&names, output).filter(|_| is_all_in_folders).map(|folders| {
        let each = |classes: Vec<usize>| {
            classes.into_iter().zip(counts()).flat_map(|(class, n)| vec![class; n]).collect()
        };
        Labels { classes: each(folders.classes), rival: folders.rival.map(each), ..folders }
    });
    Ok((photos, labels))
}

/// The best to measure on comes first.
const PARTS: [&str; 7] = ["test", "testing", "val", "valid", "validation", "training", "train"];

/// All of a folder, unless it is divided into parts. `python/tailcut/train/images.py` takes the other.
fn test_part(dir: &Path) -> Result<PathBuf> {
    let mut inside = entries(dir)?;
    inside.retain(|path| path.is_dir());
    let mut sets = BTreeMap::<_, BTreeMap<_, _>>::new();
    for path in &inside {
        if let Some((rank, set)) = as_part(&name(path).to_lowercase()) {
            sets.entry(set).or_default().insert(rank, path);
        }
    }
    let plain = Default::default();
    let is_alone = |path| inside.len() == 1 && !name(path).starts_with("train");
    sets.retain(|set, parts| parts.len() > 1 || *set == plain && is_alone(&inside[0]));
    let parts = sets.get(&plain).or(sets.values().last());
    Ok(parts.and_then(|it| it.values().next()).map_or(dir.into(), |it| it.to_path_buf()))
}

/// Where a folder's word comes among the [`PARTS`], and the text before and after it. One data set's
/// parts have that in common, as `train2017` and `val2017` do.
fn as_part(name: &str) -> Option<(usize, (String, String))> {
    let mut at = 0;
    name.split_inclusive(|it: char| !it.is_ascii_alphabetic()).find_map(|piece| {
        let (before, rest) = name.split_at(at);
        at += piece.len();
        let word = piece.trim_end_matches(|it: char| !it.is_ascii_alphabetic());
        let rank = PARTS.iter().position(|it| *it == word)?;
        Some((rank, (before.into(), rest[word.len()..].into())))
    })
}

pub(super) fn is_named_as_photo(path: &Path) -> bool {
    let extension = path.extension().unwrap_or_default();
    EXTENSIONS.iter().any(|known| extension.eq_ignore_ascii_case(known))
}

fn collect_photos(path: &Path, photos: &mut Vec<Image>) -> Result<()> {
    if path.is_dir() {
        return entries(path)?.iter().try_for_each(|entry| collect_photos(entry, photos));
    }
    if is_named_as_photo(path) {
        photos.push(Image::File(path.to_path_buf()));
    }
    Ok(())
}

/// Each folder's class: by the model's labels, else by number, else by alphabetical order (as in
/// torchvision) if there is a folder for every class. Otherwise the folders are not classes.
fn classes(folders: &[&str], output: &OutputSpec) -> Option<Labels> {
    let by_label = |folder: &&str| output.labels.as_ref()?.iter().position(|label| label == folder);
    let by_number = |folder: &&str| folder.parse().ok().filter(|&class| class < output.classes);
    let labelled: Option<Vec<usize>> = folders.iter().map(by_label).collect();
    let in_order = (folders.len() == output.classes).then(|| Vec::from_iter(0..output.classes));
    match (labelled, folders.iter().map(by_number).collect()) {
        (Some(classes), _) if folders.iter().any(|it| it.parse::<usize>().is_err()) => {
            Some(Labels { classes, evidence: Evidence::Names, rival: None })
        }
        (Some(classes), _) => Some(Labels { classes, evidence: Evidence::Numbers, rival: None }),
        // Months and users have numbers too, and torchvision puts the folder `10` before `2`.
        (_, Some(classes)) => {
            Some(Labels { classes, evidence: Evidence::Numbers, rival: in_order })
        }
        _ => in_order.map(|classes| Labels { classes, evidence: Evidence::Order, rival: None }),
    }
}
