//! Names in one column of a table, such as a CSV file.

use std::collections::HashSet;

use anyhow::{Context, Result, bail, ensure};

use super::order::{self, Numbers};

pub const SEPARATORS: [char; 4] = ['\t', ';', '|', ','];

// Headings, in lower case and with only their letters.
const OF_NAMES: &[&str] =
    &["name", "names", "classname", "labelname", "tagname", "categoryname", "displayname"];
const OF_NUMBERS: &[&str] =
    &["", "id", "idx", "index", "no", "number", "classid", "classidx", "classindex", "labelid"];
const OF_EITHER: &[&str] = &["label", "labels", "class", "classes", "tag", "tags"];

struct Column {
    heading: Option<String>,
    cells: Vec<String>,
}

impl Column {
    fn is_headed(&self, headings: &[&str]) -> bool {
        self.heading.as_ref().is_some_and(|heading| is_one_of(heading, headings))
    }

    fn is_text(&self) -> bool {
        !self.cells.iter().all(|it| it.is_empty() || is_quantity(it))
    }

    fn check_numbering(&self) -> Result<()> {
        order::check_numbering(self.cells.iter().map(String::as_str))
    }

    fn has_ids(&self) -> bool {
        self.cells.iter().all(|it| order::is_id(it))
    }

    fn is_empty(&self) -> bool {
        self.cells.iter().all(String::is_empty)
    }

    /// Its whole numbers, or none if it has a fraction.
    fn numbers(&self) -> Vec<usize> {
        let quantities = self.cells.iter().filter(|it| is_quantity(it));
        let numbers = quantities.map(|it| order::number(&it.replace(',', ".")));
        numbers.collect::<Option<_>>().unwrap_or_default()
    }
}

pub fn is_one_of(heading: &str, headings: &[&str]) -> bool {
    headings.contains(&&*heading.to_lowercase().replace(|it: char| !it.is_alphabetic(), ""))
}

pub fn is_quantity(cell: &str) -> bool {
    cell.replace(',', ".").parse().is_ok_and(f64::is_finite)
}

pub fn heads_names(cell: &str) -> bool {
    !cell.contains(char::is_numeric) && (is_one_of(cell, OF_NAMES) || is_one_of(cell, OF_EITHER))
}

/// Whether a separator stands between two cells. A comma before a space is prose, as in
/// `tench, Tinca tinca`.
pub fn has_cells(line: &str) -> bool {
    line.trim_matches(SEPARATORS).replace(", ", " ").contains(SEPARATORS)
}

/// `None` if it has only one column or its rows differ in length. `is_csv` is by the file's name.
pub fn read(text: &str, is_csv: bool) -> Result<Option<Vec<String>>> {
    for separator in SEPARATORS {
        let Some(mut columns) = columns(text, separator, &heads_names)? else { continue };
        columns.retain(|it| !it.is_empty());
        // A name may have commas and end in a number, as `Golf, 2012` does.
        let is_prose = columns.iter().all(|it| it.heading.is_none())
            && (columns.iter().all(Column::is_text) || columns.len() == 2 && columns[0].is_text());
        if columns.len() > 1 && (is_csv || !is_prose || text.lines().any(has_cells)) {
            let at = place_of_names(&columns)?;
            return in_order(columns, at, false).map(Some);
        }
    }
    Ok(None)
}

/// The column that has this heading, or else this number, counted from 1. If the names `are_counted`,
/// a heading that passes for one is found out.
pub fn read_column(text: &str, wanted: &str, are_counted: bool) -> Result<Vec<String>> {
    let is_wanted = |cell: &str| cell.eq_ignore_ascii_case(wanted);
    let number = wanted.parse::<usize>().ok();
    let heads = |cell: &str| if number.is_some() { heads_names(cell) } else { is_wanted(cell) };
    let tables = SEPARATORS.iter().map(|&it| columns(text, it, &heads));
    let tables = tables.collect::<Result<Vec<_>>>()?.into_iter().flatten();
    let columns = tables.rev().max_by_key(Vec::len);
    let columns = columns.filter(|it| it.len() > 1 || number.is_none()).context(
        "it is not a table with commas, semicolons or tabs, and as many cells in every row",
    )?;
    let at = match number {
        Some(number) => number.checked_sub(1).filter(|&at| at < columns.len()),
        None => columns.iter().position(|it| it.heading.as_deref().is_some_and(is_wanted)),
    };
    let at = at.with_context(|| format!("it has no column `{wanted}`"))?;
    ensure!(
        are_counted || number.is_none() || columns[at].heading.as_deref().is_some_and(heads_names),
        "{:?} could be a heading or a label; name the column by its heading, and add one if it has none",
        columns[at].heading.as_ref().unwrap_or_else(|| &columns[at].cells[0])
    );
    in_order(columns, at, true).map(super::lines::unquoted)
}

