//! `tailcut deploy`. Its first half runs the model, and is here so that the fleet's crate needs no runtime.

use tailcut_fleet::commands::deploy;
use tailcut_runtime::{bare, recorder};

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    #[command(flatten)]
    deploy: deploy::Args,
    #[command(flatten)]
    answers: recorder::Args,
    #[command(flatten)]
    bare: bare::Args,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let scratch = tempfile::tempdir()?;
    let mut is_left_alone = false;
    let opened = bare::open(&args.deploy.bundle, &args.bare, scratch.path(), |manifest| {
        is_left_alone = args.deploy.leaves_alone(&manifest.model)?;
        args.deploy.stored(manifest)
    });
    if is_left_alone {
        return Ok(());
    }
    let (bundle, mut notes) = opened?;
    let (bundle, took) = args.answers.record(bundle, &mut notes)?;
    notes.iter().for_each(|note| eprintln!("note: {note}"));
    deploy::run(args.deploy, bundle, took)
}
