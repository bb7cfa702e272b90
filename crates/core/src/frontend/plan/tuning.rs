//! The numbers that decide what a plan may cost, and which is best. Judge a change to any of them on
//! `tailcut sim-random`: several look worthless on the named workloads, and are not.

// Choosing a plan.

/// One more inference for every query is worth it if it saves this share of them.
pub const PRICE_OF_WORK: f32 = 1e-4;
/// [`PRICE_OF_WORK`] is for servers that are half busy. For idler ones it falls, down to this share.
pub const LEAST_PRICE: f32 = 0.1;
/// One more heartbeat for every query is worth it if it saves this share of them.
pub const PRICE_OF_HEARTBEAT: f32 = 1e-5;
/// On a CPU's cores it costs no more than this many seconds of inference would.
pub const HEARTBEAT_ON_CORES: f32 = 3e-4;
/// Both prices double when the frontend's timers are late by this share of a query's slack.
pub const LATENESS_BORNE: f32 = 0.05;
/// They grow as this power of that, so that a frontend that is short of CPU does only what it must.
pub const STRAIN_POWER: i32 = 6;
/// Queries that find no room are taken to grow as this power of the load.
pub const OVERFLOW_POWER: f32 = 10.0;
/// The moments tried for sending a job: those at which this share of such jobs would be late.
pub const LATE_SHARES: [f32; 7] = [0.0003, 0.002, 0.01, 0.03, 0.1, 0.25, 0.5];
/// A group waits for this many times the mean time that it takes to fill.
pub const FILL_TIMES: f32 = 1.6;
/// The heartbeats tried, as shares of the slack.
pub const HEARTBEATS: [f32; 4] = [1.0, 0.5, 0.25, 0.125];
/// A stall is as likely to begin at any of these shares of an inference.
pub const ONSETS: [f32; 5] = [0.1, 0.3, 0.5, 0.7, 0.9];
/// A copy is for stragglers if no more than this share of queries get one.
pub const STRAGGLERS: f32 = 0.16;
/// A reconstruction with another label than the model's counts as this much of a miss.
pub const WRONG_LABEL: f32 = 0.1;

// Choosing a job as it is sent.

/// A backup on cores is charged at least this many inferences, since its row is as large as any.
pub const LEAST_BACKUP_COST: f32 = 0.8;
/// The chance of a miss that a job of half the size must take away, to run in place of a query's own:
/// when all of the allowance for that is left, and when none is.
pub const PRICE_OF_REBUILDING: (f32, f32) = (0.03, 0.4);
/// It rises as this power of the share of the allowance that is used, so the last go to the worst odds.
pub const REBUILDING_POWER: f32 = 5.0;
/// A job that would have to wait gives up at this chance of being late: in a burst, and in lasting overload.
pub const HOPELESS: (f32, f32) = (0.5, 0.05);

// The budget.

/// Redundancy may take this share of the lanes, or more where the operator has more to spare.
pub const LEAST_SPARE: f32 = 0.25;
/// Off peak it may take more still, as long as the servers are no busier than this.
pub const QUIET: f32 = 0.7;
/// Past this share of the lanes, queues grow quickly. Redundancy never fills more.
pub const FULL: f32 = 0.9;
/// Past this share, it is only enough for a seat in a group of four. More would cost more in queues
/// than it saves.
pub const FILLED: f32 = 0.84;
pub const EXTRA_WHEN_FILLED: f32 = 0.3;
/// Servers that are busier than this have more queries than they can answer.
pub const SATURATED: f32 = 0.95;
/// For up to this many reviews in a row, that may be chance: it is common at 90% busy.
pub const LONGEST_BURST: u32 = 20;
/// Extra inferences for each query: enough for the last stragglers, and more than any plan needs.
pub const ALLOWANCE: (f32, f32) = (0.02, 3.0);
/// The most on a CPU's cores, where each extra job slows the others however many lanes are idle.
pub const ALLOWANCE_ON_CORES: f32 = 0.08;
/// Inferences that can be saved up, for when many queries are late at once.
pub const MOST_SAVED: f32 = 50.0;
/// Re-sends earned by each query. However much goes wrong, they add no more than this share.
pub const RESENDS_PER_QUERY: f32 = 0.1;
/// More are earned by each review that finds room for them, or a quiet frontend would earn none.
pub const RESENDS_PER_REVIEW: f32 = 2.0;
/// Re-sends that can be saved up: enough for all of a frontend's jobs on a lost rack.
pub const MOST_RESENDS_SAVED: f32 = 100.0;
/// The extra work that times were measured under is averaged over this many queries, as they are.
pub const SPENT_WINDOW: f32 = 512.0;
/// The weight of each review. A tenth of a second is too short to tell the load from its noise,
/// unless it has doubled.
pub const SMOOTHING: f32 = 0.3;
