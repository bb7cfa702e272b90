//! `--max-buffered-mb`: the bytes that all requests under way may hold.
//!
//! Nothing that is held can be taken back, so room is kept in advance: a tenant may have only a part of
//! what the others leave. The more it holds the sooner it is refused, and a newcomer always finds room.

pub(crate) mod account;
pub(crate) mod budget;
mod tenants;

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock, Weak};

use bytes::Bytes;

pub use self::tenants::TenantMemory;
use crate::error::{Error, Reason};
use crate::memory::account::Account;
use crate::{Limits, shortage};

/// Bodies above this may not use the last quarter of the memory, so that a flood of large
/// uploads cannot shut out ordinary queries.
pub const SMALL_BYTES: usize = 256 << 10;
/// A tenant may have one in so many parts of the memory, whatever else fills the process. Its large
/// things leave up to so much for another's.
const SMALL_HOLDING_PARTS: usize = 8;

pub struct Memory {
    held: AtomicUsize,
    /// So much of that is in things of over [`SMALL_BYTES`].
    large: AtomicUsize,
    limit: usize,
    /// For a tenant's part, all of the memory, which counts the same bytes.
    whole: Option<Arc<Memory>>,
    /// Held under other limits: by connections, and by photos that are being decoded.
    pub(crate) others: Arc<AtomicUsize>,
    /// Nothing large is taken on that would bring all of those and the bodies to more than this.
    process_limit: usize,
    /// A [second memory](Self::with_twin) under that limit.
    twin: OnceLock<Weak<Memory>>,
}

/// Bytes that have a limit of their own, and count towards the process's until this is dropped.
pub struct OtherLease(Arc<Memory>, usize);

/// A part of the [`Memory`], given back when dropped.
pub struct Lease {
    memory: Arc<Memory>,
    bytes: usize,
    /// So many of them count as large.
    large: usize,
    /// Of the connection that took it, which need not count these bytes again.
    account: Option<&'static Account>,
}

/// Bytes, and the lease that ends when the last slice of them is dropped.
struct Leased {
    bytes: Bytes,
    _lease: Lease,
}

impl Memory {
    pub fn new(limit: usize) -> Arc<Self> {
        Self::within(limit, None, usize::MAX)
    }

    pub fn of_process(limits: &Limits) -> Arc<Self> {
        Self::within(limits.max_buffered_bytes(), None, limits.process_bytes())
    }

    /// Two of the full size, which share the process's limit. Connections count at the first.
    pub fn with_twin(limits: &Limits) -> [Arc<Self>; 2] {
        let first = Self::of_process(limits);
        let (limit, process_limit, others) =
            (first.limit, first.process_limit, first.others.clone());
        let (held, large, twin) = (0.into(), 0.into(), Arc::downgrade(&first).into());
        let second =
            Arc::new(Self { held, large, limit, whole: None, others, process_limit, twin });
        first.twin.get_or_init(|| Arc::downgrade(&second));
        [first, second]
    }

    fn part(self: &Arc<Self>, limit: usize) -> Arc<Self> {
        Self::within(limit, Some(self.clone()), usize::MAX)
    }

    fn within(limit: usize, whole: Option<Arc<Self>>, process_limit: usize) -> Arc<Self> {
        let (held, large, others, twin) = Default::default();
        Arc::new(Self { held, large, limit, whole, others, process_limit, twin })
    }

    pub fn lease_other(self: &Arc<Self>, bytes: usize) -> Option<OtherLease> {
        (bytes <= self.left_in_process()).then(|| {
            self.others.fetch_add(bytes, Relaxed);
            OtherLease(self.clone(), bytes)
        })
    }

    pub(crate) fn is_process_full(&self) -> bool {
        self.left_in_process() == 0
    }

    fn left_in_process(&self) -> usize {
        let twin = self.twin.get().and_then(Weak::upgrade).map_or(0, |it| it.held());
        self.process_limit.saturating_sub(self.held() + twin + self.others.load(Relaxed))
    }

    pub fn lease(self: &Arc<Self>) -> Lease {
        Lease { memory: self.clone(), bytes: 0, large: 0, account: Account::current() }
    }

    /// For bytes that their connection's account counts as well.
    pub fn second_lease(self: &Arc<Self>) -> Lease {
        Lease { memory: self.clone(), bytes: 0, large: 0, account: None }
    }

