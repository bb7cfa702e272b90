//! One load of a bundle: where its workers come from, and whether their outputs can be trusted.

use std::sync::{Arc, Mutex, OnceLock};

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use tailcut_bundle::Bundle;
use tailcut_core::{Code, Output, Role};
use tailcut_runtime::Device;
use tailcut_runtime::allowance::Refusal;

use super::failure::{Damaged, Failure, LoaderEnded};
use super::loader::Loader;
use super::messages::{Ending, Reply};
use super::timer::Limits;
use super::worker::Worker;
use crate::priority::Priority;
use crate::settings::Settings;

pub struct Source {
    bundle: Arc<Bundle>,
    pub device: Device,
    settings: Arc<Settings>,
    /// If there is none, each worker loads a copy of its own.
    pub(super) loader: Option<Arc<Loader>>,
    damage: OnceLock<Damaged>,
    /// Or every lane could need the memory for a further copy at once.
    replaying: Mutex<()>,
}

impl Source {
    pub fn load(
        bundle: &Arc<Bundle>,
        device: Device,
        settings: &Arc<Settings>,
        priority: &mut Priority,
    ) -> Result<Arc<Self>> {
        // Forks would repeat each other's dropouts, whose generator is seeded once in a process.
        let forks = device == Device::ONE_CORE && !bundle.graph(Role::Model).drops_out;
        if !forks {
            // Every worker will serve queries, and could never leave the idle class.
            *priority = Priority::normal();
        }
        let loader = forks.then(|| Loader::load(bundle, device, settings, priority)).transpose()?;
        let (bundle, settings, loader) = (bundle.clone(), settings.clone(), loader.map(Arc::new));
        let (damage, replaying) = Default::default();
        Ok(Self { bundle, device, settings, loader, damage, replaying }.into())
    }

    /// Whether a new worker takes milliseconds, and no memory for weights.
    pub fn forks(&self) -> bool {
        self.loader.is_some()
    }

    /// Once this fails, only another load will do.
    pub fn check(&self) -> Result<()> {
        if let Some(&damaged) = self.damage.get() {
            bail!(damaged);
        }
        ensure!(!self.loader.as_ref().is_some_and(|it| it.has_ended()), LoaderEnded);
        Ok(())
    }

    pub(super) fn worker(&self) -> Result<Worker> {
        self.check()?;
        let load =
            || Loader::load(&self.bundle, self.device, &self.settings, &mut Priority::normal());
        let worker = Worker::of(self.loader.clone().map_or_else(|| load().map(Arc::new), Ok)?);
        worker.inspect_err(|error| _ = error.downcast_ref().map(|&it| self.damage.set(it)))
    }

    /// One that has run the model and the smaller jobs. A first run takes thousands of page faults, which a
    /// query that is late already cannot afford. If that goes wrong, it gives a fresh one.
    pub(super) fn warm_worker(&self, mut priority: Priority) -> Result<Worker> {
        let (bundle, mut worker) = (&self.bundle, self.worker()?);
        let sizes = bundle.roles().skip(1).zip(bundle.sizes());
        let smaller = sizes.filter(|it| it.1.members == 1).map(|it| it.0);
        let roles = [Role::Model].into_iter().chain(smaller);
        let limits = Limits::of(self.settings.loading_limit());
        for role in roles.filter(|&it| !bundle.is_random(it)) {
            let input = vec![1; bundle.input_bytes(role)];
            if worker.warm_up((role, &input), limits, &mut priority).is_err() || !worker.is_ready()
            {
                return self.worker();
            }
        }
        Ok(worker)
    }

    /// The output of a worker's reply, if it may leave. It waits for another run if the reply lists changes.
    pub fn accept(
        &self,
        worker: &mut Worker,
        job: (Role, &[u8]),
        reply: Reply,
        limits: Limits,
    ) -> Result<Output, Failure> {
        let output = reply.ending.output();
        let damage = match &reply {
            Reply { code_is_whole: false, .. } => Some(Damaged::Code),
            Reply { changes, .. } if changes.is_empty() => None,
            _ => (!self.wrote_its_changes(worker, job, limits)?).then_some(Damaged::Weights),
        };
        match (damage, reply.ending) {
            (Some(damage), _) => Err(Failure::Damaged(*self.damage.get_or_init(|| damage), output)),
            (None, Ending::Failed(problem)) => Err(Failure::Failed(problem)),
            (None, Ending::Undecodable) => Err(Failure::Undecodable),
            (None, Ending::NoMemory(Refusal { full, wanted_bytes })) => {
                Err(if full.is_caused_by(wanted_bytes) {
                    Failure::Greedy(full)
                } else {
                    full.into()
                })
            }
            (None, _) => output.ok_or(Failure::Stopped),
        }
    }

    /// Some operators change themselves, and the warm-up may not have reached them. So a change is damage
    /// unless the same jobs make it in a fresh worker too.
    fn wrote_its_changes(
        &self,
        worker: &mut Worker,
        (role, input): (Role, &[u8]),
        limits: Limits,
    ) -> Result<bool, Failure> {
        let _turn = (!self.forks()).then(|| self.replaying.lock().unwrap());
        let mut fresh = match self.worker() {
            Err(error) if error.is::<Damaged>() => return Ok(false),
            fresh => fresh.map_err(Failure::NoWorker)?,
        };
        worker.writers.push((role, Bytes::copy_from_slice(input), worker.seed));
        for (role, input, seed) in &worker.writers {
            fresh.next_seed = Some(*seed);
            fresh.run((*role, input), limits, &mut Priority::normal())?;
        }
        worker.has_unexplained_changes = !are_among(&worker.changes, fresh.changes.clone());
        Ok(!worker.has_unexplained_changes)
    }
}

fn are_among(sizes: &[usize], mut others: Vec<usize>) -> bool {
    sizes.iter().all(|size| {
        others.iter().position(|it| it == size).map(|place| others.swap_remove(place)).is_some()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_written_block_does_not_excuse_a_damaged_one_of_its_size() {
        assert!(are_among(&[40, 8], vec![8, 40]) && !are_among(&[40, 40], vec![8, 40]));
    }
}
