//! Naming a workload on the command line, and changing any of its keys there.

use std::path::{Path, PathBuf};

use toml::{Table, Value};

use crate::{Workload, WorkloadError};

#[derive(clap::Args, Debug)]
#[group(skip)]
pub struct WorkloadArgs {
    /// A workload file, such as workloads/slice.toml. workloads/README.md has the format.
    #[arg(required = true)]
    workload: Option<PathBuf>,
    /// Replaces the workload's seed.
    #[arg(long)]
    seed: Option<u64>,
    /// Replaces any key of the workload, as in `service.crowding=0.5` or `faults[0].share=0.05`.
    /// A shorter `duration_s` leaves out the faults and rollouts that would come after it.
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<String>,
}

impl WorkloadArgs {
    /// Also returns the file with the `--set` keys in it, for whoever keeps it with a run's record.
    pub fn load(&self) -> Result<(Workload, String), WorkloadError> {
        let path = self.workload.clone().unwrap_or_default();
        let (mut workload, text) = Workload::load_with(path, &self.set)?;
        workload.seed = self.seed.unwrap_or(workload.seed);
        Ok((workload, text))
    }
}

/// Parses a flag that takes a share.
pub fn share(text: &str) -> Result<f32, &'static str> {
    text.parse()
        .ok()
        .filter(|it| (0.0..=1.0).contains(it))
        .ok_or("give a share from 0 to 1, such as 0.05")
}

impl Workload {
    pub fn load(path: impl AsRef<Path>) -> Result<Self, WorkloadError> {
        Self::load_with(path, &[]).map(|(workload, _)| workload)
    }

    /// Like [`Self::parse_with`], on a file.
    pub fn load_with(
        path: impl AsRef<Path>,
        changes: &[String],
    ) -> Result<(Self, String), WorkloadError> {
        let path = path.as_ref();
        let text = std::fs::read_to_string(path)
            .map_err(|reason| WorkloadError::Unreadable { path: path.into(), reason })?;
        Self::parse_with(text, changes).map_err(|problem| WorkloadError::InFile {
            path: path.into(),
            problem: Box::new(problem),
        })
    }

    /// Applies each `KEY=VALUE` of `changes`, and also returns the text that results.
    pub fn parse_with(text: String, changes: &[String]) -> Result<(Self, String), WorkloadError> {
        let text = changed(text, changes)?;
        Ok((text.parse()?, text))
    }
}

/// The file's text after each `KEY=VALUE` of `changes`.
fn changed(text: String, changes: &[String]) -> Result<String, WorkloadError> {
    if changes.is_empty() {
        return Ok(text);
    }
    let mut file = Value::Table(text.parse::<Table>()?);
    for change in changes {
        let bad = |problem: &str| WorkloadError::Impossible {
            key: format!("--set {change}"),
            problem: problem.into(),
        };
        let (key, value) = change
            .split_once('=')
            .ok_or_else(|| bad("must be KEY=VALUE, as in `service.crowding=0.5`"))?;
        let place = find(&mut file, key.trim())
            .ok_or_else(|| bad("names a table or an entry that the file does not have"))?;
        // A bare word is a string, which spares the shell its quotes.
        *place = value.trim().parse().unwrap_or_else(|_| value.trim().into());
        if key.trim() == "duration_s" {
            drop_late_events(&mut file);
        }
    }
    Ok(toml::to_string(&file).expect("what was read as TOML can be written as TOML"))
}

/// A key that is new is added. Loading rejects it by name if it means nothing.
fn find<'a>(file: &'a mut Value, key: &str) -> Option<&'a mut Value> {
    let mut parts = key.split(['.', '[', ']']).filter(|part| !part.is_empty());
    parts.try_fold(file, |value, part| match value {
        Value::Array(entries) => entries.get_mut(part.parse::<usize>().ok()?),
        Value::Table(table) => Some(table.entry(part).or_insert(Table::new().into())),
        _ => None,
    })
}

fn drop_late_events(file: &mut Value) {
    let seconds = |value: Option<&Value>| value?.clone().try_into::<f64>().ok();
    let Some(end_s) = seconds(file.get("duration_s")) else { return };
    for list in ["faults", "rollouts"] {
        if let Some(Value::Array(events)) = file.get_mut(list) {
            events.retain(|event| seconds(event.get("at_s")).is_none_or(|at_s| at_s <= end_s));
        }
    }
}
