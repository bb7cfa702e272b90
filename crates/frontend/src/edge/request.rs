//! A request that has been checked against its model, whichever transport brought it.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use tailcut_bundle::manifest::InputSpec;
use tailcut_bundle::others::Element;
use tailcut_bundle::{Bundle, Datatype, Input, MAX_INPUT_BYTES};
use tailcut_core::Digest;
use tailcut_core::frontend::Priority;
use tailcut_fleet::Defaults;
use tailcut_transport::error::{Error, Reason};
use tailcut_transport::memory::{Lease, Memory};

use super::options::Options;
use super::selection::{Selection, Sizes};
use super::trial::TrialEntry;
use super::turns::Shared;
use super::writing::Writing;
use crate::catalog::Model;

/// On the scale where pixels are 0 to 255. It lets another normalisation pass, but not garbage.
const WILDEST_PIXEL: f32 = 2048.0;
/// An id is kept while its query lives, and is written to the audit log.
const MAX_ID_BYTES: usize = 256;

/// The version that a request is given. Each of an album's photos has a clone.
#[derive(Clone)]
pub struct Target {
    pub bundle: Arc<Bundle>,
    /// What holds unless the request says otherwise.
    pub defaults: Defaults,
    pub on_trial: Option<Box<TrialEntry>>,
    /// Held until the request ends, so that no rollout takes its version away before.
    pub intake: Option<Arc<()>>,
}

impl Target {
    /// A request that has been to another frontend keeps its `earlier` version, or its output could not
    /// be collected. One that chooses in that way or by name is not counted in a trial: it says nothing of
    /// the other version, and would let any tenant have a canary rolled back.
    pub fn new(
        model: &Model,
        version: Option<&str>,
        earlier: Option<Digest>,
    ) -> Result<Self, Error> {
        let (served, bundle) = (&model.served, model.resolve(version, earlier)?);
        let is_on_trial = served.trial.is_some() && earlier.is_none();
        let on_trial =
            is_on_trial.then(|| TrialEntry::new(served, &bundle, version.is_some())).flatten();
        Ok(Self {
            bundle,
            defaults: served.defaults,
            on_trial,
            intake: Some(served.intake.clone()),
        })
    }
}

pub struct Request {
    pub target: Target,
    pub id: Option<Arc<str>>,
    pub options: Options,
    pub selection: Selection,
    pub rows: Vec<Bytes>,
    /// Its rows are still files, which must be decoded.
    pub is_photos: bool,
    /// The files that [spoil no other](Self::spares_others), by their places. Their rows are empty.
    pub bad_files: BTreeMap<usize, Error>,
    /// It is one photo and model of a larger request.
    pub shared: Option<Shared>,
    /// Its part of the memory that the larger request has for outputs.
    pub set_aside: Option<Lease>,
}

/// What a request's input holds.
pub enum Images {
    /// This many rows, in little-endian.
    Tensor(usize, Bytes),
    Photos(Vec<Bytes>),
}

/// What a request says about its input tensor.
pub struct Declared<'a> {
    pub name: &'a str,
    pub datatype: &'a str,
    pub shape: &'a [i64],
}

impl Declared<'_> {
    /// Whether it holds photos' files, and not their pixels.
    pub fn is_photos(&self) -> bool {
        self.datatype == "BYTES"
    }
}

impl Request {
    /// The number of `images` must come from [`count_rows`].
    pub fn new(
        target: Target,
        id: Option<&str>,
        mut options: Options,
        selection: Selection,
        images: Images,
    ) -> Result<Self, Error> {
        if id.is_some_and(|id| id.len() > MAX_ID_BYTES) {
            let advice = format!("the `id` is too long; keep it to {MAX_ID_BYTES} bytes");
            return Err(Error::bad_input(advice));
        }
        options.exact_only |= selection.needs_exact() || options.priority == Priority::BACKGROUND;
        let (spec, is_photos) =
            (&target.bundle.manifest().input, matches!(images, Images::Photos(_)));
        let rows = match images {
            Images::Photos(files) => files,
            Images::Tensor(rows, data) => {
                check_length(spec, rows, &data)?;
                let tensors = data.chunks(spec.row_bytes());
                let is_float = spec.datatype != Datatype::Uint8;
                if is_float && !tensors.clone().all(|tensor| spec.is_in_range(tensor)) {
                    check_floats(spec, &data)?;
                    // The encoder clamps such values and the model does not, so the decoder would
                    // subtract an output that the parity never held.
                    options.exact_only = true;
                }
                // All or none, since one slice of `data` would keep the whole of it in memory.
                let packed: Option<_> = tensors.clone().map(|tensor| spec.pack(tensor)).collect();
                packed.unwrap_or_else(|| tensors.map(|row| data.slice_ref(row)).collect())
            }
        };
        let longest =
            rows.iter().map(|row| if is_photos { spec.size().values() } else { row.len() });
        check_fits_a_job(longest.max().unwrap_or(0))?;
        let id = id.filter(|id| !id.is_empty()).map(Arc::from);
        let (bad_files, shared, set_aside) = Default::default();
        Ok(Self { target, id, options, selection, rows, is_photos, bad_files, shared, set_aside })
    }

