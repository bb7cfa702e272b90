//! One arithmetic for each version: how this server must compute to give a version's known answers.
//!
//! On the platform that recorded them, a load is simply held to them. On any other, the server first
//! records answers of its own and compares the two. If they differ, it tries again as the processor
//! that recorded them. Every load is then held to the recording that passed (journal 3040).

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

use anyhow::{Error, Result, bail};
use tailcut_bundle::answers::{Bound, KnownAnswers};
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
    /// The answers that it could not give, and why. Failed loads are repeated, and these cost several.
    refused: Mutex<HashMap<Digest, (KnownAnswers, String)>>,
}

/// What every load is held to, and what the operator should know of that.
type Choice = (Option<KnownAnswers>, Option<String>);

impl Arithmetic {
    pub fn new(settings: Arc<Settings>, findings: watch::Sender<Findings>) -> Result<Self> {
        let device = if settings.is_on_cores() { settings.device } else { Device::ONE_CORE };
        Ok(Self {
            settings,
            device,
            platform: device.platform()?,
            findings,
            refused: <_>::default(),
        })
    }

    /// The bundle with this server's [own answers](Bundle::own_answers), unless it may not serve it.
    pub fn choose(&self, bundle: Bundle, priority: Priority) -> Result<Bundle> {
        let record = |processor: &Processor| {
            record_answers(&bundle, (self.device, processor), &self.settings, priority)
        };
        let (own, note) = match bundle.answers() {
            Some(known) if known.are_from(&bundle, &self.platform) => (Some(known.clone()), None),
            Some(known) => self.reproduce(&bundle, known, record)?,
            None => without_answers(&bundle, record),
        };
        let (manifest, digest) = (bundle.manifest(), bundle.digest_hex());
        if let Some(note) = &note {
            tracing::warn!("version {} of {} {note}", manifest.version, manifest.model);
        }
        self.findings.send_if_modified(|it| match &note {
            Some(note) => it.arithmetic.insert(digest.into(), note.clone()).as_ref() != Some(note),
            None => it.arithmetic.remove(digest).is_some(),
        });
        Ok(own.into_iter().fold(bundle, Bundle::with_own_answers))
    }

    fn reproduce(
        &self,
        bundle: &Bundle,
        known: &KnownAnswers,
        record: impl Fn(&Processor) -> Result<KnownAnswers>,
    ) -> Result<Choice> {
        if let Some((_, why)) =
            self.refused.lock().unwrap().get(&bundle.digest()).filter(|it| it.0 == *known)
        {
            bail!("{why}");
        }
        let tolerated = self.settings.tolerance().between_servers();
        let bound = tolerated.map_or(Bound::Exact, Bound::Rough);
        let (ours, theirs) = (processor(), known.processor());
        let native = record(&ours)?;
        let Err(mut miss) = known.check(bundle, &native, bound) else {
            return Ok((Some(native), None));
        };
        let older = ours.shared_with([&theirs]);
        if older != ours {
            match record(&older) {
                Ok(own) if known.check(bundle, &own, bound).is_ok() => {
                    let note = format!(
                        "is computed as on {older}, which may be slower, to give its known answers; \
                         unless some of its servers are that old, run {} on one like them",
                        command(bundle)
                    );
                    return Ok((Some(own), Some(note)));
                }
                Ok(_) => {}
                Err(error) if error.is::<CannotImitate>() => {
                    miss = anyhow::anyhow!("{miss}, and {error}")
                }
                Err(error) => return Err(error),
            }
        }

        // An earlier release let this server serve it, and it still may unless a better one can.
        let can_reproduce =
            |it: &Processor| it.covers(&theirs) && !known.may_have_saturated(bundle, Role::Model);
        if !known.are_binding
            && (can_reproduce(&ours) || !bundle.peers().iter().any(can_reproduce))
            && known.check(bundle, &native, Bound::Rough(0.0)).is_ok()
        {
            let note = format!(
                "is held only roughly to the known answers of an earlier release; run {}",
                command(bundle)
            );
            let shared = ours.shared_with(bundle.peers());
            let own = (shared != ours).then(|| record(&shared).ok()).flatten();
            return Ok((own.or(Some(native)), Some(note)));
        }
        let why = self.explain(bundle, known, &native, &miss);
        self.refused.lock().unwrap().insert(bundle.digest(), (known.clone(), why.clone()));
        bail!("{why}")
    }

    fn explain(
        &self,
        bundle: &Bundle,
        known: &KnownAnswers,
        native: &KnownAnswers,
        miss: &Error,
    ) -> String {
        if known.check(bundle, native, Bound::Rough(0.0)).is_err() && !bundle.has_steps(Role::Model)
        {
            return format!("{miss}\nhint: {ONE_IS_FAULTY}");
        }
        format!(
            "{miss}\nhint: this model can turn a float's last bit into another answer. Its known \
             answers are from {}, and this server has {} (`{}`). Run {} on a machine like it, or \
             keep the model off it with `tailcut configure --place-on`, or allow other answers with \
             the server's `--tolerance`",
            known.processor(),
            processor(),
            self.platform,
            command(bundle)
        )
    }
}

/// Its workers must agree with another process, which computes as all of the version's servers can.
/// If that one fails, the load itself will say why.
fn without_answers(bundle: &Bundle, record: impl Fn(&Processor) -> Result<KnownAnswers>) -> Choice {
    let note = format!(
        "has no known answers, so its servers are held only to their own outputs; run {}",
        command(bundle)
    );
    (record(&processor().shared_with(bundle.peers())).ok(), Some(note))
}

/// Whether the copy that is loaded already gives the `new` known answers, and may serve until the next is.
pub fn stays_the_same(loaded: &Bundle, new: &Bundle) -> bool {
    let both = loaded.own_answers().zip(new.answers());
    both.is_none_or(|(own, known)| known.check(new, own, Bound::Exact).is_ok())
}

fn command(bundle: &Bundle) -> String {
    format!("`tailcut record-answers {}/{}`", bundle.manifest().model, bundle.manifest().version)
}