/// `None` if its rows differ in length. `heads` tells a cell that only the heading would have.
fn columns(
    text: &str,
    separator: char,
    heads: &dyn Fn(&str) -> bool,
) -> Result<Option<Vec<Column>>> {
    let mut reader = csv::ReaderBuilder::new();
    reader.delimiter(separator as u8).has_headers(false).flexible(true).trim(csv::Trim::All);
    let mut rows =
        reader.from_reader(text.as_bytes()).into_records().collect::<Result<Vec<_>, _>>()?;
    let filled = |row: &csv::StringRecord| row.iter().filter(|cell| !cell.is_empty()).count();
    rows.retain(|row| filled(row) > 0);
    // A title may stand above the heading.
    let titles = rows.iter().take_while(|row| filled(row) == 1).count();
    if rows.get(titles).is_some_and(|row| row.iter().any(heads)) {
        rows.drain(..titles);
    }
    let Some((first, rest)) = rows.split_first() else { return Ok(None) };
    // A quote that is never closed takes in the lines after it.
    if rows.iter().any(|row| row.len() != first.len() || row.as_slice().contains('\n')) {
        return Ok(None);
    }
    let tops_numbers = |at: usize| {
        !rest.is_empty() && rest.iter().all(|row| is_quantity(&row[at])) && !is_quantity(&first[at])
    };
    let has_heading = first.iter().any(heads) && !first.iter().any(is_quantity)
        || (0..first.len()).any(tops_numbers);
    let column = |at: usize| Column {
        heading: has_heading.then(|| first[at].into()),
        cells: rows[has_heading.into()..].iter().map(|row| row[at].into()).collect(),
    };
    Ok(Some((0..first.len()).map(column).collect()))
}

/// The one column that is headed as names are, or else the only one that is not numbers of the
/// classes or ids.
fn place_of_names(columns: &[Column]) -> Result<usize> {
    let is_named = |it: &Column| it.is_headed(OF_NAMES) || it.is_headed(OF_EITHER) && it.is_text();
    // Labels from 1 to 5 may be ratings.
    let is_numbering = |it: &Column| {
        it.check_numbering().is_ok() && (!it.is_headed(OF_EITHER) || it.numbers().contains(&0))
    };
    let signs: [&dyn Fn(&Column) -> bool; 3] = [
        &|it| is_named(it) && !it.has_ids(),
        &|it| !is_numbering(it) && !it.has_ids(),
        &Column::has_ids,
    ];
    let count = columns.len();
    let found = signs.map(|sign| Vec::from_iter((0..count).filter(|&at| sign(&columns[at]))));
    match found.iter().map(Vec::as_slice).find(|it| !it.is_empty()) {
        // Numbers under any other heading may be counts.
        Some(&[at])
            if columns[at].is_text() || columns[at].heading.as_deref().is_some_and(heads_names) =>
        {
            Ok(at)
        }
        _ => bail!(
            "it is a table of {count} columns, and its headings do not show which has the names"
        ),
    }
}

/// The column `at`, in the order that the other columns give its rows. Rising numbers that skip
/// some may show that rows are missing, so they need `allows_gaps`.
fn in_order(mut columns: Vec<Column>, at: usize, allows_gaps: bool) -> Result<Vec<String>> {
    let has_two = columns.len() == 2;
    let names = columns.remove(at).cells;
    let is_index = |it: &Column| {
        it.heading.is_none() && has_two || it.is_headed(OF_NUMBERS) || it.is_headed(OF_EITHER)
    };
    // pandas numbers the rows of any table, under no heading.
    let states_order = columns.iter().any(|it| {
        it.heading.as_ref().is_some_and(|it| !it.is_empty())
            && is_index(it)
            && it.check_numbering().is_ok()
    });
    let mut orders = Vec::new();
    for column in &columns {
        let (numbers, numbering) = (column.numbers(), column.check_numbering());
        let cells = Vec::from_iter(column.cells.iter().map(String::as_str));
        if numbering.is_ok() {
            orders.push(column);
            continue;
        }
        if is_index(column)
            && numbers.iter().any(|&it| it <= 1)
            && !(allows_gaps && numbers.is_sorted())
        {
            numbering?;
        }
        // Counts, colours and a database's ids repeat or lie far apart.
        let distinct = HashSet::<_>::from_iter(&numbers).len();
        let span =
            numbers.iter().max().zip(numbers.iter().min()).map_or(0, |(most, least)| most - least);
        let are_close = !states_order && distinct == numbers.len() && span < 2 * names.len();
        ensure!(
            !(column.is_text() && order::hides_another_order(&cells))
                && (numbers.is_sorted() || !is_index(column) && !are_close),
            "another column, with {:?}, may give its rows another order. Sort them as the model's \
             scores are, and remove that column",
            cells[0]
        );
    }
    if orders.iter().all(|it| it.numbers().is_sorted()) {
        return Ok(names);
    }
    let is_id = |heading: &str| {
        ["id", "idx", "index", "target"].iter().any(|it| heading.to_lowercase().ends_with(it))
    };
    ensure!(
        matches!(orders[..], [only] if is_index(only) || only.heading.as_deref().is_some_and(is_id)),
        "another column numbers its rows in another order, and either could be the model's"
    );
    let is_key = at == 1 && orders[0].heading.is_none();
    let numbers = if is_key { Numbers::Keys } else { Numbers::Column };
    order::arrange(orders[0].cells.iter().map(String::as_str).zip(names).collect(), numbers)
}