    /// Counts the rows against `memory`, unless they are part of `body`, which is counted already.
    pub fn hold(&mut self, memory: &Arc<Memory>, body: Bytes) -> Result<(), Error> {
        let counted = body.as_ptr_range();
        drop(body);
        for row in self.rows.iter_mut().filter(|row| !counted.contains(&row.as_ptr())) {
            *row = memory.hold(std::mem::take(row))?;
        }
        Ok(())
    }

    pub fn bytes(&self) -> usize {
        self.rows.iter().map(Bytes::len).sum()
    }

    /// What its rows take as the model reads them.
    pub fn input_bytes(&self) -> usize {
        match self.is_photos {
            true => self.rows.len() * self.target.bundle.manifest().input.size().values(),
            false => self.bytes(),
        }
    }

    /// The least that its outputs take, or its response if that is more.
    pub fn output_bytes(&self) -> usize {
        let manifest = self.target.bundle.manifest();
        let least = Sizes::least(manifest, self.rows.len());
        self.selection.bytes(manifest, &least).max(least.bytes())
    }

    /// A guess, until the model has shown how large its outputs are.
    pub fn writing(&self) -> Writing {
        let sizes = Sizes::guessed(self.target.bundle.manifest(), self.rows.len());
        Writing(self.selection.time_to_write(&sizes))
    }

    /// Whether some rows may be answered though others are not.
    pub fn may_be_partial(&self) -> bool {
        self.options.allow_partial && self.rows.len() > 1
    }

    /// Whether this `error` about one of its files leaves the others to be answered.
    pub fn spares_others(&self, error: &Error) -> bool {
        self.may_be_partial() && !matches!(error.reason, Reason::Refused(_))
    }

    /// Puts what has become of a file in its place.
    pub fn set_row(&mut self, place: usize, row: Result<Bytes, Error>) {
        self.rows[place] = row.map_err(|why| self.bad_files.insert(place, why)).unwrap_or_default();
    }

    /// One for each row that is no bad file.
    pub fn inputs(&self) -> impl Iterator<Item = Input> {
        let sound = self.rows.iter().enumerate().filter(|(at, _)| !self.bad_files.contains_key(at));
        sound.map(|(at, data)| Input::new(data.clone(), self.id.clone(), at as u32))
    }
}

/// The one tensor that a request must hold.
pub fn only_input<'a, T>(spec: &InputSpec, inputs: &'a [T]) -> Result<&'a T, Error> {
    let [input] = inputs else {
        let (count, name) = (inputs.len(), &spec.name);
        return Err(Error::bad_input(format!(
            "the request has {count} inputs; send exactly one, named `{name}`"
        )));
    };
    Ok(input)
}

/// Checks a tensor's name, type and shape, before any work is spent on its data.
pub fn count_rows(spec: &InputSpec, input: &Declared, max_batch: u32) -> Result<usize, Error> {
    let Declared { name, datatype, shape } = *input;
    let is_row = |row: &[i64]| match input.is_photos() {
        true => matches!(row, [] | [1]),
        false => row == spec.shape.map(|size| size as i64),
    };
    if name != spec.name {
        let expected = &spec.name;
        return Err(Error::bad_input(format!(
            "the model has no input `{name:.64}`; name it `{expected}`"
        )));
    }
    if datatype != spec.datatype.name() && !input.is_photos() {
        let expected = spec.datatype.name();
        return Err(Error::bad_input(format!(
            "`{name}` has datatype {datatype:.16}; send it as {expected}, or photos as BYTES"
        )));
    }
    match shape {
        [rows, row @ ..] if *rows > 0 && is_row(row) => {
            if *rows > max_batch.into() {
                let advice = format!(
                    "the batch has {rows} rows; send at most {max_batch} in a request, \
                     or raise `--max-batch`"
                );
                return Err(Error::new(Reason::TooLarge, advice));
            }
            Ok(*rows as usize)
        }
        _ if input.is_photos() => Err(Error::bad_input(format!(
            "`{name}` has the wrong shape for BYTES; send [N] or [N, 1] for N photos, N at least 1"
        ))),
        _ => {
            let (shown, [a, b, c]) = (&shape[..shape.len().min(8)], spec.shape);
            Err(Error::bad_input(format!(
                "`{name}` has shape {shown:?}; send [N, {a}, {b}, {c}] for N images, N at least 1"
            )))
        }
    }
}

