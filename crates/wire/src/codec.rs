//! The core's messages as bytes: a tag, then the fields in order, little-endian.
//!
//! A message's last field may take the rest of the frame, and a length is believed only if that
//! many bytes follow. So decoding allocates no more than it was sent.
//!
//! A released [`Version`]'s bytes never change, and `tests/versions.rs` pins them. So a new field is
//! written and read only `if version >= Version::V8`, say, and decodes to what the older release did
//! without it. A new message takes a tag that no release has used, and names its first version in
//! [`Encode::since`].

use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use tailcut_core::protocol::{
    Class, Cores, Dispute, DropReason, Job, JobId, Keep, Largest, Load, Opening, Passing, Priority,
    RanOn, Recheck, RecheckId, Rumour, Sharing, Tag, TenantSize, ToFrontend, ToServer, Update,
    Version,
};
use tailcut_core::{Digest, Fingerprint, Output, Role, SizeId, Time};

use crate::LinkError;

pub trait Encode {
    /// A link of an older version than this leaves the message out.
    fn since(&self) -> Version {
        Version::OLDEST
    }

    fn encode(&self, version: Version, out: &mut Vec<u8>);
}

pub trait Decode: Sized {
    /// A frame that claims to be longer ends the link before any of it is kept.
    const MAX_BYTES: usize;

    fn decode(version: Version, frame: &[u8]) -> Result<Self, LinkError>;
}

const RUN: u8 = 1;
const CANCEL: u8 = 2;
const SERVING: u8 = 3;
const DONE: u8 = 4;
const DROPPED: u8 = 5;
const HEARTBEAT: u8 = 6;
const COLLECT: u8 = 20;
const COLLECTED: u8 = 21;
const DONE_WITH_OTHERS: u8 = 15;
const DISPUTED: u8 = 30;
const TOLERATES: u8 = 31;
const FORGET: u8 = 33;
const SUMMONS: u8 = 34;
const APPEALS: u8 = 35;
const REMEMBER: u8 = 36;
const CLASS: u8 = 50;
const RECHECK: u8 = 51;
const RECHECKING: u8 = 52;
const FAILED_RECHECK: u8 = 53;
const FENCE: u8 = 54;
const LIFT: u8 = 55;
const CLASS_WITH_FILES: u8 = 56;
const EPOCHS: u8 = 60;
const FAILURES: u8 = 61;
// Release 0.5 uses 70 to 72, but only where a server has offered to take reservations.
const PING: u8 = 80;
/// A reserved byte.
const UNUSED: u8 = 0;
/// A bit beside the number of a load's openings.
const HAS_LARGEST: u8 = 128;

impl<I: AsRef<[u8]>> Encode for ToServer<I> {
    fn since(&self) -> Version {
        if matches!(self, Self::Failures(_)) { Version::V8 } else { Version::OLDEST }
    }

