//! Which photos travel to their servers as files, to be decoded in a lane.
//!
//! That spares the network and this process. But only this process refuses a photo: one that a lane
//! cannot decode comes back, and is decoded here after all.

use std::time::Instant;

use bytes::Bytes;
use futures::future::OptionFuture;
use futures::{StreamExt, TryStreamExt, stream};
use tailcut_photo::suits_a_lane;
use tailcut_transport::error::Error;

use super::photo::{FEW_HEADERS, in_row};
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
        let (bundle, files) = (request.target.bundle.clone(), std::mem::take(&mut request.rows));
        let lanes_decode = !self.settings.send_rows && self.dispatcher.sends_files(bundle.digest());
        let count = files.len();
        let sort = move || {
            let travels = |(_, file): &(usize, Bytes)| lanes_decode && suits_a_lane(&bundle, file);
            Ok(files.into_iter().enumerate().partition::<Vec<_>, _>(travels))
        };
        let (mut rows, ours) = match lanes_decode && count > FEW_HEADERS {
            true => Box::pin(self.workers.run(Work::Tensor, caller.tenant, deadline, sort)).await?,
            false => sort()?,
        };
        if !ours.is_empty() {
            // A slice would keep the large photos beside it in memory.
            for (_, file) in &mut rows {
                *file = self.memory_of(caller.tenant).hold(Bytes::copy_from_slice(file))?;
            }
            let (places, ours): (Vec<_>, _) = ours.into_iter().unzip();
            let decoded =
                self.decode_photos(request, ours, (&places, count), on_trial, caller, deadline);
            let decoded = Box::pin(decoded).await?;
            rows.extend(places.into_iter().zip(decoded));
            rows.sort_unstable_by_key(|&(place, _)| place);
        }
        request.rows = rows.into_iter().map(|(_, row)| row).collect();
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
        let shared = request.shared.as_deref();
        let decode = async |(place, row): (usize, Bytes)| {
            if !bundle.manifest().input.is_file(&row) {
                return Ok(row);
            }
            let _turn = OptionFuture::from(shared.map(|it| it.take_turn(Work::Photo))).await;
            let bundle = bundle.clone();
            let job = move || {
                tailcut_photo::decode(&bundle, &row).map_err(|error| in_row(place, count, error))
            };
            let row = self.workers.run(Work::Photo, caller.tenant, deadline, job).await?;
            self.memory_of(caller.tenant).hold(row)
        };
        let rows = stream::iter(std::mem::take(&mut request.rows).into_iter().enumerate());
        request.rows =
            rows.map(decode).buffered(self.settings.decode_threads()).try_collect().await?;
        Ok(())
    }
}
