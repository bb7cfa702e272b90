//! One name on each line, numbered or not.

use std::collections::HashSet;

use anyhow::{Result, anyhow, bail, ensure};

use super::order::{self, Entry, Numbers};
use super::table::{self, SEPARATORS};

const SIGNS: [&str; 11] = ["->", "=>", ":", ",", ";", "\t", "=", "|", ". ", ") ", " - "];
const QUOTES: [char; 2] = ['"', '\''];

/// Beside the words that head a table's names, these begin or end a list in a spreadsheet.
const AROUND_A_LIST: &[&str] = &[
    "category",
    "categories",
    "keyword",
    "keywords",
    "total",
    "totals",
    "grandtotal",
    "sum",
    "count",
];

const NAMES_FOR_A_NAMESAKE: usize = 12;

type Split = fn(&str) -> Option<Entry>;

/// A blank line holds a class's place only if the count needs it to.
fn filled(text: &str, classes: Option<usize>) -> Vec<&str> {
    let mut lines = Vec::from_iter(text.trim().lines().map(str::trim));
    if Some(lines.len()) != classes {
        lines.retain(|line| !line.is_empty());
    }
    lines
}

/// Each line is a name, whatever it looks like.
pub fn whole(text: &str, classes: Option<usize>) -> Vec<String> {
    unquoted(filled(text, classes).into_iter().map(String::from).collect())
}

pub fn read(text: &str, is_csv: bool, classes: Option<usize>) -> Result<Vec<String>> {
    let mut lines = filled(text, classes);
    if let Some(line) = lines.iter().find(|line| opens_a_literal(line)) {
        bail!("the line {line:?} is source code, and the file holds more than its list");
    }
    // A spreadsheet's empty rows keep their separators.
    if Some(lines.len()) != classes {
        lines.retain(|line| !line.trim_matches(SEPARATORS).is_empty());
    }
    let has_spare_line = |lines: &[&str]| classes.is_some_and(|it| lines.len() == it + 1);
    match lines.first() {
        Some(first) if table::heads_names(first) && (is_csv || has_spare_line(&lines)) => {
            lines.remove(0);
        }
        // Nothing tells a heading from the first of a spreadsheet's cells, if no count does.
        Some(first) if table::heads_names(first) || is_csv && classes.is_none() => {
            bail!("{first:?} could be a heading or a label");
        }
        _ => {}
    }
    let is_comment =
        |line: &&&str| line.len() > 2 && (line.starts_with('#') || line.starts_with("//"));
    if let Some(line) = lines.iter().find(is_comment)
        && !lines.iter().all(|it| it.starts_with('#'))
    {
        bail!("{line:?} could be a comment or a label");
    }
    let yaml_items = lines.iter().map(|line| line.strip_prefix("- ")).collect::<Option<_>>();
    let mut lines: Vec<&str> = yaml_items.unwrap_or(lines);
    // A spreadsheet or a piece of source code ends each line alike, but perhaps for the last.
    if lines.len() > 1 && lines.iter().rev().skip(1).all(|line| line.ends_with([',', ';'])) {
        lines.iter_mut().for_each(|line| *line = line.trim_end_matches([',', ';']));
    }
    if lines.len() > 1 && lines.iter().all(|line| line.starts_with([',', ';'])) {
        lines.iter_mut().for_each(|line| *line = line.trim_start_matches([',', ';']));
    }
    let numbered = numbered(&lines, has_spare_line(&lines))?;
    let is_numbered = numbered.is_some();
    let names =
        without_ids(numbered.unwrap_or_else(|| lines.iter().map(|&it| it.into()).collect()));
    // A table would have one separator, so `0: Boeing 747` is none.
    let first_word = lines.last().and_then(|it| it.split(' ').next());
    let may_end_in_number = is_numbered && first_word.and_then(order::number).is_none();
    ensure_one_column(&names, is_numbered, may_end_in_number)?;
    Ok(unquoted(names))
}

