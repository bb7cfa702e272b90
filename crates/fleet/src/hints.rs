//! Commands in messages, made to work when they are pasted.

use clap::Command;

/// The flags that say which fleet a command is for. A token is never repeated.
const FLEET_FLAGS: [&str; 4] = ["store", "cluster-tls", "allow-etcd", "config"];
const FLEET_COMMANDS: [&str; 8] =
    ["configure", "deploy", "record-answers", "rollout", "status", "sync", "undeploy", "unfence"];

/// Gives each `tailcut` command in backticks the flags that named this process's fleet and model.
pub fn complete(text: &str) -> String {
    complete_from(text, &arguments())
}

fn complete_from(text: &str, arguments: &[String]) -> String {
    let complete = |part: &str| {
        let command = part.strip_prefix("tailcut ").and_then(|it| it.split(' ').next());
        let flags = match command {
            Some("tune") => vec!["store"],
            Some("rollout") if part != "tailcut rollout" => [&["model"], &FLEET_FLAGS[..]].concat(),
            Some(command) if FLEET_COMMANDS.contains(&command) => FLEET_FLAGS.into(),
            _ => Vec::new(),
        };
        let lacking = flags.into_iter().filter(|flag| !part.contains(&format!(" --{flag}")));
        let words = lacking.flat_map(|flag| words_of(flag, 1, arguments));
        words.fold(part.to_owned(), |part, word| format!("{part} {word}"))
    };
    Vec::from_iter(text.split('`').map(complete)).join("`")
}

/// The flags of `A` that this process was given, except those `left_out`, quoted for a shell.
pub fn given<A: clap::Args>(left_out: &[&str]) -> Vec<String> {
    let (mut all, arguments) = (A::augment_args(Command::new("")), arguments());
    all.build();
    let flags = all.get_arguments().filter_map(|it| Some((it.get_long()?, it.get_num_args()?)));
    let flags = flags.filter(|(flag, _)| !left_out.contains(flag));
    flags.flat_map(|(flag, values)| words_of(flag, values.max_values(), &arguments)).collect()
}

/// For a shell.
pub fn quoted(word: &str) -> String {
    shlex::try_quote(word).map_or_else(|_| word.into(), Into::into)
}

fn words_of(flag: &str, most_values: usize, arguments: &[String]) -> Vec<String> {
    let (flag, mut words) = (format!("--{flag}"), Vec::new());
    for (place, word) in arguments.iter().enumerate() {
        if let Some(value) = word.strip_prefix(&flag).and_then(|it| it.strip_prefix('=')) {
            words.push(format!("{flag}={}", quoted(value)));
        } else if *word == flag {
            let values = arguments[place + 1..].iter().take_while(|it| !it.starts_with("--"));
            words.push(flag.clone());
            words.extend(values.take(most_values).map(|it| quoted(it)));
        }
    }
    words
}

fn arguments() -> Vec<String> {
    std::env::args_os().map(|it| it.to_string_lossy().into_owned()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hint_names_the_fleet_and_the_model_once_and_no_token() {
        let given =
            ["rollout", "promote", "--store", "my fleet", "--model=m", "--admin-token=secret"];
        let complete = |text| complete_from(text, &given.map(String::from));
        assert_eq!(
            complete("see `tailcut status`, or run `tailcut rollout rollback`, or pass `--force`"),
            "see `tailcut status --store 'my fleet'`, or run `tailcut rollout rollback --model=m \
             --store 'my fleet'`, or pass `--force`"
        );
        let whole = "`tailcut rollout start 2 --model n --store s`, or `tailcut train`";
        assert_eq!(complete(whole), whole);
    }
}