    fn encode(&self, version: Version, out: &mut Vec<u8>) {
        match self {
            Self::Run(job) => {
                out.put_u8(RUN);
                out.put_u64_le(job.id.0);
                out.put_slice(&job.bundle.0);
                out.put_u8(match job.role {
                    Role::Model => 0,
                    Role::Parity(size) => size.0.saturating_add(1),
                });
                out.put_u64_le(job.sent_at.as_nanos());
                out.put_u64_le(job.start_by.as_nanos());
                put_duration(out, job.patience);
                out.put_u8(job.extra.into());
                out.put_u8(job.cpu_only.into());
                out.put_u8(job.heartbeat.is_some().into());
                if let Some(heartbeat) = job.heartbeat {
                    put_duration(out, heartbeat);
                }
                put_duration(out, job.quiet);
                out.put_u64_le(job.tenant);
                out.put_u8(job.priority.0);
                out.put_u8(job.keep.is_some().into());
                if let Some(Keep { tag, until, owner }) = job.keep {
                    out.put_slice(&tag.0);
                    out.put_u64_le(until.as_nanos());
                    out.put_u64_le(owner);
                }
                if version >= Version::V8 {
                    out.put_u8(job.width);
                    out.put_u8(job.borrows_at.is_some().into());
                    job.borrows_at.into_iter().for_each(|at| out.put_u64_le(at.as_nanos()));
                    out.put_u32_le(job.tenant_millilanes);
                    out.put_u8(job.displaces.into());
                }
                out.put_slice(job.input.as_ref());
            }
            Self::Collect(tag) => {
                out.put_u8(COLLECT);
                out.put_slice(&tag.0);
            }
            Self::Ping => out.put_u8(PING),
            Self::Cancel(job) => {
                out.put_u8(CANCEL);
                out.put_u64_le(job.0);
            }
            Self::Recheck(Recheck { id, bundle, input, agreed }) => {
                out.put_u8(RECHECK);
                out.put_u64_le(id.0);
                out.put_slice(&bundle.0);
                put_counted(out, input);
                out.put_u8(agreed.others.is_some().into());
                put_output(out, agreed);
            }
            Self::Fence(bundle, id) => {
                out.put_u8(FENCE);
                out.put_slice(&bundle.0);
                out.put_u64_le(id.0);
            }
            Self::Lift(id) => {
                out.put_u8(LIFT);
                out.put_u64_le(id.0);
            }
            Self::Epochs(list) => {
                out.put_u8(EPOCHS);
                out.put_slice(list);
            }
            Self::Failures(rumours) => put_failures(out, rumours),
            Self::Forget(bundle, input) => {
                out.put_u8(FORGET);
                out.put_slice(&bundle.0);
                out.put_u128_le(input.to_bits());
            }
            Self::Remember(bundle, input) => {
                out.put_u8(REMEMBER);
                out.put_slice(&bundle.0);
                out.put_slice(input);
            }
            Self::Summons(bundle) => {
                out.put_u8(SUMMONS);
                out.put_slice(&bundle.0);
            }
            Self::Disputed(Dispute { bundle, by }) => {
                out.put_u8(DISPUTED);
                out.put_slice(&bundle.0);
                out.put_f32_le(*by);
                out.put_u8(UNUSED);
            }
        }
    }
}

impl Decode for ToServer<Bytes> {
    /// Room for a 1,024 x 1,024 colour image in floats, and in a recheck for its output too.
    const MAX_BYTES: usize = (16 << 20) + ToFrontend::<Output>::MAX_BYTES;

    fn decode(version: Version, mut frame: &[u8]) -> Result<Self, LinkError> {
        let rest = &mut frame;
        let message = match rest.try_get_u8()? {
            RUN => Self::Run(Job {
                id: JobId(rest.try_get_u64_le()?),
                bundle: get_digest(rest)?,
                role: match rest.try_get_u8()? {
                    0 => Role::Model,
                    size => Role::Parity(SizeId(size - 1)),
                },
                sent_at: Time::from_nanos(rest.try_get_u64_le()?),
                start_by: Time::from_nanos(rest.try_get_u64_le()?),
                patience: get_duration(rest)?,
                extra: get_flag(rest)?,
                cpu_only: get_flag(rest)?,
                heartbeat: if get_flag(rest)? { Some(get_duration(rest)?) } else { None },
                quiet: get_duration(rest)?,
                tenant: rest.try_get_u64_le()?,
                priority: Priority(rest.try_get_u8()?),
                keep: if get_flag(rest)? {
                    Some(Keep {
                        tag: get_tag(rest)?,
                        until: Time::from_nanos(rest.try_get_u64_le()?),
                        owner: rest.try_get_u64_le()?,
                    })
                } else {
                    None
                },
                width: if version >= Version::V8 { rest.try_get_u8()? } else { 1 },
                borrows_at: if version >= Version::V8 && get_flag(rest)? {
                    Some(Time::from_nanos(rest.try_get_u64_le()?))
                } else {
                    None
                },
                tenant_millilanes: if version >= Version::V8 { rest.try_get_u32_le()? } else { 0 },
                displaces: version >= Version::V8 && get_flag(rest)?,
                input: Bytes::copy_from_slice(std::mem::take(rest)),
            }),
            PING => Self::Ping,
            COLLECT => Self::Collect(get_tag(rest)?),
            RECHECK => Self::Recheck(Recheck {
                id: RecheckId(rest.try_get_u64_le()?),
                bundle: get_digest(rest)?,
                input: get_counted(rest)?,
                agreed: get_output(get_flag(rest)?, rest)?,
            }),
            FENCE => Self::Fence(get_digest(rest)?, RecheckId(rest.try_get_u64_le()?)),
            LIFT => Self::Lift(RecheckId(rest.try_get_u64_le()?)),
            EPOCHS => Self::Epochs(std::mem::take(rest).into()),
            FAILURES => Self::Failures(get_failures(rest)),
            FORGET => Self::Forget(get_digest(rest)?, get_fingerprint(rest)?),
            REMEMBER => Self::Remember(get_digest(rest)?, std::mem::take(rest).into()),
            SUMMONS => Self::Summons(get_digest(rest)?),
            DISPUTED => match (get_digest(rest)?, rest.try_get_f32_le()?, rest.try_get_u8()?) {
                (bundle, by, UNUSED) => Self::Disputed(Dispute { bundle, by }),
                _ => return Err(LinkError::Malformed),
            },
            CANCEL => Self::Cancel(JobId(rest.try_get_u64_le()?)),
            _ => return Err(LinkError::Malformed),
        };
        check_end(message, version, rest)
    }
}