/// Fails if what is left of the lines, once their numbers and ids are off, may be more than names.
fn ensure_one_column(names: &[String], is_numbered: bool, may_end_in_number: bool) -> Result<()> {
    let Some(last) = names.last().filter(|_| names.len() > 1) else { return Ok(()) };
    let in_most = |has: &dyn Fn(&str) -> bool| {
        2 * names.iter().filter(|it| has(it.trim_matches(QUOTES))).count() > names.len()
    };
    let is_one_cell = |it: &str| it.starts_with('"') && it.ends_with('"') && !it.contains("\",");
    ensure!(
        2 * names.iter().filter(|it| !is_one_cell(it) && table::has_cells(it)).count()
            <= names.len(),
        "it is a table whose rows do not all have the same number of columns"
    );
    // `rating:safe` is one name, unless a number stood before it.
    let most_colons = usize::from(!is_numbered);
    let has_columns = |name: &str| {
        name.contains("  ")
            || name.replace(": ", " ").matches(':').count() > most_colons
            || name.matches(": ").count() > most_colons
    };
    ensure!(
        !in_most(&has_columns),
        "it is a table with only colons or spaces between its columns, as in {last:?}"
    );
    // Where only their numbers tell names apart, as in `Class 1`, those are no column.
    let words = |name: &str| name.replace(|it: char| it.is_ascii_digit(), "");
    let need_numbers = names.iter().all(|it| words(it) == words(last));
    let has_spare_number = |name: &str| {
        let words = Vec::from_iter(name.split([' ', ':', '=']).filter(|it| !it.is_empty()));
        let is_key = |word: &&&str| table::is_quantity(word) || order::is_id(word);
        let [first, last] = [
            words.iter().take_while(is_key).count(),
            words.iter().rev().take_while(is_key).count(),
        ];
        words.len() > 1 && (first > 0 || last > may_end_in_number.into())
    };
    let bare = Vec::from_iter(names.iter().map(|it| it.trim_matches(QUOTES)));
    let hides_order = order::hides_another_order(&bare) && !(is_numbered && need_numbers);
    if hides_order {
        return Err(in_doubt(last));
    }
    let ends_in_year = |name: &&str| {
        name.rsplit(' ').next().and_then(order::number).is_some_and(|it| (1900..2100).contains(&it))
    };
    ensure!(
        need_numbers
            || bare.iter().all(ends_in_year)
            || !bare.iter().all(|it| has_spare_number(it)),
        "it could be a table with only colons or spaces between its columns, since {}",
        in_doubt(last)
    );
    Ok(())
}

/// If every name follows an id.
pub fn without_ids(names: Vec<String>) -> Vec<String> {
    let after_ids = names.iter().map(|name| {
        let (id, name) = name.split_once([' ', '\t', ':', ','])?;
        order::is_id(id).then(|| name.trim().to_owned())
    });
    after_ids.collect::<Option<_>>().unwrap_or(names)
}

/// For a list of any length, where no count shows a line that is not one name.
pub fn ensure_only_names(names: &[String]) -> Result<()> {
    let is_capital = |name: &String| name.starts_with(char::is_uppercase);
    for (place, name) in names.iter().enumerate() {
        // A title may stand above the heading.
        let is_outer = place < 2 || place + 1 == names.len();
        let is_word = table::heads_names(name) || table::is_one_of(name, AROUND_A_LIST);
        let stands_out =
            place == 0 && names.len() > 2 && is_capital(name) && !names[1..].iter().any(is_capital);
        ensure!(
            !(is_outer && is_word || stands_out || name.ends_with(':')),
            "{name:?} could be a heading or a total, and no label"
        );
        let is_marked = ["# ", "* ", "• "].iter().any(|it| name.starts_with(it));
        ensure!(!is_marked, "{name:?} begins as a comment or a bullet does");
        ensure!(names.len() > 1 || !name.contains(','), "{name:?} could be one label or several");
    }
    Ok(())
}

/// For a column whose heading is known.
pub fn ensure_no_total(names: &[String]) -> Result<()> {
    match names
        .first()
        .into_iter()
        .chain(names.last())
        .find(|it| table::is_one_of(it, AROUND_A_LIST))
    {
        Some(name) => bail!("{name:?} could be a label or a total; delete a total's row"),
        None => Ok(()),
    }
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
fn numbered(lines: &[&str], has_heading: bool) -> Result<Option<Vec<String>>> {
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
        // In `0 people` and `2 people`, only the numbers tell the classes apart. A long list may have
        // a few namesakes, as ImageNet's has two cranes, and a list with a sign may have many.
        let distinct = HashSet::<_>::from_iter(entries.iter().map(|entry| &entry.1)).len();
        let are_alike = entries.len() > 1 && distinct == 1
            || highest_first == 0
                && NAMES_FOR_A_NAMESAKE * (entries.len() - distinct) > entries.len();
        if has_two || are_alike || first > Some(highest_first) {
            return Err(in_doubt(lines[lines.len() - 1]));
        }
        return order::arrange(entries, numbers).map(Some);
    }
    Ok(None)
}

fn in_doubt(line: &str) -> anyhow::Error {
    anyhow!("a number in {line:?} could be the class's, another column, or a part of its name")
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
