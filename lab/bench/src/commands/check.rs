//! `tailcut check`

use std::path::PathBuf;

use anyhow::{Result, ensure};

use crate::assets::{BundleArgs, Images};
use crate::check::Outcome;
use crate::record::{Record, digest_of};
use crate::report::Report;
use crate::split;

#[derive(clap::Args, Debug)]
pub struct Args {
    /// The `record.bin` that `tailcut bench --out` left. Several parts of one run are merged.
    #[arg(required = true)]
    records: Vec<PathBuf>,
    #[command(flatten)]
    bundles: BundleArgs,
    /// For a split run, the `--data` that its hosts were given.
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
    /// Checks a split run even though some hosts left no record. Their queries go uncounted.
    // Saves a run that lost a host. Off, as the missing queries may be the worst. Use it if you
    // report the loss with the figures. Nothing was measured (journal 045).
    #[arg(long)]
    partial: bool,
    /// Writes a row of CSV for each query: when it was due, how long it took and how it ended.
    #[arg(long, value_name = "FILE")]
    queries: Option<PathBuf>,
    /// Prints the summary as one JSON object.
    // Gives output that a program can parse. Off, as people read the usual form more easily: use it
    // in scripts. Nothing was measured, and it has no journal entry.
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> Result<()> {
    let mut records =
        args.records.iter().map(|path| Record::load(path)).collect::<Result<Vec<_>>>()?;
    let workload = records[0].workload()?;
    let bundles = args.bundles.open(&workload)?;
    let parts: Vec<_> = records.iter().flat_map(|record| record.parts.clone()).collect();
    if !parts.is_empty() {
        let unplayed = split::unplayed(&parts, &workload, records[0].client)?.join(", ");
        ensure!(
            unplayed.is_empty() || args.partial,
            "no record holds {unplayed}\n\
             hint: pass every host's record, or `--partial` if some are lost"
        );
        if !unplayed.is_empty() {
            eprintln!("warning: no record holds {unplayed}");
        }
        let are_photos = records[0].images.are_photos;
        let images = Images::load(&bundles[0], args.data.as_deref(), are_photos, &workload)?;
        ensure!(
            digest_of(&images) == records[0].images_digest,
            "the run sent other images than these\nhint: pass the `--data` and `--bundle` that it had"
        );
        records[0].images.each = images.each;
    }
    let report = Report::new(&records, &bundles)?;
    if let Some(path) = &args.queries {
        Outcome::write_csv(&report.verdict.outcomes, path)?;
    }
    report.print(args.json)?;
    report.conclude()
}
