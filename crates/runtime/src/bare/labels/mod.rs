//! The names of a model's classes, from a file as people save one or from its configuration.
//!
//! Each format has a parser that keeps the order and spelling of its entries. Only [`order`] moves
//! an entry.

mod lines;
mod order;
mod python;
mod table;
mod tree;

use std::path::Path;

use anyhow::{Context, Result, anyhow, ensure};

use self::tree::Keys;
pub use self::tree::Tree;

/// No file has so many classes, so no line is kept or dropped for the count's sake.
const ANY_NUMBER: usize = u32::MAX as usize;

/// The names that came with a model, and where they stand, in words.
pub type Listed = (String, Tree);

/// The labels in `file`, or else those that came with the model, which must agree.
pub fn choose(
    file: Option<&Path>,
    listed: &[Listed],
    classes: usize,
) -> Result<Option<Vec<String>>> {
    let counted = |names: Vec<String>| {
        ensure!(names.len() == classes, "it has {} names for {classes} classes", names.len());
        Ok(names)
    };
    if let Some(file) = file {
        return read(file, classes).and_then(counted).map(Some).map_err(|it| unusable(file, it));
    }
    let mut chosen = None;
    for (place, tree) in listed {
        let agreed = |names| {
            ensure!(chosen.as_ref().is_none_or(|it| *it == names), "{} has others", listed[0].0);
            Ok(names)
        };
        let names = tree.names(Some(Keys::Classes)).and_then(counted).and_then(agreed);
        chosen = Some(names.map_err(|problem| {
            anyhow!(
                "cannot use {place}: {problem:#}\n\
                 hint: pass `--labels` in its place, or `--no-model-config` to ignore it"
            )
        })?);
    }
    Ok(chosen)
}

/// However many there are, for a model that takes any labels.
pub fn read_all(file: &Path) -> Result<Vec<String>> {
    read(file, ANY_NUMBER).map_err(|it| unusable(file, it))
}

fn unusable(file: &Path, problem: anyhow::Error) -> anyhow::Error {
    anyhow!(
        "cannot use the labels in `{}`: {problem:#}\n\
         hint: save one name a line as UTF-8, in the order of the model's scores, or give \
         a table's column the heading `name`. Names in a JSON list are taken just as they are",
        file.display()
    )
}

fn read(file: &Path, classes: usize) -> Result<Vec<String>> {
    let text = super::read_text(file)?.replace("\r\n", "\n").replace('\r', "\n");
    let kind = file.extension().unwrap_or_default().to_ascii_lowercase();
    if kind == "yaml" || kind == "yml" {
        return Tree::yaml(&text)?.names(None);
    }
    let whole = text.trim();
    let assigned = |sign| {
        let (name, value) = whole.split_once(sign)?;
        let is_name = !name.contains('\n') && !name.starts_with(char::is_numeric);
        is_name.then(|| Tree::literal(value.trim_end_matches(';')))?
    };
    let literal = Tree::literal(whole).or_else(|| assigned('=')).or_else(|| assigned(':'));
    // A plain name may be in brackets too, as `[background]` is.
    let is_opened = |rest: &str| !rest.starts_with(char::is_alphabetic);
    if literal.is_some() || kind == "json" || whole.strip_prefix(['{', '[']).is_some_and(is_opened)
    {
        return literal.context("it is neither JSON nor a Python list or dict")?.names(None);
    }
    let is_csv = kind == "csv" || kind == "tsv";
    let names = lines::unquoted(match table::read(&text, is_csv)? {
        Some(names) => names,
        None => lines::read(whole, is_csv, classes)?,
    });
    if classes == ANY_NUMBER {
        lines::ensure_only_names(&names)?;
    }
    let without_ids = names.iter().map(|name| {
        let (id, name) = name.split_once([' ', '\t', ':', ','])?;
        order::is_wordnet_id(id).then(|| name.trim().to_owned())
    });
    Ok(without_ids.collect::<Option<_>>().unwrap_or(names))
}
