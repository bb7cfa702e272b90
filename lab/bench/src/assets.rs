//! The bundles that a run serves and the images that it sends.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use tailcut_bundle::answers::stripes;
use tailcut_bundle::{Bundle, Manifest, Size, demo_dir};
use tailcut_core::Role;
use tailcut_objects::Local;
use tailcut_photo::Dataset;
use tailcut_runtime::{Runtime, timing};
use tailcut_workload::{Stream, Workload};

use crate::stamp::{JpegStamp, Stamp, TensorStamp};

/// The images are held in memory and kept in the record, so their number and size are bounded.
const MAX_IMAGES: usize = 10_000;
const MAX_IMAGE_BYTES: usize = 256 << 20;
const SYNTHETIC_IMAGES: usize = 1000;
const DEMO_IMAGE: Size = Size { channels: 1, height: 28, width: 28 };

#[derive(clap::Args, Debug, Default)]
pub struct BundleArgs {
    /// The bundle to serve [default: the demo's]. Repeat it to add versions for rollouts.
    #[arg(long = "bundle", value_name = "DIR")]
    pub dirs: Vec<PathBuf>,
}

impl BundleArgs {
    /// The bundle that the fleet starts on, then any others.
    pub fn open(&self, workload: &Workload) -> Result<Vec<Bundle>> {
        let dirs = match self.dirs.as_slice() {
            [] => {
                ["bundles/1", "bundles/2"].iter().map(|name| Ok(demo_dir()?.join(name))).collect()
            }
            dirs => {
                dirs.iter().map(|dir| Ok(std::path::absolute(dir)?)).collect::<Result<Vec<_>>>()
            }
        };
        let bundles = dirs?.iter().map(Bundle::open).collect::<Result<Vec<_>, _>>()?;
        for rollout in &workload.rollouts {
            ensure!(
                bundles.iter().any(|bundle| bundle.manifest().version == rollout.to),
                "the workload rolls out version \"{}\", and no bundle has that version\n\
                 hint: add it with another `--bundle DIR`",
                rollout.to
            );
        }
        Ok(bundles)
    }
}

/// The median time of one query on this machine, over about a second, while so many run at once.
pub fn inference_time(bundle: &Bundle, at_once: usize) -> Result<Times> {
    let input = stripes(bundle, Role::Model, 3);
    let mut runtimes = (0..at_once).map(|_| timing::load(bundle)).collect::<Result<Vec<_>, _>>()?;
    let end = Instant::now() + Duration::from_secs(1);
    let cpu_time = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
    let time = |runtime: &mut Runtime| {
        let mut times = Vec::new();
        while times.len() < 3 || Instant::now() < end {
            let (start, used) = (Instant::now(), cpu_time());
            runtime.run(Role::Model, &input)?;
            times.push(Times { cpu: cpu_time() - used, wall: start.elapsed() });
        }
        anyhow::Ok(times)
    };
    let mut times = thread::scope(|scope| {
        let threads = Vec::from_iter(runtimes.iter_mut().map(|it| scope.spawn(|| time(it))));
        threads.into_iter().map(|it| it.join().expect("no panic")).collect::<Result<Vec<_>>>()
    })?
    .concat();
    times.sort_by_key(|it| it.wall);
    Ok(times[times.len() / 2])
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Times {
    pub wall: Duration,
    pub cpu: Duration,
}

/// What the clients send, most popular first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Images {
    pub each: Vec<Bytes>,
    /// Whether they are photos' files, and not tensors.
    pub are_photos: bool,
    /// Whether each query's image gets a [`Stamp`], so that no two are the same.
    pub are_stamped: bool,
    /// By stream, the images that its `files` allow. Empty if it may send any.
    pub of_streams: Vec<Vec<u32>>,
}

impl Images {
    pub fn load(
        bundle: &Bundle,
        data: Option<&Path>,
        are_photos: bool,
        workload: &Workload,
    ) -> Result<Self> {
        let copy = data.map(|it| Local::photos(it, Dataset::reads)).transpose()?;
        let data = copy.as_deref();
        let (names, each) = if are_photos {
            let hint = "photos were asked for\nhint: pass a folder of them as `--data`";
            photos(bundle, data.context(hint)?)?.into_iter().unzip()
        } else {
            (Vec::new(), tensors(bundle, data, workload.seed)?)
        };
        let of_streams = workload.traffic.streams.iter().map(|stream| matching(stream, &names));
        let of_streams = of_streams.collect::<Result<_>>()?;
        Ok(Self { each, are_photos, are_stamped: !are_photos, of_streams })
    }

    /// The image that a stream sends when it draws the one of this rank in popularity.
    pub fn choose(&self, stream: u16, rank: u32) -> u32 {
        let allowed = self.of_streams.get(usize::from(stream)).filter(|it| !it.is_empty());
        allowed.map_or(rank, |allowed| allowed[rank as usize % allowed.len()])
    }

