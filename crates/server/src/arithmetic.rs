//! One arithmetic for each version: which processor this server must compute as.
//!
//! Probes cannot show that two programs agree on every input. So each version has a precedent, and a
//! server offers it only if it runs the same code, if need be by computing as an older processor
//! (journals 3700 and 4150). It must give the known answers too. Every load is then held to the
//! recording that passed (journal 3040).

use std::collections::HashMap;
use std::num::NonZeroUsize;
use std::sync::{Arc, Mutex};

use anyhow::{Error, Result, anyhow, bail};
use tailcut_bundle::answers::{Bound, KnownAnswers, Method, Precedent, Summary};
use tailcut_bundle::{Bundle, Processor};
use tailcut_core::{Code, Digest, Role};
use tailcut_fleet::Findings;
use tailcut_runtime::{Device, allows_kernels, processor};
use tokio::sync::watch;

use crate::priority::Priority;
use crate::process::{CannotImitate, is_for_memory, is_the_machines, record_answers};
use crate::settings::Settings;

pub struct Arithmetic {
    settings: Arc<Settings>,
    /// The device of the copy which is held to known answers. With a backend or an accelerator, it is the CPU's.
    device: Device,
    platform: String,
    findings: watch::Sender<Findings>,
    /// What it could not match, and why. Failed loads are repeated, and each of these costs several.
    refused: Mutex<HashMap<Digest, (Standard, Refusal)>>,
}

