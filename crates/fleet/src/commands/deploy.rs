use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use tailcut_bundle::{Bundle, Manifest, PARITY_FILE};
use tailcut_core::frontend::Config;

use super::answers::Found;
use super::common::{block_on, wait_for_nodes};
use super::durable::{catch_up, follow_bundles, refusal};
use super::interface::{self, Interfaces};
use super::refill;
use crate::bundles::BundleStore;
use crate::files::create_dir_durably;
use crate::hints::complete;
use crate::records::precedents::SecondCopy;
use crate::records::{
    Defaults, LedgerError, Model, Reconciler, Report, Settings, Transaction, Version, precedents,
};
use crate::status::warnings;
use crate::store::{Address, Store, StoreArgs, full_location};
use crate::timing::Timing;
use crate::{bundles, timing};

/// How long `deploy` waits for the nodes to load a version that serves at once.
const FIRST_LOAD: Duration = Duration::from_secs(8);
const MAY_BREAK_CLIENTS: &str = "if any client minds that, deploy it under another model name";

#[derive(Debug, clap::Args)]
pub struct Args {
    /// A folder written by `tailcut train`, whose manifest names the model and the version. Or an
    /// ONNX file, `hf://OWNER/NAME` or a model's folder, which is served with no parity. A file or a
    /// folder may be `s3://BUCKET/KEY`
    #[arg(value_name = "BUNDLE|MODEL.onnx")]
    pub bundle: PathBuf,
    #[command(flatten)]
    store: StoreArgs,
    /// The bundle store has really lost bundles, so write to it though it lacks them. Without this,
    /// such a place is taken for another of the same name, as an empty mount point is
    // Lets a lost bundle store be filled again. Off, as `deploy` would otherwise confirm a copy
    // that no node can see. Use it once you know that this is the nodes' own store. Nothing was
    // measured (journal 520).
    #[arg(long)]
    pub(super) refill: bool,
    /// Do nothing if the store has had this model before, even if it was undeployed since
    // Makes a deploy safe to repeat unasked. Off, as a person who repeats one means it. Use it where a
    // tool deploys at every start, as the Compose file does. Nothing was measured (journal 2078).
    #[arg(long)]
    if_new: bool,
}

impl Args {
    pub fn address(&self) -> Address {
        self.store.address()
    }

    pub fn bundle_store(&self) -> Result<Option<String>> {
        self.store.bundle_store()
    }

    async fn open(&self) -> Result<Arc<dyn Store>> {
        let store = self.store.address().open()?;
        catch_up_if_possible(&*store, self.store.bundle_store()?.as_deref()).await?;
        Ok(store)
    }

    /// See [`stored_among`].
    pub fn stored(&self, manifest: &Manifest) -> Result<(Option<String>, bool)> {
        let models = block_on(async { Model::list(&*self.open().await?).await })?;
        Ok(stored_among(&models, manifest))
    }

    /// Whether `--if-new` leaves nothing to do for this model. It says so too.
    pub fn leaves_alone(&self, name: &str) -> Result<bool> {
        let is_new = async { Ok(Transaction::of(&*self.open().await?, name).await?.may_be_lost()) };
        let is_left = self.if_new && !block_on(is_new)?;
        if is_left {
            self.leave_alone(name);
        }
        Ok(is_left)
    }

    /// The same command may run again after a wipe of etcd, so its bundle store gets a signpost.
    fn leave_alone(&self, model: &str) {
        println!("{model} was deployed before, and is left as it is");
        let pointed = block_on(async {
            let store = self.store.address().open()?;
            match self.bundle_store()?.filter(|_| store.fleet_name().is_some()) {
                Some(location) => Reconciler::new(&*store, None).leave_signpost(&location).await,
                None => Ok(()),
            }
        });
        if let Err(error) = pointed {
            eprintln!("warning: after a wipe of etcd, this could begin a new fleet: {error:#}");
        }
    }
}

