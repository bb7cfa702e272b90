//! Which of a model's outputs a request wants, and how.

use std::sync::Arc;
use std::time::Duration;

use tailcut_bundle::Manifest;
use tailcut_bundle::others::{ANY_SIZE, Element, MAX_OUTPUT_BYTES};

use tailcut_transport::error::{Error, Reason};
use tailcut_transport::memory::{Lease, Memory};

/// Up to this long, a response is written on the runtime's thread.
const LIGHT_WRITING: Duration = Duration::from_micros(400);
// Generous estimates of the time to write one value.
const TO_PRINT: Duration = Duration::from_nanos(100);
const TO_RANK: Duration = Duration::from_nanos(20);
const TO_NAME: Duration = Duration::from_nanos(500);
const TO_COPY: Duration = Duration::from_nanos(2);
/// Stands in for a side that only running the model can tell.
const GUESSED_SIDE: usize = 128;

/// What a request says about one output.
#[derive(Clone, Copy)]
pub struct Asked<'a> {
    pub name: &'a str,
    pub binary: bool,
    /// Triton's classification extension. 0 asks for the values themselves.
    pub classes: usize,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Source {
    Scores,
    /// A place in the manifest's `other_outputs`.
    Other(usize),
}

pub struct Wanted {
    pub source: Source,
    pub binary: bool,
    pub classes: usize,
}

pub struct Selection {
    pub outputs: Vec<Wanted>,
    is_by_name: bool,
}

impl Selection {
    /// A request that names no output gets all that its answer has, in `binary` or not.
    pub fn new<'a>(
        manifest: &Manifest,
        asked: impl Iterator<Item = Asked<'a>>,
        binary: bool,
    ) -> Result<Self, Error> {
        let mut outputs: Vec<Wanted> = Vec::new();
        for Asked { name, binary, classes } in asked {
            let Some(source) = Source::all(manifest).find(|it| it.name(manifest) == name) else {
                let names: Vec<_> = Source::all(manifest).map(|it| it.name(manifest)).collect();
                let names = names.join("` or `");
                let advice = format!("the model has no output `{name:.64}`; ask for `{names}`");
                return Err(Error::bad_input(advice));
            };
            if outputs.iter().any(|earlier| earlier.source == source) {
                return Err(Error::bad_input(format!("`{name}` is asked for twice; name it once")));
            }
            if classes > 0 && !source.datatype(manifest).is_float() {
                return Err(Error::bad_input(format!(
                    "`{name}` holds no scores to rank; leave out `classification` (`class_count` \
                     in tritonclient)"
                )));
            }
            outputs.push(Wanted { source, binary, classes });
        }
        let is_by_name = !outputs.is_empty();
        if !is_by_name {
            outputs.extend(Source::all(manifest).map(|source| Wanted {
                source,
                binary,
                classes: 0,
            }));
        }
        Ok(Self { outputs, is_by_name })
    }

    /// No tensor at all, for a response that is made from the scores in another way.
    pub fn nothing() -> Self {
        Self { outputs: Vec::new(), is_by_name: false }
    }

    /// Whether it names an output that no reconstruction has.
    pub fn needs_exact(&self) -> bool {
        self.is_by_name && self.outputs.iter().any(|wanted| wanted.source != Source::Scores)
    }

    /// The time to set aside for writing the response, if it is enough to need a worker.
    pub fn time_to_write(&self, manifest: &Manifest, rows: usize) -> Option<Duration> {
        let time = |&Wanted { source, binary, classes }: &Wanted| {
            let values = source.values(manifest);
            match (classes, binary) {
                (0, true) => TO_COPY * values as u32,
                (0, false) => TO_PRINT * values as u32,
                _ => TO_RANK * values as u32 + TO_NAME * classes.min(values) as u32,
            }
        };
        let time = self.outputs.iter().map(time).sum::<Duration>() * rows as u32;
        (time > LIGHT_WRITING).then_some(time)
    }
}

/// Sets memory aside for the outputs of a batch, if they are large. Servers send all of a model's
/// outputs, whichever were asked for.
pub fn reserve(memory: &Arc<Memory>, manifest: &Manifest, rows: usize) -> Result<Lease, Error> {
    let bytes =
        |it: Source| it.values(manifest) * it.datatype(manifest).size().unwrap_or(GUESSED_SIDE);
    let each = Source::all(manifest).map(bytes).sum::<usize>().min(MAX_OUTPUT_BYTES);
    if rows * each > memory.for_large() {
        let most = memory.for_large() / each;
        let advice = format!(
            "the response would be too large; send at most {most} rows, or raise `--max-buffered-mb`"
        );
        return Err(Error::new(Reason::TooLarge, advice));
    }
    let mut lease = memory.lease();
    lease.grow_to(rows * each)?;
    Ok(lease)
}

impl Source {
    fn all(manifest: &Manifest) -> impl Iterator<Item = Self> {
        let scores = (!manifest.output.is_absent()).then_some(Self::Scores);
        scores.into_iter().chain((0..manifest.other_outputs.len()).map(Self::Other))
    }

    pub fn name(self, manifest: &Manifest) -> &str {
        match self {
            Self::Scores => &manifest.output.name,
            Self::Other(index) => &manifest.other_outputs[index].name,
        }
    }

    pub fn datatype(self, manifest: &Manifest) -> Element {
        match self {
            Self::Scores => Element::Fp32,
            Self::Other(index) => manifest.other_outputs[index].datatype,
        }
    }

    /// About how many values one row has.
    fn values(self, manifest: &Manifest) -> usize {
        let Self::Other(index) = self else { return manifest.output.classes };
        let side = |&side: &i64| if side == ANY_SIZE { GUESSED_SIDE } else { side as usize };
        let sides = manifest.other_outputs[index].shape.iter().skip(1).map(side);
        sides.fold(1, usize::saturating_mul).min(1 << 20)
    }
}
