//! `tailcut record-answers`, but for running the model.

use std::path::Path;

use anyhow::{Result, ensure};
use tailcut_bundle::Bundle;

use super::common::block_on;
use super::deploy::deploy_to;
use super::durable::{catch_up, refusal};
use crate::bundles::{self, BundleStore};
use crate::records::{Model, Reconciler, Report, Version};
use crate::store::{Address, StoreArgs};

#[derive(Debug, clap::Args)]
#[group(skip)]
pub struct Args {
    /// If the model has a step, its scores may change, and it pauses on the servers where they do
    /// [default: each version that has no known answers, or those of a release before 0.6]
    #[arg(value_name = "MODEL[/VERSION]")]
    target: Option<String>,
    #[command(flatten)]
    store: StoreArgs,
}

/// `record` gives a bundle known answers that servers of those platforms can reproduce.
pub fn run(args: Args, record: impl Fn(&Bundle, &[String]) -> Result<Bundle>) -> Result<()> {
    let address = args.store.address();
    let read = async {
        let store = address.open_existing()?;
        let location = args.store.bundle_store()?;
        catch_up(&Reconciler::new(&*store, location.as_deref())).await.map_err(refusal)?;
        Ok((Model::list(&*store).await?, Report::list(&*store).await?))
    };
    let (models, nodes) = block_on(read)?;
    let versions = models.iter().filter(|it| !it.closing).flat_map(|model| {
        model
            .versions
            .iter()
            .map(move |(name, it)| (&model.name, format!("{}/{name}", model.name), it))
    });
    let target = args.target.as_ref();
    let versions =
        Vec::from_iter(versions.filter(|it| target.is_none_or(|t| t == it.0 || *t == it.1)));
    if let Some(target) = target {
        ensure!(
            !versions.is_empty(),
            "`{target}` is not deployed\nhint: `tailcut status` lists the versions"
        );
    }
    let mut failed = Vec::new();
    for (model, name, version) in versions {
        let renew = || {
            let folder = tempfile::tempdir()?;
            let stored = block_on(fetch(&address, version, folder.path()))?;
            if target.is_none() && stored.answers().is_some_and(|it| it.are_binding) {
                return Ok("keeps its known answers");
            }
            let bundle = record(&stored, &Report::platforms_of(model, &nodes))?;
            block_on(async { deploy_to(&*address.open()?, &address, &bundle, None, false).await })?;
            anyhow::Ok("has new known answers")
        };
        match renew() {
            Ok(outcome) => println!("{name} {outcome}"),
            Err(error) => {
                eprintln!("warning: {name}: {error:#}");
                failed.push(name);
            }
        }
    }
    ensure!(failed.is_empty(), "no known answers were recorded for {}", failed.join(", "));
    Ok(())
}

/// For a `deploy` of this bundle: the platforms of its servers. `None` if it is to keep the known
/// answers that some of them serve by, since to deploy it again must not change its scores.
pub fn servers_to_record_for(address: &Address, bundle: &Bundle) -> Result<Option<Vec<String>>> {
    block_on(async {
        let (store, manifest) = (address.open()?, bundle.manifest());
        let (models, nodes) = (Model::list(&*store).await?, Report::list(&*store).await?);
        let model = models.iter().find(|it| it.name == manifest.model);
        let stored = model.and_then(|it| it.versions.get(&manifest.version));
        if let Some(Version { digest, stored_in, answers: Some(answers), .. }) = stored
            && nodes.iter().any(|it| it.is_server() && it.loaded.contains(digest))
            && let Ok(bundles) =
                BundleStore::open(&bundles::location(stored_in.as_deref(), address)?)
            && bundles.fetch_answers(digest, answers, tempfile::tempdir()?.path()).await.is_ok()
        {
            return Ok(None);
        }
        Ok(Some(Report::platforms_of(&manifest.model, &nodes)))
    })
}

/// It has no known answers if they are lost or damaged.
async fn fetch(address: &Address, version: &Version, folder: &Path) -> Result<Bundle> {
    let Version { digest, stored_in, answers, .. } = version;
    let bundles = BundleStore::open(&bundles::location(stored_in.as_deref(), address)?)?;
    let bundle = bundles.fetch(digest, folder).await?;
    match answers {
        Some(answers) if bundles.fetch_answers(digest, answers, folder).await.is_ok() => {
            bundles::with_cached_answers(bundle, answers).await
        }
        _ => Ok(bundle),
    }
}