impl Version {
    /// The folder or the address of its bundle's files.
    pub fn place(&self, store: &Address) -> Option<String> {
        let location = bundles::location(self.stored_in.as_deref(), store).ok()?;
        Some(format!("{}/{}", location.trim_end_matches('/'), self.digest))
    }
}

/// The digest of this manifest's version, and whether its model is a classifier that gives logits.
pub fn stored_among(models: &[Model], manifest: &Manifest) -> (Option<String>, bool) {
    let model = models.iter().find(|model| model.name == manifest.model);
    let version = model.and_then(|it| it.versions.get(&manifest.version));
    (version.map(|it| it.digest.clone()), model.is_some_and(|it| it.is_classifier(manifest)))
}

/// Stores the `bundle` that was made of what the arguments name. One inference `took` that long here.
/// See [`Timing::remedy`] for `source`. It fails with [`Overtaken`] if its version's known answers are
/// no longer those that were `found`.
pub fn run(
    args: &Args,
    (bundle, found): (Bundle, &Found),
    took: Option<Duration>,
    source: &[String],
) -> Result<()> {
    let (address, bundle_store) = (&args.store.address(), args.store.bundle_store.as_deref());
    let deployed = block_on(async {
        let (store, refill, if_new) = (&*address.open()?, args.refill, args.if_new);
        Deployment {
            store,
            address,
            bundle: &bundle,
            found: Some(found),
            bundle_store,
            refill,
            if_new,
        }
        .run()
        .await
    })?;
    let Some(model) = deployed else {
        args.leave_alone(&bundle.manifest().model);
        return Ok(());
    };
    let (name, version) = (&model.name, &bundle.manifest().version);
    println!("deployed version {version} of {name} ({:.12})", bundle.digest().to_string());
    let nodes = block_on(async { Report::list(&*args.store.address().open()?).await });
    if nodes.is_ok_and(|it| it.is_empty()) {
        eprintln!("note: no node uses this store yet; that of `tailcut up` is `STATE/store`");
    }
    if let Some(why) = &model.versions[version].exact_only {
        let level =
            if bundle.manifest().files.contains_key(PARITY_FILE) { "warning" } else { "note" };
        eprintln!("{level}: it serves exact answers only, and spends nothing on parity: {why}");
    }
    if let Some(took) = took
        && let Err(error) = block_on(compare_with_deadline(args, &bundle, took, source))
    {
        eprintln!("warning: cannot read its deadline: {error:#}");
    }
    if model.current != *version {
        say_how_to_serve(&model, version);
    } else if let Err(error) = block_on(warn_of_trouble(&args.store.address(), &model)) {
        eprintln!("warning: cannot tell whether the nodes have loaded it: {error:#}");
    }
    Ok(())
}

fn say_how_to_serve(model: &Model, version: &str) {
    let start = format!("tailcut rollout start {version} --model {}", model.name);
    let say = |advice: String| println!("{}", complete(&advice));
    if let Err(change) = Interfaces::default().check(model, version, MAY_BREAK_CLIENTS) {
        eprintln!("warning: {change}");
        return say(format!("to serve it all the same, run `{start} --new-tensors`"));
    }
    say(format!("to serve it, run `{start}`"));
    say(format!("to compare its answers first, run `{start} --mirror`"));
}

async fn compare_with_deadline(
    args: &Args,
    bundle: &Bundle,
    took: Duration,
    source: &[String],
) -> Result<()> {
    let manifest = bundle.manifest();
    let store = &*args.store.address().open()?;
    let deadline_ms = match Settings::of(store, &manifest.model).await?.defaults.deadline_ms() {
        None => {
            let nodes = Report::list(store).await?;
            nodes.iter().filter_map(|it| it.member.deadline_us).min().map(|it| it as f64 / 1e3)
        }
        own => own,
    };
    let timing = Timing {
        inference_ms: took.as_secs_f64() * 1e3,
        deadline_ms: deadline_ms.unwrap_or(Defaults::DEADLINE_MS),
    };
    eprintln!("note: on one core here, the model {timing}");
    if !timing.fits() {
        let flag = timing::configure_deadline(&manifest.model);
        let remedy = complete(&timing.remedy_for(manifest, source, &flag));
        eprintln!("hint: {}", timing::beside_sharing(&remedy));
        if deadline_ms.is_none() {
            eprintln!("note: ignore that if your frontends have a longer `--deadline-ms`");
        }
    }
    Ok(())
}

