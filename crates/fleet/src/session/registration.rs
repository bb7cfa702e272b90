//! Keeps a node's keys in the store, under one lease, and its process's record under none.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Result;
use tailcut_core::frontend::Suspect;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};

use super::partners::Partners;
use super::state::Session;
use crate::backoff::{Backoff, jittered};
use crate::processes::{Liveness, ProcessRecord, Quorum, ROUND_KEY, Round, parse_or_default};
use crate::records::{Bundles, Kind, Member, Part, Report, layout};
use crate::store::{Lease, Put, Section};

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum JoinState {
    #[default]
    Joining,
    Joined,
    Left,
}

/// What the store is certain to hold of this process.
#[derive(Clone, Default)]
pub struct Registered {
    pub state: JoinState,
    /// Its report is there until then.
    pub until: Option<Instant>,
    /// The last [round](crate::processes) that we read as we found the report there.
    pub round: u64,
    /// Its record has at least these.
    pub bundles: Option<Arc<Bundles>>,
    /// Its record names these, and theirs were still there once it did.
    pub partners: BTreeSet<String>,
    /// Its record has one of these.
    pub quorums: BTreeSet<Quorum>,
}

impl Registered {
    pub fn covers(&self, bundles: &Bundles) -> bool {
        self.bundles.as_ref().is_some_and(|stored| {
            bundles.iter().all(|(name, all)| stored.get(name).is_some_and(|it| it.is_superset(all)))
        })
    }
}

/// All that a node's keys are made of.
pub struct Inputs {
    pub report: watch::Receiver<Report>,
    /// Those that it may serve once its record has them.
    pub bundles: watch::Receiver<Arc<Bundles>>,
    pub quorum: watch::Receiver<Quorum>,
    pub suspects: watch::Receiver<Vec<Suspect>>,
    pub partners: Partners,
}

pub struct Registration {
    session: Arc<Session>,
    record: ProcessRecord,
    registered: watch::Sender<Registered>,
    lease: Option<Lease>,
    ttl: Duration,
    renew_at: Instant,
    check_at: Instant,
    /// The session's, at the last check.
    connection: u64,
    round: u64,
    /// The last check found our report, or we have written it under a new lease since.
    is_listed: bool,
    /// What we take the store to hold. A value is empty while that is in doubt.
    written: BTreeMap<(Section, String), String>,
    /// The same for our record, with whether it was compact.
    written_record: Option<(ProcessRecord, bool)>,
    /// What the other keys were last made of.
    written_report: Option<(Report, Vec<Suspect>)>,
    /// The [shared parts](crate::records::shared) of our record and of our report.
    parts: [Option<Part>; 2],
    are_parts_stored: bool,
}

impl Registration {
    pub fn new(session: Arc<Session>) -> Self {
        let (registered, lease, round, is_listed, written, written_record, parts) =
            Default::default();
        let (record, now) = (ProcessRecord::of(session.me.clone()), Instant::now());
        Self {
            session,
            record,
            registered,
            lease,
            ttl: Duration::ZERO,
            renew_at: now,
            check_at: now,
            connection: 0,
            round,
            is_listed,
            written,
            written_record,
            written_report: None,
            parts,
            are_parts_stored: true,
        }
    }

    pub(crate) fn of_process(mut self, handles: Liveness, needs_store: bool) -> Self {
        (self.record.handles, self.record.needs_store) = (handles, needs_store);
        self
    }

    pub fn registered(&self) -> watch::Receiver<Registered> {
        self.registered.subscribe()
    }

    /// Ends once a report that says that the node is leaving has been written.
    pub async fn keep(mut self, mut inputs: Inputs) {
        let (mut backoff, mut is_cut_off) = (Backoff::default(), false);
        loop {
            let report = inputs.report.borrow_and_update().clone();
            let suspects = inputs.suspects.borrow_and_update().clone();
            self.declare(inputs.bundles.borrow_and_update().clone());
            self.record.quorum =
                Some(*inputs.quorum.borrow_and_update()).filter(|it| !it.is_trivial());
            self.record.node.leaving = report.member.leaving;
            self.record.partners = inputs.partners.behind(self.registered.borrow().round);
            if let Err(error) = self.update(&report, &suspects).await {
                if !std::mem::replace(&mut is_cut_off, true) {
                    tracing::warn!("carrying on without the store until it answers: {error:#}");
                }
                sleep(backoff.next_in_fleet(self.session.layout().spread() / 4)).await;
                continue;
            }
            if std::mem::take(&mut is_cut_off) {
                tracing::info!("the store answers again");
            }
            let state = match (report.member.leaving, report.joining) {
                (true, _) => JoinState::Left,
                (_, true) => JoinState::Joining,
                _ => JoinState::Joined,
            };
            self.registered.send_if_modified(|it| std::mem::replace(&mut it.state, state) != state);
            if state == JoinState::Left {
                // The keys stay until the lease ends, so that even a slow watcher sees them.
                return;
            }
            let is_large = self.session.layout().is_large();
            let is_news = |next: &Report| *next != report && !can_wait(&report, next, is_large);
            tokio::select! {
                () = sleep_until(self.renew_at) => {}
                () = self.session.recheck.notified() => {
                    (self.check_at, self.renew_at) = (Instant::now(), Instant::now());
                }
                true = async { inputs.report.wait_for(is_news).await.is_ok() } => {}
                Ok(()) = inputs.suspects.changed() => {}
                Ok(()) = inputs.bundles.changed() => {}
                Ok(()) = inputs.quorum.changed(), if !is_large => {}
            }
        }
    }

