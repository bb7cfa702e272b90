//! Gives local copies of what is in S3 to the commands that know only of files.

use std::path::PathBuf;

use anyhow::Result;
use tailcut_objects::Local;
use tailcut_photo::Dataset;
use tailcut_runtime::eval;

#[derive(clap::Args)]
pub struct Args {
    #[arg(value_parser = ["model", "photos"])]
    kind: String,
    url: PathBuf,
}

pub fn eval(mut args: eval::Args) -> Result<()> {
    let (bundle, data) = (Local::model(&args.bundle)?, Local::photos(&args.data, Dataset::reads)?);
    (args.bundle, args.data) = (bundle.to_path_buf(), data.to_path_buf());
    eval::run(args)
}

/// Prints the copy's `path` or the `error` as JSON, and keeps it until stdin has a line or ends.
pub fn keep(Args { kind, url }: Args) -> Result<()> {
    match if kind == "model" { Local::model(&url) } else { Local::photos(&url, Dataset::reads) } {
        Ok(copy) => {
            println!("{}", serde_json::json!({ "path": *copy }));
            std::io::stdin().read_line(&mut String::new())?;
        }
        Err(error) => println!("{}", serde_json::json!({ "error": format!("{error:#}") })),
    }
    Ok(())
}
