//! The names of a model's classes, from a file as people save one or from its configuration.

use std::path::Path;

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde_json::{Map, Value};

use super::config::Config;

const COLUMN_SEPARATORS: [char; 3] = [',', ';', '\t'];
const QUOTES: [char; 2] = ['"', '\''];

/// A name, and the number that it was given.
type Numbered = (usize, String);

/// What the keys of a map are.
#[derive(Clone, Copy)]
enum Keys {
    Classes,
    Names,
}

/// Those in `file`, or else the configuration's.
pub fn choose(file: Option<&Path>, config: &Config, classes: usize) -> Result<Option<Vec<String>>> {
    let counted = |names: Vec<String>| {
        ensure!(names.len() == classes, "it has {} names for {classes} classes", names.len());
        Ok(names)
    };
    if let Some(file) = file {
        let kind = file.extension().unwrap_or_default().to_ascii_lowercase();
        let names = super::read_text(file).and_then(|text| match kind == "yaml" || kind == "yml" {
            true => from_yaml(&text),
            false => from_text(text.trim(), classes),
        });
        return names.and_then(counted).map(Some).map_err(|problem| {
            anyhow!(
                "cannot use the labels in `{}`: {problem:#}\n\
                 hint: save one name a line as UTF-8, in the order of the model's scores or as \
                 `0: name`. Names in a JSON list are taken just as they are",
                file.display()
            )
        });
    }
    let Some((field, value)) = &config.labels else { return Ok(None) };
    let names = from_json(value, Some(Keys::Classes));
    // Hugging Face makes these up for classes that nobody named.
    let is_made_up = |(class, name): (usize, &String)| *name == format!("LABEL_{class}");
    if names.as_ref().is_ok_and(|names| names.iter().enumerate().all(is_made_up)) {
        return Ok(None);
    }
    names.and_then(counted).map(Some).map_err(|problem| {
        anyhow!(
            "cannot use {field}: {problem:#}\n\
             hint: pass `--labels` in its place, or `--no-model-config` to ignore it"
        )
    })
}

fn from_text(text: &str, classes: usize) -> Result<Vec<String>> {
    // A plain name may be in brackets too, as `[background]` is.
    if text.strip_prefix(['{', '[']).is_some_and(|rest| !rest.starts_with(char::is_alphabetic)) {
        return from_json(
            &parse(text).context("it is neither JSON nor a Python list or dict")?,
            None,
        );
    }
    if let Some(value) = literal(text) {
        return from_json(&value, None);
    }
    let mut lines = Vec::from_iter(text.lines().flat_map(|it| it.split('\r')).map(str::trim));
    if let Some(line) = lines.iter().find(|line| opens_a_literal(line)) {
        bail!("the line {line:?} is source code, and the file holds more than its list");
    }
    // A blank line holds a class's place only if the count needs it to.
    if lines.len() != classes {
        lines.retain(|line| !line.trim_matches(COLUMN_SEPARATORS).is_empty());
    }
    let yaml_items = lines.iter().map(|line| line.strip_prefix("- ")).collect::<Option<_>>();
    let lines = yaml_items.unwrap_or(lines);
    let names = match numbered(&lines, classes)? {
        Some(entries) => in_order(entries)?,
        None if hides_another_order(&lines) => return Err(in_doubt(&lines)),
        None => lines.into_iter().map(unquoted).collect(),
    };
    let without_ids = names.iter().map(|name| after_wordnet_id(name).map(unquoted));
    Ok(without_ids.collect::<Option<_>>().unwrap_or(names))
}

fn from_yaml(text: &str) -> Result<Vec<String>> {
    // A class may be called `no`.
    let options = serde_saphyr::options! { strict_booleans: true };
    from_json(&serde_saphyr::from_str_with_options(text, options)?, None)
}

fn parse(text: &str) -> serde_json::Result<Value> {
    serde_json::from_str(text).or_else(|_| serde_json::from_str(&as_json(text)))
}

/// The list, tuple or map that is all of the text, or all that it assigns to a name.
fn literal(text: &str) -> Option<Value> {
    let assigned = |sign| {
        let (name, value) = text.split_once(sign)?;
        let is_name = !name.contains(['\n', '\r']) && !name.starts_with(char::is_numeric);
        is_name.then_some(value.trim_end_matches(';'))
    };
    let places = [Some(text), assigned('='), assigned(':')].into_iter().flatten();
    places.filter_map(|it| parse(it).ok()).find(|it| it.is_array() || it.is_object())
}

/// Whether a list of quoted names begins on this line.
fn opens_a_literal(line: &str) -> bool {
    let is_list = |rest: &str| {
        let Some(rest) = rest.trim_start().trim_start_matches('u').strip_prefix(QUOTES) else {
            return false;
        };
        rest.contains("',") || rest.contains("\",")
    };
    line.ends_with(['[', '{'])
        || line.ends_with("= (")
        || line.split(['[', '{', '(']).skip(1).any(is_list)
}

