//! Where a setting comes from: its flag, else its `TAILCUT_*` variable, else the config file, else
//! its default. The file's values are added to the command line, so clap checks all three alike.

use std::env;
use std::ffi::OsString;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use clap::parser::ValueSource;
use clap::{Arg, ArgMatches, Command, value_parser};
use toml::{Table, Value};

/// The commands that run for long, and so take every flag from the environment too.
const NODES: [&str; 3] = ["server", "frontend", "proxy"];

/// Marks the flags that the file sets, on a copy of the command that no user sees.
const IN_FILE: &str = "In the config file";

pub fn with_environment(mut command: Command) -> Command {
    for node in NODES {
        command = command.mut_subcommand(node, |node| {
            node.mut_args(|arg| match (arg.get_env(), arg.get_long().map(variable)) {
                (None, Some(name)) => arg.env(name),
                _ => arg,
            })
        });
    }
    command.arg(
        Arg::new("config")
            .long("config")
            .env("TAILCUT_CONFIG")
            .value_name("FILE")
            .value_parser(value_parser!(PathBuf))
            .global(true)
            .help("A TOML file of flags and their values. The environment and flags override it"),
    )
}

fn variable(flag: &str) -> String {
    format!("TAILCUT_{}", flag.to_uppercase().replace('-', "_"))
}

/// The command line, and the flags that the file adds to it.
pub fn arguments(command: &Command) -> Result<Vec<OsString>> {
    let mut words = Vec::from_iter(env::args_os());
    let Some(path) = config_path() else { return Ok(words) };
    let mut command = read(&path, command.clone())
        .with_context(|| format!("cannot use the config file `{}`", path.display()))?
        .ignore_errors(true);
    // What is wrong with the command line is reported when it is parsed in earnest.
    let Ok(matches) = command.try_get_matches_from_mut(&words) else { return Ok(words) };
    let end = words.iter().position(|word| word == "--").unwrap_or(words.len());
    words.splice(end..end, flags_from_file(&command, &matches));
    Ok(words)
}

/// Those that nothing else has set, or has ruled out.
fn flags_from_file(command: &Command, matches: &ArgMatches) -> Vec<OsString> {
    if let Some((name, matches)) = matches.subcommand() {
        return flags_from_file(command.find_subcommand(name).expect("it was parsed"), matches);
    }
    let is_given = |arg: &&Arg| {
        let source = matches.value_source(arg.get_id().as_str());
        source.is_some_and(|source| source != ValueSource::DefaultValue)
    };
    let given = Vec::from_iter(command.get_arguments().filter(is_given));
    let excludes = |one, other| command.get_arg_conflicts_with(one).contains(&other);
    let is_free =
        |arg| given.iter().all(|&it| it != arg && !excludes(it, arg) && !excludes(arg, it));
    let in_file = command.get_arguments().filter(|arg| arg.get_help_heading() == Some(IN_FILE));
    let mut flags = Vec::new();
    for arg in in_file.filter(|&arg| is_free(arg)) {
        let flag = arg.get_long().expect("the file has only flags");
        for value in arg.get_default_values().iter().map(|value| value.to_string_lossy()) {
            match (arg.get_action().takes_values(), &*value) {
                (false, "false" | "no" | "off" | "0") => {}
                (false, "true" | "yes" | "on" | "1") => flags.push(format!("--{flag}").into()),
                _ => flags.push(format!("--{flag}={value}").into()),
            }
        }
    }
    flags
}

/// Found by hand, because the command line may be incomplete until the file has been read.
fn config_path() -> Option<PathBuf> {
    let mut words = env::args_os().take_while(|word| word != "--");
    while let Some(word) = words.next() {
        if word == "--config" {
            return words.next().map(Into::into);
        }
        if let Some(path) = word.to_str().and_then(|word| word.strip_prefix("--config=")) {
            return Some(path.into());
        }
    }
    env::var_os("TAILCUT_CONFIG").filter(|path| !path.is_empty()).map(OsString::into)
}

fn read(path: &Path, command: Command) -> Result<Command> {
    apply(command, &tailcut_secure::read_text(path)?.parse::<Table>()?)
}

/// A plain key is for every command below that has such a flag, and a table is for one command.
fn apply(mut command: Command, table: &Table) -> Result<Command> {
    for (flag, value) in table.iter().filter(|(_, value)| !value.is_table()) {
        let name = command.get_name();
        ensure!(takes(&command, flag), "`{flag}` is not a flag of `{name}`; see its `--help`");
        command = set_default(command, flag, &words(flag, value)?);
    }
    for (name, table) in table.iter().filter_map(|(name, value)| Some((name, value.as_table()?))) {
        let Some(subcommand) = command.find_subcommand_mut(name) else {
            bail!("`[{name}]` is not a command; name a table after one, such as `[server]`");
        };
        *subcommand = apply(subcommand.clone(), table)?;
    }
    Ok(command)
}

fn takes(command: &Command, flag: &str) -> bool {
    command.get_arguments().any(|arg| arg.get_long() == Some(flag))
        || command.get_subcommands().any(|subcommand| takes(subcommand, flag))
}

fn set_default(command: Command, flag: &str, words: &[String]) -> Command {
    // Its value is checked later, with the rest of the command line.
    let set = |arg: Arg| arg.default_values(words).help_heading(IN_FILE).required(false);
    command
        .mut_args(|arg| if arg.get_long() == Some(flag) { set(arg) } else { arg })
        .mut_subcommands(|subcommand| set_default(subcommand, flag, words))
}

fn words(flag: &str, value: &Value) -> Result<Vec<String>> {
    let word = |value: &Value| match value {
        Value::String(text) => Ok(text.clone()),
        Value::Integer(number) => Ok(number.to_string()),
        Value::Float(number) => Ok(number.to_string()),
        Value::Boolean(switch) => Ok(switch.to_string()),
        _ => bail!("`{flag}` is a {}; write what would follow `--{flag}`", value.type_str()),
    };
    value.as_array().map_or(std::slice::from_ref(value), Vec::as_slice).iter().map(word).collect()
}
