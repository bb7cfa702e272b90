//! A bundle of a model alone, made from its ONNX file with no training and no Python. It has no
//! parity model, so it gives exact answers only.

mod config;
mod input;
mod labels;
mod outputs;
mod ports;
mod recipe;
mod source;
pub mod training;
mod triton;

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, anyhow, ensure};
use clap::ValueEnum;
use prost::Message;
use tailcut_bundle::manifest::OutputSpec;
use tailcut_bundle::{Bundle, Form, MANIFEST_FILE, MODEL_FILE, Manifest};
use tailcut_bundle::{MAX_INPUT_BYTES, onnx, sha256, weights};

use self::input::Port;
use self::ports::Rounding;
use self::source::Source;
use crate::library;
use crate::{Device, Runtime};

/// What an ONNX file does not say.
#[derive(Debug, Default, PartialEq, clap::Args)]
#[group(skip)]
#[command(next_help_heading = "For an ONNX file")]
pub struct Args {
    /// The name that clients ask for [default: that of the file, the folder or the hub's model]
    #[arg(long)]
    name: Option<String>,
    /// The version's name [default: 1, or its Triton version folder's]
    #[arg(long)]
    version: Option<String>,
    #[command(flatten)]
    input: input::Flags,
    #[command(flatten)]
    outputs: outputs::Flags,
    #[command(flatten)]
    labels: source::Labels,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum FormFlag {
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

/// The digest that the fleet has for a version, and whether it knows the model as a classifier.
type Stored = (Option<String>, bool);

/// Opens a bundle, or makes one in the folder `scratch` of an ONNX file, a Triton model folder, a
/// name on the hub or a folder with a configuration.
/// Also returns what the user should know of how the model was read.
///
/// `stored` is asked about the new manifest, since all versions of a model have one form, and the
/// command that stored one can be run again, whichever release it ran under.
pub fn open(
    path: &Path,
    args: &Args,
    scratch: &Path,
    stored: impl FnOnce(&Manifest) -> Result<Stored>,
) -> Result<(Bundle, Vec<String>)> {
    let (bundle, mut notes) = open_or_make(path, args, scratch, stored)?;
    if bundle.manifest().output.may_be_tags {
        notes.push(OutputSpec::UNKNOWN_FORM.into());
    }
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

fn open_or_make(
    path: &Path,
    args: &Args,
    scratch: &Path,
    stored: impl FnOnce(&Manifest) -> Result<Stored>,
) -> Result<(Bundle, Vec<String>)> {
    if let Some(source) = source::find(path, &args.labels)? {
        return write(&source, args, scratch, stored);
    }
    ensure!(
        path.exists() || path.is_absolute() || path.iter().count() != 2,
        "there is no file or folder `{0}`\nhint: if it is a model on the hub, write `hf://{0}`",
        path.display()
    );
    let Args { name, version, .. } = args;
    ensure!(
        *args == Args { name: name.clone(), version: version.clone(), ..Args::default() },
        "`--mean`, `--resize` and the like are for an ONNX file, and a bundle never changes\n\
         hint: leave them out, or pass them to `tailcut train`"
    );
    let bundle = Bundle::open(path)?;
    let own = bundle.manifest();
    let name = name.as_ref().unwrap_or(&own.model);
    let version = version.as_ref().unwrap_or(&own.version);
    ensure!(
        (name, version) == (&own.model, &own.version),
        "`{}` is version `{}` of `{}`, not version `{version}` of `{name}`, and a bundle never \
         changes\nhint: pass the bundle that you meant, or this one's own name and version",
        path.display(),
        own.version,
        own.model
    );
    Ok((bundle, Vec::new()))
}

/// Writes the bundle into the folder `out`, and proves that it runs.
fn write(
    source: &Source,
    args: &Args,
    out: &Path,
    stored: impl FnOnce(&Manifest) -> Result<Stored>,
) -> Result<(Bundle, Vec<String>)> {
    let path = &source.file;
    let write = || {
        let read = |it| read_rounding(path, args.outputs.output.as_deref(), args.outputs.form, it);
        let ((mut model, mut notes), mut found) = (read(Rounding::Kept)?, Stored::default());
        let stored = |it: &_| stored(it).inspect(|it| found.clone_from(it));
        let mut manifest = describe(source, &model, args, stored, &mut notes)?;
        let is_stored = |it: &Manifest| found.0 == Some(sha256(&to_json(it)).to_string());
        if found.0.is_some() && !is_stored(&manifest) {
            let (older, mut said) = read(Rounding::Lost)?;
            let earlier = describe(source, &older, args, |_| Ok(found.clone()), &mut said)?;
            if is_stored(&earlier) {
                said.push(format!(
                    "version {} is stored already, and does not round its FP16 ports as the file \
                     does; for that, pass a new `--version`",
                    earlier.version
                ));
                (model, manifest, notes) = (older, earlier, said);
            }
        }
        manifest.check().map_err(|problem| anyhow!(problem))?;
        fs::write(out.join(MODEL_FILE), model)?;
        fs::write(out.join(MANIFEST_FILE), to_json(&manifest))?;
        let bundle = Bundle::open(out)?;
        Runtime::load(&bundle)?;
        anyhow::Ok((bundle, notes))
    };
    write().with_context(|| format!("cannot serve `{}`", path.display()))
}

const NOT_ONNX: &str = "it is not a whole ONNX model that ONNX Runtime can run";

/// The model as a bundle would hold it, and notes for the user.
fn read_model(
    path: &Path,
    output: Option<&str>,
    form: Option<FormFlag>,
) -> Result<(Vec<u8>, Vec<String>)> {
    read_rounding(path, output, form, Rounding::Kept)
}

fn read_rounding(
    path: &Path,
    output: Option<&str>,
    form: Option<FormFlag>,
    rounding: Rounding,
) -> Result<(Vec<u8>, Vec<String>)> {
    let (model, files) = weights::as_one_file(fs::read(path)?, path).context(NOT_ONNX)?;
    let mut notes = Vec::new();
    if !files.is_empty() {
        notes.push(format!("took in the weights in {:?}", Vec::from_iter(files)));
    }
    let adapted = ports::adapt(&model, output, form, rounding, &mut notes).context(NOT_ONNX)?;
    Ok((adapted.unwrap_or(model), notes))
}

fn load(model: &[u8]) -> Result<(ort::session::Session, onnx::Graph)> {
    let session = Device::ONE_CORE.open(library::environment()?, model).context(NOT_ONNX)?;
    Ok((session, onnx::Model::decode(model)?.graph.context(NOT_ONNX)?))
}

fn describe(
    source: &Source,
    model: &[u8],
    args: &Args,
    stored: impl FnOnce(&Manifest) -> Result<Stored>,
    notes: &mut Vec<String>,
) -> Result<Manifest> {
    let (mut session, graph) = load(model)?;
    let config = args.input.config(&source.file)?;
    let input = input::describe(&Port::of(&session)?, &args.input, &config, notes)?;
    if input.tensors_only {
        notes.push("it will take tensors only; for photos too, pass `--mean` and `--std`".into());
    }
    let outputs::Outputs { scores: mut output, others: other_outputs, doubt } = outputs::read(
        &mut session,
        &graph,
        &input,
        &args.outputs,
        &config,
        args.labels.file.as_deref(),
        notes,
    )?;
    if output.is_absent() {
        let why = doubt.unwrap_or_else(|| outputs::NO_SCORES.into());
        ensure!(args.labels.file.is_none(), "{why}");
        if args.outputs.form != Some(FormFlag::Embedding) {
            notes.push(format!("it gives no labels, since {why}"));
        }
    } else {
        let (file, column) = (args.labels.file.as_deref(), args.labels.column.as_deref());
        output.labels = labels::choose(file, column, &config.labels, output.classes)?;
    }
    let mut manifest = Manifest {
        format: input.format(),
        model: args.name.as_ref().unwrap_or(&source.name).clone(),
        version: args.version.as_ref().unwrap_or(&source.version).clone(),
        input,
        other_outputs,
        output,
        code: Default::default(),
        files: [(MODEL_FILE.into(), sha256(model).to_string())].into(),
        measured: Default::default(),
    };
    let (digest, is_classifier) = stored(&manifest)?;
    // A classifier's clients need probabilities, so its next version cannot leave its form open.
    // One that is stored already keeps the form that it was given.
    let needs_form = manifest.output.may_be_tags && is_classifier;
    manifest.output.may_be_tags &= !needs_form;
    if let Some(digest) = digest {
        let is_stored = |it: &Manifest| sha256(&to_json(it)).to_string() == digest;
        if is_stored(&manifest) {
            return Ok(manifest);
        }
        // As earlier releases made it from the same flags.
        let mut in_0_5 = manifest.clone();
        in_0_5.input.heif_colours = Default::default();
        let mut in_0_4 = in_0_5.clone();
        in_0_4.input.reduce_to = args.input.recipe.reduction_in_0_4(&manifest.input);
        let mut unnamed = in_0_5.clone();
        if config.has_only_metadata && args.labels.file.is_none() {
            unnamed.output.labels = None;
        }
        let earlier = [
            (in_0_5, "and keeps libheif's colours for AVIFs; for Pillow's"),
            (unnamed, "with no labels; for the names in the file's metadata"),
            (in_0_4, "and reduces large JPEGs; to decode them whole"),
        ];
        if let Some((earlier, difference)) = earlier.into_iter().find(|it| is_stored(&it.0)) {
            let version = &earlier.version;
            notes.push(format!(
                "version {version} is stored already, {difference}, pass a new `--version`"
            ));
            return Ok(earlier);
        }
    }
    ensure!(
        !needs_form,
        "nothing shows whether `{}` holds a classifier's logits or a tagger's, and the clients of \
         `{}` may rely on its probabilities\n\
         hint: pass `--form logits` for one class a photo, or `--form tag-logits` for any number of \
         tags",
        manifest.output.name,
        manifest.model
    );
    Ok(manifest)
}

fn to_json(manifest: &Manifest) -> Vec<u8> {
    serde_json::to_vec_pretty(manifest).expect("its keys are all strings")
}

fn model_name(text: &str) -> String {
    text.replace(|c: char| !c.is_ascii_alphanumeric() && !"._".contains(c), "-")
}

/// Without the byte-order mark that Windows editors put first.
fn read_text(path: &Path) -> Result<String> {
    let text = fs::read_to_string(path)?;
    // English in UTF-16 is valid UTF-8 too, unless it has a byte-order mark.
    ensure!(!text.contains('\0'), "it is not UTF-8 text");
    Ok(text.trim_start_matches('\u{feff}').into())
}
