//! The request parameters. Every transport hands them over as text, because some clients cannot
//! send a float or a large integer in any other form.

use std::time::Duration;

use hyper::HeaderMap;
use tailcut_core::frontend::Priority;
use tailcut_transport::error::Error;
use tailcut_transport::{BACKGROUND, MAX_TIMEOUT};

use super::unsupported;

#[derive(Clone, Copy, Debug, Default)]
pub struct Options {
    timeout: Option<Duration>,
    pub priority: Priority,
    // The client then gets no approximation. Off, as a stall may then cost it a refusal; how often
    // was not measured for this parameter. Set it where a wrong label is worse than none (journal
    // 054).
    pub exact_only: bool,
    pub min_confidence: Option<f32>,
    /// Return a batch's answered rows even if others were refused.
    // Lets an album keep its other photos, a gain that was not measured. Off, as a client that does
    // not look would take the refused rows' NaN for scores. Set it if yours checks each row
    // (journal 005).
    pub allow_partial: bool,
}

impl Options {
    /// `priority` is not among them, since headers and forms have that name for other things.
    pub const NAMES: [&str; 4] = ["timeout", "exact_only", "min_confidence", "allow_partial"];

    /// Unless it leaves that to its model. Background work waits as long as any may.
    pub fn timeout(&self) -> Option<Duration> {
        self.timeout.or((self.priority == Priority::BACKGROUND).then_some(MAX_TIMEOUT))
    }

    /// Ignores names that are unlike all of [`Options::NAMES`]: clients add parameters for other
    /// servers. A near miss is refused, or a slip in `exact_only` would let reconstructions through.
    pub fn set(&mut self, name: &str, value: &str) -> Result<(), Error> {
        match name {
            "timeout" => {
                let micros = number(name, value, MAX_TIMEOUT.as_micros() as f64, "microseconds")?;
                // As in Triton, zero asks for the default.
                self.timeout = (micros > 0.0).then(|| Duration::from_secs_f64(micros / 1e6));
            }
            "priority" => self.priority = priority(value)?,
            "exact_only" => self.exact_only = flag(name, value)?,
            "min_confidence" => {
                self.min_confidence = Some(number(name, value, 1.0, "a number")? as f32)
            }
            "allow_partial" => self.allow_partial = flag(name, value)?,
            // Some clients send these always, set to nothing.
            "sequence_id" | "sequence_start" | "sequence_end"
                if !["", "0", "false"].contains(&value) =>
            {
                return Err(unsupported::error(unsupported::SEQUENCES));
            }
            _ => {
                if let Some(ours) =
                    Self::NAMES.iter().chain(&["priority"]).find(|ours| is_near_miss(name, ours))
                {
                    let advice = format!("there is no parameter `{name}`; write `{ours}`");
                    return Err(Error::bad_input(advice));
                }
            }
        }
        Ok(())
    }
}

/// Refuses one of ours, or a near miss, in a `place` where it would be overlooked.
pub fn check_misplaced(name: &str, place: &str) -> Result<(), Error> {
    let Some(ours) = Options::NAMES.iter().find(|ours| is_near_miss(name, ours)) else {
        return Ok(());
    };
    Err(Error::bad_input(format!(
        "`{name}` is not read {place}; put `{ours}` in the request's `parameters`, or in the URL of \
         /classify"
    )))
}

/// A `timeout` is let pass here, since gateways add headers of that name for themselves.
pub fn check_headers(headers: &HeaderMap) -> Result<(), Error> {
    let is_ours = |name: &&str| {
        let name = || name.bytes().map(|letter| if letter == b'-' { b'_' } else { letter });
        Options::NAMES.iter().any(|&ours| ours != "timeout" && name().eq(ours.bytes()))
    };
    let found = headers.keys().map(|name| name.as_str()).find(is_ours);
    found.map_or(Ok(()), |name| check_misplaced(name, "in a header"))
}

/// Whether `name` is within two slips of `ours`, apart from case and punctuation.
fn is_near_miss(name: &str, ours: &str) -> bool {
    let letters = |name: &str| name.replace(['_', '-', '.', ' '], "").to_ascii_lowercase();
    // The lengths come first, since the name may be megabytes long.
    name.len().abs_diff(ours.len()) <= 4
        && strsim::osa_distance(&letters(name), &letters(ours)) <= 2
}

fn number(name: &str, value: &str, most: f64, unit: &str) -> Result<f64, Error> {
    value.parse().ok().filter(|number| (0.0..=most).contains(number)).ok_or_else(|| {
        Error::bad_input(format!("`{name}` is `{value:.32}`; give {unit} from 0 to {most}"))
    })
}

fn priority(value: &str) -> Result<Priority, Error> {
    if value == BACKGROUND {
        return Ok(Priority::BACKGROUND);
    }
    value.parse().map(Priority::of_triton).map_err(|_| {
        Error::bad_input(format!(
            "`priority` is `{value:.32}`; give `{BACKGROUND}`, or a level, of which 1 goes first"
        ))
    })
}

fn flag(name: &str, value: &str) -> Result<bool, Error> {
    match value {
        "true" | "True" | "1" => Ok(true),
        "false" | "False" | "0" => Ok(false),
        _ => Err(Error::bad_input(format!("`{name}` is `{value:.32}`; give true or false"))),
    }
}