/// The lines' numbers and names, if they have both. A name may itself begin with a number.
fn numbered(lines: &[&str], classes: usize) -> Result<Option<Vec<Numbered>>> {
    const SEPARATORS: [&str; 11] = ["->", "=>", ":", ",", ";", "\t", "=", "|", ". ", ") ", " - "];
    fn entry(number: &str, name: &str) -> Option<Numbered> {
        Some((unquoted(number).parse().ok()?, unquoted(name)))
    }
    fn number_first(line: &str) -> Option<Numbered> {
        SEPARATORS.iter().filter_map(|it| line.split_once(it)).find_map(|it| entry(it.0, it.1))
    }
    fn number_last(line: &str) -> Option<Numbered> {
        SEPARATORS.iter().filter_map(|it| line.rsplit_once(it)).find_map(|it| entry(it.1, it.0))
    }
    fn spaced(line: &str) -> Option<Numbered> {
        line.split_once(char::is_whitespace).and_then(|it| entry(it.0, it.1))
    }

    let read = |split: fn(&str) -> Option<Numbered>| {
        let entries = Vec::from_iter(lines.iter().filter_map(|line| split(line)));
        // Numbering starts at 0 or 1, which `30 km/h` and `50 km/h` do not.
        if 2 * entries.len() <= lines.len() || entries.iter().all(|entry| entry.0 > 1) {
            return Ok(None);
        }
        // One line too many is the heading of a table.
        let has_heading = lines.len() == classes + 1;
        let columns = lines[0].trim_end_matches(COLUMN_SEPARATORS).split(COLUMN_SEPARATORS).count();
        ensure!(
            !has_heading || columns <= 2,
            "it has another column beside the classes' numbers and names"
        );
        match lines.iter().skip(has_heading.into()).find(|line| split(line).is_none()) {
            Some(line) if *line == lines[0] && entries.len() + 1 == lines.len() => {
                bail!(
                    "it has {} numbered lines after {line:?}, for {classes} classes",
                    entries.len()
                )
            }
            Some(line) => bail!("most lines have a number, and the line {line:?} has none"),
            None => Ok(Some(entries)),
        }
    };
    // Quantities and ranks can run from 1 too, but only classes are numbered from 0.
    let has_zero = |entries: &[Numbered]| entries.iter().any(|entry| entry.0 == 0);
    let is_plain = |entries: &[Numbered]| has_zero(entries) || entries.is_sorted();
    // Training sorts a data set's folders as text, so `10. cow` may be the class before `2. dog`.
    let is_sorted_as_text = |entries: &[Numbered]| lines.is_sorted() && !entries.is_sorted();
    let (entries, is_clear) = if let Some(entries) = read(number_first)? {
        let has_two = lines.iter().filter_map(|line| number_last(line)).count() >= entries.len();
        let has_heading = entries.len() < lines.len();
        let is_clear =
            !has_two && (!has_heading || is_plain(&entries)) && !is_sorted_as_text(&entries);
        (entries, is_clear)
    } else if let Some(entries) = read(number_last)? {
        let is_clear = is_plain(&entries);
        (entries, is_clear)
    } else if let Some(entries) = read(spaced)? {
        let is_clear = has_zero(&entries) && !is_sorted_as_text(&entries);
        (entries, is_clear)
    } else {
        return Ok(None);
    };
    // In `Grade - 0` and `Grade - 1`, only the numbers tell the classes apart.
    let are_alike = entries.len() > 1 && entries.iter().all(|entry| entry.1 == entries[0].1);
    if is_clear && !are_alike { Ok(Some(entries)) } else { Err(in_doubt(lines)) }
}

/// Whether the first or the last digits in each line number the classes, and not in the lines' order.
fn hides_another_order(lines: &[&str]) -> bool {
    fn numbers(line: &str) -> Vec<usize> {
        // A number that has a line to itself can only be a name.
        let runs = line.split(|it: char| !it.is_ascii_digit()).filter(|&run| run != unquoted(line));
        runs.filter_map(|run| run.parse().ok()).collect()
    }
    [<[usize]>::first, <[usize]>::last].into_iter().any(|pick| {
        let entry = |line: &&str| Some((*pick(&numbers(line))?, String::new()));
        let entries = lines.iter().map(entry).collect::<Option<Vec<_>>>();
        entries.is_some_and(|entries| !entries.is_sorted() && in_order(entries).is_ok())
    })
}

fn in_doubt(lines: &[&str]) -> anyhow::Error {
    anyhow!(
        "a number in a line such as {:?} could be the class's, another column, or a part of its name",
        lines[lines.len() - 1]
    )
}

