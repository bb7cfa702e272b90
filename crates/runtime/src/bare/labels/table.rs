//! Names in one column of a table, such as a CSV file.

use anyhow::{Result, bail, ensure};

use super::order::{self, Numbers};

pub const SEPARATORS: [char; 4] = ['\t', ';', '|', ','];

// Headings, in lower case and with only their letters.
const OF_NAMES: &[&str] =
    &["name", "names", "classname", "labelname", "tagname", "categoryname", "displayname"];
const OF_NUMBERS: &[&str] =
    &["", "id", "idx", "index", "no", "number", "classid", "classidx", "classindex", "labelid"];
const OF_EITHER: &[&str] = &["label", "labels", "class", "classes", "tag", "tags"];

struct Column<'a> {
    heading: Option<&'a str>,
    cells: Vec<&'a str>,
}

impl Column<'_> {
    fn is_headed(&self, headings: &[&str]) -> bool {
        self.heading.is_some_and(|heading| is_one_of(heading, headings))
    }

    fn is_text(&self) -> bool {
        !self.cells.iter().all(|it| it.is_empty() || is_quantity(it))
    }

    fn check_numbering(&self) -> Result<()> {
        order::check_numbering(self.cells.iter().copied())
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
        let mut reader = csv::ReaderBuilder::new();
        reader.delimiter(separator as u8).has_headers(false).flexible(true);
        let records = reader.from_reader(text.as_bytes()).into_records();
        let records = records.collect::<Result<Vec<_>, _>>()?;
        let mut rows =
            Vec::from_iter(records.iter().map(|it| Vec::from_iter(it.iter().map(str::trim))));
        let filled = |row: &[&str]| row.iter().filter(|cell| !cell.is_empty()).count();
        rows.retain(|row| filled(row) > 0);
        // A title may stand above the heading.
        let titles = rows.iter().take_while(|row| filled(row) == 1).count();
        if rows.get(titles).is_some_and(|row| row.iter().any(|cell| heads_names(cell))) {
            rows.drain(..titles);
        }
        let Some((first, rest)) = rows.split_first() else { break };
        // A quote that is never closed takes in the lines after it.
        let is_whole = |row: &Vec<&str>| row.len() == first.len() && !row.concat().contains('\n');
        if !rows.iter().all(is_whole) {
            continue;
        }
        let is_heading = |at: usize| {
            let tops_numbers = !rest.is_empty() && rest.iter().all(|row| is_quantity(row[at]));
            tops_numbers && !is_quantity(first[at])
        };
        let has_names = first.iter().any(|cell| heads_names(cell));
        let has_number = first.iter().any(|cell| is_quantity(cell));
        let has_heading = has_names && !has_number || (0..first.len()).any(is_heading);
        let columns = (0..first.len()).map(|at| Column {
            heading: has_heading.then_some(first[at]),
            cells: rows[has_heading.into()..].iter().map(|row| row[at]).collect(),
        });
        let columns = Vec::from_iter(columns.filter(|it| !it.cells.concat().is_empty()));
        // A name may have commas and end in a number, as `Golf, 2012` does.
        let is_prose = !has_heading
            && (columns.iter().all(Column::is_text) || columns.len() == 2 && columns[0].is_text());
        if columns.len() > 1 && (is_csv || !is_prose || text.lines().any(has_cells)) {
            return names(columns).map(Some);
        }
    }
    Ok(None)
}

fn names(mut columns: Vec<Column>) -> Result<Vec<String>> {
    let count = columns.len();
    let is_wordy =
        |it: &Column| it.is_text() && !it.cells.iter().all(|id| order::is_wordnet_id(id));
    let signs: [&dyn Fn(&Column) -> bool; 4] = [
        &|it| it.is_headed(OF_NAMES),
        &|it| it.is_headed(OF_EITHER) && is_wordy(it),
        &is_wordy,
        &|it| it.is_text(),
    ];
    let found = signs.map(|sign| Vec::from_iter((0..count).filter(|&at| sign(&columns[at]))));
    let Some(&[at]) = found.iter().map(Vec::as_slice).find(|it| !it.is_empty()) else {
        bail!("it is a table of {count} columns, and no heading shows which one has the names");
    };
    let names = columns.remove(at).cells.into_iter().map(String::from);

    let is_index = |it: &Column| {
        it.heading.is_none() && count == 2 || it.is_headed(OF_NUMBERS) || it.is_headed(OF_EITHER)
    };
    for column in columns.iter().filter(|it| is_index(it)) {
        if column.cells.iter().any(|cell| order::number(cell).is_some_and(|it| it <= 1)) {
            column.check_numbering()?;
        }
    }
    // Ids and counts that do not number the rows say nothing of their order.
    columns.retain(|it| it.check_numbering().is_ok());
    if columns.iter().all(|it| it.cells.is_sorted_by_key(|cell| order::number(cell))) {
        return Ok(names.collect());
    }
    let is_id = |heading: &str| {
        ["id", "idx", "index", "target"].iter().any(|it| heading.to_lowercase().ends_with(it))
    };
    ensure!(
        matches!(&columns[..], [only] if is_index(only) || only.heading.is_some_and(is_id)),
        "another column numbers its rows in another order, and either could be the model's"
    );
    let is_key = at == 1 && columns[0].heading.is_none();
    let numbers = if is_key { Numbers::Keys } else { Numbers::Column };
    order::arrange(columns[0].cells.iter().copied().zip(names).collect(), numbers)
}
