//! Opening a bundle, and refusing one that is not what its manifest says.

use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use std::{fs, io, thread};

use bytes::Bytes;
use prost::Message;
use sha2::{Digest as _, Sha256};
use tailcut_core::{Digest, ParitySize, Role};

use crate::answers::{KnownAnswers, Method, Precedent};
use crate::code::Query;
use crate::form::{self, Meaning};
use crate::manifest::{Form, MANIFEST_FILE, MODEL_FILE, Manifest, PARITY_FILE, SizeSpec};
use crate::memory::{self, NoMemory};
use crate::{Graph, onnx, weights};

/// The ONNX metadata key under which a parity model names the model it learned from.
const TRAINED_FOR: &str = "tailcut.trained_for";
/// A smaller one is read however short memory is.
const LARGE_FILE: u64 = 32 << 20;

static READING_LARGE_FILE: Mutex<()> = Mutex::new(());

/// Files by name. One that is open outlives its deletion.
type Held = BTreeMap<String, Arc<File>>;

/// A verified bundle. It holds no model weights, and needs no ONNX Runtime.
#[derive(Clone, Debug)]
pub struct Bundle {
    dir: PathBuf,
    digest: Digest,
    digest_hex: String,
    manifest: Manifest,
    /// By file name.
    graphs: BTreeMap<String, Graph>,
    /// Both have an entry for each size, and so none if it gives exact answers only.
    pub(crate) queries: Vec<Arc<Query>>,
    pub(crate) sizes: Vec<ParitySize>,
    misread_as_logits: Option<&'static str>,
    held: Held,
    answers: Option<Arc<KnownAnswers>>,
    answers_sha256: Option<String>,
    own_answers: Option<Arc<KnownAnswers>>,
    precedent: Option<Precedent>,
    method: Method,
}

#[derive(Debug, thiserror::Error)]
pub enum BundleError {
    #[error(
        "cannot read `{path}`: {error}\n\
         hint: a bundle is a whole folder written by `tailcut train --out`"
    )]
    Unreadable { path: PathBuf, error: io::Error },
    #[error("`{path}` is not valid: {problem}\nhint: write the bundle again with `tailcut train`")]
    Invalid { path: PathBuf, problem: String },
    #[error(
        "`{path}` is damaged or was replaced: its SHA-256 is {found}, and the manifest says \
         {expected}\nhint: copy the whole bundle again, or write a new one with `tailcut train`"
    )]
    Damaged { path: PathBuf, expected: String, found: Digest },
    #[error(
        "`{path}` was trained for another model ({trained_for}), not for this bundle's \
         `{MODEL_FILE}` ({model})\nhint: each model needs its own parity model: run `tailcut train`"
    )]
    WrongParity { path: PathBuf, trained_for: String, model: String },
    #[error(
        "`{path}` is not whole: {problem}\nhint: a model may read no file but its own. Pass the \
         original ONNX file to `tailcut deploy` or `tailcut train` again, which take its weights in"
    )]
    NotWhole { path: PathBuf, problem: String },
    #[error(transparent)]
    NoMemory(#[from] NoMemory),
}

impl Bundle {
    /// Checks the manifest, every file's content, and that the models are whole and belong together.
    pub fn open(dir: impl AsRef<Path>) -> Result<Self, BundleError> {
        Self::open_held(dir.as_ref().into(), Held::new())
    }

