//! One child process: signals, and what it has used.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::marker::PhantomData;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::Errno;
use rustix::process::{Pid, Signal, kill_process};

use crate::interrupt;

const STARTUP_LIMIT: Duration = Duration::from_secs(120);

/// Killed and reaped when dropped.
pub struct Process {
    child: Child,
    log: PathBuf,
    lines_read: usize,
    /// It dies with the thread that spawned it, so it may not move to one that outlives it.
    _not_send: PhantomData<*const ()>,
}

#[derive(Clone, Copy, Default)]
pub struct Footprint {
    pub cpu: Duration,
    pub peak_rss_kib: u64,
}

impl Process {
    /// `command` comes from [`super::die_with_parent::command`]. Its stderr is added to `log`.
    pub fn spawn(mut command: Command, log: &Path) -> Result<Self> {
        let stderr = File::options().create(true).append(true).open(log)?;
        // In a group of its own it does not hear the terminal's Ctrl-C, which is ours to handle.
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(stderr).process_group(0);
        Ok(Self { child: command.spawn()?, log: log.into(), lines_read: 0, _not_send: PhantomData })
    }

    pub fn pid(&self) -> u32 {
        self.child.id()
    }

    /// Waits for the line that a node prints once it listens. An empty line comes first.
    pub fn wait_until_listening(&mut self) -> Result<()> {
        self.wait_for_lines(2)
    }

    fn wait_for_lines(&mut self, lines: usize) -> Result<()> {
        let started = Instant::now();
        while self.lines_read < lines {
            interrupt::check()?;
            ensure!(
                started.elapsed() < STARTUP_LIMIT,
                "it is still starting after {STARTUP_LIMIT:?}"
            );
            let stdout = self.child.stdout.as_mut().expect("piped");
            match poll(
                &mut [PollFd::new(stdout, PollFlags::IN)],
                Some(&interrupt::POLL_EVERY.try_into()?),
            ) {
                Ok(0) | Err(Errno::INTR) => continue,
                ready => ready?,
            };
            let mut text = [0; 1024];
            match stdout.read(&mut text)? {
                0 => bail!("it exited, saying:\n{}", self.log_tail()),
                length => {
                    self.lines_read += text[..length].iter().filter(|&&byte| byte == b'\n').count()
                }
            }
        }
        Ok(())
    }

    pub fn pause(&mut self) -> Result<()> {
        // Stopped before it has asked to die with us, it would outlive us.
        self.wait_for_lines(1)?;
        self.signal(Signal::STOP)
    }

    pub fn signal(&self, signal: Signal) -> Result<()> {
        Ok(kill_process(Pid::from_child(&self.child), signal)?)
    }

    pub fn tell(&mut self, line: &str) {
        // This fails only if it has died, which `crash` reports.
        let _ = self.child.stdin.as_mut().expect("piped").write_all(format!("{line}\n").as_bytes());
    }

    /// How it ended, if it has. It must not be signalled after that, since its pid is free again.
    pub fn exit_status(&mut self) -> Option<ExitStatus> {
        self.child.try_wait().ok()?
    }

    /// The same, with the end of its log.
    pub fn crash(&mut self) -> Option<String> {
        let status = self.exit_status()?;
        Some(format!("{status}\n{}", self.log_tail()).trim_end().to_owned())
    }

    fn log_tail(&self) -> String {
        let log = fs::read_to_string(&self.log).unwrap_or_default();
        let lines: Vec<_> = log.lines().collect();
        lines[lines.len().saturating_sub(8)..].join("\n")
    }

    pub fn footprint(&self) -> Footprint {
        let read =
            |file| fs::read_to_string(format!("/proc/{}/{file}", self.pid())).unwrap_or_default();
        let (stat, status) = (read("stat"), read("status"));
        // See proc_pid_stat(5): user and system time are the 12th and 13th fields after the name.
        let times = stat.rsplit(')').next().unwrap_or_default().split_whitespace().skip(11).take(2);
        let ticks: u64 = times.filter_map(|field| field.parse::<u64>().ok()).sum();
        let peak =
            status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.split_whitespace().next());
        Footprint {
            cpu: Duration::from_secs(ticks) / rustix::param::clock_ticks_per_second() as u32,
            peak_rss_kib: peak.and_then(|kib| kib.parse().ok()).unwrap_or(0),
        }
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

impl Footprint {
    pub fn plus(self, other: Self) -> Self {
        Self { cpu: self.cpu + other.cpu, peak_rss_kib: self.peak_rss_kib.max(other.peak_rss_kib) }
    }
}
