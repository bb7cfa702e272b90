//! A loader does what its workers will, to learn which pages of code they use (journal 3722).
//!
//! Any page that it misses comes in with dozens of neighbours, and each job must then read them all.

use anyhow::{Result, ensure};
use rustix::net::{Shutdown, shutdown};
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
        let is_whole = reply.is_none_or(|it| it.changes.is_empty());
        ensure!(is_whole || loaded.runtime.may_change_itself(), Damaged::Weights);
    }
    Ok(())
}

/// Returns `None` for a model whose rows fit in a job only as pixels, and not as floats.
fn serve_one_job(
    loaded: &mut Loaded,
    code: &mut CodeReader,
    in_idle_time: bool,
) -> Result<Option<Reply>> {
    let ((ours, theirs), (mut buffer, _)) = (Channel::pair()?, Buffer::create()?);
    let (input_bytes, alignment) = (loaded.bundle.input_bytes(Role::Model), Alignment::Aligned);
    let Some(input) = buffer.bytes().get_mut(..input_bytes) else { return Ok(None) };
    input.fill(1);
    ours.send(&Run { parity_size: None, input_bytes, alignment, seed: 0, in_idle_time }, &[])?;
    shutdown(&ours, Shutdown::Write)?;
    loaded.serve(&Channel(theirs), &mut buffer, code)?;
    Ok(Some(postcard::from_bytes(buffer.bytes())?))
}
