//! Logs go to stderr, since stdout is kept for results.
//!
//! `TAILCUT_LOG` sets the level, as in `debug`. `TAILCUT_LOG_FORMAT` is `text` or `json`.

use std::io::{self, IsTerminal};

use anyhow::{Result, bail};
use tailcut_fleet::hints::complete;
use tailcut_observe::log::{BackgroundStderr, flush};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::writer::BoxMakeWriter;

/// A process that `serves_queries` drops lines rather than wait for stderr. Any other command keeps
/// its lines in order with the rest of its output. Only a process that `runs_a_server` says how each
/// copy of a model runs, since commands such as `eval` load dozens.
pub fn start(serves_queries: bool, runs_a_server: bool) -> Result<()> {
    let runtime = if runs_a_server { "info" } else { "warn" };
    let usual = format!("info,object_store=warn,tailcut_runtime={runtime}");
    let filter = EnvFilter::try_from_env("TAILCUT_LOG").unwrap_or_else(|_| EnvFilter::new(usual));
    let writer = if serves_queries {
        BoxMakeWriter::new(|| BackgroundStderr)
    } else {
        BoxMakeWriter::new(io::stderr)
    };
    let log = tracing_subscriber::fmt().with_env_filter(filter).with_writer(writer);
    match format().as_str() {
        "" | "text" => log.with_ansi(io::stderr().is_terminal()).with_target(false).init(),
        "json" => log.json().flatten_event(true).init(),
        other => bail!("`TAILCUT_LOG_FORMAT` is `{other}`; set it to `text` or `json`"),
    }
    Ok(())
}

/// Says why the command failed.
pub fn fatal(error: &anyhow::Error) {
    if format() == "json" {
        return tracing::error!("{error:#}");
    }
    flush();
    eprintln!("error: {}", complete(&error.to_string()));
    for cause in error.chain().skip(1) {
        eprintln!("  caused by: {}", complete(&cause.to_string()));
    }
}

fn format() -> String {
    std::env::var("TAILCUT_LOG_FORMAT").unwrap_or_default()
}