impl Encode for ToFrontend<Output> {
    fn since(&self) -> Version {
        if matches!(self.update, Update::Failures(_)) { Version::V8 } else { Version::OLDEST }
    }

    fn encode(&self, version: Version, out: &mut Vec<u8>) {
        let on_cpu = matches!(self.update, Update::Done { ran_on: RanOn::Cpu, .. });
        put_load(out, version, &self.load, on_cpu && version < Version::V7);
        match &self.update {
            // Only a lost job makes such a frontend keep an input from the other backends.
            Update::Done { job, ran_on: RanOn::CpuAfterFailure, .. } if version < Version::V7 => {
                put_dropped(out, *job, DropReason::BackendFailed)
            }
            Update::Dropped { job, why: DropReason::Undecodable } if version < Version::V7 => {
                put_dropped(out, *job, DropReason::Failed)
            }
            Update::Serving { lanes, bundles } => {
                out.put_u8(SERVING);
                out.put_u16_le(*lanes);
                out.extend(bundles.iter().flat_map(|bundle| bundle.0));
            }
            Update::Done { job, bundle, output, queued, ran, ran_on, sharing } => {
                out.put_u8(if output.others.is_some() { DONE_WITH_OTHERS } else { DONE });
                out.put_u64_le(job.0);
                out.put_slice(&bundle.0);
                put_duration(out, *queued);
                put_duration(out, *ran);
                if version >= Version::V7 {
                    out.put_u8(match ran_on {
                        RanOn::Usual => 0,
                        RanOn::Cpu => 1,
                        RanOn::CpuAfterFailure => 2,
                    });
                }
                if version >= Version::V8 {
                    out.put_u8(sharing.widest);
                    out.put_u16_le(sharing.more_lanes);
                    out.put_u16_le(sharing.saved_percent);
                }
                put_output(out, output);
            }
            Update::Collected { tag, found } => {
                out.put_u8(COLLECTED);
                out.put_slice(&tag.0);
                out.put_u8(found.is_some().into());
                if let Some((bundle, output)) = found {
                    out.put_slice(&bundle.0);
                    out.put_u8(output.others.is_some().into());
                    put_output(out, output);
                }
            }
            Update::Dropped { job, why } => put_dropped(out, *job, *why),
            Update::Tolerates(distance) => {
                out.put_u8(TOLERATES);
                out.put_f32_le(*distance);
            }
            Update::Appeals(bundle, input) => {
                out.put_u8(APPEALS);
                out.put_slice(&bundle.0);
                out.put_slice(input);
            }
            Update::Class(Class { id, is_bit_exact, takes_files }) => {
                let takes_files = *takes_files && version >= Version::V7;
                out.put_u8(if takes_files { CLASS_WITH_FILES } else { CLASS });
                out.put_u64_le(*id);
                out.put_u8((*is_bit_exact).into());
            }
            Update::Rechecking(bundle) => {
                out.put_u8(RECHECKING);
                out.put_slice(&bundle.0);
            }
            Update::FailedRecheck(bundle, id) => {
                out.put_u8(FAILED_RECHECK);
                out.put_slice(&bundle.0);
                out.put_u64_le(id.0);
            }
            Update::Epochs(list) => {
                out.put_u8(EPOCHS);
                out.put_slice(list);
            }
            Update::Failures(rumours) => put_failures(out, rumours),
            Update::Heartbeat => out.put_u8(HEARTBEAT),
        }
    }
}