type Standard = (Option<KnownAnswers>, Option<Precedent>);
/// Gives what this machine answers to the probes, computing as a processor.
type Record<'a> = &'a mut dyn FnMut(&Processor) -> Result<KnownAnswers>;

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
    /// Findings go by digest, so it reports none once later known answers mean that it is not wanted.
    pub fn choose(
        &self,
        bundle: Bundle,
        priority: Priority,
        is_wanted: &dyn Fn() -> bool,
    ) -> Result<Bundle> {
        let standard = (bundle.answers().cloned(), bundle.precedent().cloned());
        let refused = self.refused.lock().unwrap().get(&bundle.digest()).cloned();
        if let Some((_, refusal)) = refused.filter(|it| it.0 == standard) {
            bail!(refusal);
        }
        let method = method_of(&bundle);
        let bundle = bundle.with_method(method);
        let device = self.device_for(&bundle);
        let platform = device.platform()?;
        let mut recordings = Vec::<(Processor, KnownAnswers)>::new();
        let known = bundle.answers().filter(|it| it.are_binding && it.are_from(&bundle, &platform));
        // Release 0.6's do not say whether our kernels could run it all.
        let known = known.filter(|it| !it.method().may_alter(&bundle));
        let known = known.filter(|it| it.plan.is_none() || allows_kernels());
        recordings.extend(known.map(|it| (processor(), it.clone())));
        let record = &mut |processor: &Processor| {
            if let Some((_, own)) = recordings.iter().find(|it| it.0 == *processor) {
                return Ok(own.clone());
            }
            let own = record_answers(&bundle, (device, processor), &self.settings, priority)?;
            recordings.push((processor.clone(), own.clone()));
            Ok(own)
        };
        let mut native = Precedent::of_platform(&bundle, &platform);
        native.method = method;
        let (bundle, precedent) = match self.settle(&bundle, record) {
            Ok((own, precedent)) => {
                (bundle.with_method(own.method()).with_own_answers(own), precedent)
            }
            Err(error) if error.is::<Refusal>() => {
                let refusal = Refusal(error.to_string());
                self.refused.lock().unwrap().insert(bundle.digest(), (standard, refusal));
                return Err(error);
            }
            // A model that crashes on a probe may still serve. If not, its load will say why.
            Err(error)
                if !(is_the_machines(&error) || is_for_memory(&error))
                    && bundle.answers().is_none()
                    && bundle.precedent().is_none_or(|it| it.allows(&native)) =>
            {
                (bundle, native)
            }
            Err(error) => return Err(error),
        };
        if is_wanted() {
            self.report(&bundle, precedent);
        }
        Ok(bundle)
    }

    /// The `new` bundle with the own answers of the copy that is `loaded`, if those will do for it.
    pub fn carry_over(&self, loaded: &Bundle, new: &Bundle) -> Option<Bundle> {
        let own = loaded.own_answers().filter(|_| stays_the_same(loaded, new))?;
        let bundle = new.clone().with_method(method_of(new)).with_own_answers(own.clone());
        let mut precedent = Precedent::of(&bundle, own);
        precedent.method = bundle.method();
        self.report(&bundle, precedent);
        Some(bundle)
    }

    /// It has the threads of the version's other servers, unless our kernels run all of the model.
    fn device_for(&self, bundle: &Bundle) -> Device {
        let has_plan = bundle.answers().is_some_and(|it| it.plan.is_some());
        let follows = self.settings.is_on_cores() && self.settings.tolerance.is_none() && !has_plan;
        let threads = precedent_of(bundle).filter(|_| follows).and_then(|it| it.threads);
        threads.map_or(self.device, |inference_threads| Device { inference_threads, ..self.device })
    }

    /// Our own answers, and the precedent that they follow or would set.
    fn settle(&self, bundle: &Bundle, record: Record) -> Result<(KnownAnswers, Precedent)> {
        let (ours, is_excused) = (processor(), self.settings.tolerance.is_some());
        let precedent = match precedent_of(bundle).filter(|_| !is_excused) {
            Some(precedent) if !precedent.is_proposal => precedent,
            proposal => {
                // `--compute-as` may have asked for an older one than any server has.
                let asked =
                    bundle.answers().filter(|it| it.have_their_processor && proposal.is_some());
                let wanted = proposal.as_ref().map_or(&ours, |it| &it.processor);
                let wanted = &wanted.shared_with(&asked.map(KnownAnswers::processor));
                // If that one cannot give the known answers, they decide.
                let recorder = ours.shared_with(&bundle.answers().map(KnownAnswers::processor));
                let own = self.first_sound(bundle, &[wanted, &recorder, &ours], None, record)?;
                let mut precedent = Precedent::of(bundle, &own);
                let Some(proposal) = proposal else { return Ok((own, precedent)) };
                precedent.libraries = proposal.libraries.or(precedent.libraries);
                precedent
            }
        };
        let older = ours.shared_with([&precedent.processor]);
        Ok((self.first_sound(bundle, &[&ours, &older], Some(&precedent), record)?, precedent))
    }

    /// Our answers as the first of these processors that keeps to the precedent and the known answers.
    fn first_sound(
        &self,
        bundle: &Bundle,
        processors: &[&Processor],
        precedent: Option<&Precedent>,
        record: Record,
    ) -> Result<KnownAnswers> {
        let mut refusal = None;
        for processor in processors {
            let own = match record(processor) {
                Err(error) if error.is::<CannotImitate>() => {
                    refusal = Some(self.unlike(bundle, &error));
                    continue;
                }
                own => own?,
            };
            let ours = Precedent::of(bundle, &own);
            refusal = Some(
                match (self.check(bundle, &own), precedent.filter(|it| !it.allows(&ours))) {
                    (Ok(()), None) => return Ok(own),
                    (_, Some(other)) if other.has_other_libraries_than(&ours) => {
                        anyhow!(Refusal(format!(
                            "its other servers compute it with `{}`, and this one has `{}`\n\
                     hint: libraries round differently, so install theirs here. To change all of them, \
                     see \"Changing ONNX Runtime\" in docs/trust.md, or run `tailcut record-answers {}` on a machine \
                     like this one, which keeps the others out",
                            other.libraries.as_deref().unwrap_or_default(),
                            ours.libraries.unwrap_or_default(),
                            // The version that a rollback would need has the same libraries.
                            bundle.manifest().model
                        )))
                    }
                    (_, Some(other)) if other.has_other_threads_than(&ours) => {
                        anyhow!(Refusal(format!(
                            "its other servers compute it with `--inference-threads {}`, and other threads \
                             may add in another order\nhint: its reference here has one, so run {}",
                            other.threads.map_or(0, usize::from),
                            command(bundle)
                        )))
                    }
                    (Ok(()), Some(Precedent { processor: other, .. })) => {
                        let lacks = ours.processor.lacks(other).join(", ");
                        let miss = anyhow!(
                            "its other servers compute it as on {other}, and this one cannot, as it lacks {lacks}"
                        );
                        self.unlike(bundle, &miss)
                    }
                    (Err(miss), _) if is_fault(bundle, &own) => {
                        anyhow!(Refusal(format!("{miss}\nhint: {}", KnownAnswers::ONE_IS_FAULTY)))
                    }
                    (Err(miss), _) => {
                        let recorder = bundle.answers().unwrap_or(&own).processor();
                        self.unlike(bundle, &anyhow!("{miss}; they are those of {recorder}"))
                    }
                },
            );
        }
        Err(refusal.expect("all have failed"))
    }

    fn check(&self, bundle: &Bundle, own: &KnownAnswers) -> Result<()> {
        let Some(known) = bundle.answers() else { return Ok(()) };
        match self.settings.tolerance().between_servers() {
            None if known.are_binding => known.check(bundle, own, Bound::Exact),
            None => known.check_roughly(bundle, own),
            Some(most) => known.check(bundle, own, Bound::Rough(most)).or_else(|miss| {
                if known.are_binding { Err(miss) } else { known.check_roughly(bundle, own) }
            }),
        }
    }

    fn unlike(&self, bundle: &Bundle, miss: &Error) -> Error {
        anyhow!(Refusal(format!(
            "{miss}\nhint: processors round differently, so all servers of a version compute as one. \
             This one has {} (`{}`). Run {} on a machine at least as new, which takes it into account, \
             or keep the model off it with `tailcut configure --place-on`, or allow other answers \
             with the server's `--tolerance`",
            processor(),
            self.platform,
            command(bundle)
        )))
    }

    fn report(&self, bundle: &Bundle, precedent: Precedent) {
        let (manifest, digest, note) = (bundle.manifest(), bundle.digest_hex(), self.note(bundle));
        if let Some(note) = &note {
            tracing::warn!("version {} of {} {note}", manifest.version, manifest.model);
        }
        self.findings.send_modify(|it| {
            it.precedents.insert(digest.into(), precedent);
            it.outputs.extend(outputs_to_confirm(bundle).map(|it| (digest.into(), it)));
            it.arithmetic.remove(digest);
            it.arithmetic.extend(note.map(|it| (digest.into(), it)));
        });
    }

    /// What the operator should know of how the version is computed here.
    fn note(&self, bundle: &Bundle) -> Option<String> {
        let (own, command) = (bundle.own_answers(), command(bundle));
        if bundle.method().may_alter(bundle) {
            return Some(format!(
                "is computed as an earlier release did, which gets some models' scores wrong; once \
                 every server is upgraded, run {command}"
            ));
        }
        let Some((known, own)) = bundle.answers().zip(own) else {
            return Some(format!(
                "has no known answers, so its servers are held only to each other's outputs; run {command}"
            ));
        };
        if own.processor() != processor() {
            return Some(format!(
                "is computed as on {}, which may be slower, so that all of its servers give the same \
                 answers; unless some of them are that old, run {command} with `--compute-as servers` \
                 on a machine like them",
                own.processor()
            ));
        }
        if let Some(threads) = threads_of(bundle).filter(|it| *it != self.device.inference_threads)
        {
            return Some(format!(
                "is computed as with `--inference-threads {threads}`, so that all of its servers give \
                 the same answers; once they all have the same flag, run {command}"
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
    // The recorder has found out whether release 0.6's method changes this model.
    let is_as_in_0_6 =
        |it: &KnownAnswers| it.method() == Method::OptimisedOnce && !it.differ_in_0_6;
    let has_same_graph = match loaded.method() {
        Method::OptimisedTwice if new.answers().is_some_and(is_as_in_0_6) => true,
        method => method == method_of(new),
    };
    has_same_graph
        && precedent_of(new).is_none_or(|it| it.allows(&computed_as(loaded)))
        && both.is_none_or(|(own, known)| known.check(new, own, Bound::Exact).is_ok())
}

/// Whether the copy that is loaded keeps to the precedent that the store has for the `new` one.
pub fn keeps_precedent(loaded: &Bundle, new: &Bundle) -> bool {
    new.precedent()
        .is_none_or(|it| it.allows(&computed_as(loaded)) && loaded.method() == method_of(new))
}

/// What another machine must have given too, before this copy is offered.
pub fn outputs_to_confirm(loaded: &Bundle) -> Option<Summary> {
    let summary = || loaded.own_answers().map(|it| Summary::of(loaded, it)).unwrap_or_default();
    (loaded.answers().is_none() && loaded.precedent().is_some()).then(summary)
}

/// Those that this server's own answers were computed with, however many it was given.
pub fn threads_of(loaded: &Bundle) -> Option<NonZeroUsize> {
    Precedent::of(loaded, loaded.own_answers()?).threads
}

fn computed_as(loaded: &Bundle) -> Precedent {
    let own = loaded.own_answers();
    let native =
        || Precedent::of_platform(loaded, &Device::ONE_CORE.platform().unwrap_or_default());
    own.map_or_else(native, |it| Precedent::of(loaded, it))
}

fn method_of(bundle: &Bundle) -> Method {
    let binding = bundle.answers().filter(|it| it.are_binding).map(KnownAnswers::method);
    binding.or(bundle.precedent().map(|it| it.method)).unwrap_or_default()
}

fn precedent_of(bundle: &Bundle) -> Option<Precedent> {
    let known =
        bundle.answers().filter(|it| it.are_for_servers() && !bundle.is_random(Role::Model));
    bundle.precedent().cloned().or(known.map(|it| Precedent::of(bundle, it)))
}

/// Whether a miss of the known answers is more than another processor can explain.
fn is_fault(bundle: &Bundle, own: &KnownAnswers) -> bool {
    let may_be_far = |known: &KnownAnswers| known.are_binding && bundle.has_steps(Role::Model);
    bundle.answers().is_some_and(|it| !may_be_far(it) && it.check_roughly(bundle, own).is_err())
}

fn command(bundle: &Bundle) -> String {
    format!("`tailcut record-answers {}/{}`", bundle.manifest().model, bundle.manifest().version)
}
