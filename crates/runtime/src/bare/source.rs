//! Finds the ONNX file for a model's name on the Hugging Face hub, or for a folder with a model's
//! configuration. `python/tailcut/export` downloads and exports.

use std::path::{Path, PathBuf};
use std::process::Stdio;

use anyhow::{Context, Result, bail};
use tailcut_bundle::python::Extra;
use tailcut_bundle::{MANIFEST_FILE, PARITY_FILE};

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

/// `None` if `path` is neither such a name nor such a folder.
pub fn find(path: &Path) -> Result<Option<Source>> {
    let has = |file: &&str| path.join(file).exists();
    let (file, name) = if let Some(address) = path.to_str().and_then(|it| it.strip_prefix(SCHEME)) {
        (export(path)?, PathBuf::from(address.split('@').next().unwrap_or(address)))
    } else if has(&"config.json") && ![MANIFEST_FILE, PARITY_FILE].iter().any(has) {
        // An export that lies beside weights may be older than they are.
        let file = EXPORTS.into_iter().find(has).filter(|_| !WEIGHTS.iter().any(has));
        (file.map_or_else(|| export(path), |file| Ok(path.join(file)))?, std::path::absolute(path)?)
    } else {
        return Ok(None);
    };
    let name = super::model_name(&name.file_name().unwrap_or_default().to_string_lossy());
    Ok(Some(Source { file, name }))
}

fn export(path: &Path) -> Result<PathBuf> {
    let run = || {
        let output = HUB.command("tailcut.export")?.arg(path).stderr(Stdio::inherit()).output()?;
        match (output.status.success(), String::from_utf8(output.stdout)?.trim_end()) {
            (true, file) => Ok(file.into()),
            (false, "") => bail!("the exporter ended with {}", output.status),
            (false, problem) => bail!("{problem}"),
        }
    };
    run().with_context(|| format!("cannot export `{}`", path.display()))
}
