//! Which of a model's outputs a request wants, and how.

use std::time::Duration;

use tailcut_bundle::others::{ANY_SIZE, Element, MAX_OUTPUT_BYTES};
use tailcut_bundle::{Bundle, Manifest, Output};
use tailcut_transport::error::Error;

// Generous estimates of the time to write one value.
const TO_PRINT: Duration = Duration::from_nanos(100);
const TO_RANK: Duration = Duration::from_nanos(20);
const TO_NAME: Duration = Duration::from_nanos(500);
const TO_COPY: Duration = Duration::from_nanos(2);
/// A class as text, with its score and label.
const NAMED_BYTES: usize = 32;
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

#[derive(Clone, Copy)]
pub struct Wanted {
    pub source: Source,
    pub binary: bool,
    pub classes: usize,
}

pub struct Selection {
    pub outputs: Vec<Wanted>,
    /// How many of the best classes are given as labels, apart from any tensor.
    labels: usize,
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
        Ok(Self { outputs, labels: 0, is_by_name })
    }

    /// No tensor at all, but so many of the best classes.
    pub fn labels(labels: usize) -> Self {
        Self { outputs: Vec::new(), labels, is_by_name: false }
    }

    /// All that the response has. Labels take as long to write as Triton's classes do.
    fn written(&self) -> impl Iterator<Item = Wanted> {
        let labels = Wanted { source: Source::Scores, binary: false, classes: self.labels };
        self.outputs.iter().copied().chain((self.labels > 0).then_some(labels))
    }

    /// Whether it names an output that no reconstruction has.
    pub fn needs_exact(&self) -> bool {
        self.is_by_name && self.outputs.iter().any(|wanted| wanted.source != Source::Scores)
    }

    /// The time to set aside for writing the response.
    pub fn time_to_write(&self, sizes: &Sizes) -> Duration {
        let time = |Wanted { source, binary, classes }| {
            let values = sizes.row_of(source).values;
            match (classes, binary) {
                (0, true) => TO_COPY * values as u32,
                (0, false) => TO_PRINT * values as u32,
                _ => TO_RANK * values as u32 + TO_NAME * classes.min(values) as u32,
            }
        };
        self.written().map(time).sum::<Duration>() * sizes.rows as u32
    }

    /// About how long the response is.
    pub fn bytes(&self, manifest: &Manifest, sizes: &Sizes) -> usize {
        let bytes = |Wanted { source, binary, classes }| {
            let Size { values, bytes } = sizes.row_of(source);
            match source.datatype(manifest) {
                _ if classes > 0 => NAMED_BYTES * classes.min(values),
                _ if binary => bytes,
                Element::Fp32 => 12 * values,
                Element::Fp16 | Element::Bf16 | Element::Fp64 => 20 * values,
                _ => bytes + 3 * values,
            }
        };
        self.written().map(bytes).sum::<usize>() * sizes.rows
    }
}

/// How large a request's outputs are. Servers send all of a model's, whichever were asked for.
pub struct Sizes {
    rows: usize,
    classes: usize,
    others: Vec<Size>,
}

/// Of one output, for one row.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Size {
    bytes: usize,
    values: usize,
}

impl Sizes {
    pub fn least(manifest: &Manifest, rows: usize) -> Self {
        Self::with_sides(1, manifest, rows)
    }

    pub fn guessed(manifest: &Manifest, rows: usize) -> Self {
        let mut sizes = Self::with_sides(GUESSED_SIDE, manifest, rows);
        sizes.others.iter_mut().for_each(|it| it.values = it.values.min(1 << 20));
        sizes
    }

    /// A refused row is padded, so each counts as the largest.
    pub fn of<'a>(bundle: &Bundle, outputs: impl Iterator<Item = &'a Output>, rows: usize) -> Self {
        let mut sizes = Self::least(bundle.manifest(), rows);
        for tensors in outputs.filter_map(|it| bundle.others(it)) {
            for (size, it) in sizes.others.iter_mut().zip(tensors) {
                *size = Size { bytes: it.data.len(), values: it.shape.iter().product() }.max(*size);
            }
        }
        sizes
    }

    fn with_sides(unknown: usize, manifest: &Manifest, rows: usize) -> Self {
        let others = manifest.other_outputs.iter().map(|output| {
            let side = |&side: &i64| if side == ANY_SIZE { unknown } else { side as usize };
            let sides = output.shape.iter().skip(1).map(side);
            let each = output.datatype.size().unwrap_or(size_of::<u32>());
            let values = sides.fold(1, usize::saturating_mul).min(MAX_OUTPUT_BYTES / each);
            Size { bytes: values * each, values }
        });
        Self { rows, classes: manifest.output.classes, others: others.collect() }
    }

    pub fn bytes(&self) -> usize {
        let others = self.others.iter().map(|it| it.bytes).sum::<usize>();
        self.rows * (self.row_of(Source::Scores).bytes + others)
    }

    fn row_of(&self, source: Source) -> Size {
        match source {
            Source::Scores => Size { bytes: self.classes * size_of::<f32>(), values: self.classes },
            Source::Other(index) => self.others[index],
        }
    }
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
}
