//! Which photos travel to their servers as files, to be decoded in a lane.
//!
//! That spares the network and this process. But only this process refuses a photo: one that a lane
//! cannot decode comes back, and is decoded here after all.

use std::time::Instant;

use bytes::Bytes;
use futures::future::OptionFuture;
use tailcut_photo::suits_a_lane;
use tailcut_transport::error::Error;

use super::photo::{FEW_HEADERS, decode_each, in_row};
use super::request::Request;
use super::trial::TrialEntry;
use super::workers::Work;
use super::{Caller, Edge};

impl Edge {
    /// Decodes those of a request's photos that no lane is to.
    pub(super) async fn prepare_photos(
        &self,
        request: &mut Request,
        on_trial: Option<&mut TrialEntry>,
        caller: &Caller,
        deadline: Instant,
    ) -> Result<(), Error> {
        caller.shed(deadline)?;
        let (bundle, count) = (request.target.bundle.clone(), request.rows.len());
        let files = std::mem::replace(&mut request.rows, vec![Bytes::new(); count]);
        let lanes_decode = !self.settings.send_rows && self.dispatcher.sends_files(bundle.digest());
        let sort = move || {
            let travels = |(_, file): &(usize, Bytes)| lanes_decode && suits_a_lane(&bundle, file);
            Ok(files.into_iter().enumerate().partition::<Vec<_>, _>(travels))
        };
        let (theirs, ours) = match lanes_decode && count > FEW_HEADERS {
            true => Box::pin(self.workers.run(Work::Tensor, caller.tenant, deadline, sort)).await?,
            false => sort()?,
        };
        for (place, file) in theirs {
            request.rows[place] = match ours.is_empty() {
                true => file,
                // A slice would keep the large photos beside it in memory.
                false => self.memory_of(caller.tenant).hold(Bytes::copy_from_slice(&file))?,
            };
        }
        if !ours.is_empty() {
            let decoded = Box::pin(self.decode_photos(request, ours, on_trial, caller, deadline));
            decoded.await?.into_iter().for_each(|(place, row)| request.set_row(place, row));
        }
        Ok(())
    }

    /// For a request that a lane has handed back. It keeps no time for the model, since the photo is
    /// most likely damaged, and its client should hear that.
    pub(super) async fn decode_returned(
        &self,
        request: &mut Request,
        caller: &Caller,
        deadline: Instant,
    ) -> Result<(), Error> {
        let (bundle, count) = (&request.target.bundle, request.rows.len());
        let shared = request.shared.as_ref();
        let decode = async |place: usize, row: Bytes| {
            OptionFuture::from(shared.map(|it| it.own.find_room())).await;
            let _turn = OptionFuture::from(shared.map(|it| it.turns.to_decode(Work::Photo))).await;
            let bundle = bundle.clone();
            let job = move || {
                tailcut_photo::decode(&bundle, &row).map_err(|error| in_row(place, count, error))
            };
            let row = self.workers.run(Work::Photo, caller.tenant, deadline, job).await?;
            self.memory_of(caller.tenant).hold(row)
        };
        let rows = request.rows.iter().cloned().enumerate();
        let files = Vec::from_iter(rows.filter(|(_, row)| bundle.manifest().input.is_file(row)));
        let decodings = Vec::from_iter(files.into_iter().map(|(at, file)| (at, decode(at, file))));
        let decoded = decode_each(request, decodings, self.settings.decode_threads()).await?;
        decoded.into_iter().for_each(|(place, row)| request.set_row(place, row));
        Ok(())
    }
}