/// By their numbers, which count from 0 or from 1.
fn in_order(mut entries: Vec<Numbered>) -> Result<Vec<String>> {
    entries.sort();
    let first = entries.first().map_or(0, |entry| entry.0.min(1));
    for (expected, (number, name)) in (first..).zip(&entries) {
        ensure!(*number >= expected, "{name:?} shares the number {number} with another line");
        ensure!(*number == expected, "no line has the number {expected}");
    }
    Ok(entries.into_iter().map(|entry| entry.1).collect())
}

/// Without the quotes and the comma that a spreadsheet or a piece of source code puts around it.
fn unquoted(name: &str) -> String {
    let name = name.trim().trim_end_matches(',');
    let inside = |quote| name.strip_prefix(quote)?.strip_suffix(quote);
    match inside('"') {
        Some(name) => name.replace("\"\"", "\""),
        None => inside('\'').unwrap_or(name).into(),
    }
}

/// The rest of a line such as `n01440764 tench`.
fn after_wordnet_id(line: &str) -> Option<&str> {
    let (id, name) = line.strip_prefix('n')?.split_once([' ', '\t', ':', ','])?;
    (id.len() == 8 && id.bytes().all(|it| it.is_ascii_digit())).then_some(name)
}

fn from_json(value: &Value, keys: Option<Keys>) -> Result<Vec<String>> {
    const WRAPPERS: [(&str, Option<Keys>); 6] = [
        ("id2label", Some(Keys::Classes)),
        ("label_names", Some(Keys::Classes)),
        ("label2id", Some(Keys::Names)),
        ("labels", None),
        ("names", None),
        ("classes", None),
    ];
    let mut wrapped = WRAPPERS.iter().map(|&(field, keys)| (&value[field], keys));
    match wrapped.find(|(it, _)| it.is_object() || it.is_array()).unwrap_or((value, keys)) {
        (Value::Array(names), _) => names.iter().map(json_name).collect(),
        (Value::Object(map), Some(keys)) => from_map(map, keys),
        (Value::Object(map), None) => {
            match [Keys::Classes, Keys::Names].map(|it| from_map(map, it)) {
                [Ok(one), Ok(other)] if one != other => {
                    bail!("either the keys or the values of its map could be the classes' numbers")
                }
                [Ok(names), _] | [_, Ok(names)] => Ok(names),
                [_, by_name] if map.values().all(Value::is_u64) => by_name,
                [by_class, _] => by_class,
            }
        }
        _ => bail!("it is neither a list nor a map"),
    }
}

fn from_map(map: &Map<String, Value>, keys: Keys) -> Result<Vec<String>> {
    let entry = |(key, value): (&String, &Value)| match (keys, key.parse(), value.as_u64()) {
        (Keys::Classes, Ok(class), _) => Ok((class, json_name(value)?)),
        (Keys::Names, _, Some(class)) => Ok((class as usize, key.clone())),
        (Keys::Classes, ..) => {
            bail!("it has the key {key:?} where a class's number should be")
        }
        (Keys::Names, ..) => bail!("it has {value} where a class's number should be"),
    };
    in_order(map.iter().map(entry).collect::<Result<_>>()?)
}

fn json_name(value: &Value) -> Result<String> {
    match (value, value.as_array().map(Vec::as_slice)) {
        (Value::String(name), _) => Ok(name.clone()),
        // Keras gives each class its WordNet id and then its name.
        (_, Some([Value::String(id), Value::String(name)]))
            if after_wordnet_id(&format!("{id} {name}")).is_some() =>
        {
            Ok(name.clone())
        }
        (Value::Number(name), _) => Ok(name.to_string()),
        _ => bail!("it has {:.60} where a name should be", value.to_string()),
    }
}

/// Python prints a list or dict with single quotes and bare numbers as keys, and allows a last comma.
fn as_json(python: &str) -> String {
    let (mut json, mut rest) = (String::new(), python.chars());
    while let Some(next) = rest.next() {
        match next {
            '"' | '\'' => {
                json.push('"');
                while let Some(inside) = rest.next().filter(|&inside| inside != next) {
                    match (inside, (inside == '\\').then(|| rest.next()).flatten()) {
                        (_, Some('\'')) => json.push('\''),
                        (_, Some(escaped)) | (escaped @ '"', _) => json.extend(['\\', escaped]),
                        _ => json.push(inside),
                    }
                }
                json.push('"');
            }
            ':' if json.ends_with(|it: char| it.is_ascii_digit()) => {
                json.insert(json.trim_end_matches(|it: char| it.is_ascii_digit()).len(), '"');
                json.push_str("\":");
            }
            ',' if rest.as_str().trim_start().starts_with(['}', ']', ')']) => {}
            '(' => json.push('['),
            ')' => json.push(']'),
            _ => json.push(next),
        }
    }
    json
}