impl Decode for ToFrontend<Output> {
    /// Room for a million scores.
    const MAX_BYTES: usize = 4 << 20;

    fn decode(version: Version, mut frame: &[u8]) -> Result<Self, LinkError> {
        let rest = &mut frame;
        let (load, on_cpu) = get_load(version, rest)?;
        if on_cpu && version >= Version::V7 {
            return Err(LinkError::Malformed);
        }
        let update = match rest.try_get_u8()? {
            SERVING => Update::Serving {
                lanes: rest.try_get_u16_le()?,
                bundles: get_chunks(rest).map(Digest).collect(),
            },
            tag @ (DONE | DONE_WITH_OTHERS) => Update::Done {
                job: JobId(rest.try_get_u64_le()?),
                bundle: get_digest(rest)?,
                queued: get_duration(rest)?,
                ran: get_duration(rest)?,
                ran_on: match if version < Version::V7 { on_cpu.into() } else { rest.try_get_u8()? }
                {
                    0 => RanOn::Usual,
                    1 => RanOn::Cpu,
                    2 => RanOn::CpuAfterFailure,
                    _ => return Err(LinkError::Malformed),
                },
                sharing: if version >= Version::V8 { get_sharing(rest)? } else { Sharing::NONE },
                output: get_output(tag == DONE_WITH_OTHERS, rest)?,
            },
            COLLECTED => Update::Collected {
                tag: get_tag(rest)?,
                found: if get_flag(rest)? {
                    Some((get_digest(rest)?, get_output(get_flag(rest)?, rest)?))
                } else {
                    None
                },
            },
            DROPPED => Update::Dropped {
                job: JobId(rest.try_get_u64_le()?),
                why: match rest.try_get_u8()? {
                    0 => DropReason::Busy,
                    1 => DropReason::Cancelled,
                    2 => DropReason::NotServing,
                    3 => DropReason::Failed,
                    4 => DropReason::BackendFailed,
                    6 if version < Version::V7 => DropReason::BackendFailed,
                    7 => DropReason::Crashed,
                    8 => DropReason::Overran,
                    9 if version >= Version::V7 => DropReason::Undecodable,
                    _ => return Err(LinkError::Malformed),
                },
            },
            TOLERATES => Update::Tolerates(rest.try_get_f32_le()?),
            APPEALS => Update::Appeals(get_digest(rest)?, std::mem::take(rest).into()),
            CLASS_WITH_FILES if version < Version::V7 => return Err(LinkError::Malformed),
            tag @ (CLASS | CLASS_WITH_FILES) => Update::Class(Class {
                id: rest.try_get_u64_le()?,
                is_bit_exact: get_flag(rest)?,
                takes_files: tag == CLASS_WITH_FILES,
            }),
            RECHECKING => Update::Rechecking(get_digest(rest)?),
            FAILED_RECHECK => {
                Update::FailedRecheck(get_digest(rest)?, RecheckId(rest.try_get_u64_le()?))
            }
            EPOCHS => Update::Epochs(std::mem::take(rest).into()),
            FAILURES => Update::Failures(get_failures(rest)),
            HEARTBEAT => Update::Heartbeat,
            _ => return Err(LinkError::Malformed),
        };
        check_end(Self { load, update }, version, rest)
    }
}