    /// Like [`Self::open`], with the [files](Self::held) that another process has held open.
    pub fn open_held(dir: PathBuf, held: Held) -> Result<Self, BundleError> {
        let path = dir.join(MANIFEST_FILE);
        let json = read(&path, held.get(MANIFEST_FILE))?;
        let invalid = |problem| BundleError::Invalid { path: path.clone(), problem };
        let manifest = Manifest::parse(&json).map_err(invalid)?;
        let specs = &manifest.code.sizes;
        let queries = specs.iter().map(|size| Query::new(&manifest, size).map(Arc::new));
        let size =
            |&SizeSpec { members, time, agreement, .. }| ParitySize { members, time, agreement };
        let mut bundle = Self {
            dir,
            digest: sha256(&json),
            digest_hex: sha256(&json).to_string(),
            graphs: BTreeMap::new(),
            queries: queries.collect::<Result<_, _>>().map_err(invalid)?,
            sizes: specs.iter().map(size).collect(),
            misread_as_logits: None,
            held,
            answers: None,
            answers_sha256: None,
            own_answers: None,
            precedent: None,
            method: Method::default(),
            manifest,
        };
        for file in bundle.manifest.files.clone().keys() {
            let bytes = bundle.dir.join(file).metadata().map_or(0, |it| it.len());
            // Or several that are opened at once would all count on the same free memory.
            let _turn = (bytes > LARGE_FILE).then(|| READING_LARGE_FILE.lock());
            if bytes > LARGE_FILE {
                wait_for_room(bytes)?;
            }
            let content = Bytes::from(bundle.read_verified(file)?);
            if [MODEL_FILE, PARITY_FILE].contains(&file.as_str()) {
                let model =
                    onnx::Model::decode(content.clone()).map_err(|error| BundleError::Invalid {
                        path: bundle.dir.join(file),
                        problem: format!("it is not an ONNX model ({error})"),
                    })?;
                weights::check_whole(&content).map_err(|error| BundleError::NotWhole {
                    path: bundle.dir.join(file),
                    problem: error.to_string(),
                })?;
                if file == PARITY_FILE {
                    bundle.check_trained_for(&model)?;
                } else if let Some(graph) = &model.graph {
                    bundle.correct_form(graph);
                }
                bundle.graphs.insert(file.clone(), Graph::of(&model));
            }
        }
        Ok(bundle)
    }

    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    /// The SHA-256 of the manifest, which in turn holds every other file's.
    pub fn digest(&self) -> Digest {
        self.digest
    }

    /// The digest as every answer and the store spell it.
    pub fn digest_hex(&self) -> &str {
        &self.digest_hex
    }

    /// What is known of the model in one of the bundle's [`roles`](Self::roles).
    pub fn graph(&self, role: Role) -> &Graph {
        &self.graphs[if role.is_parity() { PARITY_FILE } else { MODEL_FILE }]
    }

    /// Those that it was deployed with, or is about to be.
    pub fn answers(&self) -> Option<&KnownAnswers> {
        self.answers.as_deref()
    }

    pub fn with_answers(self, answers: KnownAnswers) -> Self {
        Self { answers: Some(answers.into()), answers_sha256: None, ..self }
    }

    /// The same for those that were read from a file with this SHA-256.
    pub fn with_stored_answers(self, answers: KnownAnswers, sha256: String) -> Self {
        Self { answers_sha256: Some(sha256), ..self.with_answers(answers) }
    }

    pub fn answers_sha256(&self) -> Option<&str> {
        self.answers_sha256.as_deref()
    }

    /// What each load on this server must give, computing as their [processor](KnownAnswers::processor).
    pub fn own_answers(&self) -> Option<&KnownAnswers> {
        self.own_answers.as_deref()
    }

    pub fn with_own_answers(self, answers: KnownAnswers) -> Self {
        Self { own_answers: Some(answers.into()), ..self }
    }

    /// Whether its servers need one processor, and its known answers do not say which.
    pub fn needs_a_precedent(&self) -> bool {
        !self.graph(Role::Model).is_random && self.answers().is_none_or(|it| !it.are_for_servers())
    }

    pub fn precedent(&self) -> Option<&Precedent> {
        self.precedent.as_ref()
    }

    pub fn with_precedent(self, precedent: Precedent) -> Self {
        Self { precedent: Some(precedent), ..self }
    }

    /// How a runtime prepares its models.
    pub fn method(&self) -> Method {
        self.method
    }

    pub fn with_method(self, method: Method) -> Self {
        Self { method, ..self }
    }

    pub fn dir(&self) -> &Path {
        &self.dir
    }

