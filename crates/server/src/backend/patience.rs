//! A wait for the backend is counted in parts, so that a pause of our own uses up only one of them,
//! and does not pass for a hang.

use ureq::Error;
use ureq::unversioned::transport::{Buffers, ConnectionDetails, Connector, NextTimeout, Transport};

const PARTS: u32 = 8;

#[derive(Debug)]
pub struct Patience;

#[derive(Debug)]
pub struct Patient<T>(T);

impl<T: Transport> Connector<T> for Patience {
    type Out = Patient<T>;

    fn connect(&self, _: &ConnectionDetails, inner: Option<T>) -> Result<Option<Self::Out>, Error> {
        Ok(inner.map(Patient))
    }
}

impl<T: Transport> Transport for Patient<T> {
    fn await_input(&mut self, timeout: NextTimeout) -> Result<bool, Error> {
        let part = NextTimeout { after: (*timeout.after / PARTS).into(), ..timeout };
        (0..PARTS)
            .map(|_| self.0.await_input(part))
            .find(|it| !matches!(it, Err(Error::Timeout(_))))
            .unwrap_or(Err(Error::Timeout(timeout.reason)))
    }

    fn buffers(&mut self) -> &mut dyn Buffers {
        self.0.buffers()
    }

    fn transmit_output(&mut self, amount: usize, timeout: NextTimeout) -> Result<(), Error> {
        self.0.transmit_output(amount, timeout)
    }

    fn is_open(&mut self) -> bool {
        self.0.is_open()
    }
}
