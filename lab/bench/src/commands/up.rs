//! `tailcut up`

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tailcut_bundle::{Bundle, demo_dir};
use tailcut_core::frontend::Policy;
use tailcut_fleet::commands::deploy::stored_among;
use tailcut_fleet::store::Address;
use tailcut_fleet::timing::{self as advice, Timing};
use tailcut_fleet::{Model, Report};
use tailcut_objects::Local;
use tailcut_runtime::{bare, timing};
use tailcut_workload::Workload;

use super::check_unused;
use crate::assets::BundleArgs;
use crate::cluster::{Cluster, Setup};
use crate::interrupt;

const LOOK_FOR_REFUSALS_EVERY: Duration = Duration::from_secs(1);
/// Enough racks for a group of four and its parity query, and no injected delay.
const SMALL_FLEET: &str = "
    duration_s = 1
    deadline_ms = 60
    fleet = { servers = 4, spare = 0.25, frontends = 1, racks = 5 }
    service = { lanes = 4, median_ms = 0, sigma = 0 }
    traffic = { qps = [[0, 0]] }
";

#[derive(clap::Args, Debug)]
pub struct Args {
    /// The workload whose fleet, deadline and injected delay to use. Its traffic and faults are not
    /// played [default: five servers and a frontend, with no injected delay].
    workload: Option<PathBuf>,
    /// The folder for the fleet's store, for its logs, and for `fleet.json`, which appears once the fleet is ready.
    #[arg(long, value_name = "DIR", default_value = "runs/fleet")]
    state: PathBuf,
    /// The deadline of a request that sets no `timeout` [default: the workload's, or 60].
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=60_000))]
    deadline_ms: Option<u32>,
    /// How the frontends spend the spare servers.
    #[arg(long, default_value_t)]
    policy: Policy,
    /// A bundle, an ONNX file, `hf://OWNER/NAME` or a model's folder to serve [default: the demo's
    /// bundle]. Repeat it to add versions for rollouts.
    #[arg(long = "bundle", value_name = "PATH")]
    models: Vec<PathBuf>,
    #[command(flatten)]
    bare: bare::Args,
}

pub fn run(args: Args) -> Result<()> {
    ensure!(
        !args.models.is_empty() || args.bare == bare::Args::default(),
        "`--name`, `--resize` and the like are for an ONNX file\nhint: pass one as `--bundle`"
    );
    interrupt::catch()?;
    let mut workload =
        args.workload.as_ref().map_or_else(|| SMALL_FLEET.parse(), Workload::load)?;
    workload.rollouts.clear();
    workload.faults.clear();
    workload.traffic.streams.clear();
    if workload.needs_network() || workload.fleet.tls {
        eprintln!("note: this fleet is on loopback, without `[network]` or `fleet.tls`");
        (workload.network, workload.fleet.tls) = Default::default();
    }
    workload.deadline_ms = args.deadline_ms.map_or(workload.deadline_ms, Into::into);
    let scratch = tempfile::tempdir()?;
    let open = |path: &Local| {
        let stored = |manifest: &_| match args.state.join("store").is_dir() {
            true => Ok(stored_among(&stored_models(&args.state)?.0, manifest)),
            false => Ok((None, false)),
        };
        let (bundle, notes) =
            bare::open(path, &args.bare, &tempfile::tempdir_in(&scratch)?.keep(), stored)?;
        notes.iter().for_each(|note| eprintln!("note: {note}"));
        Ok(bundle.dir().to_owned())
    };
    let sources = args.models.iter().map(|it| Local::model(it)).collect::<Result<Vec<_>>>()?;
    let dirs = sources.iter().map(open).collect::<Result<_>>()?;
    let mut bundles = BundleArgs { dirs }.open(&workload)?;
    let _lock = lock(&args.state)?;
    if !args.state.join("store").is_dir() {
        check_unused(&args.state, &["logs"], "--state")?;
    }
    for name in ["fleet.json", "fleet.json.new"] {
        if !describes_a_fleet(&args.state.join(name)) {
            check_unused(&args.state, &[name], "--state")?;
        }
    }
    let mut model = bundles[0].manifest().model.clone();
    let (stored, was_used) = stored_models(&args.state)?;
    // The demo's bundle is for a new fleet. Later it would take the name of a user's own version,
    // or bring back one that was undeployed.
    if args.models.is_empty() && was_used {
        let versions = || stored.iter().flat_map(|model| model.versions.values());
        bundles.retain(|demo| versions().any(|version| version.digest == demo.digest_hex()));
        ensure!(
            !stored.is_empty(),
            "every model in `{}` has been undeployed\nhint: pass a `--bundle`, or a new `--state`",
            args.state.display()
        );
        if stored.iter().all(|it| it.name != model) {
            model.clone_from(&stored[0].name);
        }
    }
    // `/classify` stays with the model that came first, which may be the demo's.
    let is_first = stored.first().is_none_or(|first| first.name == model);
    let path = if is_first { String::new() } else { format!("/v2/models/{model}") };
    let request = match bundles.first().filter(|_| !args.models.is_empty()) {
        Some(bundle) => request_to_try(bundle, &args.models[0], workload.deadline_ms)?,
        None => "/classify".into(),
    };
    let fleet_file = args.state.join("fleet.json");
    // One left by a runner that was killed would tell a waiting script that we are ready.
    let _ = fs::remove_file(&fleet_file);

    let setup = Setup { policy: args.policy, ..Setup::new(&workload, &bundles, &args.state) };
    let mut cluster = match telling_of_refusals(&args.state, || Cluster::start(&setup, &[])) {
        Err(_) if interrupt::requested() => return Ok(()),
        started => started?,
    };
    let draft = fleet_file.with_extension("json.new");
    fs::write(&draft, format!("{:#}\n", cluster.describe(&setup, &model)))?;
    fs::rename(draft, &fleet_file)?;
    if let Some(before) = stored.iter().find(|it| it.name == model && !args.models.is_empty())
        && let given = &bundles[0].manifest().version
        && before.current != *given
    {
        eprintln!(
            "note: version {} of {model} still serves, as it did in this `--state` before\n\
             hint: run `tailcut rollout start {given} --model {model} --store {}`",
            before.current,
            cluster.store(),
        );
    }
    eprintln!(
        "{} servers are ready, and `{}` lists them. Ctrl-C stops the fleet. Try:\n  \
         curl --data-binary @{} http://{}{path}{request}\n  \
         tailcut status --store {}",
        setup.servers(),
        fleet_file.display(),
        photo_to_try().display(),
        cluster.frontends()[0],
        cluster.store(),
    );

    while !interrupt::requested() {
        cluster.crashes().iter().for_each(|crash| eprintln!("{crash}"));
        std::thread::sleep(interrupt::POLL_EVERY);
    }
    let _ = fs::remove_file(fleet_file);
    Ok(())
}

