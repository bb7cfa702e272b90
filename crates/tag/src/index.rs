//! A map from paths that lies on disk, so that memory does not grow with the number of photos.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Context, Result};
use redb::{
    BackendError, Database, ReadOnlyTable, ReadableDatabase, StorageBackend, TableDefinition,
};

const CACHE_BYTES: usize = 32 << 20;
const TABLE: TableDefinition<&[u8], &[u8]> = TableDefinition::new("paths");
const CANNOT_WRITE: &str =
    "cannot write a temporary index beside the output; make room there, and run this again";

pub struct Index {
    table: ReadOnlyTable<&'static [u8], &'static [u8]>,
    _database: Database,
}

pub struct Draft<'a>(redb::Table<'a, &'static [u8], &'static [u8]>);

/// It has no name, so it ends with the process and need never be synced.
#[derive(Debug)]
struct Temporary(File);

impl Index {
    /// It lies in `folder` if it may, since the usual place for temporary files is often memory.
    pub fn build<T>(
        folder: &Path,
        fill: impl FnOnce(&mut Draft) -> Result<T>,
    ) -> Result<(Self, T)> {
        let file = tempfile::tempfile_in(folder)
            .or_else(|_| tempfile::tempfile())
            .context(CANNOT_WRITE)?;
        let database =
            Database::builder().set_cache_size(CACHE_BYTES).create_with_backend(Temporary(file));
        let database = database.context(CANNOT_WRITE)?;
        let writing = database.begin_write()?;
        let filled = fill(&mut Draft(writing.open_table(TABLE)?))?;
        writing.commit().context(CANNOT_WRITE)?;
        Ok((Self { table: database.begin_read()?.open_table(TABLE)?, _database: database }, filled))
    }

    pub fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>> {
        Ok(redb::ReadableTable::get(&self.table, key)?.map(|it| it.value().into()))
    }
}

impl Draft<'_> {
    /// Gives the value that it replaces.
    pub fn insert(&mut self, key: &[u8], value: &[u8]) -> Result<Option<Vec<u8>>> {
        Ok(self.0.insert(key, value).context(CANNOT_WRITE)?.map(|it| it.value().into()))
    }
}

impl StorageBackend for Temporary {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.0.metadata()?.len())
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        Ok(self.0.read_exact_at(out, offset)?)
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        Ok(self.0.write_all_at(data, offset)?)
    }

    fn set_len(&self, len: u64) -> Result<(), BackendError> {
        Ok(self.0.set_len(len)?)
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        Ok(())
    }
}
