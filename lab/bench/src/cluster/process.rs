//! One child process: signals, and what it has used.

use std::cell::Cell;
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
use rustix::process::{Pid, Signal, kill_process_group};

use crate::footprint::Footprint;
use crate::interrupt;

const STARTUP_LIMIT: Duration = Duration::from_secs(120);

/// Killed and reaped when dropped.
pub struct Process {
    child: Child,
    log: PathBuf,
    lines_read: usize,
    /// As last seen, since its descendants' figures go when it exits.
    footprint: Cell<Footprint>,
    /// It dies with the thread that spawned it, so it may not move to one that outlives it.
    _not_send: PhantomData<*const ()>,
}

impl Process {
    /// `command` comes from [`super::die_with_parent::command`]. Its stderr is added to `log`.
    pub fn spawn(mut command: Command, log: &Path) -> Result<Self> {
        let stderr = File::options().create(true).append(true).open(log)?;
        // In a group of its own it does not hear the terminal's Ctrl-C, which is ours to handle.
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(stderr).process_group(0);
        Ok(Self {
            child: command.spawn()?,
            log: log.into(),
            lines_read: 0,
            footprint: Cell::default(),
            _not_send: PhantomData,
        })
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

    /// It reaches the processes that it has started too, so that a server freezes with its workers.
    pub fn signal(&self, signal: Signal) -> Result<()> {
        Ok(kill_process_group(Pid::from_child(&self.child), signal)?)
    }

    pub fn tell(&mut self, line: &str) {
        // This fails only if it has died, which `crash` reports.
        let _ = self.child.stdin.as_mut().expect("piped").write_all(format!("{line}\n").as_bytes());
    }

    /// How it ended, if it has. It must not be signalled after that, since its pid is free again.
    pub fn exit_status(&mut self) -> Option<ExitStatus> {
        self.child.try_wait().ok()?
    }

    /// How it ended, if it has, with the end of its log.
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
        self.footprint.update(|before| before.max(Footprint::of(self.pid())));
        self.footprint.get()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}