/// A server that refuses a version keeps the fleet from starting, until its user mends that.
fn telling_of_refusals<T>(state: &Path, start: impl FnOnce() -> T) -> T {
    let ((starting, started), folder) = (mpsc::channel::<()>(), state.join("store"));
    let watch = move || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().ok()?;
        let mut told = BTreeSet::new();
        while started.recv_timeout(LOOK_FOR_REFUSALS_EVERY) == Err(RecvTimeoutError::Timeout) {
            let store = Address::Folder(folder.clone()).open().ok()?;
            let reports = runtime.block_on(Report::list(&*store)).unwrap_or_default();
            for (digest, problem) in reports.into_iter().flat_map(|it| it.problems) {
                if problem.fatal && told.insert(digest) {
                    eprintln!(
                        "warning: the servers cannot load a version: {}\n\
                         hint: commands for this fleet need `--store {}`, and may run while it waits",
                        problem.reason,
                        folder.display()
                    );
                }
            }
        }
        Some(())
    };
    _ = std::thread::Builder::new().spawn(watch);
    let result = start();
    drop(starting);
    result
}

/// Whether it is what a runner that was killed would have left, so that it may be written over.
fn describes_a_fleet(path: &Path) -> bool {
    let Ok(text) = fs::read(path) else { return false };
    let fleet: serde_json::Value = serde_json::from_slice(&text).unwrap_or_default();
    text.is_empty() || fleet["store"].is_string() && fleet["servers"][0]["pid"].is_u64()
}

/// The end of the URL for a first photo, with a `timeout` if the deadline is too short for the model.
fn request_to_try(bundle: &Bundle, source: &Path, deadline_ms: f64) -> Result<String> {
    let manifest = bundle.manifest();
    let embeds =
        manifest.output.is_absent() && manifest.other_outputs.iter().any(|it| it.is_vector());
    let route = if embeds { "/embed" } else { "/classify" };

    let inference_ms = timing::of_model(bundle, &mut timing::load(bundle)?)?.as_secs_f64() * 1e3;
    let timing = Timing { inference_ms, deadline_ms };
    eprintln!("note: on one core here, the model {timing}");
    if timing.fits() {
        return Ok(route.into());
    }
    let source = advice::source::<bare::Args>(source);
    let remedy = timing.remedy_for(manifest, &source, "--deadline-ms");
    eprintln!("hint: {}", advice::beside_sharing(&remedy));
    Ok(format!("{route}\\?timeout={}", (timing.enough_ms() * 1e3).clamp(1e6, 6e7)))
}

fn photo_to_try() -> PathBuf {
    let photo = demo_dir().map_or_else(|_| "YOUR-PHOTO.jpg".into(), |demo| demo.join("photo.jpg"));
    let here = std::env::current_dir().unwrap_or_default();
    photo.strip_prefix(here).unwrap_or(&photo).to_owned()
}

/// The models of an earlier fleet in `dir`, oldest first, and whether it ever had one.
fn stored_models(dir: &Path) -> Result<(Vec<Model>, bool)> {
    let store = Address::Folder(dir.join("store")).open().map_err(|error| {
        let problem = error.to_string();
        match problem.split_once("\nhint: pass the `--store`") {
            Some((problem, _)) => {
                anyhow::anyhow!("{problem}\nhint: pass a new folder to `--state`")
            }
            None => error,
        }
    })?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let mut models = runtime.block_on(Model::list(&*store))?;
    models.sort_by_key(|model| model.rank);
    let was_used = !models.is_empty() || dir.join("store/bundles").is_dir();
    Ok((models, was_used))
}

/// Keeps a second fleet out of the folder for as long as the result lives.
fn lock(dir: &Path) -> Result<File> {
    let folder = fs::create_dir_all(dir).and_then(|()| File::open(dir));
    let folder = folder.with_context(|| format!("cannot use `{}` for `--state`", dir.display()))?;
    ensure!(
        folder.try_lock().is_ok(),
        "another `tailcut up` is using `{}`\nhint: stop it, or pass another `--state`",
        dir.display()
    );
    Ok(folder)
}
