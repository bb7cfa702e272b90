//! What the trainer asks of this executable, so that it reads flags, configurations, labels and
//! photos just as `deploy` and a frontend do. Its side is `python/tailcut/train/executable.py`.

use std::fs;
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, anyhow, bail};
use serde::de::DeserializeOwned;
use serde_json::json;
use tailcut_bundle::Bundle;
use tailcut_bundle::manifest::InputSpec;
use tailcut_photo::{Photo, PhotoError};

use super::input::{self, Port};
use super::{FormFlag, labels, outputs, source};
use crate::{Device, Runtime, timing};

#[derive(clap::Subcommand)]
pub enum Step {
    /// Prints a model's ONNX file and name, or null if it finds none.
    #[command(hide = true)]
    FindModel {
        model: PathBuf,
        #[command(flatten)]
        labels: source::Labels,
    },
    /// Checks a bundle, and prints its manifest.
    #[command(hide = true)]
    ReadManifest { bundle: PathBuf },
    /// Writes a line of notes, and then the model as a bundle would hold it.
    #[command(hide = true)]
    ReadModel {
        model: PathBuf,
        #[arg(long)]
        output: Option<String>,
        #[arg(long, value_parser = FormFlag::parse)]
        form: Option<FormFlag>,
    },
    /// Prints the manifest's `input` and `format`, and notes for the user.
    #[command(hide = true)]
    ReadInput {
        model: PathBuf,
        #[arg(long, value_parser = from_json::<Port>)]
        port: Port,
        #[command(flatten)]
        flags: input::Flags,
    },
    /// Reads a model whose configuration is beside `model`. Prints its outputs, and notes.
    #[command(hide = true)]
    ReadOutputs {
        model: PathBuf,
        #[arg(long, value_parser = from_json::<InputSpec>)]
        input: InputSpec,
        #[arg(long)]
        labels: Option<PathBuf>,
        #[command(flatten)]
        outputs: outputs::Flags,
        #[command(flatten)]
        flags: input::Flags,
    },
    /// Prints the manifest's `output.labels`.
    #[command(hide = true)]
    ReadLabels {
        model: PathBuf,
        #[arg(long)]
        classes: usize,
        #[arg(long)]
        labels: Option<PathBuf>,
        #[command(flatten)]
        flags: input::Flags,
    },
    /// Prints the names in one column of a file of labels.
    #[command(hide = true)]
    ReadColumn {
        labels: PathBuf,
        column: String,
        /// The model has classes of its own, whose number will show a heading that was taken for a name.
        #[arg(long)]
        counted: bool,
    },
    /// Writes a 1 and a row for each photo that a frontend would take, and a 0 for each other.
    #[command(hide = true)]
    ReadPhotos {
        files: Vec<PathBuf>,
        #[arg(long, value_parser = from_json::<InputSpec>)]
        input: InputSpec,
    },
    /// Writes the model on stdin as a server runs it where sums can saturate, unless that is as it is.
    #[command(hide = true)]
    MendSums,
    /// For the Python client: fails if the photo on stdin is damaged, or could be.
    #[command(hide = true)]
    CheckPhoto,
    /// Prints why the kernels do not run each bundle's model, and the times of all if they run any.
    #[command(hide = true)]
    TimeBundles { milliseconds: u64, bundles: Vec<PathBuf> },
}

fn time_bundles(folders: &[PathBuf], enough: Duration) -> Result<serde_json::Value> {
    let bundles = folders.iter().map(Bundle::open).collect::<Result<Vec<_>, _>>()?;
    let tried = Vec::from_iter(bundles.iter().map(timing::on_kernels));
    let why_not = Vec::from_iter(tried.iter().map(|it| Some(format!("{:#}", it.as_ref().err()?))));
    let mut loaded = Vec::new();
    for (bundle, tried) in bundles.iter().zip(tried).filter(|_| why_not.contains(&None)) {
        loaded.push((bundle, tried.or_else(|_| Runtime::load(bundle))?));
    }
    Ok(json!([why_not, timing::in_turns(&mut loaded, enough)?]))
}

