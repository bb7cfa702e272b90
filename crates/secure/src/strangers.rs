//! A bound on the connections of peers who have not shown who they are.
//!
//! To leave newcomers waiting would let anyone lock the port by staying. So a newcomer always gets
//! in, and the address with the most connections loses its oldest.

use std::collections::{BTreeMap, HashMap};
use std::convert::Infallible;
use std::net::IpAddr;
use std::time::Duration;

use futures::future::{AbortHandle, abortable};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::net::{TcpListener, TcpStream};

/// Runs `serve` on up to `most` connections at once, all on the calling task, until it is dropped.
pub async fn serve_strangers<F: Future>(
    listener: TcpListener,
    most: usize,
    serve: impl Fn(TcpStream) -> F,
) -> Infallible {
    let (mut running, mut arrivals) = (FuturesUnordered::new(), 0_u64);
    let mut places = BTreeMap::<u64, (IpAddr, AbortHandle)>::new();
    loop {
        tokio::select! {
            accepted = listener.accept(), if running.len() <= most => match accepted {
                Ok((socket, peer)) => {
                    let (work, handle) = abortable(serve(socket));
                    arrivals += 1;
                    places.insert(arrivals, (peer.ip(), handle));
                    running.push(work.map(move |_| arrivals));
                    if places.len() > most {
                        make_room(&places);
                    }
                }
                Err(error) => {
                    // Most likely we are out of descriptors, and retrying at once would only spin.
                    tracing::warn!("cannot accept a connection: {error}");
                    tokio::time::sleep(Duration::from_millis(50)).await;
                }
            },
            Some(ended) = running.next() => drop(places.remove(&ended)),
        }
    }
}

fn make_room(places: &BTreeMap<u64, (IpAddr, AbortHandle)>) {
    let mut counts = HashMap::<IpAddr, usize>::new();
    places.values().for_each(|(address, _)| *counts.entry(*address).or_default() += 1);
    // Of equals this takes the last, which in reverse is the oldest.
    if let Some((_, handle)) = places.values().rev().max_by_key(|(address, _)| counts[address]) {
        handle.abort();
    }
}