/// A message must fill its frame, and belong to the link's version.
fn check_end<M: Encode>(message: M, version: Version, rest: &[u8]) -> Result<M, LinkError> {
    (rest.is_empty() && version >= message.since()).then_some(message).ok_or(LinkError::Malformed)
}

fn put_dropped(out: &mut Vec<u8>, job: JobId, why: DropReason) {
    out.put_u8(DROPPED);
    out.put_u64_le(job.0);
    out.put_u8(match why {
        DropReason::Busy => 0,
        DropReason::Cancelled => 1,
        DropReason::NotServing => 2,
        DropReason::Failed => 3,
        DropReason::BackendFailed => 4,
        DropReason::Crashed => 7,
        DropReason::Overran => 8,
        DropReason::Undecodable => 9,
    });
}

fn put_failures(out: &mut Vec<u8>, rumours: &[Rumour]) {
    out.put_u8(FAILURES);
    for Rumour { input, hops } in rumours {
        out.put_u128_le(input.to_bits());
        out.put_u8(*hops);
    }
}

fn get_failures(rest: &mut &[u8]) -> Arc<[Rumour]> {
    let rumour = |[bits @ .., hops]: [u8; 17]| Rumour {
        input: Fingerprint::from_bits(u128::from_le_bytes(bits)),
        hops,
    };
    get_chunks(rest).map(rumour).collect()
}

fn put_output(out: &mut Vec<u8>, output: &Output) {
    if let Some(others) = &output.others {
        put_counted(out, others);
    }
    out.extend(output.iter().flat_map(|score| score.to_le_bytes()));
}

fn get_output(has_others: bool, rest: &mut &[u8]) -> Result<Output, LinkError> {
    let others = has_others.then(|| get_counted(rest)).transpose()?;
    Ok(Output { others, scores: get_chunks(rest).map(f32::from_le_bytes).collect() })
}

fn get_sharing(rest: &mut &[u8]) -> Result<Sharing, LinkError> {
    let (widest, more_lanes) = (rest.try_get_u8()?, rest.try_get_u16_le()?);
    Ok(Sharing { widest, more_lanes, saved_percent: rest.try_get_u16_le()? })
}

fn get_tag(rest: &mut &[u8]) -> Result<Tag, LinkError> {
    Ok(Tag(rest.try_get_u128_le()?.to_le_bytes()))
}

fn get_fingerprint(rest: &mut &[u8]) -> Result<Fingerprint, LinkError> {
    Ok(Fingerprint::from_bits(rest.try_get_u128_le()?))
}

/// In version 6, its last flag says that the output which follows ran `on_cpu`, in a backend's place.
fn put_load(out: &mut Vec<u8>, version: Version, load: &Load, on_cpu: bool) {
    out.put_u16_le(load.others);
    out.put_u8(load.busy_percent);
    out.put_u8(load.extra_percent);
    let Cores { reports_changes, would_stop } = load.cores.unwrap_or_default();
    let flags = [
        load.takes_reservations,
        load.cores.is_some(),
        reports_changes,
        would_stop.is_some(),
        load.holds_ours,
        load.has_backend,
        load.passing.is_some(),
        on_cpu,
    ];
    out.put_u8(flags.iter().rfold(0, |bits, &flag| bits << 1 | u8::from(flag)));
    would_stop.into_iter().for_each(|age| put_duration(out, age));
    load.passing.iter().flat_map(|it| [it.below, it.wait]).for_each(|it| put_duration(out, it));
    out.put_i8(load.crowding_percent);
    let yielding = load.opening.and(load.yielding).filter(|_| version >= Version::V7);
    let openings = || load.opening.into_iter().chain(yielding.into_iter().flatten());
    let largest = load.largest.filter(|_| version >= Version::V8);
    out.put_u8(openings().count() as u8 | largest.map_or(0, |_| HAS_LARGEST));
    for Opening { wait, room, is_batch } in openings() {
        put_duration(out, wait);
        out.put_u16_le(room);
        out.put_u8(is_batch.into());
    }
    if let Some(Largest { size, wait, stoppable }) = largest {
        out.put_u64_le(size.tenant);
        out.put_u32_le(size.millilanes);
        put_duration(out, wait);
        out.put_u8(stoppable);
    }
}

