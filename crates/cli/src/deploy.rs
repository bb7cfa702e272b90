//! `tailcut deploy` and `tailcut record-answers`. They run the model here, so that the fleet's crate
//! needs no runtime.

use tailcut_fleet::commands::{answers, deploy};
use tailcut_fleet::timing;
use tailcut_objects::Local;
use tailcut_runtime::{bare, recorder};

/// Each follows another command that has changed the known answers meanwhile.
const MOST_RETRIES: u32 = 3;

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

#[derive(clap::Args)]
#[group(skip)]
pub struct AnswersArgs {
    #[command(flatten)]
    versions: answers::Args,
    #[command(flatten)]
    recorder: recorder::Recorder,
}

pub fn record_answers(args: AnswersArgs) -> anyhow::Result<()> {
    answers::run(args.versions, |bundle, compute_as, servers| {
        let mut notes = Vec::new();
        let (bundle, _) = args.recorder.record(bundle, compute_as, servers, &mut notes)?;
        notes.iter().for_each(|note| eprintln!("note: {note}"));
        Ok(bundle)
    })
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let scratch = tempfile::tempdir()?;
    let source = Local::model(&args.deploy.bundle)?;
    let mut is_left_alone = false;
    let opened = bare::open(&source, &args.bare, scratch.path(), |manifest| {
        is_left_alone = args.deploy.leaves_alone(&manifest.model)?;
        args.deploy.stored(manifest)
    });
    if is_left_alone {
        return Ok(());
    }
    let (bundle, mut notes) = opened?;
    let described = timing::source::<bare::Args>(&args.deploy.bundle);
    let mut retries = 0..MOST_RETRIES;
    loop {
        let (mut found, bundle) = (answers::find(&args.deploy, &bundle)?, bundle.clone());
        // With no answers to keep, that flag marks the version as needing none.
        found.is_kept &= !args.answers.no_known_answers || found.seen.is_some();
        let (bundle, took) = match &found.stored {
            Some(stored) if found.is_kept => {
                args.answers.check_kept(stored)?;
                if stored.answers().is_none() {
                    let note =
                        "it still has no known answers; `tailcut record-answers` gives it some";
                    notes.push(note.into());
                }
                // Once a server has it, `status` gives its time.
                (bundle, (!found.is_loaded).then(|| args.answers.time(stored)).flatten())
            }
            stored => {
                let kept = (stored.as_ref(), found.compute_as.as_deref());
                args.answers.record(bundle, kept, &found.servers, &mut notes)?
            }
        };
        notes.drain(..).for_each(|note| eprintln!("note: {note}"));
        match deploy::run(&args.deploy, (bundle, &found), took, &described) {
            Err(error) if error.is::<deploy::Overtaken>() && retries.next().is_some() => {}
            ended => return ended,
        }
    }
}
