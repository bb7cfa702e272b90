//! `tailcut record-answers`, but for running the model.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use tailcut_bundle::Bundle;
use tailcut_bundle::answers::KnownAnswers;

use super::common::block_on;
use super::deploy;
use super::durable::{catch_up, refusal};
use crate::bundles::{self, BundleStore};
use crate::records::{Contents, Model, Reconciler, Report, Transaction, Version};
use crate::store::{Store, StoreArgs};
use crate::withdrawal::{self, Ended};

#[derive(Debug, clap::Args)]
#[group(skip)]
pub struct Args {
    /// If the model has a step, its scores may change, and it pauses on the servers where they do
    /// [default: each version that has no known answers, or outdated ones of an earlier release]
    #[arg(value_name = "MODEL[/VERSION]")]
    target: Option<String>,
    #[command(flatten)]
    store: StoreArgs,
}

/// `record` gives a bundle known answers that servers of those platforms can reproduce. It is told
/// the version's [`compute_as`](Version::compute_as).
pub fn run(
    args: Args,
    record: impl Fn(&Bundle, Option<&str>, &[String]) -> Result<Bundle>,
) -> Result<()> {
    let address = args.store.address();
    let read = async {
        let store = address.open_existing()?;
        let location = args.store.bundle_store()?;
        catch_up(&Reconciler::new(&*store, location.as_deref())).await.map_err(refusal)?;
        Ok((Model::list(&*store).await?, Report::list(&*store).await?))
    };
    let (models, nodes) = block_on(read)?;
    let open = models.iter().filter(|it| !it.closing);
    let versions = open.flat_map(|model| model.versions.keys().map(move |it| (&model.name, it)));
    let target = args.target.as_ref();
    let is_named = |(model, version): &(&String, &String)| {
        target.is_none_or(|it| it == *model || *it == format!("{model}/{version}"))
    };
    let versions = Vec::from_iter(versions.filter(is_named));
    if let Some(target) = target {
        ensure!(
            !versions.is_empty(),
            "`{target}` is not deployed\nhint: `tailcut status` lists the versions"
        );
    }
    let mut failed = Vec::new();
    for (model, version) in versions {
        let renewed = renew(&args.store, model, version, |stored, compute_as| {
            let are_current = |it: &KnownAnswers| it.are_binding && !it.method().may_alter(stored);
            if target.is_none() && stored.answers().is_some_and(are_current) {
                return Ok(None);
            }
            record(stored, compute_as, &Report::platforms_of(model, &nodes)).map(Some)
        });
        match renewed {
            Ok(outcome) => println!("{model}/{version} {outcome}"),
            Err(error) => {
                eprintln!("warning: {model}/{version}: {error:#}");
                failed.push(format!("{model}/{version}"));
            }
        }
    }
    ensure!(failed.is_empty(), "no known answers were recorded for {}", failed.join(", "));
    Ok(())
}

/// Gives a version the known answers that `record` makes for its bundle, if any, and says what it did.
/// It begins again if another command changes that version meanwhile.
fn renew(
    args: &StoreArgs,
    model: &str,
    version: &str,
    record: impl Fn(&Bundle, Option<&str>) -> Result<Option<Bundle>>,
) -> Result<&'static str> {
    let address = &args.address();
    loop {
        let read = async { Transaction::of(&*address.open()?, model).await?.model() };
        let deployed = block_on(read)?.filter(|it| !it.closing);
        let Some(old) = deployed.and_then(|mut it| it.versions.remove(version)) else {
            return Ok("was undeployed meanwhile");
        };
        let (place, folder) =
            (bundles::location(old.stored_in.as_deref(), address)?, tempfile::tempdir()?);
        let stored = block_on(fetch(&place, &old, folder.path()))?;
        let Some(bundle) = record(&stored, old.compute_as.as_deref())? else {
            return Ok("keeps its known answers");
        };
        let store_answers = async {
            let answers = BundleStore::open(&place)?.put_answers(&bundle).await?;
            let compute_as = bundle.answers().and_then(|it| it.compute_as.clone());
            let (waives_answers, answers_were_missed) = (false, false);
            let new =
                Version { answers, compute_as, waives_answers, answers_were_missed, ..old.clone() };
            let store = &*address.open()?;
            let Some(stored) = replace_entry(store, model, version, &old, new).await? else {
                return Ok(false);
            };
            if let Err(error) = end_old_scores(store, args, stored, version).await {
                eprintln!("warning: a server that is cut off may keep the old scores: {error:#}");
            }
            anyhow::Ok(true)
        };
        if block_on(store_answers)? {
            return Ok("has new known answers");
        }
    }
}

/// A server that hears of new answers drops any copy with other scores. For one that does not, frontends
/// are told to leave out every copy that may have them, which would pause sound servers too if it came first.
async fn end_old_scores(
    store: &dyn Store,
    args: &StoreArgs,
    model: Model,
    version: &str,
) -> Result<()> {
    let (name, ended) = (&model.name, Ended::Share(version));
    if !model.is_live(version) || withdrawal::is_heard_by_servers(store, name, ended).await? {
        return Ok(());
    }
    let recorded = &model.versions[version].answers;
    loop {
        let transaction = Transaction::of(store, name).await?;
        let Some(mut now) = transaction.model()?.filter(|it| !it.closing) else { return Ok(()) };
        let entry = now.versions.get_mut(version).filter(|it| it.answers == *recorded);
        let Some(entry) = entry else { return Ok(()) };
        entry.answers_were_missed = true;
        if transaction.write_model(now).await?.is_some() {
            break;
        }
    }
    if let Some(names) =
        withdrawal::confirm(store, &args.dialer()?, name, ended, false).await?.names()
    {
        eprintln!(
            "warning: {names} may go on answering with the old scores: they have not confirmed the \
             new ones, and may be cut off, frozen or down\n\
             hint: stop them, or let them reach the store; `tailcut status` lists them"
        );
    }
    Ok(())
}