    /// Counts `bytes` for as long as they live: a worker, a job or a group may outlast their request.
    pub fn hold(self: &Arc<Self>, bytes: Bytes) -> Result<Bytes, Error> {
        self.lease().attach(bytes)
    }

    /// Itself, and the whole that it is a part of.
    fn and_whole(&self) -> impl Iterator<Item = &Self> {
        [self].into_iter().chain(self.whole.as_deref())
    }

    pub fn held(&self) -> usize {
        self.held.load(Relaxed)
    }

    pub fn limit(&self) -> usize {
        self.limit
    }

    /// The most that it may hold while no other tenant holds any, in small things or in large ones.
    pub fn most_alone(&self, is_small: bool) -> usize {
        self.most_beside(0, is_small).min(if is_small { usize::MAX } else { self.most_large(0) })
    }

    /// The same beside what the others hold now.
    pub fn most(&self, is_small: bool) -> usize {
        let others = self.whole.as_ref().map_or(0, |it| it.held().saturating_sub(self.held()));
        self.most_beside(others, is_small)
    }

    fn most_beside(&self, others: usize, is_small: bool) -> usize {
        let left = self.whole.as_ref().map(|whole| whole.limit.saturating_sub(others));
        match is_small {
            true => left.map_or(self.limit, |left| self.limit.min(left / 8 * 7)),
            false => left.map_or(self.limit, |left| self.limit.min(left)) / 4 * 3,
        }
    }

    /// The most that its large things may take beside those of the `others`. All of them together stop
    /// at three quarters of the whole, so a tenant leaves some of that.
    fn most_large(&self, others: usize) -> usize {
        let Some(whole) = &self.whole else { return self.limit / 4 * 3 };
        let left = whole.most_large(0).saturating_sub(others);
        left - (left / 4).min(whole.limit / SMALL_HOLDING_PARTS)
    }

    /// For memory that is waited for, and so is not short when it is full. No quarter of it is kept.
    pub fn try_lease(self: &Arc<Self>, bytes: usize, is_small: bool) -> Option<Lease> {
        let lease = || Lease { memory: self.clone(), bytes, large: 0, account: None };
        (bytes == 0 || self.try_take(bytes, is_small)).then(lease)
    }

    fn has_room_for_large(&self, bytes: usize) -> bool {
        let own = self.large.load(Relaxed);
        let others = self.whole.as_ref().map_or(0, |it| it.large.load(Relaxed).saturating_sub(own));
        bytes == 0 || own + bytes <= self.most_large(others)
    }

    fn try_take(&self, bytes: usize, is_small: bool) -> bool {
        let (mut most, whole) = (self.most(is_small), self.whole.as_deref());
        if !is_small {
            let in_process = self.held().saturating_add(whole.unwrap_or(self).left_in_process());
            most = most.min(in_process.max(whole.map_or(0, |it| it.limit / SMALL_HOLDING_PARTS)));
        }
        if !self.add_up_to(bytes, most) {
            return false;
        }
        let fits_the_whole = whole.is_none_or(|it| it.add_up_to(bytes, it.limit));
        if !fits_the_whole {
            self.held.fetch_sub(bytes, Relaxed);
        }
        fits_the_whole
    }

    /// With these `bytes`, so many more count as `large`.
    fn take(&self, bytes: usize, large: usize) -> Result<(), Error> {
        self.and_whole().for_each(|it| shortage::note(it.held() + bytes, it.limit));
        if self.has_room_for_large(large) && self.try_take(bytes, large == 0) {
            return Ok(());
        }
        let (whose, flag) = match &self.whole {
            Some(it) if self.limit < it.limit => ("of this tenant's ", "--tenant-share"),
            Some(_) => ("of this tenant's ", "--max-buffered-mb"),
            None => ("", "--max-buffered-mb"),
        };
        Err(Error::overloaded(format!(
            "this process holds too many {whose}request bodies and responses; retry later, or \
             raise `{flag}`"
        )))
    }

    fn add_up_to(&self, bytes: usize, most: usize) -> bool {
        let grown = |held| Some(held + bytes).filter(|&held| held <= most);
        self.held.fetch_update(Relaxed, Relaxed, grown).is_ok()
    }
}

