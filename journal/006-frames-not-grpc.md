# Frames on TCP between frontends and servers

## The problem

Every query crosses the inside hop 1.25 times. Our CPU targets are 40 us a query in the frontend and
25 us in the server outside the model, so the transport alone can spend the budget. Kestrel's links
are also nearly idle (150,000 jobs a second over thousands of them), so batching will hide nothing.

## Options

One job of 844 bytes and its reply of 101, one at a time with a pause between, on loopback. The
figure is CPU for both ends together, in three runs of 5,000 jobs. The pause is included.

| | us a job |
|---|--:|
| The pauses alone | 26, 27, 24 |
| **Our frames** | **41, 52, 58** |
| gRPC (tonic), one long stream | 69, 75, 85 |
| gRPC, a call for each job | 149, 126, 183 |

The runs had eight cores to themselves on a virtual machine whose other cores were saturated, hence
the spread. The order was the same in each. The program is `crates/wire/examples/transports.rs` in
commit `cab867c`.

## The choice

Frames: a greeting with a version, then length, CRC-32 and a hand-packed message. Net of the pauses,
a gRPC stream costs about twice as much, and it would need the same job ids and cancel messages, so
it saves only the codec. A call for each job gives cancellation for free, at about five times the
cost. Clients still speak standard HTTP and gRPC; only this hop is ours.

What we now have to get right ourselves, and test in `crates/wire/tests`:

- **Garbage.** A message's only field of variable length takes the rest of the frame, so there is no
  count to lie about. The buffer grows with the bytes that arrive, not with the length claimed.
- **Damage.** TCP's checksum is 16 bits, and a damaged tensor would be a wrong answer marked exact.
- **A frozen peer.** Writes never block. Past 32 MiB unread, the link is closed.
- **Change.** Nodes of different protocol versions refuse each other, and say so. That is the real
  price: a release that changes a message cannot be mixed with the one before, as protobuf allows.

There is no encryption or authentication on this hop yet. `Link` is generic over its byte stream to
leave room for it.
