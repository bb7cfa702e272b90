//! A loader does what its workers will, to learn which pages of code they use (journal 3722).
//!
//! Any page that it misses comes in with dozens of neighbours, and each job must then read them all.

use anyhow::{Context, Result, ensure};
use rustix::net::{Shutdown, shutdown};
use tailcut_bundle::answers::stripes;
use tailcut_core::Role;
use tailcut_photo::decode_job;
use tailcut_runtime::{Alignment, CodeReader};

use super::Loaded;
use crate::known_photos::PHOTOS;
use crate::process::channel::{Buffer, Channel};
use crate::process::failure::Damaged;
use crate::process::messages::{Progress, Reply, Run};

pub fn run(
    loaded: &mut Loaded,
    code: &mut CodeReader,
    in_idle_time: bool,
    server: &Channel,
) -> Result<()> {
    // The first round brings pages in with their neighbours, and the second brings them back alone.
    for _ in 0..2 {
        let may_hang = loaded.bundle.graph(Role::Model).may_hang;
        server.send(&Progress::Running { may_hang }, &[])?;
        code.part_new_pages();
        for photo in PHOTOS {
            _ = std::hint::black_box(decode_job(&loaded.bundle, Role::Model, photo));
        }
        let reply = serve_one_job(loaded, code, in_idle_time)?;
        ensure!(reply.changes.is_empty() || loaded.runtime.may_change_itself(), Damaged::Weights);
    }
    Ok(())
}

/// Its row has pixels, as a photo's does. Warming the model has used the code for floats.
fn serve_one_job(loaded: &mut Loaded, code: &mut CodeReader, in_idle_time: bool) -> Result<Reply> {
    let ((ours, theirs), (mut buffer, _)) = (Channel::pair()?, Buffer::create()?);
    let row = stripes(&loaded.bundle, Role::Model, 0);
    let (input_bytes, alignment) = (row.len(), Alignment::Aligned);
    buffer.bytes().get_mut(..input_bytes).context("its input is too long")?.copy_from_slice(&row);
    ours.send(&Run { parity_size: None, input_bytes, alignment, seed: 0, in_idle_time }, &[])?;
    shutdown(&ours, Shutdown::Write)?;
    loaded.serve(&Channel(theirs), &mut buffer, code)?;
    Ok(postcard::from_bytes(buffer.bytes())?)
}