    /// One for each photo, or one for all tensors. A photo that can take none is sent as it is.
    pub(crate) fn stamps(&self, manifest: &Manifest) -> Vec<Option<Stamp>> {
        if !self.are_photos {
            let stamp = || Stamp::Tensor(TensorStamp::new(&manifest.input));
            return vec![self.are_stamped.then(stamp)];
        }
        let stamp =
            |photo: &Bytes| self.are_stamped.then(|| JpegStamp::new(photo))?.map(Stamp::Jpeg);
        self.each.iter().map(stamp).collect()
    }

    /// Each image as `bundle` should run it.
    pub fn rows(&self, bundle: &Bundle) -> Result<Vec<Bytes>> {
        let row = |image: &Bytes| {
            Ok(if self.are_photos { tailcut_photo::decode(bundle, image)? } else { image.clone() })
        };
        self.each.iter().map(row).collect()
    }
}

/// The places of the `names` that fit a stream's `files`.
fn matching(stream: &Stream, names: &[String]) -> Result<Vec<u32>> {
    let Stream { name, files: Some(files), .. } = stream else { return Ok(Vec::new()) };
    let pattern = glob::Pattern::new(files)
        .with_context(|| format!("the `files` of the stream `{name}` is not a glob pattern"))?;
    let found = (0..).zip(names).filter(|(_, name)| pattern.matches(name));
    let found = Vec::from_iter(found.map(|(place, _)| place));
    ensure!(
        !found.is_empty(),
        "the stream `{name}` sends `{files}`, and none of the {} photos that were read has such a name\n\
         hint: pass `--photos`, and a folder of up to {} MiB as `--data`",
        names.len(),
        MAX_IMAGE_BYTES >> 20
    );
    Ok(found)
}

/// Test images as tensors for `bundle`: those in `data`, or else the demo's if
/// they are of the model's size, or else synthetic ones.
pub fn tensors(bundle: &Bundle, data: Option<&Path>, seed: u64) -> Result<Vec<Bytes>> {
    let input = &bundle.manifest().input;
    let most = (MAX_IMAGE_BYTES / input.row_bytes()).clamp(1, MAX_IMAGES);
    let tensor = |row: Bytes| Bytes::from(input.tensor(&row).into_owned());
    let demo = || Some(demo_dir().ok()?.join("images")).filter(|_| input.size() == DEMO_IMAGE);
    let Some(dir) = data.map(Path::to_path_buf).or_else(demo) else {
        eprintln!(
            "sending synthetic images; for a meaningful `good`, pass real ones with `--data DIR`"
        );
        let mut rng = Pcg64Mcg::seed_from_u64(seed);
        let draw = |_| tensor(input.row_from_interleaved(&patchwork(input.size(), &mut rng)));
        return Ok((0..SYNTHETIC_IMAGES.min(most)).map(draw).collect());
    };
    let dataset = Dataset::open(dir, bundle)?;
    let chosen = dataset.shuffled(MAX_IMAGES).take(most);
    chosen.map(|index| dataset.input(index).map(tensor)).collect::<Result<_, _>>()
}

/// The photos in `dir` as they are, with their files' names.
fn photos(bundle: &Bundle, dir: &Path) -> Result<Vec<(String, Bytes)>> {
    let dataset = Dataset::open(dir, bundle)?;
    // The checker holds each one's pixels too.
    let (pixels, mut photos, mut bytes) = (bundle.manifest().input.size().values(), Vec::new(), 0);
    for index in dataset.shuffled(MAX_IMAGES) {
        let path = dataset.path(index).with_context(|| {
            format!(
                "`{}` holds IDX files\nhint: with `--photos`, pass a folder of JPEG or PNG files",
                dir.display()
            )
        })?;
        // A frontend would refuse a damaged one, which would look like a broken promise.
        if let Err(error) = dataset.input(index) {
            eprintln!("warning: {error}");
            continue;
        }
        let file = fs::read(path)?;
        bytes += file.len() + pixels;
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        photos.push((name.into_owned(), file.into()));
        if bytes > MAX_IMAGE_BYTES {
            break;
        }
    }
    ensure!(!photos.is_empty(), "none of the photos in `{}` can be read", dir.display());
    Ok(photos)
}

/// Patches of random colour. Pure noise would look the same to a model in every image.
fn patchwork(size: Size, rng: &mut impl Rng) -> Vec<u8> {
    let colours: [[[u8; 3]; 4]; 4] = rng.random();
    let mut pixels = Vec::with_capacity(size.values());
    for y in 0..size.height {
        for x in 0..size.width {
            pixels.extend(&colours[y * 4 / size.height][x * 4 / size.width][..size.channels]);
        }
    }
    pixels
}
