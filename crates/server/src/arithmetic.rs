//! One arithmetic for each version: how this server must compute to give a version's known answers.
//!
//! On the platform that recorded them, a load is simply held to them. On any other, the server first
//! records answers of its own and compares the two. If they differ, it tries again as the processor
//! that recorded them. Every load is then held to the recording that passed (journal 3040).
//!
//! Answers from before release 0.6 may be ones that no server can give, and a version may have none.
//! Its servers then follow a precedent, which the first of them sets (journals 3043 and 3580).

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

use anyhow::{Error, Result, anyhow, bail};
use tailcut_bundle::answers::{Bound, KnownAnswers, Outputs, Precedent};
use tailcut_bundle::{Bundle, Processor};
use tailcut_core::{Code, Digest, Role};
use tailcut_fleet::Findings;
use tailcut_runtime::{Device, processor};
use tokio::sync::watch;

use crate::priority::Priority;
use crate::probes::ONE_IS_FAULTY;
use crate::process::{CannotImitate, record_answers};
use crate::settings::Settings;

pub struct Arithmetic {
    settings: Arc<Settings>,
    /// That of the copy which is held to known answers. With a backend or an accelerator, it is the CPU's.
    device: Device,
    platform: String,
    findings: watch::Sender<Findings>,
    /// What it could not match, and why. Failed loads are repeated, and each of these costs several.
    refused: Mutex<HashMap<Digest, (Standard, Refusal)>>,
}

type Standard = (Option<KnownAnswers>, Option<Precedent>);
/// Gives what this machine answers to the probes, computing as a processor.
type Record<'a> = &'a dyn Fn(&Processor) -> Result<KnownAnswers>;

#[derive(Clone, Debug, thiserror::Error)]
#[error("{0}")]
struct Refusal(String);

impl Arithmetic {
    pub fn new(settings: Arc<Settings>, findings: watch::Sender<Findings>) -> Result<Self> {
        let device = if settings.is_on_cores() { settings.device } else { Device::ONE_CORE };
        let (platform, refused) = (device.platform()?, Mutex::default());
        Ok(Self { settings, device, platform, findings, refused })
    }

    /// The bundle with this server's [own answers](Bundle::own_answers), unless it may not serve it.
    pub fn choose(&self, bundle: Bundle, priority: Priority) -> Result<Bundle> {
        let standard = (bundle.answers().cloned(), bundle.precedent().cloned());
        let refused = self.refused.lock().unwrap().get(&bundle.digest()).cloned();
        if let Some((_, refusal)) = refused.filter(|it| it.0 == standard) {
            bail!(refusal);
        }
        self.remember(&bundle);
        let record = &|processor: &Processor| {
            record_answers(&bundle, (self.device, processor), &self.settings, priority)
        };
        let chosen = match (bundle.precedent(), bundle.answers()) {
            (Some(precedent), _) => self.follow(&bundle, precedent, record),
            (None, Some(known)) => self.reproduce(&bundle, known, record).map(|it| (it, None)),
            // Its workers must at least agree with another process.
            (None, None) => record(&processor()).map(|it| (it, None)),
        };
        let is_native = bundle.precedent().is_none_or(|it| it.processor == processor());
        let bundle = match chosen {
            Err(error) if error.is::<Refusal>() => {
                let refusal = Refusal(error.to_string());
                self.refused.lock().unwrap().insert(bundle.digest(), (standard, refusal));
                return Err(error);
            }
            // A model that crashes on a probe may still serve. If not, its load will say why.
            Err(_) if bundle.answers().is_none() && is_native => bundle,
            Err(error) => return Err(error),
            Ok((own, set)) => {
                set.into_iter().fold(bundle.with_own_answers(own), Bundle::with_precedent)
            }
        };
        self.report(&bundle);
        Ok(bundle)
    }

    fn reproduce(
        &self,
        bundle: &Bundle,
        known: &KnownAnswers,
        record: Record,
    ) -> Result<KnownAnswers> {
        if known.are_from(bundle, &self.platform) {
            return Ok(known.clone());
        }
        let bound = self.settings.tolerance().between_servers().map_or(Bound::Exact, Bound::Rough);
        let native = record(&processor())?;
        let Err(mut miss) = known.check(bundle, &native, bound) else { return Ok(native) };
        let older = processor().shared_with([&known.processor()]);
        match (older != processor()).then(|| record(&older)) {
            Some(Ok(own)) if known.check(bundle, &own, bound).is_ok() => return Ok(own),
            Some(Err(error)) if error.is::<CannotImitate>() => {
                miss = anyhow!("{miss}, and {error}")
            }
            Some(Err(error)) => return Err(error),
            _ => {}
        }
        match known.check_roughly(bundle, &native) {
            Ok(()) if !known.are_binding => Ok(native),
            Err(_) if !bundle.has_steps(Role::Model) => Err(faulty(&miss)),
            _ => Err(self.unlike(bundle, &miss, &known.processor())),
        }
    }

