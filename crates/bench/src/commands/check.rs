//! `tailcut check`

use std::path::PathBuf;

use anyhow::Result;

use crate::assets::BundleArgs;
use crate::record::Record;
use crate::report::Report;

#[derive(clap::Args, Debug)]
pub struct Args {
    /// The `record.bin` that `tailcut bench --out` left. Several parts of one run are merged.
    #[arg(required = true)]
    records: Vec<PathBuf>,
    #[command(flatten)]
    bundles: BundleArgs,
    /// Prints the summary as one JSON object.
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> Result<()> {
    let records = args.records.iter().map(|path| Record::load(path)).collect::<Result<Vec<_>>>()?;
    let report = Report::new(&records, &args.bundles.open(&records[0].workload()?)?)?;
    report.print(args.json)?;
    report.conclude()
}
