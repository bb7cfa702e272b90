//! Names each reconstruction, and records enough for anyone to compute it again.

use std::fs::File;
use std::hash::{BuildHasher, RandomState};
use std::io::{self, Write};
use std::path::Path;

use anyhow::Context;
use serde_json::json;
use tailcut_bundle::{Bundle, Input};
use tailcut_core::frontend::Reconstruction;

pub struct Audit {
    /// The frontend's name and a random boot id, because group numbers restart with the process.
    prefix: String,
    /// Hides the core's group numbers, which would tell a client how much the others have sent.
    scrambler: RandomState,
    log: Option<File>,
    /// Whether the log may end in part of a line, which the next line must not be glued to.
    torn: bool,
}

impl Audit {
    pub fn open(name: &str, path: Option<&Path>) -> anyhow::Result<Self> {
        let log = path.map(|path| {
            File::options().create(true).append(true).open(path).with_context(|| {
                format!("cannot open `{}`; pass a writable file to `--audit-log`", path.display())
            })
        });
        let prefix = format!("{name}-{:012x}", rand::random::<u64>() >> 16);
        Ok(Self { prefix, scrambler: RandomState::new(), log: log.transpose()?, torn: false })
    }

    pub fn group_name(&self, number: u64) -> String {
        format!("{}-{}", self.prefix, self.scrambler.hash_one(number))
    }

    /// Returns the group's name once its line is with the kernel, where it outlives this process.
    pub fn record(&mut self, bundle: &Bundle, made: &Reconstruction<Input>) -> io::Result<String> {
        let group = self.group_name(made.group);
        let Some(log) = &mut self.log else { return Ok(group) };
        let members = made.members.iter().zip(&made.arrived).map(|(member, arrived)| {
            json!({ "id": member.id.as_deref(), "row": member.row, "arrived": arrived })
        });
        let entry = json!({
            "group": group,
            "version": bundle.manifest().version,
            "digest": bundle.digest().to_string(),
            "size": made.size.0,
            "slot": made.slot,
            "members": members.collect::<Vec<_>>(),
        });
        let line = format!("{}{entry}\n", if self.torn { "\n" } else { "" });
        let written = log.write_all(line.as_bytes());
        self.torn = written.is_err();
        written.map(|()| group)
    }
}