/// Returns the model as it was stored, if the version's entry was still the `old` one.
async fn replace_entry(
    store: &dyn Store,
    model: &str,
    version: &str,
    old: &Version,
    new: Version,
) -> Result<Option<Model>> {
    loop {
        let transaction = Transaction::of(store, model).await?;
        let is_as_read = |it: &Model| !it.closing && it.versions.get(version) == Some(old);
        let Some(mut model) = transaction.model()?.filter(is_as_read) else { return Ok(None) };
        model.versions.insert(version.into(), new.clone());
        if let Some(stored) = transaction.write_model(model).await? {
            return Ok(Some(stored));
        }
    }
}

/// What a `deploy` finds of its bundle's version.
pub struct Found {
    /// The bundle with any known answers that it has in the store, unless it is new or they are lost.
    pub stored: Option<Bundle>,
    /// Whether it keeps those, since to deploy it again must not change its scores. It does unless
    /// no server has loaded the version, and one says that a faulty machine may have recorded them.
    pub is_kept: bool,
    /// See [`Version::compute_as`].
    pub compute_as: Option<String>,
    /// By any server.
    pub is_loaded: bool,
    /// The hash of the known answers that its entry names. New ones may replace only those.
    pub seen: Option<String>,
    /// The platforms of its servers.
    pub servers: Vec<String>,
}

/// The bundle store may have been moved whole to the one that the `args` name.
pub fn find(args: &deploy::Args, bundle: &Bundle) -> Result<Found> {
    let (address, named) = (&args.address(), args.bundle_store()?);
    block_on(async {
        let (store, manifest) = (address.open()?, bundle.manifest());
        let models = Vec::from_iter(Contents::read(&*store).await?.models.into_values());
        let nodes = Report::list(&*store).await?;
        let model = models.iter().find(|it| it.name == manifest.model);
        let version = model.and_then(|it| it.versions.get(&manifest.version));
        let same = version.filter(|it| it.digest == bundle.digest_hex());
        let mut stored = same.filter(|it| it.answers.is_none()).map(|_| bundle.clone());
        if let Some(Version { stored_in, answers: Some(answers), .. }) = same {
            let place = bundles::location(stored_in.as_deref(), address)?;
            let mut fetched = fetch_answers(&place, bundle, answers).await;
            if let Some(named) = named.as_deref().filter(|it| fetched.is_err() && *it != place) {
                fetched = fetch_answers(named, bundle, answers).await.or(fetched);
            }
            match fetched {
                Ok(answers) => stored = Some(bundle.clone().with_answers(answers)),
                Err(error)
                    if args.refill || is_loss(&error, stored_in.as_deref(), &models).await =>
                {
                    eprintln!(
                        "warning: its known answers are lost, and new ones may change its scores: {error:#}"
                    )
                }
                Err(error) => bail!(
                    "cannot read this version's known answers, and new ones may change its scores: \
                     {error:#}\n\
                     hint: mount `{place}` here, or for S3 check the AWS_* variables; if it has lost its \
                     bundles, pass `--refill`"
                ),
            }
        }
        let (digest, servers) = (bundle.digest_hex(), || nodes.iter().filter(|it| it.is_server()));
        let is_refused = servers().any(|it| {
            it.problems
                .get(digest)
                .is_some_and(|it| it.reason.contains(KnownAnswers::ONE_IS_FAULTY))
        });
        let is_loaded = servers().any(|it| it.loaded.contains(digest));
        let is_kept = stored.is_some() && (!is_refused || is_loaded);
        Ok(Found {
            stored,
            is_kept,
            compute_as: same.and_then(|it| it.compute_as.clone()),
            is_loaded,
            seen: version.and_then(|it| it.answers.clone()),
            servers: Report::platforms_of(&manifest.model, &nodes),
        })
    })
}

/// Whether the place where a read failed really lacks the file. It must show some bundle that is
/// `stored_in` it, unless it lies within the store.
async fn is_loss(error: &anyhow::Error, stored_in: Option<&str>, models: &[Model]) -> bool {
    let Some(place) = stored_in else { return bundles::is_lacking(error) };
    let versions = models.iter().flat_map(|it| it.versions.values());
    let digests =
        versions.filter(|it| it.stored_in.as_deref() == stored_in).map(|it| it.digest.clone());
    bundles::is_lacking(error)
        && bundles::are_stored(place, digests.collect()).await.is_ok_and(|it| it.contains(&true))
}

async fn fetch_answers(place: &str, bundle: &Bundle, sha256: &str) -> Result<KnownAnswers> {
    let folder = tempfile::tempdir()?;
    BundleStore::open(place)?.fetch_answers(bundle.digest_hex(), sha256, folder.path()).await?;
    let file = fs::read_dir(&folder)?.next().context("nothing was fetched")??;
    KnownAnswers::from_bytes(bundle, &fs::read(file.path())?)
}

/// It has no known answers if they are lost or damaged.
async fn fetch(place: &str, version: &Version, folder: &Path) -> Result<Bundle> {
    let (Version { digest, answers, .. }, bundles) = (version, BundleStore::open(place)?);
    let bundle = bundles.fetch(digest, folder).await?;
    let Some(answers) = answers else { return Ok(bundle) };
    match bundles.fetch_answers(digest, answers, folder).await {
        Ok(()) => bundles::with_cached_answers(bundle, answers).await,
        Err(error) if bundles::is_lacking(&error) => Ok(bundle),
        Err(error) => Err(error),
    }
}
