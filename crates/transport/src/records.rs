//! Follows where a client's TLS records end. The kernel's stamp is that of the newest bytes, and TLS
//! hides some from us: an update of its keys, or the start of a record that is not whole yet.

use std::time::Instant;

const HEAD_BYTES: usize = 5;
const APPLICATION_DATA: u8 = 23;
/// TLS 1.3 disguises its own messages as data, but none that follows the handshake is longer.
const KEY_UPDATE_BYTES: u16 = 22;

#[derive(Default)]
pub(crate) struct Records {
    /// Of the latest record, as far as it has come.
    head: Vec<u8>,
    /// Of that record's contents.
    missing: usize,
    /// The earliest time at which the last bytes came, if they may have been hidden.
    pub hidden: Option<Instant>,
}

impl Records {
    pub fn follow(&mut self, mut bytes: &[u8], came: Instant) {
        while let Some(&first) = bytes.first() {
            let taken = self.missing.clamp(1, bytes.len());
            if self.missing > 0 {
                self.missing -= taken;
            } else if self.head.len() < HEAD_BYTES {
                self.head.push(first);
                self.missing = self.length().unwrap_or(0).into();
            } else {
                self.head.splice(.., [first]);
            }
            bytes = &bytes[taken..];
        }
        let is_data = self.length() > Some(KEY_UPDATE_BYTES) && self.head[0] == APPLICATION_DATA;
        self.hidden = (self.missing > 0 || !is_data).then_some(came);
    }

    fn length(&self) -> Option<u16> {
        let [_, _, _, high, low] = self.head[..] else { return None };
        Some(u16::from_be_bytes([high, low]))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_whole_record_of_data_hides_nothing_however_it_is_read() {
        let record = |length: u8| [vec![23, 3, 3, 0, length], vec![23; length.into()]].concat();
        let sent = [record(0), record(100), record(22), record(40)].concat();
        for at_once in [1, 3, 1000] {
            let hides_nothing = |&end: &usize| {
                let mut records = Records::default();
                sent[..end].chunks(at_once).for_each(|it| records.follow(it, Instant::now()));
                records.hidden.is_none()
            };
            assert_eq!(Vec::from_iter((1..=sent.len()).filter(hides_nothing)), [110, sent.len()]);
        }
    }
}
