//! Images on disk, as inputs for one bundle's model. Of a data set that has parts, it is the test set.

mod folder;
mod idx;

use std::collections::BTreeMap;
use std::fmt::Display;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Error, Result, anyhow};
use bytes::Bytes;
use image::DynamicImage;
use image::metadata::Orientation;
use rand::SeedableRng;
use rand_pcg::Pcg64Mcg;
use tailcut_bundle::Bundle;
use tailcut_bundle::manifest::InputSpec;

use crate::Photo;

/// A folder of IDX files, or of photos with or without a subfolder for each class. Photos are read
/// when they are asked for, so a data set may be larger than memory.
pub struct Dataset {
    input: InputSpec,
    images: Vec<Image>,
    labels: Option<Labels>,
}

struct Labels {
    classes: Vec<usize>,
    evidence: Evidence,
    /// Another way to read their folders' names.
    rival: Option<Vec<usize>>,
}

/// What says that an image has its class.
enum Evidence {
    /// A file of labels, or a folder with the name of one of the model's classes.
    Names,
    /// Its folder's name is a number.
    Numbers,
    /// The alphabetical order of the folders.
    Order,
}

enum Image {
    Pixels(DynamicImage),
    File(PathBuf),
}

/// The images, and their classes if those are known.
type Found = (Vec<Image>, Option<Labels>);

fn unusable(path: &Path, problem: impl Display) -> Error {
    anyhow!("cannot use `{}`: {problem}", path.display())
}

impl Dataset {
    /// Fails unless `dir` holds at least one image.
    pub fn open(dir: impl AsRef<Path>, bundle: &Bundle) -> Result<Self> {
        let (dir, manifest) = (dir.as_ref(), bundle.manifest());
        // A label gives a photo one class, which is no measure of a tagger or an embedding.
        let has_classes = !manifest.output.is_absent() && !manifest.output.form.is_tags();
        let classes = has_classes.then_some(manifest.output.classes);
        let (images, labels) = match idx::open(dir, classes)? {
            Some(found) => found,
            None => folder::open(dir, &manifest.output)?,
        };
        if images.is_empty() {
            let problem = "it holds no images\nhint: pass a folder of JPEG, PNG, WebP, GIF, HEIC \
                           or AVIF files, or of IDX files such as `t10k-images-idx3-ubyte.gz`";
            return Err(unusable(dir, problem));
        }
        Ok(Self { input: manifest.input.clone(), images, labels: labels.filter(|_| has_classes) })
    }

    /// Whether a file with this path in a data set's folder may be part of it.
    pub fn reads(path: &Path) -> bool {
        !name(path).starts_with('.')
            && (folder::is_named_as_photo(path) || name(path).contains("-ubyte"))
    }

    pub fn len(&self) -> usize {
        self.images.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Up to so many indices, in the same random order each time. A folder is often sorted by class.
    pub fn shuffled(&self, most: usize) -> impl Iterator<Item = usize> + use<> {
        let mut rng = Pcg64Mcg::seed_from_u64(0);
        rand::seq::index::sample(&mut rng, self.len(), self.len().min(most)).into_iter()
    }

    /// Image `index` as one row for the model, prepared just as a frontend prepares a photo.
    pub fn input(&self, index: usize) -> Result<Bytes> {
        match &self.images[index] {
            Image::Pixels(image) => {
                let size = (image.width(), image.height());
                let fit = crate::Fit::new(size.into(), 1, Orientation::NoTransforms, &self.input);
                Ok(crate::Fit::apply_all(vec![fit], image.clone()).remove(0))
            }
            Image::File(path) => {
                let file = fs::read(path).map_err(|error| unusable(path, error))?;
                let row = Photo::open(&file, &self.input).and_then(|photo| photo.decode());
                row.map_err(|error| unusable(path, error))
            }
        }
    }

    /// The file that holds image `index` alone, unless this is a folder of IDX files.
    pub fn path(&self, index: usize) -> Option<&Path> {
        match &self.images[index] {
            Image::Pixels(_) => None,
            Image::File(path) => Some(path),
        }
    }

    /// The true class of image `index`, if the data set has labels.
    pub fn label(&self, index: usize) -> Option<usize> {
        self.labels.as_ref().map(|labels| labels.classes[index])
    }

    /// Each image's true class, given the model's class for some of them. Folders that do not have
    /// the classes' names may be albums or dates, so they count only if the model bears them out.
    pub fn truth(&self, given: impl Iterator<Item = (usize, usize)> + Clone) -> Option<&[usize]> {
        let Labels { classes, evidence, rival } = self.labels.as_ref()?;
        let hits = |classes: &&Vec<usize>| given.clone().filter(|it| classes[it.0] == it.1).count();
        let classes = rival.iter().chain([classes]).max_by_key(hits)?;
        // For each class: the images in its folder, those that the model gives it, and both.
        let mut counts = BTreeMap::<usize, [f64; 3]>::new();
        for (image, class) in given {
            counts.entry(classes[image]).or_default()[0] += 1.0;
            counts.entry(class).or_default()[1] += 1.0;
            counts.entry(class).or_default()[2] += f64::from(class == classes[image]);
        }
        let sum = |term: fn(&[f64; 3]) -> f64| counts.values().map(term).sum::<f64>();
        let (all, right) = (sum(|it| it[0]), sum(|it| it[2]));
        let by_chance = sum(|it| it[0] * it[1]) / all;
        let is_borne_out = match evidence {
            Evidence::Names => true,
            // A sound model may be weak on some classes, so this goes by Cohen's kappa.
            Evidence::Numbers => right - by_chance >= (all - by_chance) / 2.0,
            // A few folders out of order would hardly move that.
            Evidence::Order => counts.values().all(|it| it[0] == 0.0 || it[2] > it[0] / 2.0),
        };
        is_borne_out.then_some(classes)
    }
}

/// What `dir` holds, in order of name and without hidden entries.
fn entries(dir: &Path) -> Result<Vec<PathBuf>> {
    let mut paths: Vec<PathBuf> = fs::read_dir(dir)
        .and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect())
        .map_err(|error| unusable(dir, error))?;
    paths.retain(|path| !name(path).starts_with('.'));
    paths.sort();
    Ok(paths)
}

fn name(path: &Path) -> &str {
    path.file_name().and_then(|name| name.to_str()).unwrap_or_default()
}
