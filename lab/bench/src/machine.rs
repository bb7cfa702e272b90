//! How busy the whole machine is. Its kernel and its other programs take time from the fleet too.

use std::fs;

use serde::{Deserialize, Serialize};
use thread_priority::{
    RealtimeThreadSchedulePolicy, ThreadPriority, ThreadSchedulePolicy,
    set_thread_priority_and_policy, thread_native_id,
};

/// Real clients and switches have machines of their own. Here they would wait milliseconds for a core
/// behind the very nodes that they wake. Without the right to jump that queue, the lags in the summary
/// show it.
pub fn run_before_the_fleet() {
    let policy = ThreadSchedulePolicy::Realtime(RealtimeThreadSchedulePolicy::Fifo);
    let _ = set_thread_priority_and_policy(thread_native_id(), ThreadPriority::Min, policy);
}

/// Clock ticks, summed over all cores.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Ticks {
    idle: u64,
    /// In system calls and interrupts, which is mostly the network.
    kernel: u64,
    /// Those in which a virtual machine wanted to run, and its host ran something else.
    stolen: u64,
    all: u64,
}

impl Ticks {
    /// Since boot. See proc_stat(5).
    pub fn now() -> Self {
        let stat = fs::read_to_string("/proc/stat").unwrap_or_default();
        let fields = stat.split_whitespace().skip(1).take(8);
        match fields.filter_map(|field| field.parse().ok()).collect::<Vec<u64>>()[..] {
            ref all @ [_, _, system, idle, waiting, hard, soft, stolen] => Self {
                idle: idle + waiting,
                kernel: system + hard + soft,
                stolen,
                all: all.iter().sum(),
            },
            _ => Self::default(),
        }
    }

    pub fn since(self, earlier: Self) -> Self {
        Self {
            idle: self.idle.saturating_sub(earlier.idle),
            kernel: self.kernel.saturating_sub(earlier.kernel),
            stolen: self.stolen.saturating_sub(earlier.stolen),
            all: self.all.saturating_sub(earlier.all),
        }
    }

    pub fn busy(self) -> f64 {
        self.all.saturating_sub(self.idle) as f64 / self.all.max(1) as f64
    }

    pub fn in_kernel(self) -> f64 {
        self.kernel as f64 / self.all.max(1) as f64
    }

    /// The time of all cores together.
    pub fn seconds(self) -> f64 {
        self.all as f64 / rustix::param::clock_ticks_per_second() as f64
    }

    pub fn stolen(self) -> f64 {
        self.stolen as f64 / self.all.max(1) as f64
    }
}
