//! Follows a client's TLS records. The kernel's stamp is that of the newest bytes, and TLS hides some
//! from us: an update of its keys, an empty record, or the start of one that is not whole yet. Any of
//! them can be padded to look like data, so we count whether all that came was given to us.

use tailcut_secure::Framing;

/// The first byte of a record whose contents are, in TLS 1.3.
pub(crate) const ENCRYPTED: u8 = 23;

#[derive(Default)]
pub(crate) struct Records {
    /// Of the latest record, as far as it has come.
    head: Vec<u8>,
    /// Of that record's contents.
    missing: usize,
    /// What is not data in each record, once the handshake is over.
    overhead: Option<usize>,
    /// Until then, the lengths of the first record that looked like data and of all behind it.
    early: Vec<usize>,
    /// The data that the whole records had room for, and that we have not been given.
    unseen: usize,
}

impl Records {
    /// The handshake is over.
    pub fn begin_data(&mut self, framing: Framing) {
        self.overhead = Some(framing.overhead);
        for length in std::mem::take(&mut self.early).into_iter().skip(framing.disguised) {
            self.count(length);
        }
    }

    fn count(&mut self, length: usize) {
        match self.overhead {
            Some(overhead) => self.unseen += length.saturating_sub(overhead).max(1),
            None if self.head[0] == ENCRYPTED || !self.early.is_empty() => self.early.push(length),
            None => {}
        }
    }

    pub fn follow(&mut self, mut bytes: &[u8]) {
        while let Some(&first) = bytes.first() {
            let taken = self.missing.clamp(1, bytes.len());
            if self.missing > 0 {
                self.missing -= taken;
            } else {
                self.head.push(first);
                self.missing = self.length().unwrap_or(0);
            }
            if let (0, Some(length)) = (self.missing, self.length()) {
                self.count(length);
                self.head.clear();
            }
            bytes = &bytes[taken..];
        }
    }

    pub fn gave(&mut self, bytes: usize) {
        self.unseen = self.unseen.saturating_sub(bytes);
    }

    /// Whether any bytes may have been hidden. They are forgotten once TLS has no more data to give.
    pub fn take_hidden(&mut self, has_given_all: bool) -> bool {
        let has_hidden = self.unseen > 0 || !self.head.is_empty();
        if has_given_all {
            self.unseen = 0;
        }
        has_hidden
    }

    fn length(&self) -> Option<usize> {
        let [_, _, _, high, low] = self.head[..] else { return None };
        Some(u16::from_be_bytes([high, low]).into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_whole_records_that_are_all_data_hide_nothing_however_they_are_read() {
        let record = |length: u8| [vec![23, 3, 3, 0, length], vec![23; length.into()]].concat();
        let request = [record(117), record(18)].concat();
        for behind in [record(0), record(17), record(22), record(200)] {
            let sent = [request.clone(), behind].concat();
            for (at_once, end) in [1, 3, 1000]
                .into_iter()
                .flat_map(|at_once| (request.len()..=sent.len()).map(move |end| (at_once, end)))
            {
                let mut records = Records::default();
                records.begin_data(Framing { overhead: 17, disguised: 1 });
                sent[..end].chunks(at_once).for_each(|it| records.follow(it));
                records.gave(101);
                assert_eq!(records.take_hidden(true), end > request.len());
            }
        }
    }
}