/// That we can read a bundle back does not show that the nodes can. A later version is tried by its
/// rollout, but a first one has only this.
async fn warn_of_trouble(store: &Address, model: &Model) -> Result<()> {
    let digest = &model.versions[&model.current].digest;
    let has_tried = |node: &Report| {
        node.loaded.contains(digest)
            || node.elsewhere.contains(&model.name)
            || node.problems.contains_key(digest) && node.has_seen(&model.name, model.epoch)
    };
    let nodes = wait_for_nodes(&*store.open()?, FIRST_LOAD, has_tried).await?;
    for warning in warnings::failed_loads(model, &nodes).chain(warnings::unplaced(model, &nodes)) {
        eprintln!("warning: {warning}");
    }
    let loading = nodes.iter().filter(|node| !has_tried(node)).count();
    if loading > 0 {
        let advice = complete("see `tailcut status`");
        eprintln!("note: {loading} of the nodes are still loading it; {advice}");
    }
    Ok(())
}

/// Stores the bundle and then records it, so a version that has a name can always be fetched.
pub async fn deploy(store: &Address, bundle: &Bundle, bundle_store: Option<&str>) -> Result<Model> {
    deploy_to(&*store.open()?, store, bundle, bundle_store, false).await
}

/// [Deploys](deploy) to a store that is open. Only a `refill` goes to a place that lacks what it was given.
pub async fn deploy_to(
    store: &dyn Store,
    address: &Address,
    bundle: &Bundle,
    bundle_store: Option<&str>,
    refill: bool,
) -> Result<Model> {
    let deployment =
        Deployment { store, address, bundle, found: None, bundle_store, refill, if_new: false };
    deployment.run().await?.context("nothing was deployed")
}

#[derive(Debug, thiserror::Error)]
#[error("this version has got other known answers meanwhile")]
pub struct Overtaken;

struct Deployment<'a> {
    store: &'a dyn Store,
    address: &'a Address,
    bundle: &'a Bundle,
    /// What its known answers were recorded in view of.
    found: Option<&'a Found>,
    bundle_store: Option<&'a str>,
    refill: bool,
    if_new: bool,
}

