//! `tailcut eval`: how good a bundle's reconstructions are, measured with the very encoder, decoder
//! and runtime that serve.

mod summary;
mod worker;

use std::collections::BTreeMap;
use std::fmt::Display;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::thread;
use std::time::Duration;

use anyhow::{Context, ensure};
use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_pcg::Pcg64;
use serde::Serialize;
use tailcut_bundle::Bundle;
use tailcut_core::{Code, SizeId};
use tailcut_photo::Dataset;

use crate::timing;
use summary::Accuracy;
pub use summary::{SizeSummary, Summary};

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The bundle's folder. It and `--data` may be `s3://BUCKET/PREFIX`.
    pub bundle: PathBuf,
    /// Images that training did not see: a folder of photos (class subfolders are optional), or of
    /// IDX files, of which the test set is read.
    #[arg(long, value_name = "DIR")]
    pub data: PathBuf,
    /// Print one JSON object instead of a table.
    // Gives output that a program can parse. Off, as people read the usual form more easily: use it
    // in scripts. Nothing was measured, and it has no journal entry.
    #[arg(long)]
    json: bool,
    /// Decides which images share a group.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Each thread loads its own copy of the models. [default: one for each core, at most 16]
    #[arg(long)]
    threads: Option<NonZeroUsize>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let bundle = Bundle::open(&args.bundle)?;
    let (why_exact_only, output) = (bundle.why_exact_only(0.0), &bundle.manifest().output);
    let nothing = |why| {
        format!("there are no reconstructions to measure in `{}`: {why}", args.bundle.display())
    };
    if let Some(why) = &why_exact_only {
        let is_classifier = !output.is_absent() && !output.form.is_tags();
        ensure!(is_classifier && bundle.manifest().code.is_absent(), nothing(why));
    }
    let data = Dataset::open(&args.data, &bundle)?;
    let cores = || thread::available_parallelism().map_or(1, |cores| cores.get().min(16));
    let threads = args.threads.map_or_else(cores, Into::into);
    if let Some(why) = &why_exact_only {
        let accuracy = accuracy(&bundle, &data, threads)?.with_context(|| {
            format!(
                "{}, and the data has no labels for the model's classes\n\
                 hint: to measure its accuracy, put each photo in a folder named after its class",
                nothing(why)
            )
        })?;
        return print(&accuracy, args.json);
    }
    print(&evaluate(&bundle, &data, args.seed, threads)?, args.json)
}

fn print(summary: &(impl Display + Serialize), as_json: bool) -> anyhow::Result<()> {
    if as_json {
        println!("{}", serde_json::to_string(summary)?);
    } else {
        print!("{summary}");
    }
    Ok(())
}

/// Holds only one group's images for each thread. Apart from times, the result does not depend
/// on the number of threads.
pub fn evaluate(
    bundle: &Bundle,
    data: &Dataset,
    seed: u64,
    threads: usize,
) -> anyhow::Result<Summary> {
    let k = bundle.group_size();
    let full = bundle.best_size(k).context("it has no parity model")?;
    let sizes: Vec<_> = (0..=u8::MAX).map(SizeId).take(bundle.sizes().len()).collect();
    let measure = |groups, sizes: &[SizeId]| measure(bundle, data, groups, sizes, threads);

    let mut order: Vec<usize> = (0..data.len()).collect();
    order.shuffle(&mut Pcg64::seed_from_u64(seed));
    let random = measure(order.chunks(k).collect(), &sizes)?;
    ensure!(
        random.iter().flat_map(|sample| &sample.losses).any(|loss| loss.size == full),
        "the data fills no group of {k}: it has {} readable images\nhint: use a few hundred or more",
        random.len()
    );

    // An album is mostly one kind of photo, and a parity model can do much worse on such groups.
    let mut classes = BTreeMap::<usize, Vec<usize>>::new();
    for sample in &random {
        let class = data.label(sample.image).unwrap_or(sample.label);
        classes.entry(class).or_default().push(sample.image);
    }
    let albums = classes.values().flat_map(|images| images.chunks_exact(k)).collect();
    let one_class = measure(albums, &[full])?;

    let enough = Duration::from_secs(sizes.len() as u64);
    let times = timing::in_turns(&mut [(bundle, timing::load(bundle)?)], enough)?;
    Ok(Summary::new(bundle, data, &random, &one_class, &times[0].sizes))
}

/// For a classifier with no parity model. It is `None` if the data has no labels.
fn accuracy(bundle: &Bundle, data: &Dataset, threads: usize) -> anyhow::Result<Option<Accuracy>> {
    if data.label(0).is_none() {
        return Ok(None);
    }
    let all = Vec::from_iter(0..data.len());
    Ok(Accuracy::new(bundle, data, &measure(bundle, data, all.chunks(1).collect(), &[], threads)?))
}

fn measure(
    bundle: &Bundle,
    data: &Dataset,
    groups: Vec<&[usize]>,
    sizes: &[SizeId],
    threads: usize,
) -> anyhow::Result<Vec<worker::Sample>> {
    thread::scope(|scope| {
        let shares = groups.chunks(groups.len().div_ceil(threads).max(1));
        let start = |groups| scope.spawn(move || worker::measure(bundle, data, groups, sizes));
        let running = Vec::from_iter(shares.map(start)).into_iter();
        running.map(|it| it.join().expect("a worker panicked")).collect::<Result<Vec<_>, _>>()
    })
    .map(|shares| Vec::from_iter(shares.into_iter().flatten()))
}
