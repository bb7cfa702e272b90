//! The `sum` encoder: all members laid over one another.

use super::Encoder;

/// Takes the mean rather than the sum itself, so that a parity query is still one byte a value.
#[derive(Debug)]
pub struct Sum;

impl Encoder for Sum {
    fn encode(&self, members: &[&[u8]], parity: &mut [u8]) {
        let count = members.len() as u16;
        // Starting from half the divisor rounds the mean half up.
        let mut totals = vec![count / 2; parity.len()];
        for member in members {
            totals.iter_mut().zip(*member).for_each(|(total, &pixel)| *total += u16::from(pixel));
        }
        parity.iter_mut().zip(totals).for_each(|(pixel, total)| *pixel = (total / count) as u8);
    }
}
