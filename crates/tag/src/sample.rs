//! Release 0.4 wrote lines that do not name their photo's content, so they may be another folder's.
//! Only the model can tell. To ask it about them all would be to start afresh, so it gets a sample.

use std::time::Duration;

use anyhow::Result;
use futures::{StreamExt, stream};
use rand::seq::IteratorRandom;
use serde_json::Value;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::Args;
use crate::files::{File, ToDo};
use crate::fleet::{Fleet, Outcome};
use crate::line::bare;
use crate::output::Output;

/// If one photo in a hundred is another, so many miss that once in 23,000 runs.
const PHOTOS: usize = 1000;
const MIB_AT_ONCE: u32 = 128;
/// Ten times what two exact answers may differ by.
const TOLERANCE: f64 = 1e-3;

/// Whether the fleet gives the sample's photos the tags in their lines.
pub async fn agrees(args: &Args, to_do: ToDo, output: &Output, fleet: &Fleet<'_>) -> Result<bool> {
    let files = spawn_blocking(move || choose(to_do.of_unknown_content())).await?;
    let number = |file: &File| file.earlier.expect("it has a line").number;
    let lines = output.lines(files.iter().map(number).collect())?;
    let most_bytes = u64::from(args.max_body_mb) << 20;
    let differs = async |mut file: File| {
        let line = serde_json::from_slice(bare(&lines[&number(&file)]))?;
        let outcome = match spawn_blocking(move || file.read(most_bytes)).await? {
            Ok(photo) => fleet.tag(&photo).await?,
            Err(outcome) => outcome,
        };
        // A failure shows nothing, since limits and decoders may have been more lenient then.
        let Outcome::Tagged(tags) = outcome else { return Ok(false) };
        anyhow::Ok(!are_alike(&line, &serde_json::from_str(&tags)?))
    };
    let at_once = (MIB_AT_ONCE / args.max_body_mb).max(1) as usize;
    let mut verdicts = stream::iter(files).map(differs).buffer_unordered(at_once);
    let patience = Duration::from_secs(args.give_up_s);
    while let Some(differs) = timeout(patience, verdicts.next()).await.map_err(|_| fleet.stuck())? {
        if differs? {
            return Ok(false);
        }
    }
    Ok(true)
}

fn choose<T>(all: impl Iterator<Item = T>) -> Vec<T> {
    all.choose_multiple(&mut rand::rng(), PHOTOS)
}

/// As far as both go, since `--top` may have changed. A version may have been given a new name.
fn are_alike(old: &Value, new: &Value) -> bool {
    match (old, new, old.as_f64().zip(new.as_f64())) {
        (.., Some((old, new))) => (old - new).abs() <= TOLERANCE * old.abs().max(1.0),
        (Value::Array(old), Value::Array(new), _) => {
            old.iter().zip(new).all(|(old, new)| are_alike(old, new))
        }
        (Value::Object(old), Value::Object(new), _) => old.iter().all(|(name, old)| {
            ["model_version", "digest"].contains(&&**name)
                || new.get(name).is_none_or(|new| are_alike(old, new))
        }),
        _ => old == new,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic = "a line is believed unasked"]
    fn known_issue_every_line_of_release_0_4_is_checked() {
        assert!(choose(0..=PHOTOS).len() > PHOTOS, "a line is believed unasked");
    }
}