    /// A compact fleet's records shrink only when they next grow, so that a rollback need not write them.
    fn declare(&mut self, bundles: Arc<Bundles>) {
        if !(self.session.layout().compact && self.registered.borrow().covers(&bundles)) {
            self.record.bundles = Some(bundles);
        }
        // A write that fails may still have happened.
        self.registered.send_if_modified(|it| {
            it.bundles.take_if(|it| self.record.bundles.as_ref() != Some(it)).is_some()
        });
    }

    async fn update(&mut self, report: &Report, suspects: &[Suspect]) -> Result<()> {
        let (store, began) = (self.session.store.clone(), Instant::now());
        if self.renew_at <= began {
            if !self.is_listed || self.check_at <= began {
                self.check().await?;
            }
            let wanted = self.session.layout().lease();
            self.lease.take_if(|_| wanted < self.ttl || wanted > self.ttl * 5 / 4);
            if let Some(lease) = self.lease
                && !store.renew(lease).await?
            {
                tracing::warn!("this node's lease expired; registering again");
                (self.lease, self.is_listed) = (None, false);
                self.check().await?;
            }
            if self.lease.is_some() {
                self.confirm(began);
                self.renew_at = Instant::now() + jittered(self.ttl / 3);
            }
        }
        let Some(lease) = self.lease else {
            self.ttl = self.session.layout().lease();
            let lease = store.grant(self.ttl).await?;
            (self.lease, self.renew_at) = (Some(lease), Instant::now() + jittered(self.ttl / 3));
            self.written.values_mut().for_each(String::clear);
            (self.written_record, self.is_listed) = (None, false);
            self.write(report, suspects, lease).await?;
            self.is_listed = true;
            self.confirm(began);
            return Ok(());
        };
        self.write(report, suspects, lease).await
    }

    fn confirm(&self, renewed_at: Instant) {
        if self.is_listed {
            self.registered
                .send_modify(|it| (it.until, it.round) = (Some(renewed_at + self.ttl), self.round));
        }
    }

    /// Reads the round and the layout, and looks for keys of ours that are lost.
    ///
    /// A lease outlives its keys if they are deleted, or if the process that had our name before says
    /// its goodbye after our hello. And a member of etcd that was paused may carry out an old write of
    /// ours after a newer one. A key that a living namesake holds is left to it.
    async fn check(&mut self) -> Result<()> {
        let (Session { store, me, .. }, began) = (&*self.session, Instant::now());
        let connection = self.session.connection.load(Relaxed);
        let own = self.written.keys().map(|(section, key)| (*section, key.as_str()));
        let keys =
            [ROUND_KEY, layout::KEY].map(|key| (Section::Reports, key)).into_iter().chain(own);
        let mut values = store.get_all(&Vec::from_iter(keys)).await?.into_iter();
        self.round = parse_or_default::<Round>(values.next().flatten().as_ref()).round;
        self.session.layout.send_replace(Some(parse_or_default(values.next().flatten().as_ref())));
        store.set_spread(self.session.layout().spread());
        // A restored store may hold our lease, and under it whatever was there long ago.
        let may_be_restored = std::mem::replace(&mut self.connection, connection) != connection;
        self.is_listed = false;
        for (((section, _), written), stored) in self.written.iter_mut().zip(values) {
            // A report has all of a member's fields too.
            let holder = stored.as_deref().and_then(Member::parse);
            self.is_listed |= *section == Section::Reports
                && holder.as_ref().is_some_and(|it| it.process == me.process);
            let is_namesake = match holder.filter(|it| !it.leaving && it.address != me.address) {
                Some(holder) => !ProcessRecord::shows_end_of(&holder, &**store).await?,
                None => false,
            };
            if stored.as_ref() != Some(written) && (may_be_restored || !is_namesake) {
                written.clear();
                self.written_record = None;
            }
        }
        self.are_parts_stored = false;
        let interval = self.session.layout().check_interval();
        self.check_at = began + interval.mul_f64(rand::random_range(0.75..1.0));
        Ok(())
    }

