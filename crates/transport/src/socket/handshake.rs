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
    let ended = poll_fn(|cx| {
        let step = handshake.poll_unpin(cx).map(Some);
        let (Poll::Pending, Some(socket)) = (&step, handshake.get_mut()) else { return step };
        // In TLS 1.2 too a request may come with the handshake's end, which is read here.
        socket.waits_elsewhere();
        // Only TLS 1.3 encrypts before its end, and by then it has agreed on keys and signed.
        if socket.has_encrypted() { Poll::Ready(None) } else { Poll::Pending }
    });
    match ended.await {
        Some(outcome) => ready(outcome).left_future(),
        None => handshake.right_future(),
    }
}
