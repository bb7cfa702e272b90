//! One name on each line, numbered or not.

use anyhow::{Result, anyhow, bail, ensure};

use super::order::{self, Entry, Numbers};
use super::table::{self, SEPARATORS};

const SIGNS: [&str; 11] = ["->", "=>", ":", ",", ";", "\t", "=", "|", ". ", ") ", " - "];
const QUOTES: [char; 2] = ['"', '\''];

/// Beside those that head a table's names.
const HEADINGS: [&str; 4] = ["category", "categories", "keyword", "keywords"];

type Split = fn(&str) -> Option<Entry>;

pub fn read(text: &str, is_csv: bool, classes: usize) -> Result<Vec<String>> {
    let mut lines = Vec::from_iter(text.lines().map(str::trim));
    if let Some(line) = lines.iter().find(|line| opens_a_literal(line)) {
        bail!("the line {line:?} is source code, and the file holds more than its list");
    }
    // A blank line holds a class's place only if the count needs it to.
    if lines.len() != classes {
        lines.retain(|line| !line.is_empty());
    }
    if lines.len() != classes {
        lines.retain(|line| !line.trim_matches(SEPARATORS).is_empty());
    }
    if (is_csv || lines.len() == classes + 1)
        && lines.first().is_some_and(|it| table::heads_names(it))
    {
        lines.remove(0);
    }
    ensure_no_table(&lines, has_more_columns)?;
    let yaml_items = lines.iter().map(|line| line.strip_prefix("- ")).collect::<Option<_>>();
    let mut lines = yaml_items.unwrap_or(lines);
    // A spreadsheet or a piece of source code ends each line alike, but perhaps for the last.
    if lines.len() > 1 && lines.iter().rev().skip(1).all(|line| line.ends_with([',', ';'])) {
        lines.iter_mut().for_each(|line| *line = line.trim_end_matches([',', ';']));
    }
    if lines.len() > 1 && lines.iter().all(|line| line.starts_with([',', ';'])) {
        lines.iter_mut().for_each(|line| *line = line.trim_start_matches([',', ';']));
    }
    let names = match numbered(&lines, classes)? {
        Some(names) => names,
        None if hides_another_order(&lines) => return Err(in_doubt(&lines)),
        None => {
            ensure_no_table(&lines, has_two_columns)?;
            lines.iter().map(|&line| line.into()).collect()
        }
    };
    let is_row = |name: &&String| {
        let is_one_cell = name.starts_with('"') && name.ends_with('"') && !name.contains("\",");
        let after_id = name.split_once(SEPARATORS).filter(|it| order::is_wordnet_id(it.0));
        !is_one_cell && table::has_cells(after_id.map_or(name, |it| it.1))
    };
    ensure!(
        2 * names.iter().filter(is_row).count() <= names.len(),
        "it is a table whose rows do not all have the same number of columns"
    );
    Ok(names)
}

/// For a list of any length, where no count shows a line that is not one name.
pub fn ensure_only_names(names: &[String]) -> Result<()> {
    for (place, name) in names.iter().enumerate() {
        // A title may stand above the heading.
        let heads = place < 2 && (table::heads_names(name) || table::is_one_of(name, &HEADINGS));
        let is_marked = ["# ", "* ", "• "].iter().any(|it| name.starts_with(it));
        ensure!(!heads && !name.ends_with(':'), "{name:?} could be a heading or a label");
        ensure!(!is_marked, "{name:?} begins as a comment or a bullet does");
        ensure!(names.len() > 1 || !name.contains(','), "{name:?} could be one label or several");
    }
    Ok(())
}

/// Whether a line has more columns than a number and a name, though no table's separator. Names have
/// spaces and colons too, so it takes three cells, or two numbers or ids at its ends.
fn has_more_columns(line: &str) -> bool {
    let words = Vec::from_iter(line.split_whitespace());
    let words = match words[..] {
        [_, id, ..] if order::is_wordnet_id(id) => &words[1..],
        _ => &words,
    };
    let is_key = |word: &&&str| table::is_quantity(word) || order::is_wordnet_id(word);
    let keys =
        words.iter().take_while(is_key).count() + words.iter().rev().take_while(is_key).count();
    words.len() > 2 && keys > 1 || cells(line).iter().any(|it| it.len() > 2)
}

/// Whether a line that has no class's number still has a second column. `rating:safe` is one name.
fn has_two_columns(line: &str) -> bool {
    let [padded, by_colons @ ..] = cells(line);
    padded.len() > 1
        || by_colons.iter().any(|it| it.len() > 1 && it.iter().any(|it| table::is_quantity(it)))
}

/// A line's cells, but for a WordNet id: between paddings, between colons, and between colons and spaces.
fn cells(line: &str) -> [Vec<String>; 3] {
    let is_cell = |it: &&str| it.contains(char::is_alphanumeric) && !order::is_wordnet_id(it);
    [(line, "  "), (&line.replace(": ", " "), ":"), (line, ": ")].map(|(line, separator)| {
        line.split(separator).map(str::trim).filter(is_cell).map(String::from).collect()
    })
}