/// The files in a raw BYTES tensor of this many `rows`.
pub fn split_photos(rows: usize, raw: &Bytes) -> Result<Images, Error> {
    let files: Vec<_> =
        Element::Bytes.values(raw).take(rows).map(|file| raw.slice_ref(file)).collect();
    if files.len() != rows || files.iter().map(|file| 4 + file.len()).sum::<usize>() != raw.len() {
        return Err(Error::bad_input(format!(
            "the BYTES input does not hold {rows} files; put each one's length before it, in four \
             bytes, little-endian"
        )));
    }
    Ok(Images::Photos(files))
}

fn check_length(spec: &InputSpec, rows: usize, data: &[u8]) -> Result<(), Error> {
    let (name, size) = (&spec.name, spec.datatype.size());
    let values = rows * spec.size().values();
    if data.len() != values * size {
        return Err(Error::bad_input(format!(
            "`{name}` has {} bytes of data; its shape needs {values} values, {} bytes",
            data.len(),
            values * size
        )));
    }
    Ok(())
}

/// A server would end the link that brought a longer one, with every other job on it.
fn check_fits_a_job(bytes: usize) -> Result<(), Error> {
    if bytes <= MAX_INPUT_BYTES {
        return Ok(());
    }
    let advice = format!(
        "one row takes {bytes} bytes, and a server takes at most {MAX_INPUT_BYTES}; send photos, or \
         floats that were made from 8-bit pixels, or deploy a model for smaller images"
    );
    Err(Error::new(Reason::TooLarge, advice))
}

fn floats(data: &[u8]) -> impl Iterator<Item = f32> {
    data.as_chunks().0.iter().map(|bytes| f32::from_le_bytes(*bytes))
}

fn check_floats(spec: &InputSpec, data: &[u8]) -> Result<(), Error> {
    let (name, largest) = (&spec.name, largest_value(spec));
    match floats(data).enumerate().find(|(_, value)| value.is_nan() || value.abs() > largest) {
        None => Ok(()),
        Some((index, value)) => Err(Error::bad_input(format!(
            "row {} of `{name}` holds {value:e}; send finite values, as (pixel - mean) / std \
             with mean {:?} and std {:?}. Random bytes will not do: give perf_analyzer `-z`",
            index / spec.size().values(),
            spec.mean,
            spec.std
        ))),
    }
}

/// The bound on a float's magnitude, by the most lenient channel.
fn largest_value(spec: &InputSpec) -> f32 {
    let mean = spec.mean.iter().map(|mean| mean.abs()).fold(0.0, f32::max);
    let std = spec.std.iter().copied().fold(f32::MAX, f32::min);
    ((WILDEST_PIXEL + mean) / std).min(f32::MAX)
}

#[cfg(test)]
mod tests {
    use tailcut_fleet::Served;

    use super::*;
    use crate::catalog::Catalog;

    #[test]
    fn a_request_whose_version_a_receipt_chose_is_no_part_of_a_trial() {
        let demo = format!("{}/../../demo/bundles/1", env!("CARGO_MANIFEST_DIR"));
        let (bundle, catalog) = (Arc::new(Bundle::open(demo).unwrap()), Catalog::default());
        let (trial, other) = (Some(Arc::default()), Some(bundle.clone()));
        catalog.replace(&[Served { trial, other, ..Served::only(bundle.clone()) }], &[]);
        let target = |earlier| Target::new(&catalog.model("fashion").unwrap(), None, earlier);
        assert!(target(None).unwrap().on_trial.is_some());
        assert!(target(Some(bundle.digest())).unwrap().on_trial.is_none());
    }
}
