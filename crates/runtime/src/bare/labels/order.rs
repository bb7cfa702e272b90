//! When the numbers beside a file's names may put those names in another order than the file's.

use anyhow::{Result, ensure};

/// A number as it is spelled, and the name beside it.
pub type Entry<'a> = (&'a str, String);

/// What a file's form says of its numbers.
#[derive(Clone, Copy, PartialEq)]
pub enum Numbers {
    /// A library has written each class's place among the scores, as in `id2label`.
    Places,
    /// They come before the names, as those of a data set's folders do too.
    Keys,
    /// They could be counts or ranks as well, which never start at 0.
    Column,
}

/// A whole number. pandas spells one as `2.0` once its column has had a gap.
pub fn number(text: &str) -> Option<usize> {
    let value: f64 = text.parse().ok().filter(|_| text.starts_with(char::is_numeric))?;
    (value.fract() == 0.0).then_some(value as usize)
}

/// Whether it is an id of WordNet's, as in ImageNet, or of Freebase's, as in Open Images.
pub fn is_id(text: &str) -> bool {
    let is_digits = |id: &str| id.len() == 8 && id.bytes().all(|it| it.is_ascii_digit());
    let is_code = |id: &str| id.bytes().all(|it| it.is_ascii_alphanumeric() || it == b'_');
    let freebase = ["/m/", "/g/"].iter().find_map(|it| text.strip_prefix(it));
    text.strip_prefix('n').is_some_and(is_digits)
        || freebase.is_some_and(|id| id.starts_with(char::is_numeric) && is_code(id))
}

/// Whether the first or the last digits in each text number the classes, and not in this order.
pub fn hides_another_order(texts: &[&str]) -> bool {
    let runs = Vec::from_iter(texts.iter().map(|text| {
        // A number that stands alone is no part of anything.
        let is_part = |run: &&str| !run.is_empty() && run != text;
        Vec::from_iter(text.split(|it: char| !it.is_ascii_digit()).filter(is_part))
    }));
    [<[&str]>::first, <[&str]>::last].into_iter().any(|pick| {
        let picked = runs.iter().map(|it| pick(it).copied()).collect::<Option<Vec<_>>>();
        picked.is_some_and(|runs| {
            !runs.is_sorted_by_key(|run| number(run)) && check_numbering(runs.into_iter()).is_ok()
        })
    })
}

/// Fails unless they count from 0 or from 1, in any order, with no gap and no repeat.
pub fn check_numbering<'a>(spelled: impl Iterator<Item = &'a str>) -> Result<()> {
    let mut numbers = Vec::new();
    for text in spelled {
        ensure!(number(text).is_some(), "it has {text:?} where a class's number should be");
        numbers.extend(number(text));
    }
    numbers.sort();
    let first = numbers.first().map_or(0, |&it| it.min(1));
    for (expected, number) in (first..).zip(numbers) {
        ensure!(number >= expected, "a line shares the number {number} with another");
        ensure!(number == expected, "no line has the number {expected}");
    }
    Ok(())
}

/// The names in the model's order. If the file's order is not its numbers', those must be unable
/// to mean anything but the classes' places.
pub fn arrange(mut entries: Vec<Entry>, numbers: Numbers) -> Result<Vec<String>> {
    check_numbering(entries.iter().map(|entry| entry.0))?;
    let is_in_order = entries.is_sorted_by_key(|entry| number(entry.0));
    // This holds for 1, 10, 2 and for 10, 1, 2, whichever sign follows the digits.
    let is_sorted_as_text = entries.is_sorted_by_key(|entry| entry.0.chars().next());
    entries.sort_by_key(|entry| number(entry.0));
    if !is_in_order {
        let is_from_zero = number(entries[0].0) == Some(0);
        ensure!(
            is_from_zero || numbers != Numbers::Column,
            "its numbers from 1 are out of order, and could be the classes' or another column"
        );
        // Training sorts a data set's folders as text, so `10` may be the class before `2`.
        ensure!(
            entries.is_sorted_by_key(|entry| entry.0)
                || is_from_zero && (numbers == Numbers::Places || !is_sorted_as_text),
            "its numbers are out of order, and each could be a class's place or a part of its \
             name, as that of a folder is, which training sorts as 1, 10, 2"
        );
    }
    Ok(entries.into_iter().map(|entry| entry.1).collect())
}
