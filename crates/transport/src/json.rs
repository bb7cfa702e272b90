//! Finds a request's `timeout` in its JSON without parsing it. The walk goes from one quote or brace
//! to the next, and so skips numbers and long strings at the speed of memory.

use std::time::Duration;

use memchr::{memchr, memchr2, memchr3, memmem};

use crate::limits::timeout_of;

/// So many steps take a fraction of a millisecond. A usual request needs a few dozen.
const QUICK_STEPS: usize = 32 << 10;
/// How much of the end is searched for `parameters`, if the walk cannot get there.
const END_BYTES: usize = 1 << 10;

/// Its `timeout`, or that it has none, unless that takes too long for the thread that serves queries.
/// `json` may lack its end.
pub fn quick_timeout(json: &[u8]) -> Option<Option<Duration>> {
    Walk { rest: json, steps: QUICK_STEPS }.timeout().or_else(|| timeout_at_end(json))
}

/// As [`quick_timeout`], however long it takes.
pub fn timeout(json: &[u8]) -> Option<Duration> {
    Walk { rest: json, steps: usize::MAX }.timeout().flatten()
}

/// Only a member of the outermost object is followed by just what would end an object.
fn timeout_at_end(json: &[u8]) -> Option<Option<Duration>> {
    let end = &json[json.len().saturating_sub(END_BYTES)..];
    memmem::find_iter(end, br#""parameters""#).find_map(|at| {
        end[..at].trim_ascii_end().strip_suffix(b",")?;
        let members = [b"{", &end[at..]].concat();
        serde_json::from_slice::<serde::de::IgnoredAny>(&members).ok().map(|_| timeout(&members))
    })
}

/// Its methods return `None` when the steps run out.
struct Walk<'a> {
    rest: &'a [u8],
    steps: usize,
}

impl<'a> Walk<'a> {
    fn timeout(mut self) -> Option<Option<Duration>> {
        let (mut depth, mut name, mut is_within, mut found) = (0_isize, &[][..], false, [None; 2]);
        while let Some(at) = memchr3(b'"', b'{', b'}', self.rest) {
            let (gap, mark) = (&self.rest[..at], self.rest[at]);
            self.rest = &self.rest[at + 1..];
            self.spend(1)?;
            match mark {
                b'{' => {
                    is_within |= depth == 1
                        && memchr(b':', gap).is_some()
                        && self.reads(name, "parameters")?;
                    (depth, name) = (depth + 1, &[]);
                }
                b'}' if is_within && depth == 2 => break,
                b'}' => depth -= 1,
                _ => {
                    name = self.string()?;
                    for (found, wanted) in found.iter_mut().zip(["timeout", "priority"]) {
                        if is_within && depth == 2 && self.reads(name, wanted)? {
                            // As in the parser, the last counts unless it is `null`.
                            *found = self.value()?.filter(|&it| it != "null").or(*found);
                        }
                    }
                }
            }
        }
        let [timeout, priority] = found.map(|value| value.map(|it| it.trim_matches('"')));
        Some(timeout_of(timeout, priority))
    }

    fn spend(&mut self, steps: usize) -> Option<()> {
        self.steps.checked_sub(steps).map(|left| self.steps = left)
    }

