//! A TLS 1.3 client sends its first request right behind the end of its handshake. That request's time
//! runs, so only the handshake's costly start is left to another thread.

use std::future::{poll_fn, ready};
use std::io;
use std::task::Poll;

use futures::FutureExt;
use tailcut_secure::{EdgeTls, TlsStream};

use crate::socket::Socket;

/// Does all that takes long, and returns the rest.
pub(crate) async fn begin(
    tls: &EdgeTls,
    socket: Socket,
) -> impl Future<Output = io::Result<TlsStream<Socket>>> + use<> {
    let mut handshake = tls.accept(socket);
    let ended = poll_fn(|cx| match handshake.poll_unpin(cx) {
        // Only TLS 1.3 encrypts before its end, and by then it has agreed on keys and signed.
        Poll::Pending if handshake.get_ref().is_some_and(Socket::has_encrypted) => {
            Poll::Ready(None)
        }
        step => step.map(Some),
    });
    match ended.await {
        Some(outcome) => ready(outcome).left_future(),
        None => handshake.right_future(),
    }
}
