//! Sharing one run among threads (journal 3892).
//!
//! A run is a list of phases, each of independent pieces. Threads claim those from one counter, so
//! they may come and go at any time, and who did a piece changes no bit.

use std::cell::Cell;
use std::hint::spin_loop;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU32, AtomicU64, AtomicUsize};
use std::thread;
use std::time::{Duration, Instant};

use crate::Failure;

/// The most threads that work on one run at once. Any more leave as soon as they come.
pub const MOST_THREADS: usize = 16;
/// A thread that has waited for so many turns offers its core, in case the one that it waits for has none.
const SPINS: usize = 1 << 10;

/// Does pieces until none is left, or until its argument says that the thread is wanted elsewhere.
/// Returns how long it has waited for other threads.
pub type Work<'a> = &'a (dyn Fn(&dyn Fn() -> bool) -> Duration + Sync);

/// The threads that a run may use.
pub trait Crew {
    /// Calls `work` on this thread, which may not leave, and on any others. Returns when all calls have.
    fn share(&self, work: Work);
}

/// A crew of so many threads. All but the caller's last for one run.
pub struct Threads(pub usize);

impl Crew for Threads {
    fn share(&self, work: Work) {
        Elastic::new(&AtomicU8::new(self.0.min(MOST_THREADS) as u8)).share(work)
    }
}

/// As many threads as a number says, which anyone may change during a run. The first looks at it
/// before each of its pieces and starts those that are missing, so a run on one costs nothing more.
pub struct Elastic<'a> {
    threads: &'a AtomicU8,
    /// How much longer its runs would have taken on one.
    pub saved: Cell<Duration>,
}

impl<'a> Elastic<'a> {
    pub fn new(threads: &'a AtomicU8) -> Self {
        Self { threads, saved: Cell::default() }
    }
}

impl Crew for Elastic<'_> {
    fn share(&self, work: Work) {
        let (threads, present) = (self.threads, [const { AtomicBool::new(false) }; MOST_THREADS]);
        let wanted = || usize::from(threads.load(Relaxed)).min(MOST_THREADS);
        let (began, worked_ns) = (Instant::now(), AtomicU64::new(0));
        let work = |is_recalled: &dyn Fn() -> bool| {
            let (began, waited) = (Instant::now(), work(is_recalled));
            worked_ns.fetch_add(began.elapsed().saturating_sub(waited).as_nanos() as u64, Relaxed);
        };
        let help = &|number: usize| {
            work(&|| wanted() <= number);
            present[number].store(false, Relaxed);
        };
        thread::scope(|scope| {
            work(&|| {
                for number in (1..wanted()).filter(|&it| !present[it].load(Relaxed)) {
                    present[number].store(true, Relaxed);
                    // The pieces of a thread that cannot start go to the others.
                    _ = thread::Builder::new().spawn_scoped(scope, move || help(number));
                }
                false
            })
        });
        let worked = Duration::from_nanos(worked_ns.into_inner());
        self.saved.update(|saved| saved + worked.saturating_sub(began.elapsed()));
    }
}

/// Calls `piece` with a phase's number, a piece's number in it, and a slot below [`MOST_THREADS`]
/// that no other thread has meanwhile. It sees all that earlier phases wrote. No piece begins once
/// `stop` is set.
pub fn run(
    crew: &dyn Crew,
    stop: &AtomicBool,
    pieces_of_phases: &[usize],
    piece: impl Fn(usize, usize, usize) + Sync,
) -> Result<(), Failure> {
    let (claimed, done, slots) = (AtomicUsize::new(0), AtomicUsize::new(0), AtomicU32::new(0));
    let all: usize = pieces_of_phases.iter().sum();
    let has_panicked = AtomicBool::new(false);
    crew.share(&|is_recalled| {
        let with_one_more =
            |taken: u32| (taken != (1 << MOST_THREADS) - 1).then_some(taken | (taken + 1));
        let Ok(taken) = slots.try_update(AcqRel, Acquire, with_one_more) else {
            return Duration::ZERO;
        };
        let slot =
            Slot { number: taken.trailing_ones(), slots: &slots, has_panicked: &has_panicked };
        let (mut phase, mut first) = (0, 0);
        let (mut waited, mut wait) = (Duration::ZERO, None::<(Instant, usize)>);
        loop {
            let (ended, next) = (done.load(Acquire), claimed.load(Relaxed));
            if next == all || stop.load(Relaxed) || has_panicked.load(Relaxed) || is_recalled() {
                return waited + wait.map_or(Duration::ZERO, |it| it.0.elapsed());
            }
            while next >= first + pieces_of_phases[phase] {
                (phase, first) = (phase + 1, first + pieces_of_phases[phase]);
            }
            // It holds no piece while it waits, so it can leave or freeze without holding others up.
            if ended < first {
                let (_, turns) = wait.get_or_insert_with(|| (Instant::now(), 0));
                *turns += 1;
                if *turns < SPINS { spin_loop() } else { thread::yield_now() }
            } else if claimed.compare_exchange(next, next + 1, Relaxed, Relaxed).is_ok() {
                waited += wait.take().map_or(Duration::ZERO, |it| it.0.elapsed());
                piece(phase, next - first, slot.number as usize);
                done.fetch_add(1, Release);
            }
        }
    });
    if done.into_inner() == all { Ok(()) } else { Err(Failure::Stopped) }
}

