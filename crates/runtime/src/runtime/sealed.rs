//! One model's session and its seal, which several threads may use at once.

#![expect(unsafe_code, reason = "`ort` lets only one thread at a time run a session")]

use std::ffi::CString;
use std::ptr::{self, NonNull};
use std::sync::{Arc, RwLock, RwLockWriteGuard};

use anyhow::{Context, Result};
use ort::AsPointer;
use ort::session::{RunOptions, Session, SessionInputValue};
use ort::value::DynValue;

use super::seal::{Reading, Seal};

const REREADINGS: usize = 3;

pub struct SealedSession {
    session: Session,
    output_names: Vec<CString>,
    /// Each run holds it for reading, so a writer sees the session at rest.
    seal: RwLock<Arc<Seal>>,
}

impl SealedSession {
    pub fn new((session, seal): (Session, Seal)) -> Result<Self> {
        let output_names = c_strings(session.outputs().iter().map(|it| it.name()))?;
        Ok(Self { session, output_names, seal: Arc::new(seal).into() })
    }

    /// It waits for the runs under way, and holds up the next.
    pub fn seal(&self) -> RwLockWriteGuard<'_, Arc<Seal>> {
        self.seal.write().unwrap()
    }

    pub fn reading(&self) -> Reading {
        Reading::of(self.seal.read().unwrap().clone())
    }

    /// As [`Seal::changes`]. Another thread's run may hold a lock or a count that lies in the seal,
    /// so a change counts only if it is still there when nothing runs. That holds up every lane, and
    /// one reading with no change is enough, so it first reads a few more times.
    pub fn changes(&self, reading: &Reading) -> Vec<usize> {
        if reading.finds_no_change() || (0..REREADINGS).any(|_| self.reading().finds_no_change()) {
            return Vec::new();
        }
        tracing::debug!("reading a seal again, with its model at rest");
        self.seal().changes()
    }

    /// Returns each output with its name. Only on the CPU may several threads call it at once.
    pub fn run(
        &self,
        inputs: &[(&str, SessionInputValue)],
        options: &RunOptions,
    ) -> Result<Vec<(&str, DynValue)>> {
        let pointers = |names: &[CString]| Vec::from_iter(names.iter().map(|it| it.as_ptr()));
        let names = c_strings(inputs.iter().map(|it| it.0))?;
        let values = Vec::from_iter(inputs.iter().map(|it| it.1.ptr()));
        let mut outputs = vec![ptr::null_mut(); self.output_names.len()];
        let _running = self.seal.read().unwrap();
        // SAFETY: each array has the length given and outlives the call, and the status is the
        // call's own. ONNX Runtime allows concurrent runs of a session, which do not change it.
        unsafe {
            ort::Error::result_from_status((ort::api().Run)(
                self.session.ptr().cast_mut(),
                options.ptr(),
                pointers(&names).as_ptr(),
                values.as_ptr(),
                values.len(),
                pointers(&self.output_names).as_ptr(),
                outputs.len(),
                outputs.as_mut_ptr(),
            ))?;
        }
        let outputs = self.session.outputs().iter().zip(outputs).map(|(outlet, value)| {
            let value = NonNull::new(value).context("it left an output out")?;
            // SAFETY: the run made it, and nothing else owns it.
            Ok((outlet.name(), unsafe {
                DynValue::from_ptr(value, Some(self.session.allocator()))
            }))
        });
        outputs.collect()
    }
}

fn c_strings<'a>(names: impl Iterator<Item = &'a str>) -> Result<Vec<CString>> {
    Ok(names.map(CString::new).collect::<Result<_, _>>()?)
}
