//! A bundle of a model alone, made from its ONNX file with no training and no Python. It has no
//! parity model, so it gives exact answers only.

mod input;
mod outputs;
mod triton;

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use clap::ValueEnum;
use prost::Message;

use crate::bundle::sha256;
use crate::manifest::{Channels, FORMAT, Resize};
use crate::{Bundle, Device, Form, MANIFEST_FILE, MODEL_FILE, Manifest, Runtime};
use crate::{MAX_INPUT_BYTES, library, onnx, weights};

/// What an ONNX file does not say.
#[derive(Debug, Default, PartialEq, clap::Args)]
#[group(skip)]
#[command(next_help_heading = "For an ONNX file")]
pub struct Args {
    /// The name that clients ask for [default: the file's, or its Triton model folder's]
    #[arg(long)]
    name: Option<String>,
    /// The version's name [default: 1, or its Triton version folder's]
    #[arg(long)]
    version: Option<String>,
    /// A float input is (pixel - mean) / std, for pixels of 0-255: one number, or one for each
    /// channel. Only photos need these
    #[arg(long, value_delimiter = ',', num_args = 1..=3)]
    mean: Vec<f32>,
    /// See `--mean`
    #[arg(long, value_delimiter = ',', num_args = 1..=3)]
    std: Vec<f32>,
    /// The order in which it takes a photo's colours, and that of `--mean` and `--std` [default: rgb]
    #[arg(long)]
    channels: Option<Channels>,
    /// How a photo is brought to the model's size [default: squeeze]
    #[arg(long)]
    resize: Option<Resize>,
    /// The size of its images, if it takes any
    #[arg(long, value_name = "HxW", value_parser = input::height_x_width)]
    size: Option<[usize; 2]>,
    /// The output that holds the class scores, if several could
    #[arg(long, value_name = "NAME")]
    output: Option<String>,
    /// What that output means: logits, probabilities, tag-logits, tag-probabilities or embedding
    #[arg(long, value_parser = FormFlag::parse)]
    form: Option<FormFlag>,
    /// The probability at which a photo has a tag [default: 0.5]
    #[arg(long)]
    threshold: Option<f32>,
    /// Class names, one a line
    #[arg(long, value_name = "FILE")]
    labels: Option<PathBuf>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum FormFlag {
    Scores(Form),
    Embedding,
}

impl FormFlag {
    fn parse(text: &str) -> Result<Self, &'static str> {
        match Form::from_str(text, false) {
            Ok(form) => Ok(Self::Scores(form)),
            Err(_) if text == "embedding" => Ok(Self::Embedding),
            Err(_) => Err("pass logits, probabilities, tag-logits, tag-probabilities or embedding"),
        }
    }
}

/// Opens a bundle, or makes one in the folder `scratch` of an ONNX file or a Triton model folder.
/// Also returns what the user should know of how the model was read.
pub fn open(path: &Path, args: &Args, scratch: &Path) -> Result<(Bundle, Vec<String>)> {
    let (bundle, notes) = open_or_make(path, args, scratch)?;
    check_servable(&bundle).with_context(|| format!("cannot serve `{}`", path.display()))?;
    Ok((bundle, notes))
}

/// Nodes do not insist on these, so that a version which is deployed already still loads.
fn check_servable(bundle: &Bundle) -> Result<()> {
    let Manifest { model, input, .. } = bundle.manifest();
    ensure!(
        model != "stats",
        "the protocol keeps /v2/models/stats for statistics\nhint: pass another `--name`"
    );
    let parity = bundle.roles().filter(|role| role.is_parity()).map(|it| bundle.input_bytes(it));
    let largest = parity.fold(input.size().values(), usize::max);
    ensure!(
        largest <= MAX_INPUT_BYTES,
        "one query of it takes {largest} bytes, and a server takes at most {MAX_INPUT_BYTES}\n\
         hint: export it for smaller images, or pass a smaller `--size`"
    );
    Ok(())
}

fn open_or_make(path: &Path, args: &Args, scratch: &Path) -> Result<(Bundle, Vec<String>)> {
    if path.is_file() || path.extension().is_some_and(|kind| kind == "onnx") && !path.is_dir() {
        return write(path, args, scratch);
    }
    if let Some(file) = triton::model_file(path)? {
        return write(&file, args, scratch);
    }
    ensure!(
        *args == Args::default(),
        "`--name`, `--version` and the like are for an ONNX file, and a bundle never changes\n\
         hint: leave them out, or pass them to `tailcut train`"
    );
    Ok((Bundle::open(path)?, Vec::new()))
}

/// Writes the bundle into the folder `out`, and proves that it runs.
fn write(path: &Path, args: &Args, out: &Path) -> Result<(Bundle, Vec<String>)> {
    let write = || {
        let (model, files) = weights::as_one_file(fs::read(path)?, path).context(NOT_ONNX)?;
        let (manifest, mut notes) = describe(path, &model, args)?;
        if !files.is_empty() {
            notes.push(format!("took in the weights in {:?}", Vec::from_iter(files)));
        }
        manifest.check().map_err(|problem| anyhow!(problem))?;
        fs::write(out.join(MODEL_FILE), model)?;
        fs::write(out.join(MANIFEST_FILE), serde_json::to_vec_pretty(&manifest)?)?;
        let bundle = Bundle::open(out)?;
        Runtime::load(&bundle)?;
        anyhow::Ok((bundle, notes))
    };
    write().with_context(|| format!("cannot serve `{}`", path.display()))
}

const NOT_ONNX: &str = "it is not a whole ONNX model that ONNX Runtime can run";

fn describe(path: &Path, model: &[u8], args: &Args) -> Result<(Manifest, Vec<String>)> {
    let mut session = Device::ONE_CORE.open(library::environment()?, model).context(NOT_ONNX)?;
    let graph = onnx::Model::decode(model)?.graph.context(NOT_ONNX)?;
    let mut notes = Vec::new();
    let input = input::describe(&session, args)?;
    input.validate().map_err(|problem| anyhow!(problem))?;
    if input.tensors_only {
        notes.push("it will take tensors only; for photos too, pass `--mean` and `--std`".into());
    }
    let output = outputs::scores(&mut session, &graph, &input, args, &mut notes)?;
    let stem = path.file_stem().unwrap_or_default().to_string_lossy();
    let (name, version) = triton::names(path).unwrap_or_else(|| (stem.into(), "1".into()));
    let is_odd = |c: char| !c.is_ascii_alphanumeric() && !"._".contains(c);
    let manifest = Manifest {
        format: FORMAT,
        model: args.name.clone().unwrap_or_else(|| name.replace(is_odd, "-")),
        version: args.version.clone().unwrap_or(version),
        input,
        other_outputs: outputs::others(&session, &output, &mut notes),
        output,
        code: Default::default(),
        files: [(MODEL_FILE.into(), sha256(model).to_string())].into(),
        measured: Default::default(),
    };
    Ok((manifest, notes))
}
