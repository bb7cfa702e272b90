//! Finds a model's ONNX file and its name, from whatever the user gave: the file, a name on the
//! Hugging Face hub, a folder with a configuration, or Triton's. `python/tailcut/export` downloads and exports.

use std::ffi::OsStr;
use std::path::{Path, PathBuf};
use std::process::Stdio;

use anyhow::{Context, Result, bail, ensure};
use serde_json::json;
use tailcut_bundle::python::Extra;
use tailcut_bundle::{MANIFEST_FILE, PARITY_FILE};
use tempfile::NamedTempFile;

use super::triton;

const SCHEME: &str = "hf://";
const WEIGHTS: [&str; 2] = ["model.safetensors", "model.safetensors.index.json"];
const EXPORTS: [&str; 2] = ["model.onnx", "onnx/model.onnx"];

const HUB: Extra = Extra {
    name: "hub",
    purpose: "a model that is not yet ONNX",
    modules: &["huggingface_hub", "onnxscript", "PIL", "timm", "torch", "transformers"],
    in_checkout: ".venv/bin/uv pip install --requirements pyproject.toml --extra hub",
};

#[derive(serde::Serialize)]
pub struct Source {
    /// Its configuration is where [`Config::beside`](super::config::Config::beside) looks.
    pub file: PathBuf,
    /// What clients call the model, unless a flag says otherwise.
    pub name: String,
    #[serde(skip)]
    pub version: String,
}

#[derive(Debug, Default, PartialEq, clap::Args)]
#[group(skip)]
pub struct Labels {
    /// Class names: one a line, numbered or not, or as CSV, JSON or YAML [default: the model's]. For
    /// SigLIP or CLIP, any labels that you like
    #[arg(long = "labels", value_name = "FILE")]
    pub file: Option<PathBuf>,
    /// Where that file has the names, if it leaves a doubt: a column's heading, its number from 1, or
    /// `line` for each whole line
    #[arg(long = "labels-column", value_name = "COLUMN", requires = "file")]
    pub column: Option<String>,
    /// For SigLIP or CLIP, the sentence that each label is put in [default: "This is a photo of {}."]
    #[arg(long, value_name = "TEXT", requires = "file")]
    prompt: Option<String>,
}

/// `None` if `path` is none of those, as a bundle is not.
pub fn find(path: &Path, labels: &Labels) -> Result<Option<Source>> {
    let has = |file: &&str| path.join(file).exists();
    let is_file =
        path.is_file() || path.extension().is_some_and(|it| it == "onnx") && !path.is_dir();
    let has_config = has(&"config.json") && ![MANIFEST_FILE, PARITY_FILE].iter().any(has);
    // An export that lies beside weights may be older than they are.
    let export_inside = EXPORTS.into_iter().find(has).filter(|_| !WEIGHTS.iter().any(has));
    let named = |file, name: Option<&OsStr>| {
        let name = super::model_name(&name.unwrap_or_default().to_string_lossy());
        Source { file, name, version: "1".into() }
    };
    if let Some(address) = path.to_str().and_then(|it| it.strip_prefix(SCHEME)) {
        let name = Path::new(address.split('@').next().unwrap_or(address)).file_name();
        return Ok(Some(named(export(path, labels)?, name)));
    }
    let file = match triton::model_file(path) {
        _ if is_file => Some(path.to_owned()),
        // A folder of checkpoints is named by a number too, or holds such folders.
        _ if has_config && WEIGHTS.iter().any(has) => None,
        Err(_) if has_config => None,
        file => file?,
    };
    if let Some(inside) = file.as_deref().filter(|_| !is_file).and_then(Path::parent) {
        let has = |file: &&str| inside.join(file).exists();
        ensure!(
            !(has(&"config.json") && WEIGHTS.iter().any(has)),
            "`{}` has weights beside its export, which may be older than they are\n\
             hint: pass that folder to serve the weights, or the ONNX file to serve the export",
            inside.display()
        );
    }
    let folder = std::path::absolute(path)?;
    let source = match (file, export_inside) {
        (Some(file), _) => match triton::names(&file) {
            Some((name, version)) => Source { version, ..named(file, Some(name.as_ref())) },
            None => named(file.clone(), file.file_stem()),
        },
        _ if !has_config => return labels.ensure_no_prompt().map(|()| None),
        (None, Some(file)) => named(path.join(file), folder.file_name()),
        (None, None) => return Ok(Some(named(export(path, labels)?, folder.file_name()))),
    };
    labels.ensure_no_prompt().map(|()| Some(source))
}

impl Labels {
    fn ensure_no_prompt(&self) -> Result<()> {
        ensure!(
            self.prompt.is_none(),
            "`--prompt` is for SigLIP or CLIP, by name or as a folder with its weights\n\
             hint: leave it out"
        );
        Ok(())
    }

    /// Only the exporter knows whether the model takes any labels, and so whether a problem matters.
    fn for_exporter(&self) -> Result<Option<NamedTempFile>> {
        let Some(file) = &self.file else { return Ok(None) };
        let names = super::labels::read_all(file, self.column.as_deref());
        let problem = names.as_ref().err().map(|it| format!("{it:#}"));
        let file = NamedTempFile::new()?;
        let labels = json!({ "names": names.ok(), "problem": problem, "prompt": self.prompt });
        std::fs::write(&file, labels.to_string())?;
        Ok(Some(file))
    }
}

fn export(path: &Path, labels: &Labels) -> Result<PathBuf> {
    let run = || {
        let (mut exporter, labels) = (HUB.command("tailcut.export")?, labels.for_exporter()?);
        let output = exporter
            .arg(path)
            .args(labels.iter().map(|it| it.path()))
            .stderr(Stdio::inherit())
            .output()?;
        match (output.status.success(), String::from_utf8(output.stdout)?.trim_end()) {
            (true, file) => Ok(file.into()),
            (false, "") => bail!("the exporter ended with {}", output.status),
            (false, problem) => bail!("{problem}"),
        }
    };
    run().with_context(|| format!("cannot export `{}`", path.display()))
}