fn from_json<T: DeserializeOwned>(text: &str) -> serde_json::Result<T> {
    serde_json::from_str(text)
}

/// `None` if the file is at fault. Skipping those that this machine cannot decode would skew the data.
fn read_photo(path: &Path, input: &InputSpec) -> Result<Option<Vec<u8>>> {
    let Ok(file) = fs::read(path) else { return Ok(None) };
    match Photo::open(&file, input).and_then(Photo::decode) {
        Err(error) if error.is_machines_fault() => {
            bail!("cannot read `{}`: {error}", path.display())
        }
        row => Ok(row.ok().map(Vec::from)),
    }
}

/// A file of another format, or with too many pixels, is left to whoever can read it.
fn check_photo(file: &[u8]) -> Result<()> {
    // All of the file is read, for as few pixels as can be.
    let input: InputSpec = serde_json::from_value(json!({
        "name": "", "datatype": "UINT8", "shape": [3, 16, 16], "layout": "CHW",
        "mean": [0], "std": [1], "reduce_to": 16, "heif_colours": "planes",
    }))?;
    match Photo::open(file, &input).and_then(Photo::decode) {
        Ok(_) | Err(PhotoError::UnknownFormat | PhotoError::TooLarge { .. }) => Ok(()),
        Err(error) => Err(error.into()),
    }
}

impl Step {
    pub fn run(self) -> Result<()> {
        let mut out = io::stdout().lock();
        match self {
            Self::FindModel { model, labels } => {
                serde_json::to_writer(&mut out, &source::find(&model, &labels)?)?;
            }
            Self::ReadManifest { bundle } => {
                serde_json::to_writer(&mut out, Bundle::open(bundle)?.manifest())?;
            }
            Self::ReadModel { model, output, form } => {
                let (model, notes) = super::read_model(&model, output.as_deref(), form)?;
                writeln!(out, "{}", json!(notes))?;
                out.write_all(&model)?;
            }
            Self::ReadInput { model, port, flags } => {
                let mut notes = Vec::new();
                let input = input::describe(&port, &flags, &flags.config(&model)?, &mut notes)?;
                serde_json::to_writer(&mut out, &(&input, input.format(), notes))?;
            }
            Self::ReadOutputs { model, input, labels, outputs, flags } => {
                let (config, mut model, mut notes) =
                    (flags.config(&model)?, Vec::new(), Vec::new());
                io::stdin().read_to_end(&mut model)?;
                let (mut session, graph) = super::load(&model)?;
                let found = outputs::read(
                    &mut session,
                    &graph,
                    &input,
                    &outputs,
                    &config,
                    labels.as_deref(),
                    &mut notes,
                )?;
                serde_json::to_writer(&mut out, &(found, notes))?;
            }
            Self::ReadLabels { model, classes, labels, flags } => {
                let names = labels::choose(
                    labels.as_deref(),
                    None,
                    &flags.config(&model)?.labels,
                    classes,
                )?;
                write!(out, "{}", json!(names))?;
            }
            Self::ReadColumn { labels, column, counted } => {
                serde_json::to_writer(&mut out, &labels::read_column(&labels, &column, counted)?)?;
            }
            Self::ReadPhotos { files, input } => {
                input.validate().map_err(|problem| anyhow!(problem))?;
                for path in files {
                    let row = read_photo(&path, &input)?;
                    out.write_all(&[row.is_some().into()])?;
                    out.write_all(&row.unwrap_or_default())?;
                }
            }
            Self::MendSums => {
                let mut model = Vec::new();
                io::stdin().read_to_end(&mut model)?;
                out.write_all(&Device::ONE_CORE.with_exact_sums(model)?.unwrap_or_default())?;
            }
            Self::CheckPhoto => {
                let mut file = Vec::new();
                io::stdin().read_to_end(&mut file)?;
                check_photo(&file)?;
            }
            Self::TimeBundles { milliseconds, bundles } => {
                write!(out, "{}", time_bundles(&bundles, Duration::from_millis(milliseconds))?)?;
            }
        }
        Ok(out.flush()?)
    }
}