fn get_load(version: Version, rest: &mut &[u8]) -> Result<(Load, bool), LinkError> {
    let others = rest.try_get_u16_le()?;
    let (busy_percent, extra_percent) = (rest.try_get_u8()?, rest.try_get_u8()?);
    let bits = rest.try_get_u8()?;
    let [takes_reservations, is_on_cores, reports_changes, stops, holds_ours, has_backend, passes] =
        [1, 2, 4, 8, 16, 32, 64].map(|bit| bits & bit != 0);
    if !is_on_cores && (reports_changes || stops) {
        return Err(LinkError::Malformed);
    }
    let would_stop = stops.then(|| get_duration(rest)).transpose()?;
    let cores = is_on_cores.then_some(Cores { reports_changes, would_stop });
    let mut passing = None;
    if passes {
        passing = Some(Passing { below: get_duration(rest)?, wait: get_duration(rest)? });
    }
    let crowding_percent = rest.try_get_i8()?;
    let openings = rest.try_get_u8()?;
    let has_largest = version >= Version::V8 && openings & HAS_LARGEST != 0;
    let (opening, yielding) = match if has_largest { openings - HAS_LARGEST } else { openings } {
        0 => (None, None),
        1 => (Some(get_opening(rest)?), None),
        3 if version >= Version::V7 => {
            (Some(get_opening(rest)?), Some([get_opening(rest)?, get_opening(rest)?]))
        }
        _ => return Err(LinkError::Malformed),
    };
    let load = Load {
        others,
        busy_percent,
        extra_percent,
        crowding_percent,
        opening,
        yielding,
        passing,
        largest: has_largest.then(|| get_largest(rest)).transpose()?,
        cores,
        takes_reservations,
        holds_ours,
        has_backend,
    };
    Ok((load, bits >= 128))
}

fn get_largest(rest: &mut &[u8]) -> Result<Largest, LinkError> {
    let size = TenantSize { tenant: rest.try_get_u64_le()?, millilanes: rest.try_get_u32_le()? };
    Ok(Largest { size, wait: get_duration(rest)?, stoppable: rest.try_get_u8()? })
}

fn get_opening(rest: &mut &[u8]) -> Result<Opening, LinkError> {
    let (wait, room) = (get_duration(rest)?, rest.try_get_u16_le()?);
    Ok(Opening { wait, room, is_batch: get_flag(rest)? })
}

fn put_duration(out: &mut Vec<u8>, duration: Duration) {
    out.put_u64_le(u64::try_from(duration.as_nanos()).unwrap_or(u64::MAX));
}

fn get_duration(rest: &mut &[u8]) -> Result<Duration, LinkError> {
    Ok(Duration::from_nanos(rest.try_get_u64_le()?))
}

fn get_flag(rest: &mut &[u8]) -> Result<bool, LinkError> {
    match rest.try_get_u8()? {
        0 => Ok(false),
        1 => Ok(true),
        _ => Err(LinkError::Malformed),
    }
}

fn get_digest(rest: &mut &[u8]) -> Result<Digest, LinkError> {
    let mut digest = [0; 32];
    rest.try_copy_to_slice(&mut digest)?;
    Ok(Digest(digest))
}

fn put_counted(out: &mut Vec<u8>, bytes: &[u8]) {
    out.put_u32_le(bytes.len() as u32);
    out.put_slice(bytes);
}

/// Takes a length, and then that many bytes if they are there.
fn get_counted(rest: &mut &[u8]) -> Result<Arc<[u8]>, LinkError> {
    let length = rest.try_get_u32_le()? as usize;
    rest.split_off(..length).map(Arc::from).ok_or(LinkError::Malformed)
}

/// Takes as many whole `N`-byte values as there are.
fn get_chunks<'a, const N: usize>(
    rest: &mut &'a [u8],
) -> impl Iterator<Item = [u8; N]> + use<'a, N> {
    let (chunks, remainder) = rest.as_chunks();
    *rest = remainder;
    chunks.iter().copied()
}
