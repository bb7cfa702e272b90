//! What the right answers are: each version's bundle, run directly.

use std::thread;

use anyhow::Result;
use bytes::Bytes;
use rustc_hash::FxHashMap;
use tailcut_bundle::Bundle;
use tailcut_bundle::others::{Element, Tensor, TensorSpec};
use tailcut_core::{Output, Role};
use tailcut_runtime::Runtime;

use crate::assets::Images;
use crate::record::QueryId;
use crate::stamp::Stamp;

pub const TOLERANCE: f32 = 1e-4;
/// Fewer inferences than this are not worth loading the models on another thread.
const LEAST_PER_THREAD: usize = 200;

/// What a query sent: an image, and the id that was stamped on it, if any.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Upload {
    pub image: u32,
    pub stamp: Option<QueryId>,
}

pub struct Version<'a> {
    pub bundle: &'a Bundle,
    pub digest: String,
    /// Each image as this version takes it.
    rows: Vec<Bytes>,
    images: &'a Images,
    stamps: Vec<Option<Stamp>>,
    direct: FxHashMap<Upload, Output>,
}

impl<'a> Version<'a> {
    pub fn new(bundle: &'a Bundle, images: &'a Images, uploads: &[Upload]) -> Result<Self> {
        let mut version = Self {
            bundle,
            digest: bundle.digest().to_string(),
            rows: images.rows(bundle)?,
            images,
            stamps: images.stamps(bundle.manifest()),
            direct: FxHashMap::default(),
        };
        let outputs = on_all_cores(bundle, uploads, |runtime, &upload| {
            runtime.run(Role::Model, &version.row(upload)?)
        })?;
        version.direct.extend(uploads.iter().copied().zip(outputs));
        Ok(version)
    }

    pub fn row(&self, upload: Upload) -> Result<Bytes> {
        let image = upload.image as usize;
        let (Some(query), Some(stamp)) = (upload.stamp, &self.stamps[image % self.stamps.len()])
        else {
            return Ok(self.rows[image].clone());
        };
        let mut sent = self.images.each[image].to_vec();
        stamp.apply(query, &mut sent);
        Ok(if self.images.are_photos {
            tailcut_photo::decode(self.bundle, &sent)?
        } else {
            sent.into()
        })
    }

    /// The model's output for one of the uploads that it was made with.
    pub fn direct(&self, upload: Upload) -> &Output {
        &self.direct[&upload]
    }

    pub fn name(&self) -> &str {
        &self.bundle.manifest().version
    }
}

/// Maps `items` in order, giving each thread a runtime of its own.
pub fn on_all_cores<T: Sync, R: Send>(
    bundle: &Bundle,
    items: &[T],
    work: impl Fn(&mut Runtime, &T) -> Result<R> + Sync,
) -> Result<Vec<R>> {
    let per_thread =
        items.len().div_ceil(thread::available_parallelism()?.get()).max(LEAST_PER_THREAD);
    let work_through = |items: &[T]| -> Result<Vec<R>> {
        let mut runtime = Runtime::load(bundle)?;
        items.iter().map(|item| work(&mut runtime, item)).collect()
    };
    thread::scope(|scope| {
        let threads: Vec<_> =
            items.chunks(per_thread).map(|items| scope.spawn(|| work_through(items))).collect();
        let mut results = Vec::with_capacity(items.len());
        for thread in threads {
            results.extend(thread.join().expect("a checker thread panicked")?);
        }
        Ok(results)
    })
}

/// The scores in a response, or none if its bytes are not whole floats.
pub fn scores(little_endian: &[u8]) -> Vec<f32> {
    match little_endian.as_chunks() {
        (floats, []) => floats.iter().map(|&bytes| f32::from_le_bytes(bytes)).collect(),
        _ => Vec::new(),
    }
}

impl Version<'_> {
    /// The same label, or the same set of tags.
    pub fn same_answer(&self, scores: &[f32], expected: &[f32]) -> bool {
        scores.len() == expected.len()
            && self.bundle.manifest().output.same_answer(scores, expected)
    }

    /// Whether a response's raw tensors are all of `expected`, and no more. A NaN score matches
    /// nothing.
    pub fn matches(&self, mut raw: &[u8], expected: &Output) -> bool {
        let found = raw.split_off(..size_of_val(&*expected.scores)).map(scores).unwrap_or_default();
        let is_close = |(a, b): (&f32, &f32)| (a - b).abs() <= TOLERANCE;
        let specs = &self.bundle.manifest().other_outputs;
        let mut others = specs.iter().zip(self.bundle.others(expected).unwrap_or_default());
        let is_next = |(spec, tensor): (&TensorSpec, Tensor<&[u8]>)| {
            let next = raw.split_off(..tensor.data.len());
            next.is_some_and(|next| same_values(spec.datatype, next, tensor.data))
        };
        self.same_answer(&found, expected)
            && found.iter().zip(expected.iter()).all(is_close)
            && others.all(is_next)
            && raw.is_empty()
    }
}

/// Whether `found` may be the scores of the same photo from another decoder, whose pixels differ a
/// little. They must be under half as far from `expected` as any constant answer is.
pub fn resembles(found: &[f32], expected: &[f32]) -> bool {
    let mean = expected.iter().sum::<f32>() / expected.len() as f32;
    let spread: f32 = expected.iter().map(|it| (it - mean).powi(2)).sum();
    let error: f32 = found.iter().zip(expected).map(|(a, b)| (a - b).powi(2)).sum();
    found.len() == expected.len() && error < spread / 4.0
}

fn same_values(datatype: Element, found: &[u8], expected: &[u8]) -> bool {
    datatype.values(found).zip(datatype.values(expected)).all(|(found, expected)| {
        let floats = datatype.float(found).zip(datatype.float(expected));
        found == expected || floats.is_some_and(|(a, b)| (a - b).abs() <= TOLERANCE.into())
    })
}
