//! The file of lines, which is also the record of what has been done.

use std::fs::{self, File, OpenOptions};
use std::io::{BufRead, BufReader, BufWriter, Read, Seek, Write};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt, fchown};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use tempfile::NamedTempFile;

use crate::checked::{Checked, are_alike};
use crate::done::{Done, Earlier};
use crate::line::{Line, bare, is_cut_short};

const LONGEST_LINE: u64 = 64 << 20;

pub struct Output {
    file: File,
    path: PathBuf,
    checked: Option<Checked>,
    /// The numbers of the lines that no longer hold.
    outdated: Vec<u64>,
}

impl Output {
    pub fn lock(path: &Path) -> Result<File> {
        let shown = path.display();
        let file =
            OpenOptions::new().read(true).append(true).create(true).open(path).with_context(
                || format!("cannot open `{shown}`; pass `--out` a file that you may write"),
            )?;
        let metadata = file.metadata()?;
        ensure!(metadata.is_file(), "`{shown}` cannot be read back; pass `--out` a plain file");
        // A run that ends may put a new file in its place.
        ensure!(
            file.try_lock().is_ok() && fs::metadata(path)?.ino() == metadata.ino(),
            "another `tailcut tag` is writing `{shown}`, or it cannot be locked; let that one end"
        );
        Ok(file)
    }

    /// Drops a last line that was cut short, and changes nothing in a file that is not ours.
    pub fn read(
        mut file: File,
        path: &Path,
        models: &[String],
        trial: Option<&Line>,
    ) -> Result<(Self, Done)> {
        let shown = path.display();
        let (mut reader, mut text) = (BufReader::new(&file), Vec::new());
        let (mut lines, mut length, mut is_ended) = (Vec::new(), 0, true);
        for number in 1.. {
            text.clear();
            if reader.by_ref().take(LONGEST_LINE).read_until(b'\n', &mut text)? == 0 {
                break;
            }
            let json = bare(&text);
            match Line::parse(json) {
                Ok(line) => {
                    ensure!(
                        line.suits(models),
                        "line {number} of `{shown}` was made with other `--models`; pass the same, \
                         or another `--out`"
                    );
                    let place = length..length + text.len() as u64;
                    lines.push(Earlier::new(number, &line, json, place, trial));
                }
                Err(_) if json.is_empty() => {}
                Err(_)
                    if reader.fill_buf()?.is_empty() && is_cut_short(&text, lines.is_empty()) =>
                {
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
        let (mut done, outdated) = Done::new(lines);
        let mut output = Self { file, path: fs::canonicalize(path)?, checked: None, outdated };
        if done.has_unknown_content() {
            let [.., path] = output.paths();
            let (checked, entries) = Checked::open(&path)?;
            (output.checked, done.checked) = (Some(checked), entries);
        }
        Ok((output, done))
    }

    /// Itself, the file for the lines that no longer hold, and that of [`Checked`].
    pub fn paths(&self) -> [PathBuf; 3] {
        ["", "replaced", "checked"].map(|it| self.path.with_added_extension(it))
    }

    /// Whether a `line` that does not name its content has these `tags`.
    pub fn has_tags(&self, line: Earlier, tags: &str) -> Result<bool> {
        let Some(place) = line.to_check() else { return Ok(false) };
        let mut text = vec![0; (place.end - place.start) as usize];
        self.file.read_exact_at(&mut text, place.start)?;
        Ok(are_alike(&serde_json::from_slice(bare(&text))?, &serde_json::from_str(tags)?))
    }

    /// The `line` holds for the file with this `stamp`.
    pub fn confirm(&mut self, line: Earlier, stamp: &str) -> Result<()> {
        self.checked.as_mut().map_or(Ok(()), |checked| checked.add(line, stamp))
    }

    pub fn add(&mut self, line: &str) -> Result<()> {
        let written = self.file.write_all(format!("{line}\n").as_bytes());
        // The file may now end within a line, so it must stay as it is for the next run to mend.
        written.inspect_err(|_| self.outdated.clear()).with_context(|| self.cannot_write())
    }

    pub fn outdate(&mut self, line: Earlier) {
        self.outdated.push(line.number);
    }

    pub fn finish(mut self) -> Result<()> {
        self.file.sync_all().with_context(|| self.cannot_write())?;
        if self.outdated.is_empty() {
            return Ok(());
        }
        let [_, replaced, _] = self.paths();
        let moving = format!("{} outdated lines to `{}`", self.outdated.len(), replaced.display());
        self.move_outdated(&replaced).with_context(|| {
            format!("cannot move {moving}\nhint: put `--out` in a folder that you may write")
        })?;
        eprintln!("moved {moving}");
        Ok(())
    }

    /// Wherever this is stopped, each line is in one of the two files.
    fn move_outdated(&mut self, replaced: &Path) -> Result<()> {
        let (folder, old) = (self.path.parent().expect("it is a file's"), self.file.metadata()?);
        let replaced =
            OpenOptions::new().append(true).create(true).mode(old.mode()).open(replaced)?;
        let replaced_before = replaced.metadata()?.len();
        let new = NamedTempFile::new_in(folder)?;
        // Only root may give a file away.
        _ = fchown(&new, Some(old.uid()), Some(old.gid()));
        new.as_file().set_permissions(old.permissions())?;

        self.outdated.sort_unstable();
        self.file.rewind()?;
        let mut writers = [new.as_file(), &replaced].map(BufWriter::new);
        for (number, text) in (1..).zip(BufReader::new(&self.file).split(b'\n')) {
            let writer = &mut writers[usize::from(self.outdated.binary_search(&number).is_ok())];
            writer.write_all(&[&text?[..], b"\n"].concat())?;
        }
        for writer in writers {
            writer.into_inner().map_err(|it| it.into_error())?.sync_all()?;
        }
        // A file that is mounted by itself cannot be replaced, and keeps its lines.
        new.persist(&self.path).inspect_err(|_| _ = replaced.set_len(replaced_before))?;
        Ok(File::open(folder)?.sync_all()?)
    }

    fn cannot_write(&self) -> String {
        format!("cannot write `{}`; mend that, and run this again to carry on", self.path.display())
    }
}
