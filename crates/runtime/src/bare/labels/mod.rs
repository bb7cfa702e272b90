//! The names of a model's classes, from a file as people save one or from its configuration.
//!
//! Each format has a parser that keeps the order and spelling of its entries. Only [`order`] moves
//! an entry. A text is taken only if it has one reading, or if `--labels-column` says which to take.

mod lines;
mod order;
mod python;
mod table;
mod tree;

use std::path::Path;

use anyhow::{Context, Result, anyhow, ensure};

use self::tree::Keys;
pub use self::tree::Tree;

/// The value of `--labels-column` under which each whole line is a name.
const WHOLE_LINE: &str = "line";

/// The names that came with a model, and where they stand, in words.
pub type Listed = (String, Tree);

/// The labels in `file`, or else those that came with the model, which must agree.
pub fn choose(
    file: Option<&Path>,
    column: Option<&str>,
    listed: &[Listed],
    classes: usize,
) -> Result<Option<Vec<String>>> {
    let counted = |names: Vec<String>| {
        ensure!(names.len() == classes, "it has {} names for {classes} classes", names.len());
        Ok(names)
    };
    if let Some(file) = file {
        let names = read(file, column, Some(classes)).and_then(counted);
        return names.map(Some).map_err(|it| unusable(file, it));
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
pub fn read_all(file: &Path, column: Option<&str>) -> Result<Vec<String>> {
    read(file, column, None).map_err(|it| unusable(file, it))
}

/// Before the model's number of classes is known. If it has one, the names `are_counted` later.
pub fn read_column(file: &Path, column: &str, are_counted: bool) -> Result<Vec<String>> {
    let classes = (are_counted && column != WHOLE_LINE).then_some(usize::MAX);
    read(file, Some(column), classes).map_err(|it| unusable(file, it))
}

fn unusable(file: &Path, problem: anyhow::Error) -> anyhow::Error {
    let kind = file.extension().unwrap_or_default().to_ascii_lowercase();
    let choice = match ["json", "yaml", "yml"].iter().any(|it| kind == *it) {
        true => "if its keys are the classes' places, put the map under a key `id2label`".into(),
        false => format!(
            "pass `--labels-column` with the heading or the number of the column of names, or \
             with `{WHOLE_LINE}` if each whole line is a name"
        ),
    };
    anyhow!(
        "cannot use the labels in `{}`: {problem:#}\n\
         hint: {choice}. Or save the names as a JSON list in UTF-8, in the order of the model's scores",
        file.display()
    )
}

/// `classes` is `None` for a model that takes any labels.
fn read(file: &Path, column: Option<&str>, classes: Option<usize>) -> Result<Vec<String>> {
    let text = super::read_text(file)?.replace("\r\n", "\n").replace('\r', "\n");
    let kind = file.extension().unwrap_or_default().to_ascii_lowercase();
    let is_csv = kind == "csv" || kind == "tsv";
    match column {
        Some(WHOLE_LINE) => return Ok(lines::whole(&text, classes)),
        Some(column) => {
            let names = table::read_column(&text, column, classes.is_some())?;
            return classes
                .map_or_else(|| lines::ensure_no_total(&names), |_| Ok(()))
                .map(|()| names);
        }
        None if kind == "yaml" || kind == "yml" => return Tree::yaml(&text)?.names(None),
        None => {}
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
    let names = match table::read(&text, is_csv)? {
        Some(names) => lines::without_ids(lines::unquoted(names)),
        None => lines::read(whole, is_csv, classes)?,
    };
    if let [first, _, ..] = &names[..] {
        ensure!(names.iter().any(|it| it != first), "it would call every class {first:?}");
    }
    if classes.is_none() {
        lines::ensure_only_names(&names)?;
    }
    Ok(names)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_heading_or_a_total_does_not_become_a_label_where_no_count_shows_it() {
        let folder = tempfile::tempdir().unwrap();
        let read = |name, text, column| {
            let file = folder.path().join(name);
            std::fs::write(&file, text).unwrap();
            read_all(&file, column).ok().map(|it| it.join(" "))
        };
        let both = Some("cat dog".to_owned());
        assert_eq!(read("a.txt", "cat\ndog", None), both);
        assert_eq!(read("a.csv", "name\ncat\ndog", None), both);
        assert_eq!(read("a.csv", "animals\ncat\ndog", None), None);
        assert_eq!(read("a.csv", "animals\ncat\ndog", Some("animals")), both);
        assert_eq!(read("a.csv", "cat\ndog", Some("line")), both);
        assert_eq!(read("a.txt", "Animals\ncat\ndog", None), None);
        assert_eq!(read("a.csv", "name,photos\ncat,40\ndog,90\nTotal,130", None), None);
        assert_eq!(read("a.csv", "name,photos\ncat,40\ndog,90\nTotal,130", Some("name")), None);
        assert_eq!(read("a.csv", "name,photos\nTotals,130\ncat,40\ndog,90", Some("name")), None);
        assert_eq!(read("a.csv", "id,name\n1,cat\n2,dog", Some("2")), both);
        for (text, column) in [
            ("german,english,\nKatze,cat,\nHund,dog,", "2"),
            ("animal,2025,2026\ncat,500,700\ndog,20,10", "1"),
            ("horse,\ncat,30\ndog,120", "1"),
        ] {
            assert_eq!(read("a.csv", text, Some(column)), None, "{text}");
        }
    }

    #[test]
    fn numbers_that_alone_tell_names_apart_are_not_taken_off() {
        let (file, text) =
            (tempfile::NamedTempFile::new().unwrap(), "0 people\n1 person\n2 people");
        std::fs::write(&file, text).unwrap();
        assert!(read(file.path(), None, Some(3)).is_err());
        assert_eq!(read(file.path(), Some(WHOLE_LINE), Some(3)).unwrap().join("\n"), text);
    }
}
