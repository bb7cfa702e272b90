//! The file of lines, which is also the record of what has been done.

use std::fs::{self, File, OpenOptions};
use std::io::{BufRead, BufReader, BufWriter, Read, Seek, Write};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt, fchown};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use roaring::RoaringTreemap;
use tempfile::NamedTempFile;

use crate::checked::{Checked, are_alike};
use crate::done::{Done, Earlier};
use crate::index::{Draft, Index};
use crate::line::{Line, bare, is_cut_short};

const LONGEST_LINE: u64 = 64 << 20;

pub struct Output {
    file: File,
    path: PathBuf,
    checked: Option<Checked>,
    /// The numbers of the lines that no longer hold.
    outdated: RoaringTreemap,
}

impl Output {
    pub fn lock(path: &Path) -> Result<File> {
        let shown = path.display();
        ensure!(
            !tailcut_objects::is_url(path),
            "lines cannot be added to `{shown}`\nhint: pass `--out` a file, and copy it there at the end"
        );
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
        file: File,
        path: &Path,
        models: &[String],
        trial: Option<&Line>,
    ) -> Result<(Self, Done)> {
        let (whole, outdated) = (fs::canonicalize(path)?, RoaringTreemap::new());
        let mut output = Self { file, path: whole.clone(), checked: None, outdated };
        let (lines, to_check) = Index::build(whole.parent().expect("it is a file's"), |lines| {
            output.read_lines(lines, path, models, trial)
        })?;
        let mut done = Done::new(lines);
        if to_check > 0 {
            let [.., path] = output.paths();
            (output.checked, done.checked) = Some(Checked::open(&path)?).unzip();
        }
        Ok((output, done))
    }

    /// Gives how many of the paths' latest lines do not name their content.
    fn read_lines(
        &mut self,
        lines: &mut Draft,
        path: &Path,
        models: &[String],
        trial: Option<&Line>,
    ) -> Result<u64> {
        let (shown, mut file) = (path.display(), &self.file);
        let (mut reader, mut text) = (BufReader::new(file), Vec::new());
        let (mut count, mut to_check, mut length, mut is_ended) = (0, 0, 0, true);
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
                    let latest = Earlier::new(number, &line, json, place, trial);
                    let before = latest.add_to(lines, line.path())?;
                    self.outdated.extend(before.map(|it| it.number));
                    count += u64::from(before.is_none());
                    to_check += u64::from(latest.needs_check());
                    to_check -= u64::from(before.is_some_and(Earlier::needs_check));
                }
                Err(_) if json.is_empty() => {}
                Err(_) if reader.fill_buf()?.is_empty() && is_cut_short(&text, count == 0) => {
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
        Ok(to_check)
    }

    /// Itself, the file for the lines that no longer hold, and that of [`Checked`].
    pub fn paths(&self) -> [PathBuf; 3] {
        ["", "replaced", "checked"].map(|it| self.path.with_added_extension(it))
    }

    /// Whether a `line` that does not name its content has these `tags`.
    pub fn has_tags(&self, line: Earlier, tags: &str) -> Result<bool> {
        Ok(line.needs_check()
            && are_alike(
                &serde_json::from_str(&self.text_of(line)?)?,
                &serde_json::from_str(tags)?,
            ))
    }

    fn text_of(&self, line: Earlier) -> Result<String> {
        let place = line.place();
        let mut text = vec![0; (place.end - place.start) as usize];
        self.file.read_exact_at(&mut text, place.start)?;
        Ok(str::from_utf8(bare(&text))?.into())
    }

    /// Writes a `line` again, for the same photo in a folder that has moved to this `origin`.
    pub fn adopt(&mut self, line: Earlier, origin: &str) -> Result<()> {
        let text = self.text_of(line)?;
        let old = Line::parse(text.as_bytes())?.origin.context("it has no origin")?;
        let (before, rest) = text.split_at(text.find("\"origin\"").unwrap_or(0));
        self.add(&format!("{before}{}", rest.replacen(&old, origin, 1)))?;
        self.outdate(line);
        Ok(())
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
        self.outdated.insert(line.number);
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

        self.file.rewind()?;
        let mut writers = [new.as_file(), &replaced].map(BufWriter::new);
        for (number, text) in (1..).zip(BufReader::new(&self.file).split(b'\n')) {
            let writer = &mut writers[usize::from(self.outdated.contains(number))];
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