impl Lease {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn grow_to(&mut self, bytes: usize) -> Result<(), Error> {
        let Some(more @ 1..) = bytes.checked_sub(self.bytes) else { return Ok(()) };
        self.memory.take(more, if bytes > SMALL_BYTES { bytes - self.large } else { 0 })?;
        self.add(more);
        Ok(())
    }

    /// Gives up to so many of its bytes a lease of their own.
    pub fn split_off(&mut self, bytes: usize) -> Self {
        let bytes = bytes.min(self.bytes);
        let large = bytes.min(self.large);
        (self.bytes, self.large) = (self.bytes - bytes, self.large - large);
        Self { memory: self.memory.clone(), bytes, large, account: self.account }
    }

    /// Takes back all that a `part` has, which was [split off](Self::split_off) from it.
    pub fn take_back(&mut self, part: &mut Self) {
        self.bytes += std::mem::take(&mut part.bytes);
        self.large += std::mem::take(&mut part.large);
    }

    /// Fails for a body that would find no room even alone, and so is not worth sending again.
    pub fn could_hold(&self, bytes: usize) -> Result<(), Error> {
        if bytes <= self.memory.most_large(0) {
            return Ok(());
        }
        let advice = "the body or its response is over what one caller may have of \
                      `--max-buffered-mb`; send fewer rows or a smaller photo, or raise that";
        Err(Error::new(Reason::TooLarge, advice))
    }

    fn add(&mut self, bytes: usize) {
        self.bytes += bytes;
        if self.bytes > SMALL_BYTES {
            let more = self.bytes - std::mem::replace(&mut self.large, self.bytes);
            self.memory.and_whole().for_each(|it| _ = it.large.fetch_add(more, Relaxed));
        }
        self.account.inspect(|it| _ = it.leased.fetch_add(bytes, Relaxed));
    }

    /// As [`Memory::hold`], for bytes that were counted while they grew.
    pub fn attach(mut self, bytes: Bytes) -> Result<Bytes, Error> {
        self.grow_to(bytes.len())?;
        Ok(self.end_with(bytes))
    }

    /// Lasts as long as `bytes` do. If they turn out larger than was set aside, they are counted in
    /// full all the same, and later requests find less room.
    pub fn end_with(mut self, bytes: Bytes) -> Bytes {
        let more = bytes.len().saturating_sub(self.bytes);
        for memory in self.memory.and_whole() {
            memory.held.fetch_add(more, Relaxed);
        }
        self.add(more);
        Bytes::from_owner(Leased { bytes, _lease: self })
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        for memory in self.memory.and_whole() {
            memory.held.fetch_sub(self.bytes, Relaxed);
            memory.large.fetch_sub(self.large, Relaxed);
        }
        self.account.inspect(|it| _ = it.leased.fetch_sub(self.bytes, Relaxed));
    }
}

impl Drop for OtherLease {
    fn drop(&mut self) {
        self.0.others.fetch_sub(self.1, Relaxed);
    }
}

impl AsRef<[u8]> for Leased {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn large_bodies_leave_room_for_small_ones_and_count_until_their_last_slice_is_gone() {
        let memory = Memory::new(4 << 20);
        let row = memory.hold(vec![0; 3 << 20].into()).unwrap().slice(..784);
        assert!(memory.lease().grow_to(SMALL_BYTES + 1).is_err());
        memory.lease().grow_to(SMALL_BYTES).unwrap();
        drop(row);
        assert_eq!(memory.held.load(Relaxed), 0);
    }

    #[test]
    fn a_part_fills_up_by_itself_and_counts_towards_the_whole() {
        let memory = Memory::new(4 << 20);
        let part = memory.part(2 << 20);
        let held = part.hold(vec![0; 1 << 20].into()).unwrap();
        assert!(part.lease().grow_to(1 << 20).is_err());
        assert!(memory.lease().grow_to(3 << 20).is_err());
        let rest = memory.hold(vec![0; 2 << 20].into()).unwrap();
        assert!(part.lease().grow_to(SMALL_BYTES + 1).is_err());
        drop((held, rest));
        assert_eq!([&memory, &part].map(|it| it.held.load(Relaxed)), [0, 0]);
    }
}
