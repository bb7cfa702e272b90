//! The file of lines, which is also the record of what has been done.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::fs::{File, OpenOptions};
use std::io::{BufRead, BufReader, Read, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};

/// Every line begins so.
const START: &[u8] = br#"{"path":"#;
const LONGEST_LINE: u64 = 64 << 20;

pub struct Output {
    file: File,
    path: PathBuf,
}

/// The paths that have a line, as sorted hashes: 16 MB for a million.
pub struct Done(Vec<u128>);

#[derive(Serialize, Deserialize)]
struct Line {
    path: String,
    /// Only for a name that is not UTF-8, which `path` then shows with gaps.
    #[serde(skip_serializing_if = "Option::is_none")]
    path_bytes: Option<Vec<u8>>,
    #[serde(skip_serializing)]
    error: Option<IgnoredAny>,
    #[serde(skip_serializing, default)]
    results: BTreeMap<String, IgnoredAny>,
}

fn hash(path: &OsStr) -> u128 {
    u128::from_le_bytes(
        *blake3::hash(path.as_bytes()).as_bytes().first_chunk().expect("it is longer"),
    )
}

impl Done {
    pub fn has(&self, path: &Path) -> bool {
        self.0.binary_search(&hash(path.as_os_str())).is_ok()
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }
}

impl Output {
    /// Drops a last line that was cut short, and changes nothing in a file that is not ours.
    pub fn open(path: &Path, models: &[String]) -> Result<(Self, Done)> {
        let shown = path.display();
        let mut file =
            OpenOptions::new().read(true).append(true).create(true).open(path).with_context(
                || format!("cannot open `{shown}`; pass `--out` a file that you may write"),
            )?;
        ensure!(
            file.metadata()?.is_file(),
            "`{shown}` cannot be read back; pass `--out` a plain file"
        );
        file.try_lock()
            .with_context(|| format!("another `tailcut tag` is writing `{shown}`; let it end"))?;

        let (mut reader, mut text) = (BufReader::new(&file), Vec::new());
        let (mut done, mut length, mut is_ended) = (Vec::new(), 0, true);
        for number in 1.. {
            text.clear();
            if reader.by_ref().take(LONGEST_LINE).read_until(b'\n', &mut text)? == 0 {
                break;
            }
            let json = text.strip_prefix("\u{FEFF}".as_bytes()).unwrap_or(&text).trim_ascii();
            match serde_json::from_slice::<Line>(json) {
                Ok(Line { path, path_bytes, error, results }) => {
                    ensure!(
                        error.is_some() || results.keys().eq(BTreeSet::from_iter(models)),
                        "line {number} of `{shown}` was made with other `--models`; pass the same, \
                         or another `--out`"
                    );
                    done.push(hash(OsStr::from_bytes(&path_bytes.unwrap_or(path.into()))));
                }
                Err(_) if json.is_empty() => {}
                Err(_) if reader.fill_buf()?.is_empty() && is_cut_short(&text, done.is_empty()) => {
                    file.set_len(length)?;
                    break;
                }
                Err(error) => bail!(
                    "line {number} of `{shown}` is not one that `tailcut tag` writes ({error})\n\
                     hint: delete that line, or pass another `--out`"
                ),
            }
            (length, is_ended) = (length + text.len() as u64, text.ends_with(b"\n"));
        }
        if !is_ended {
            file.write_all(b"\n")?;
        }
        done.sort_unstable();
        Ok((Self { file, path: path.into() }, Done(done)))
    }

    /// `members` is a JSON object of all else that the line says.
    pub fn add(&mut self, path: &Path, members: &str) -> Result<()> {
        let path_bytes = path.to_str().is_none().then(|| path.as_os_str().as_bytes().into());
        let line = Line {
            path: path.to_string_lossy().into(),
            path_bytes,
            error: None,
            results: BTreeMap::new(),
        };
        let start = serde_json::to_string(&line)?;
        let line = format!("{},{}\n", &start[..start.len() - 1], &members.trim()[1..]);
        self.file.write_all(line.as_bytes()).with_context(|| self.cannot_write())
    }

    pub fn finish(self) -> Result<()> {
        self.file.sync_all().with_context(|| self.cannot_write())
    }

    fn cannot_write(&self) -> String {
        format!("cannot write `{}`; mend that, and run this again to carry on", self.path.display())
    }
}

/// A kill or a full disk leaves the start of a line, and a power cut may leave zeros after it.
fn is_cut_short(text: &[u8], is_first: bool) -> bool {
    let written = text.split(|&byte| byte == 0).next().unwrap_or_default();
    let is_ours = written.starts_with(START) || START.starts_with(written);
    is_ours && !text.ends_with(b"\n") && !(is_first && written.is_empty())
}