    async fn write(&mut self, report: &Report, suspects: &[Suspect], lease: Lease) -> Result<()> {
        let session = self.session.clone();
        let (store, me, compact) = (&*session.store, &report.member, session.layout().compact);
        let mut puts = Vec::new();
        let record = Some((self.record.clone(), compact));
        let is_record_due =
            self.written_record != record || self.registered.borrow().bundles.is_none();
        let inputs = Some((report.clone(), suspects.to_vec()));
        if !is_record_due && self.written_report == inputs {
            return self.put(puts).await;
        }
        self.written_report = None;
        if is_record_due {
            self.written_record = None;
            self.registered.send_modify(|it| {
                it.partners.retain(|id| self.record.partners.contains(id));
                it.quorums.extend(self.record.quorum);
            });
            // A process that says goodbye takes its record with it.
            let lease = if me.leaving { lease } else { Lease::NONE };
            let record = ProcessRecord { nonce: rand::random(), ..self.record.clone() };
            let (value, part) = record.to_stored(compact)?;
            self.parts[0] = part;
            puts.push(Put {
                section: Section::Reports,
                key: ProcessRecord::key_of(me),
                value,
                lease,
            });
        }
        if !(me.leaving && self.is_replaced().await?) {
            let (value, part) = report.to_stored(compact)?;
            self.parts[1] = part;
            // The report is there from the start, so that `status` can say why a node has not joined. A
            // frontend that has never had a suspect writes no key, for every other one to hear of.
            let has_had_suspects = self.written.contains_key(&(Section::Suspects, me.key()));
            for (section, is_due, value) in [
                (Section::Reports, true, value),
                (Section::Members, !report.joining, serde_json::to_string(me)?),
                (
                    Section::Suspects,
                    has_had_suspects || !suspects.is_empty(),
                    serde_json::to_string(suspects)?,
                ),
            ] {
                if is_due && self.written.get(&(section, me.key())) != Some(&value) {
                    puts.push(Put { section, key: me.key(), value, lease });
                }
            }
        }
        self.put(puts).await?;
        self.written_report = inputs;
        if is_record_due {
            self.registered.send_modify(|it| {
                it.bundles.clone_from(&self.record.bundles);
                it.quorums = self.record.quorum.into_iter().collect();
            });
            let kind = if me.kind == Kind::Server { Kind::Frontend } else { Kind::Server };
            let new = &self.record.partners - &self.registered.borrow().partners;
            for id in new {
                if store.get(Section::Reports, &ProcessRecord::key(kind, &id)).await?.is_some() {
                    self.registered.send_modify(|it| _ = it.partners.insert(id));
                }
            }
            self.written_record = record;
        }
        Ok(())
    }

    /// Writes them together with the shared parts that they name, unless another node has written those.
    async fn put(&mut self, mut puts: Vec<Put>) -> Result<()> {
        let (store, parts) = (&self.session.store, Vec::from_iter(self.parts.iter().flatten()));
        if puts.is_empty() && (self.are_parts_stored || parts.is_empty()) {
            return Ok(());
        }
        let own =
            Vec::from_iter(puts.iter().map(|it| ((it.section, it.key.clone()), it.value.clone())));
        // A write that fails may still have happened.
        self.written.extend(own.iter().map(|(key, _)| (key.clone(), String::new())));
        let needed = Vec::from_iter(parts.iter().map(|it| (Section::Reports, it.key.as_str())));
        if !store.put_all(&needed, &puts).await? {
            // Every node may have found that at the same moment.
            sleep(self.session.layout().spread().mul_f64(rand::random_range(0.0..0.25))).await;
            if !store.put_all(&needed, &puts).await? {
                let put = |Part { key, json }: &&Part| Put {
                    section: Section::Reports,
                    key: key.clone(),
                    value: json.clone(),
                    lease: Lease::NONE,
                };
                puts.splice(..0, parts.iter().map(put));
                store.put_all(&[], &puts).await?;
            }
        }
        self.written.extend(own);
        self.are_parts_stored = true;
        Ok(())
    }

    /// Whether another process has taken our name, so that our goodbye would pass for its own.
    async fn is_replaced(&self) -> Result<bool> {
        let Session { store, me, .. } = &*self.session;
        let holder = store.get(Section::Members, &me.key()).await?;
        Ok(holder.as_deref().and_then(Member::parse).is_some_and(|it| it.address != me.address))
    }
}

/// Whether a change is left for the next renewal, by which time more will have come.
fn can_wait(old: &Report, new: &Report, is_large: bool) -> bool {
    let has_only_counted = || *old == Report { trials: old.trials.clone(), ..new.clone() };
    (old.joining, old.member.leaving) == (new.joining, new.member.leaving)
        && (new.loading.len() > 2 || is_large && (!new.loading.is_empty() || has_only_counted()))
}
