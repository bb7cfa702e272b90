//! The command's flags.

use std::path::PathBuf;

use clap::value_parser;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// Every file in it and its subfolders gets a line. It may be `s3://BUCKET/PREFIX`, or `-` to
    /// read paths and `s3://` URLs from stdin, one a line
    pub(crate) folder: PathBuf,
    /// The paths on stdin end with a zero byte, as from `find -print0`
    // Lets a path hold a line break. Off, as most lists are lines. Use it with `find -print0`
    // (journal 4350).
    #[arg(long, short = '0')]
    pub(crate) null: bool,
    /// The frontends' HTTP ports, as `[https://]HOST:PORT`
    #[arg(long, value_name = "A,B,...", value_delimiter = ',', required = true)]
    pub(crate) frontends: Vec<String>,
    /// The lines are added to this file. A photo that has its tags there is passed over
    #[arg(long, value_name = "FILE.jsonl")]
    pub(crate) out: PathBuf,
    /// The lines were made when these photos were in another place, so a changed photo replaces its line
    #[arg(long)]
    pub(crate) moved: bool,
    /// Each as `MODEL` or `MODEL/VERSION` [default: the one that answers at /classify]
    #[arg(long, value_name = "A,B,...", value_delimiter = ',')]
    pub(crate) models: Vec<String>,
    /// How many labels each result has
    #[arg(long, default_value_t = 5, value_parser = value_parser!(u32).range(1..))]
    pub(crate) top: u32,
    /// The most photos under way at once [default: 64 for each of `--frontends`, over the number of models]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..))]
    pub(crate) concurrency: Option<u16>,
    /// A larger photo is left for another run. The frontends' flag of this name holds too
    #[arg(long, default_value_t = 16, value_parser = value_parser!(u32).range(1..=1024))]
    pub(crate) max_body_mb: u32,
    /// Stop if no photo has been finished, or the store has not answered, for this long
    #[arg(long, value_name = "SECONDS", default_value_t = 600)]
    pub(crate) give_up_s: u64,
    /// For frontends with `--tokens`. Prefer the variable, which other users cannot see
    #[arg(long, env = "TAILCUT_TOKEN", hide_env_values = true)]
    pub(crate) token: Option<String>,
    /// A PEM file of the authorities that sign `https://` frontends [default: the system's]
    #[arg(long, value_name = "FILE")]
    pub(crate) frontends_ca: Option<PathBuf>,
}
