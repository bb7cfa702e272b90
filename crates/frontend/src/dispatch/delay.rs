//! The time that a request lost before it reached the core, which knows only how much was left.

use std::time::Duration;

use tailcut_core::frontend::{Cause, Miss};

/// Every request takes a moment to come in.
pub(super) const NEGLIGIBLE: Duration = Duration::from_millis(2);

#[derive(Clone, Copy, Debug)]
pub struct Delay {
    /// Where most of it went.
    pub cause: Cause,
    pub took: Duration,
    /// From the request's arrival to its deadline.
    allowed: Duration,
}

impl Delay {
    pub fn of(parts: [(Duration, Cause); 3], allowed: Duration) -> Option<Self> {
        let took = parts.iter().map(|&(took, _)| took).sum();
        let (_, cause) = parts.into_iter().max()?;
        (took > NEGLIGIBLE).then_some(Self { cause, took, allowed })
    }

    /// Takes the blame for a query that ran short of time, if it used up most of what the `model`
    /// leaves over. Decoding is as long on any day, so it does not explain why servers were full.
    pub fn explain(self, miss: Miss, model: Duration) -> Miss {
        let ran_short = match miss.cause {
            Cause::SlowModel => true,
            Cause::NoRoom | Cause::ServerQueue => self.cause != Cause::Decoding,
            _ => false,
        };
        let used_the_slack = model < self.allowed && 2 * self.took > self.allowed - model;
        if ran_short && used_the_slack { miss.refusal.because(self.cause) } else { miss }
    }
}

#[cfg(test)]
mod tests {
    use tailcut_core::frontend::Cause::*;
    use tailcut_core::frontend::Refusal;

    use super::*;

    #[test]
    fn a_miss_goes_to_whatever_took_most_of_the_slack() {
        let ms = Duration::from_millis;
        let blamed = |socket, decoding, model, cause| {
            let parts = [(ms(0), Client), (ms(socket), Socket), (ms(decoding), Decoding)];
            let delay = Delay::of(parts, ms(60)).unwrap();
            delay.explain(Refusal::Deadline.because(cause), ms(model)).cause
        };
        assert_eq!(blamed(20, 5, 32, SlowModel), Socket);
        assert_eq!(blamed(1, 20, 32, SlowModel), Decoding);
        assert_eq!(blamed(1, 5, 32, SlowModel), SlowModel);
        assert_eq!(blamed(20, 5, 70, SlowModel), SlowModel);
        assert_eq!(blamed(20, 0, 32, NoRoom), Socket);
        assert_eq!(blamed(0, 20, 32, NoRoom), NoRoom);
        assert_eq!(blamed(20, 0, 32, StalledServer), StalledServer);
    }
}
