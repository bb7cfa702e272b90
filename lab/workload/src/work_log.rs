//! A file in which a server keeps its [`Spent`], so that the totals survive SIGKILL.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use crate::Spent;

pub struct WorkLog {
    file: File,
    /// What the server's earlier lives left in the file.
    inherited: Spent,
    written: Spent,
}

impl WorkLog {
    pub fn open(path: &Path) -> io::Result<Self> {
        let file =
            File::options().create(true).truncate(false).read(true).write(true).open(path)?;
        Ok(Self { inherited: Self::read(&file)?, file, written: Spent::default() })
    }

    /// `spent` is this process's total.
    pub fn write(&mut self, spent: Spent) -> io::Result<()> {
        if std::mem::replace(&mut self.written, spent) == spent {
            return Ok(());
        }
        let fields = self.inherited.plus(spent).fields().map(u64::to_le_bytes);
        self.file.write_all_at(fields.as_flattened(), 0)
    }

    /// An empty file holds zeros.
    pub fn read(file: &File) -> io::Result<Spent> {
        let mut fields = [[0; 8]; 4];
        file.read_at(fields.as_flattened_mut(), 0)?;
        Ok(Spent::from_fields(|index| u64::from_le_bytes(fields[index])))
    }
}