    /// A copy whose models can still be read if its folder is deleted, as a cache may be.
    pub fn held_open(&self) -> Result<Self, BundleError> {
        let open = |file: &str| match File::open(self.dir.join(file)) {
            Ok(open) => Ok((file.into(), open.into())),
            Err(error) => (self.held.get(file).map(|it| (file.into(), it.clone())))
                .ok_or(BundleError::Unreadable { path: self.dir.join(file), error }),
        };
        let files = self.manifest.files.keys().map(String::as_str).chain([MANIFEST_FILE]);
        Ok(Self { held: files.map(open).collect::<Result<_, _>>()?, ..self.clone() })
    }

    pub fn held(&self) -> &Held {
        &self.held
    }

    /// Reads a file that the manifest lists. It is checked on every read, because the disk can
    /// change after the bundle is opened.
    pub fn read_verified(&self, file: &str) -> Result<Vec<u8>, BundleError> {
        let path = self.dir.join(file);
        let content = read(&path, self.held.get(file))?;
        let (expected, found) = (&self.manifest.files[file], sha256(&content));
        if found.to_string() != *expected {
            return Err(BundleError::Damaged { path, expected: expected.clone(), found });
        }
        Ok(content)
    }

    /// Why it will serve exact answers only, under a frontend's agreement `floor`.
    pub fn why_exact_only(&self, floor: f32) -> Option<String> {
        let agreement = self.manifest.measured.agreement as f32;
        if let Some(truth) = self.misread_as_logits {
            Some(format!(
                "its parity model was trained as if for logits, and the model gives {truth}; run \
                 `tailcut train` again"
            ))
        } else if self.sizes.is_empty() {
            let why = self.manifest.measured.why_exact_only.clone();
            Some(why.unwrap_or_else(|| "it has no parity model".into()))
        } else {
            (agreement < floor).then(|| {
                format!(
                    "its held-out agreement of {:.1}% is below the floor of {:.0}% (see the frontends' \
                     `--agreement-floor`)",
                    100.0 * agreement,
                    100.0 * floor
                )
            })
        }
    }

    /// Release 0.1 took every output that did not add up to 1 for logits. Where the graph shows
    /// otherwise, the parity model learned the wrong thing, and only the model itself is of use.
    fn correct_form(&mut self, graph: &onnx::Graph) {
        let Manifest { format: 1, output, code, .. } = &mut self.manifest else { return };
        let truth = match (output.form, form::proven(graph, &output.name)) {
            (Form::Logits, Meaning::Scores(Form::TagProbabilities)) => {
                output.form = Form::TagProbabilities;
                "a probability for each tag"
            }
            (Form::Logits, Meaning::Embedding) => "an embedding",
            (Form::Logits, Meaning::Unclear) if form::is_named_as_vector(&output.name) => {
                "an embedding"
            }
            _ => return,
        };
        (*code, self.queries, self.sizes) = Default::default();
        self.misread_as_logits = Some(truth);
    }

    fn check_trained_for(&self, parity: &onnx::Model) -> Result<(), BundleError> {
        let path = self.dir.join(PARITY_FILE);
        let invalid = |problem| BundleError::Invalid { path: path.clone(), problem };
        let Some(entry) = parity.metadata.iter().find(|entry| entry.key == TRAINED_FOR) else {
            return Err(invalid(format!("its metadata has no `{TRAINED_FOR}`")));
        };
        let model = self.manifest.files[MODEL_FILE].clone();
        if entry.value != model {
            return Err(BundleError::WrongParity { path, trained_for: entry.value.clone(), model });
        }
        Ok(())
    }
}

/// The allocator may take a moment to give back the memory of the file before.
fn wait_for_room(bytes: u64) -> Result<u64, NoMemory> {
    for _ in (0..20).take_while(|_| memory::room_after(bytes).is_err()) {
        thread::sleep(Duration::from_millis(25));
    }
    memory::room_after(bytes)
}

fn read(path: &Path, held: Option<&Arc<File>>) -> Result<Vec<u8>, BundleError> {
    let held = || {
        let mut content = vec![0; held?.metadata().ok()?.len().try_into().ok()?];
        held?.read_exact_at(&mut content, 0).ok().map(|()| content)
    };
    fs::read(path)
        .or_else(|error| held().ok_or(BundleError::Unreadable { path: path.into(), error }))
}

pub fn sha256(content: &[u8]) -> Digest {
    Digest(Sha256::digest(content).into())
}