struct Slot<'a> {
    number: u32,
    slots: &'a AtomicU32,
    /// Set if a thread panics, or the others would wait for its piece for ever.
    has_panicked: &'a AtomicBool,
}

impl Drop for Slot<'_> {
    fn drop(&mut self) {
        self.has_panicked.fetch_or(thread::panicking(), Relaxed);
        self.slots.fetch_and(!(1 << self.number), Release);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Barrier, Mutex};

    use super::*;

    const PHASES: [usize; 5] = [3, 0, 1, 40, 7];

    /// Its other threads are recalled at every third look, and come straight back.
    struct Restless;

    impl Crew for Restless {
        fn share(&self, work: Work) {
            let (has_ended, looks) = (AtomicBool::new(false), AtomicUsize::new(0));
            thread::scope(|scope| {
                for _ in 0..3 {
                    scope.spawn(|| {
                        while !has_ended.load(Relaxed) {
                            work(&|| looks.fetch_add(1, Relaxed) % 3 == 2);
                            thread::yield_now();
                        }
                    });
                }
                work(&|| false);
                has_ended.store(true, Relaxed);
            });
        }
    }

    #[test]
    fn each_piece_is_done_once_after_the_phase_before_it_and_in_a_slot_of_its_own() {
        for crew in [&Threads(1) as &dyn Crew, &Threads(MOST_THREADS + 3), &Restless] {
            let (ended, slots) = (Mutex::new(Vec::new()), [(); MOST_THREADS].map(Mutex::new));
            let piece = |phase: usize, piece, slot: usize| {
                let _own = slots[slot].try_lock().unwrap();
                assert!(ended.lock().unwrap().len() >= PHASES[..phase].iter().sum());
                thread::yield_now();
                ended.lock().unwrap().push((phase, piece));
            };
            run(crew, &false.into(), &PHASES, piece).unwrap();
            let mut ended = ended.into_inner().unwrap();
            ended.sort();
            let all = (0..PHASES.len()).flat_map(|at| (0..PHASES[at]).map(move |it| (at, it)));
            assert_eq!(ended, Vec::from_iter(all));
        }
    }

    #[test]
    fn a_thread_joins_a_run_that_has_begun_and_takes_no_piece_once_it_is_recalled() {
        let (threads, owner, met) = (AtomicU8::new(1), thread::current().id(), Barrier::new(2));
        let piece = |phase, _, _| match phase {
            0 => threads.store(2, Relaxed),
            // Neither of these two pieces ends unless another thread has the other.
            1 => _ = met.wait(),
            2 => threads.store(1, Relaxed),
            _ => assert_eq!(thread::current().id(), owner),
        };
        run(&Elastic::new(&threads), &false.into(), &[1, 2, 1, 100], piece).unwrap();
    }

    #[test]
    fn no_later_phase_begins_once_a_run_is_stopped() {
        let stop = AtomicBool::new(false);
        let result = run(&Threads(3), &stop, &PHASES, |phase, _, _| {
            assert!(phase <= 2);
            stop.fetch_or(phase == 2, Relaxed);
        });
        assert!(matches!(result, Err(Failure::Stopped)));
    }

    #[test]
    #[should_panic]
    fn a_piece_that_panics_does_not_leave_the_other_threads_waiting() {
        _ = run(&Threads(3), &false.into(), &PHASES, |phase, _, _| assert_ne!(phase, 2));
    }
}
