//! `tailcut server` as benchmarks run it: the real server, with a delay after each inference that
//! stands in for the time that a bigger model would take.

mod delay;

use std::sync::mpsc::Sender;
use std::thread;

use tailcut_server::{Handle, Settings};

use self::delay::{Delay, DelayArgs, Fault};

#[derive(Debug, clap::Args)]
#[group(skip)]
pub struct Args {
    #[command(flatten)]
    server: tailcut_server::Args,
    #[command(flatten)]
    delay: DelayArgs,
}

pub fn run(Args { server, delay: args }: Args) -> anyhow::Result<()> {
    let injects = args.inject_median_ms.is_some() || args.inject_service.is_some();
    if !injects && args.work_log.is_none() {
        return tailcut_server::run(server);
    }
    tailcut_server::run_with(server, |settings: &Settings| {
        let (delay, faults) = Delay::new(&args, settings.lanes(), settings.batches)?;
        let (server, stopped) = tailcut_server::start(settings, delay)?;
        if injects {
            let server = server.clone();
            thread::spawn(move || read_faults(&faults, &server));
        }
        Ok((server, stopped))
    })
}

/// Lets a benchmark slow or stall this server's model without the frontends being told.
fn read_faults(faults: &Sender<Fault>, server: &Handle) {
    for line in std::io::stdin().lines().map_while(Result::ok) {
        match Fault::parse(&line) {
            Some(fault) => _ = faults.send(fault),
            None => {
                tracing::warn!("ignored `{line}` on stdin; write `slow 3`, `stall` or `resume`")
            }
        }
        server.wake();
    }
}