    /// Takes the rest of a string.
    fn string(&mut self) -> Option<&'a [u8]> {
        let start = self.rest;
        for end in memchr::memchr_iter(b'"', start) {
            let escapes = start[..end].iter().rev().take(self.steps).take_while(|&&it| it == b'\\');
            let escapes = escapes.count();
            self.spend(1 + escapes)?;
            if escapes % 2 == 0 {
                self.rest = &start[end + 1..];
                return Some(&start[..end]);
            }
        }
        Some(std::mem::take(&mut self.rest))
    }

    /// Whether `string` is `word`. Any of its letters may be an escape.
    fn reads(&mut self, string: &[u8], word: &str) -> Option<bool> {
        if string.len() > word.len() * r"\u0000".len() || !string.contains(&b'\\') {
            return Some(string == word.as_bytes());
        }
        self.spend(string.len())?;
        let quoted = [b"\"", string, b"\""].concat();
        Some(serde_json::from_slice::<String>(&quoted).is_ok_and(|it| it == word))
    }

    /// The text of a plain value, if the last string was its name and it is not cut short.
    fn value(&mut self) -> Option<Option<&'a str>> {
        let end = memchr2(b',', b'}', self.rest);
        self.spend(end.unwrap_or(self.rest.len()))?;
        let text = end.and_then(|end| self.rest[..end].trim_ascii().strip_prefix(b":"));
        Some(text.and_then(|text| str::from_utf8(text.trim_ascii()).ok()))
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::seq::IndexedRandom;
    use rand::{Rng, SeedableRng};
    use serde_json::Value;

    use super::*;

    /// An object that is made of all that could mislead a search.
    fn object(rng: &mut StdRng, depth: u32) -> String {
        let strings = [
            r#""parameters""#,
            r#""p\u0061rameters""#,
            r#""timeout""#,
            r#""timeou\u0074""#,
            r#""\"parameters""#,
            r#""\\""#,
            r#""}:{,\"timeout\":1}""#,
        ];
        let (mut members, mut has_parameters) = (Vec::new(), false);
        for _ in 0..rng.random_range(0..5) {
            let (index, string) = (rng.random_range(0..7), strings.choose(rng).unwrap());
            let value = match (rng.random_range(0..5), depth) {
                // The parser refuses any other `parameters`, and a second.
                (_, 0) if index < 2 && std::mem::replace(&mut has_parameters, true) => continue,
                (_, 0) if index < 2 => object(rng, 1),
                (0, ..3) => object(rng, depth + 1),
                (1, ..3) => format!("[{string}, {}]", object(rng, depth + 1)),
                (2, _) => (*string).to_owned(),
                (3, _) => format!("\"{}\"", rng.random_range(0..9)),
                _ => format!("{}.5e3", rng.random_range(1..999)),
            };
            members.push(format!(
                "{}{}{value}",
                strings[index],
                [":", " :\n"].choose(rng).unwrap()
            ));
        }
        format!("{{{} }}", members.join(","))
    }

    #[test]
    fn the_walk_finds_what_a_parser_does_or_says_that_it_cannot() {
        let (mut rng, many) = (StdRng::seed_from_u64(1), r#""","#.repeat(QUICK_STEPS));
        for round in 0..20_000 {
            let json = object(&mut rng, 0);
            let named = &serde_json::from_str::<Value>(&json).unwrap()["parameters"]["timeout"];
            let expected = timeout_of(Some(named.to_string().trim_matches('"')), None);
            assert_eq!(quick_timeout(json.as_bytes()), Some(expected), "{json}");
            if round < 200 && json != "{ }" {
                let long = format!(r#"{{"many": [{many} 0], {}"#, &json[1..]);
                assert!(quick_timeout(long.as_bytes()).is_none_or(|it| it == expected), "{json}");
                assert_eq!(timeout(long.as_bytes()), expected, "{json}");
            }
        }
    }

    #[test]
    fn a_number_that_is_cut_short_is_not_believed_and_the_end_is_seen_behind_anything() {
        let expected = Some(Some(Duration::from_millis(5)));
        assert_eq!(quick_timeout(br#"{"parameters": {"timeout": 50"#), Some(None));
        assert_eq!(quick_timeout(br#"{"parameters": {"timeout": 5000, "a"#), expected);
        let many = r#""","#.repeat(QUICK_STEPS);
        let long = format!(r#"{{"many": [{many} 0], "parameters": {{"timeout": 5000}}}}"#);
        assert_eq!(quick_timeout(long.as_bytes()), expected);
    }
}