fn ensure_no_table(lines: &[&str], is_row: fn(&str) -> bool) -> Result<()> {
    ensure!(
        lines.len() < 2 || 2 * lines.iter().filter(|it| is_row(it)).count() <= lines.len(),
        "it is a table with only colons or spaces between its columns, as in {:?}",
        lines[lines.len() - 1]
    );
    Ok(())
}

/// Whether a list of quoted names begins on this line.
fn opens_a_literal(line: &str) -> bool {
    let is_list = |rest: &str| {
        let rest = rest.trim_start().trim_start_matches('u').strip_prefix(QUOTES);
        rest.is_some_and(|rest| rest.contains("',") || rest.contains("\","))
    };
    line.len() > 1 && line.ends_with(['[', '{'])
        || line.ends_with("= (")
        || line.split(['[', '{', '(']).skip(1).any(is_list)
}

/// `None` if the lines have no numbers. A name may itself begin with one.
fn numbered(lines: &[&str], classes: usize) -> Result<Option<Vec<String>>> {
    fn entry<'a>(number: &'a str, name: &str) -> Option<Entry<'a>> {
        let number = number.trim().trim_matches(QUOTES);
        order::number(number).map(|_| (number, name.trim().into()))
    }
    fn number_first(line: &str) -> Option<Entry<'_>> {
        SIGNS.iter().filter_map(|it| line.split_once(it)).find_map(|it| entry(it.0, it.1))
    }
    fn number_last(line: &str) -> Option<Entry<'_>> {
        SIGNS.iter().filter_map(|it| line.rsplit_once(it)).find_map(|it| entry(it.1, it.0))
    }
    fn spaced(line: &str) -> Option<Entry<'_>> {
        line.split_once(char::is_whitespace).and_then(|it| entry(it.0, it.1))
    }

    // One line too many is a heading.
    let has_heading = lines.len() == classes + 1;
    let keys = if has_heading { Numbers::Column } else { Numbers::Keys };
    // The last of each is the highest first number. `1 star` is a name, and `0 cat` is not.
    let ways: [(Split, _, _); 3] =
        [(number_first, keys, 1), (number_last, Numbers::Column, 1), (spaced, keys, 0)];
    for (split, numbers, highest_first) in ways {
        let entries = Vec::from_iter(lines.iter().filter_map(|line| split(line)));
        let first = entries.iter().filter_map(|entry| order::number(entry.0)).min();
        // Numbering starts at 0 or 1, which `30 km/h` and `50 km/h` do not.
        if 2 * entries.len() <= lines.len() || first > Some(1) {
            continue;
        }
        if let Some(line) = lines.iter().skip(has_heading.into()).find(|it| split(it).is_none()) {
            bail!("most lines have a number, and the line {line:?} has none");
        }
        let has_two = lines.iter().all(|it| number_first(it).and(number_last(it)).is_some());
        // In `Grade - 0` and `Grade - 1`, only the numbers tell the classes apart.
        let are_alike = entries.len() > 1 && entries.iter().all(|entry| entry.1 == entries[0].1);
        if has_two || are_alike || first > Some(highest_first) {
            return Err(in_doubt(lines));
        }
        return order::arrange(entries, numbers).map(Some);
    }
    Ok(None)
}

/// Whether the first or the last digits in each line number the classes, and not in the lines' order.
fn hides_another_order(lines: &[&str]) -> bool {
    let runs = Vec::from_iter(lines.iter().map(|line| {
        // A number that has a line to itself can only be a name.
        let is_part = |run: &&str| !run.is_empty() && *run != line.trim_matches(QUOTES);
        Vec::from_iter(line.split(|it: char| !it.is_ascii_digit()).filter(is_part))
    }));
    [<[&str]>::first, <[&str]>::last].into_iter().any(|pick| {
        let picked = runs.iter().map(|it| pick(it).copied()).collect::<Option<Vec<_>>>();
        picked.is_some_and(|runs| {
            !runs.is_sorted_by_key(|run| order::number(run))
                && order::check_numbering(runs.into_iter()).is_ok()
        })
    })
}

fn in_doubt(lines: &[&str]) -> anyhow::Error {
    anyhow!(
        "a number in a line such as {:?} could be the class's, another column, or a part of its name",
        lines[lines.len() - 1]
    )
}

/// Quotes are a part of a name, unless every name has them or a spreadsheet had to add them.
pub fn unquoted(names: Vec<String>) -> Vec<String> {
    fn inside(name: &str, quote: char) -> Option<&str> {
        name.strip_prefix(quote)?.strip_suffix(quote)
    }
    let are_all_quoted =
        names.iter().all(|name| QUOTES.iter().any(|&it| inside(name, it).is_some()));
    let bare = |name: &String| match (inside(name, '"'), inside(name, '\'')) {
        (Some(cell), _) if are_all_quoted || cell.contains(SEPARATORS) || cell.contains("\"\"") => {
            cell.replace("\"\"", "\"")
        }
        (_, Some(text)) if are_all_quoted => text.replace("\\'", "'"),
        _ => name.clone(),
    };
    names.iter().map(bare).collect()
}
