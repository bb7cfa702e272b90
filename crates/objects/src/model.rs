//! Which objects make up a model: all that would be read if they were files.
//!
//! A model must never go out without the configuration beside it. S3 refuses a missing key as it
//! does a forbidden one, so only a listing is trusted to say what is not there.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Component, Path};

use anyhow::{Result, bail, ensure};
use tailcut_bundle::{MANIFEST_FILE, MODEL_FILE, PARITY_FILE, weights};

use crate::bucket::{Bucket, Error};
use crate::mirror::Mirror;

/// How the names end of the files that may be needed to export a model.
const FOR_EXPORT: [&str; 4] = [".json", ".model", ".safetensors", ".txt"];
const MOST_FILES: usize = 1000;

/// The part of a bundle's manifest that names its files.
#[derive(serde::Deserialize)]
struct Manifest {
    files: BTreeMap<String, String>,
}

pub fn copy(mirror: &Mirror, key: &str) -> Result<()> {
    let is_folder = key.is_empty() || key.ends_with('/');
    let why_no_file = match (!is_folder).then(|| mirror.bucket.look(key)) {
        Some(Ok(file)) if file.bytes > 0 => return copy_file(mirror, key),
        Some(Err(Error::Object(why))) => format!(" ({why})"),
        Some(Err(error)) => bail!(error),
        _ => String::new(),
    };
    let folder = Bucket::prefix_of(key);
    let is_onnx = |name: &str| [MODEL_FILE, PARITY_FILE].contains(&name);
    let is_needed = |name: &str| is_onnx(name) || FOR_EXPORT.iter().any(|it| name.ends_with(it));
    let subfolders = copy_in(mirror, &folder, &is_needed)?;
    // Triton serves the highest number, and a repository on the hub keeps its export in `onnx/`.
    let numbered = subfolders.iter().filter_map(|it| Some((it.parse::<u64>().ok()?, it)));
    let export = subfolders.iter().find(|it| *it == "onnx");
    for inner in numbered.max().map(|it| it.1).into_iter().chain(export) {
        fs::create_dir_all(mirror.path_of(&format!("{folder}{inner}")))?;
        copy_in(mirror, &format!("{folder}{inner}/"), &is_onnx)?;
    }
    ensure!(
        mirror.path_of(key.strip_suffix('/').unwrap_or(key)).exists(),
        "`{}` is neither a file{why_no_file} nor a model's folder\nhint: name an ONNX file, or the \
         folder of a bundle or of a model with its config.json",
        mirror.bucket.url_of(key)
    );
    Ok(())
}

fn copy_file(mirror: &Mirror, key: &str) -> Result<()> {
    let (folder, name) = split(key);
    copy_in(mirror, folder, &|it| it == name)?;
    if let (above, "onnx") = split(folder.trim_end_matches('/')) {
        copy_in(mirror, above, &|_| false)?;
    }
    Ok(())
}

/// Copies a folder's `wanted` files and its configuration, and the files that those name. Gives
/// the names of its subfolders.
fn copy_in(mirror: &Mirror, folder: &str, wanted: &dyn Fn(&str) -> bool) -> Result<Vec<String>> {
    let (mut keys, mut subfolders) = (Vec::new(), Vec::new());
    for page in mirror.bucket.pages(folder, "/") {
        let (objects, prefixes) = page?;
        keys.extend(objects.into_iter().map(|it| it.key).filter(|key| {
            let name = split(key).1;
            wanted(name) || name == MANIFEST_FILE || name.ends_with("config.json")
        }));
        subfolders.extend(prefixes.iter().map(|it| split(it.trim_end_matches('/')).1.to_owned()));
        ensure!(
            keys.len() <= MOST_FILES,
            "`{}` holds too much to be one model\nhint: name the model's own folder or file",
            mirror.bucket.url_of(folder)
        );
    }
    mirror.copy(&keys)?;
    let mut named = Vec::new();
    for key in &keys {
        // Whoever opens the copy says what is wrong with a file that cannot be parsed here.
        let content = || fs::read(mirror.path_of(key));
        if split(key).1 == MANIFEST_FILE {
            let manifest = serde_json::from_slice::<Manifest>(&content()?);
            named.extend(manifest.into_iter().flat_map(|it| it.files.into_keys()));
        } else if !FOR_EXPORT.iter().any(|it| key.ends_with(it)) {
            named.extend(weights::files_named(&content()?).unwrap_or_default());
        }
    }
    let mut named = Vec::from_iter(named.iter().filter_map(|name| key_inside(folder, name)));
    for owner in Vec::from_iter(named.iter().filter_map(|key| owner_of(key))) {
        if !keys.contains(&owner) && is_listed(mirror, &owner)? {
            named.push(owner);
        }
    }
    named.sort();
    named.dedup();
    named.retain(|key| !keys.contains(key));
    mirror.copy(&named)?;
    Ok(subfolders)
}

/// The model that a file of weights is named after. If that is there, no other may take them.
fn owner_of(key: &str) -> Option<String> {
    let (folder, name) = split(key);
    Some(format!("{folder}{}.onnx", name.split_once(".onnx")?.0))
}

fn is_listed(mirror: &Mirror, key: &str) -> Result<bool> {
    // A key comes before all others that begin with it.
    let first = mirror.bucket.pages(key, "/").next().transpose()?;
    Ok(first.is_some_and(|(objects, _)| objects.iter().any(|it| it.key == key)))
}

/// `None` if the name leads out of the folder.
fn key_inside(folder: &str, name: &str) -> Option<String> {
    let parts = Path::new(name).components().filter(|it| *it != Component::CurDir);
    let parts = parts.map(|it| if let Component::Normal(it) = it { it.to_str() } else { None });
    Some(format!("{folder}{}", parts.collect::<Option<Vec<_>>>()?.join("/")))
}

/// The prefix of a key's folder, and its name there.
fn split(key: &str) -> (&str, &str) {
    key.split_at(key.rfind('/').map_or(0, |slash| slash + 1))
}
