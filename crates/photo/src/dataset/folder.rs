//! A folder of photos. Subfolders, if all photos are in them, name the classes.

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

/// All of a folder, unless it is divided into parts. `python/tailcut/train/images.py` takes the other.
fn test_part(dir: &Path) -> Result<PathBuf> {
    let mut inside = entries(dir)?;
    inside.retain(|path| path.is_dir());
    let names = ["test", "testing", "val", "valid", "validation", "training", "train"];
    let find = |wanted| inside.iter().find(|path| name(path).eq_ignore_ascii_case(wanted));
    Ok(match Vec::from_iter(names.into_iter().filter_map(find))[..] {
        [part, _, ..] => part.clone(),
        [part] if inside.len() == 1 && !name(part).starts_with("train") => part.clone(),
        _ => dir.into(),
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
