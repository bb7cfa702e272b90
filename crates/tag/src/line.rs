//! One line of the output.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use anyhow::{Result, ensure};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};

/// Every line begins so.
const START: &[u8] = br#"{"path":"#;
/// The members that can follow the path.
const SECOND_MEMBERS: [&str; 6] =
    ["path_bytes", "sha256", "model_name", "results", "error", "cause"];

#[derive(Default, Serialize, Deserialize)]
pub struct Line {
    path: String,
    /// Only for a name that is not UTF-8, which `path` then shows with gaps.
    #[serde(skip_serializing_if = "Option::is_none")]
    path_bytes: Option<Vec<u8>>,
    /// Of the content that was tagged, in hex. Release 0.4 wrote none.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub sha256: Option<String>,
    /// While the file has this stamp, it need not be read to know its content.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub stamp: Option<String>,
    /// Stands for the folder that `path` was in. Release 0.6 wrote none.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub origin: Option<String>,
    #[serde(skip_serializing)]
    kind: Option<IgnoredAny>,
    #[serde(skip_serializing)]
    model_name: Option<String>,
    #[serde(skip_serializing)]
    classes: Option<Vec<IgnoredAny>>,
    #[serde(skip_serializing)]
    error: Option<IgnoredAny>,
    #[serde(skip_serializing)]
    reason: Option<IgnoredAny>,
    #[serde(skip_serializing, default)]
    results: BTreeMap<String, ModelResult>,
}

#[derive(Deserialize)]
struct ModelResult {
    classes: Option<Vec<IgnoredAny>>,
    error: Option<IgnoredAny>,
}

impl Line {
    pub fn new(path: &Path, sha256: Option<String>, stamp: Option<String>) -> Self {
        let path_bytes = path.to_str().is_none().then(|| path.as_os_str().as_bytes().into());
        Self { path: path.to_string_lossy().into(), path_bytes, sha256, stamp, ..Self::default() }
    }

    pub fn with_origin(self, origin: Option<&str>) -> Self {
        Self { origin: origin.map(String::from), ..self }
    }

    pub fn parse(json: &[u8]) -> Result<Self> {
        let line: Self = serde_json::from_slice(bare(json))?;
        let (answer, failure) =
            (line.model_name.as_ref().and(line.kind), line.error.and(line.reason));
        ensure!(
            answer.or(failure).is_some() || !line.results.is_empty(),
            "it has neither tags nor an error"
        );
        Ok(line)
    }

    /// `members` is a JSON object of all else that the line says.
    pub fn with(&self, members: &str) -> String {
        let start = serde_json::to_string(self).expect("it is text");
        format!("{},{}", &start[..start.len() - 1], &members.trim()[1..])
    }

    pub fn path(&self) -> &Path {
        OsStr::from_bytes(self.path_bytes.as_deref().unwrap_or(self.path.as_bytes())).as_ref()
    }

    pub fn has_failed(&self) -> bool {
        self.error.is_some() || self.results.values().any(|it| it.error.is_some())
    }

    /// Whether it is from another model than this `answer`, or has fewer labels.
    pub fn falls_short_of(&self, answer: &Self) -> bool {
        let count = |classes: &Option<Vec<_>>| classes.as_ref().map(Vec::len);
        let mut results = self.results.values().zip(answer.results.values());
        self.model_name != answer.model_name
            || count(&self.classes) < count(&answer.classes)
            || results.any(|(ours, its)| count(&ours.classes) < count(&its.classes))
    }

    pub fn most_labels(&self) -> usize {
        let lists = self.results.values().map(|it| &it.classes).chain([&self.classes]);
        lists.flatten().map(Vec::len).max().unwrap_or(0)
    }

    pub fn suits(&self, models: &[String]) -> bool {
        self.error.is_some()
            || self.results.keys().all(|it| models.contains(it))
                && models.iter().all(|it| self.results.contains_key(it))
    }
}

/// Without what an editor may have put around it.
pub fn bare(text: &[u8]) -> &[u8] {
    text.strip_prefix("\u{FEFF}".as_bytes()).unwrap_or(text).trim_ascii()
}

/// A kill or a full disk leaves the start of a line, and a power cut may leave zeros after it.
pub fn is_cut_short(text: &[u8], is_first: bool) -> bool {
    let written = &text[..text.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1)];
    let agrees = |text: &[u8], ours: &[u8]| text.starts_with(ours) || ours.starts_with(text);
    let is_unfinished = serde_json::from_slice::<IgnoredAny>(written).is_err_and(|it| it.is_eof())
        // To the parser, a number that stops at its sign or its point is malformed.
        || serde_json::from_slice::<IgnoredAny>(&[written, b"0"].concat()).is_err_and(|it| it.is_eof());
    let rest = written.get(START.len()..).unwrap_or_default();
    let mut path = serde_json::Deserializer::from_slice(rest).into_iter::<String>();
    let goes_on_as_ours = match path.next() {
        None => true,
        Some(Err(error)) => error.is_eof(),
        Some(Ok(_)) => SECOND_MEMBERS
            .iter()
            .any(|name| agrees(&rest[path.byte_offset()..], format!(",\"{name}\":").as_bytes())),
    };
    agrees(written, START)
        && goes_on_as_ours
        && (is_unfinished || Line::parse(written).is_ok())
        && !text.ends_with(b"\n")
        && !(is_first && written.is_empty())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_start_of_a_line_counts_as_cut_short() {
        let line = Line::new("é \"\u{1}.png".as_ref(), Some("ab".into()), None)
            .with(r#"{"model_name":"a","kind":"exact","scores":[-0.5,1e-7,null]}"#);
        for length in 1..line.len() {
            let start = &line.as_bytes()[..length];
            assert!(is_cut_short(start, true), "{}", start.escape_ascii());
            assert!(is_cut_short(&[start, &[0; 9]].concat(), true));
        }
    }
}
