//! Finds the ONNX file for a model's name on the Hugging Face hub, or for a folder with a model's
//! configuration. `python/tailcut/export` downloads and exports.

use std::path::{Path, PathBuf};
use std::process::Stdio;

use anyhow::{Context, Result, bail, ensure};
use serde_json::json;
use tailcut_bundle::python::Extra;
use tailcut_bundle::{MANIFEST_FILE, PARITY_FILE};
use tempfile::NamedTempFile;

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
}

#[derive(Debug, Default, PartialEq, clap::Args)]
#[group(skip)]
pub struct Labels {
    /// Class names: one a line, numbered or not, or as CSV, JSON or YAML [default: the model's]. For
    /// SigLIP or CLIP, any labels that you like
    #[arg(long = "labels", value_name = "FILE")]
    pub file: Option<PathBuf>,
    /// For SigLIP or CLIP, the sentence that each label is put in [default: "This is a photo of {}."]
    #[arg(long, value_name = "TEXT", requires = "file")]
    prompt: Option<String>,
}

/// `None` if `path` is neither such a name nor such a folder.
pub fn find(path: &Path, labels: &Labels) -> Result<Option<Source>> {
    let has = |file: &&str| path.join(file).exists();
    let (file, name) = if let Some(address) = path.to_str().and_then(|it| it.strip_prefix(SCHEME)) {
        (export(path, labels)?, PathBuf::from(address.split('@').next().unwrap_or(address)))
    } else if has(&"config.json") && ![MANIFEST_FILE, PARITY_FILE].iter().any(has) {
        // An export that lies beside weights may be older than they are.
        let file = EXPORTS.into_iter().find(has).filter(|_| !WEIGHTS.iter().any(has));
        let file = match file {
            Some(file) => labels.ensure_no_prompt().map(|()| path.join(file))?,
            None => export(path, labels)?,
        };
        (file, std::path::absolute(path)?)
    } else {
        labels.ensure_no_prompt()?;
        return Ok(None);
    };
    let name = super::model_name(&name.file_name().unwrap_or_default().to_string_lossy());
    Ok(Some(Source { file, name }))
}

impl Labels {
    pub fn ensure_no_prompt(&self) -> Result<()> {
        ensure!(
            self.prompt.is_none(),
            "`--prompt` is for SigLIP or CLIP, by name or as a folder with its weights\n\
             hint: leave it out"
        );
        Ok(())
    }

    /// Only the exporter knows whether the model takes any labels, and so whether a problem matters.
    fn for_exporter(&self) -> Result<Option<NamedTempFile>> {
        let Some(names) = self.file.as_deref().map(super::labels::read_all) else {
            return Ok(None);
        };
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