impl Deployment<'_> {
    /// `None` if `if_new` leaves the model alone.
    async fn run(&self) -> Result<Option<Model>> {
        let Self { store, bundle, refill, .. } = *self;
        let Manifest { model: name, version: version_name, .. } = bundle.manifest();
        let named = self.bundle_store.map(full_location).transpose()?;
        catch_up_if_possible(store, named.as_deref()).await?;
        // The version's entry as it was before the upload, and the one that is to replace it.
        let mut uploaded = None::<(Option<Version>, Version)>;
        loop {
            // These come first, or a model that has only just been deployed could look lost.
            let fleet = Report::list(store).await?;
            let mut transaction = Transaction::of(store, name).await?;
            if self.if_new && !transaction.may_be_lost() {
                return Ok(None);
            }
            check_unused(&transaction, bundle)?;
            refill::check_deploy(&transaction, &fleet, bundle)?;
            transaction.keep_order_of(&fleet);
            let stored = transaction.model()?;
            let entry = stored.as_ref().and_then(|it| it.versions.get(version_name));
            let own = uploaded.as_ref().and_then(|it| it.1.answers.as_ref());
            let theirs = entry.and_then(|it| it.answers.as_ref()).filter(|it| Some(*it) != own);
            let has_none = entry.is_some_and(|it| it.answers.is_none());
            let is_unseen = |found: &Found| {
                has_none && found.stored.is_none()
                    || theirs.is_some_and(|it| Some(it) != found.seen.as_ref())
            };
            ensure!(bundle.answers().is_none() || !self.found.is_some_and(is_unseen), Overtaken);
            // Another command may have moved the version or renewed its answers during the upload.
            let still_fits = |(as_read, _): &&(Option<Version>, Version)| {
                entry.is_none() || as_read.as_ref() == entry
            };
            let Some((_, version)) = uploaded.as_ref().filter(still_fits) else {
                let version = self.upload(named.clone(), entry).await?;
                uploaded = Some((entry.cloned(), version));
                continue;
            };
            let first = || Model::new(name, version_name, version.clone());
            let mut model = stored.clone().unwrap_or_else(first);
            if model.versions.insert(version_name.clone(), version.clone()).is_none() {
                model.untried.insert(version_name.clone());
            }
            let is_half_undeployed = model.closing || transaction.settings()?.undeployed;
            // Many hosts refill their own copies at once, and each write would make all others try again.
            if refill && stored.as_ref() == Some(&model) && !is_half_undeployed {
                return Ok(stored);
            }
            if let Some(model) = transaction.write_model(model).await? {
                follow_bundles(store).await;
                return Ok(Some(model));
            }
        }
    }

    /// Puts the bundle in the `named` place, or else where it or the serving one is. Returns the entry that
    /// is to replace its `old` one.
    async fn upload(&self, named: Option<String>, old: Option<&Version>) -> Result<Version> {
        let Self { store, address, bundle, refill, .. } = *self;
        let manifest @ Manifest { code, input, .. } = bundle.manifest();
        let models = Model::list(store).await?;
        let own = models.iter().find(|model| model.name == manifest.model);
        let neighbour = old.or(own.or(models.first()).map(Model::default_version));
        let stored_in = named.or_else(|| neighbour?.stored_in.clone());

        let location = bundles::location(stored_in.as_deref(), address)?;
        if !refill {
            check_shared(&location, &models, bundle).await?;
        }
        if !location.contains("://") {
            create_dir_durably(Path::new(&location))
                .with_context(|| format!("cannot make the bundle store `{location}`"))?;
        }
        let bundles = BundleStore::open(&location)?;
        let was_there = bundles::is_stored(&location, bundle.digest_hex()).await.unwrap_or(false);
        let precedent = match old {
            Some(old) => {
                precedents::to_move(
                    store,
                    address,
                    old,
                    refill || was_there || old.stored_in == stored_in,
                )
                .await?
            }
            None => None,
        };
        bundles.put(bundle).await?;
        let mut answers = bundles.put_answers(bundle).await?;
        if let (None, Some(Version { digest, stored_in, answers: Some(kept), .. })) =
            (&answers, old)
        {
            let before = bundles::location(stored_in.as_deref(), address)?;
            bundles.keep_answers(&before, digest, kept).await.context(
                "cannot keep this version's known answers; to record them again, deploy it without \
                 `--no-known-answers`",
            )?;
            answers = Some(kept.clone());
        }
        place_ledger(store, &location, refill).await?;

        let output = manifest.outputs().next().context("the model has no output")?;
        let row = output.shape.get(1..).unwrap_or_default();
        let is_kept = self.found.is_some_and(|it| it.is_kept);
        let new = Version {
            digest: bundle.digest_hex().into(),
            stored_in,
            group_size: code.k,
            tensors: format!(
                "{} {} {:?} -> {} {row:?}",
                input.name, input.datatype, input.shape, output.name
            ),
            offers: Some(interface::offers(manifest)),
            exact_only: bundle.why_exact_only(Config::DEFAULT_AGREEMENT_FLOOR),
            compute_as: match bundle.answers() {
                Some(recorded) => recorded.compute_as.clone(),
                None => old.and_then(|it| it.compute_as.clone()),
            },
            waives_answers: answers.is_none()
                && (!is_kept || old.is_none_or(|it| it.waives_answers)),
            answers_were_missed: old
                .is_some_and(|it| it.answers == answers && it.answers_were_missed),
            answers,
        };
        if let Some((id, precedent)) =
            precedent.filter(|_| old.is_some_and(|it| it.answers == new.answers))
        {
            SecondCopy::of(&new, address, id)?.write(&precedent).await?;
        }
        Ok(new)
    }
}