    /// Also returns the precedent that this server sets, if it is the first to have outputs.
    fn follow(
        &self,
        bundle: &Bundle,
        precedent: &Precedent,
        record: Record,
    ) -> Result<(KnownAnswers, Option<Precedent>)> {
        let ours = processor();
        let mut target = ours.shared_with([&precedent.processor]);
        let mut own = match bundle.answers() {
            Some(known) if known.are_from(bundle, &self.platform) && target == ours => {
                known.clone()
            }
            _ => record(&ours)?,
        };
        match (target != ours).then(|| record(&target)) {
            Some(Ok(older)) if older.check(bundle, &own, Bound::Exact).is_err() => own = older,
            Some(Err(error)) if error.is::<CannotImitate>() => target = ours,
            Some(Err(error)) => return Err(error),
            _ => {}
        }
        let rough = bundle.answers().map(|known| known.check_roughly(bundle, &own));
        rough.transpose().map_err(|miss| faulty(&miss))?;
        // If two that compute as one processor differ, one is faulty, and a vote will show which.
        let (is_alike, outputs) = (target == precedent.processor, Outputs::of(bundle, &own));
        let may_differ = is_alike || self.settings.tolerance().between_servers().is_some();
        match &precedent.outputs {
            Some(theirs) if may_differ || theirs.agree_with(&outputs) => Ok((own, None)),
            // Most smooth models agree on every processor, so none waits for a server of another.
            None if is_alike || !bundle.has_steps(Role::Model) => {
                Ok((own, Some(Precedent { processor: target, outputs: Some(outputs) })))
            }
            _ => {
                let miss = anyhow!(
                    "its model is not known to give the same bits here as on its other servers"
                );
                Err(self.unlike(bundle, &miss, &precedent.processor))
            }
        }
    }

    fn unlike(&self, bundle: &Bundle, miss: &Error, theirs: &Processor) -> Error {
        anyhow!(Refusal(format!(
            "{miss}\nhint: this model can magnify the last bits of its floats. It is computed as on \
             {theirs}, and this server has {} (`{}`). Run {} on a machine at least as new, or keep \
             the model off it with `tailcut configure --place-on`, or allow other answers with the \
             server's `--tolerance`",
            processor(),
            self.platform,
            command(bundle)
        )))
    }

    fn report(&self, bundle: &Bundle) {
        self.remember(bundle);
        let (manifest, digest, note) = (bundle.manifest(), bundle.digest_hex(), self.note(bundle));
        if let Some(note) = &note {
            tracing::warn!("version {} of {} {note}", manifest.version, manifest.model);
        }
        self.findings.send_modify(|it| {
            it.arithmetic.remove(digest);
            it.arithmetic.extend(note.map(|it| (digest.into(), it)));
        });
    }

    /// Its node then keeps the precedent in the store, whether or not this server can follow it.
    fn remember(&self, bundle: &Bundle) {
        let precedent = bundle.precedent().cloned();
        self.findings.send_modify(|it| {
            it.precedents.remove(bundle.digest_hex());
            it.precedents.extend(precedent.map(|it| (bundle.digest_hex().into(), it)));
        });
    }

    /// What the operator should know of how the version is computed here.
    fn note(&self, bundle: &Bundle) -> Option<String> {
        let (own, command) = (bundle.own_answers(), command(bundle));
        let Some((known, own)) = bundle.answers().zip(own) else {
            return Some(format!(
                "has no known answers, so its servers are held only to their own outputs; run {command}"
            ));
        };
        if own.processor() != processor() {
            return Some(format!(
                "is computed as on {}, which may be slower, so that all of its servers give the same \
                 answers; unless some of them are that old, run {command} on a machine like them",
                own.processor()
            ));
        }
        (!known.are_binding && known.check(bundle, own, Bound::Exact).is_err()).then(|| {
            format!(
                "is held only roughly to the known answers of an earlier release; run {command}"
            )
        })
    }
}

/// Whether the copy that is loaded already gives the `new` known answers, and may serve until the next is.
pub fn stays_the_same(loaded: &Bundle, new: &Bundle) -> bool {
    let both = loaded.own_answers().zip(new.answers());
    (new.precedent().is_none() || has_same_precedent(loaded, new))
        && both.is_none_or(|(own, known)| known.check(new, own, Bound::Exact).is_ok())
}

pub fn has_same_precedent(one: &Bundle, other: &Bundle) -> bool {
    one.precedent().map(|it| &it.processor) == other.precedent().map(|it| &it.processor)
}

fn faulty(miss: &Error) -> Error {
    anyhow!(Refusal(format!("{miss}\nhint: {ONE_IS_FAULTY}")))
}

fn command(bundle: &Bundle) -> String {
    format!("`tailcut record-answers {}/{}`", bundle.manifest().model, bundle.manifest().version)
}