/// The bundle store may be out of reach because it has moved or was lost, and this deploy be what mends that.
async fn catch_up_if_possible(store: &dyn Store, location: Option<&str>) -> Result<()> {
    let mut reconciler = Reconciler::new(store, location);
    reconciler.records = false;
    match catch_up(&reconciler).await {
        Err(error) if !error.is::<LedgerError>() => Err(error),
        _ => Ok(()),
    }
}

/// The orders go where the store's first bundle does. If they are out of reach, they move to this
/// bundle's `location` only if that has a copy of them, or the operator says that they were lost.
async fn place_ledger(store: &dyn Store, location: &str, refill: bool) -> Result<()> {
    if store.fleet_name().is_none() {
        return Ok(());
    }
    let reconciler = Reconciler::new(store, Some(location));
    let must_move = match catch_up(&reconciler).await {
        Ok(done) => done.ledger.is_none(),
        Err(error)
            if LedgerError::is_outage(&error)
                && (refill || reconciler.has_ledger_in(location).await?) =>
        {
            true
        }
        Err(error) => return Err(refusal(error)),
    };
    if must_move {
        reconciler.move_to(location).await
    } else {
        reconciler.leave_signpost(location).await
    }
}

/// A place that lacks bundles which the store says are there may only have the name of the one that
/// the nodes see: an empty mount point, an old copy, or a bucket at another endpoint.
async fn check_shared(location: &str, models: &[Model], bundle: &Bundle) -> Result<()> {
    let real = |place: &str| std::fs::canonicalize(place).unwrap_or_else(|_| place.into());
    let is_there =
        |it: &Version| it.stored_in.as_deref().is_some_and(|it| real(it) == real(location));
    let expected = Vec::from_iter(models.iter().flat_map(|model| {
        let versions = model.versions.iter().filter(|(_, version)| is_there(version));
        versions.map(|(name, version)| (format!("{}/{name}", model.name), &*version.digest))
    }));
    if expected.is_empty() {
        return Ok(());
    }
    let digests = Vec::from_iter(expected.iter().map(|it| it.1.to_owned()));
    let found = bundles::are_stored(location, digests).await?;
    // The bundle in hand may be what is missing, if the others show that this is the place.
    let is_mended = |digest| digest == bundle.digest_hex() && found.contains(&true);
    let mut lacking =
        expected.iter().zip(&found).filter(|(it, found)| !**found && !is_mended(it.1));
    let Some(((version, _), _)) = lacking.next() else { return Ok(()) };
    bail!(
        "`{location}` here lacks {version}, which was deployed to it, so it may not be the place \
         that the nodes see\n\
         hint: mount that here, or for S3 check the AWS_* variables; if it is the right place and \
         has lost bundles, pass `--refill`, and deploy each of them again"
    )
}

fn check_unused(transaction: &Transaction, bundle: &Bundle) -> Result<()> {
    let (Manifest { model, version, .. }, digest) = (bundle.manifest(), bundle.digest_hex());
    let deployed = transaction.model()?.and_then(|mut it| it.versions.remove(version));
    let retired = transaction.settings()?.retired.remove(version);
    let Some(taken) = deployed.map(|it| it.digest).or(retired) else { return Ok(()) };
    ensure!(
        taken == digest,
        "version `{version}` of `{model}` is already another bundle ({taken:.12}, not {digest:.12}), \
         and a name is never reused, even after `undeploy`, since clients and logs go by it\n\
         hint: give this one another name: `--version {version}.1` for a model, or `version` in a \
         bundle's manifest.json"
    );
    Ok(())
}
