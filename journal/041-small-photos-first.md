# Small photos first, and no decoding at a reduced scale

*Large JPEGs are now [decoded at a reduced size](165-decoding-at-a-reduced-size.md), and photos are [sorted by their time](166-one-deadline-for-a-photo.md).*

**Problem.** A frontend on two cores should take 600 JPEGs a second, and a large upload should delay
nobody. Tensors were already safe from photos, but photos were not safe from each other. Beside a
flood of camera photos, small ones waited three seconds and a third were refused.

## A wrong guess: decoding at an eighth of the size

A JPEG can be decoded straight to 1/2, 1/4 or 1/8 of its size, and we hoped that this would make
camera photos cheap. Decoding alone, in ms, the median of three runs on an Intel Xeon virtual machine
(`benchmarks/rivals` in commit `fc00892`):

| | 640x480 | at 1/2 | 4032x3024 | at 1/8 |
|---|--:|--:|--:|--:|
| **zune-jpeg, through `image`** | 1.05 | cannot | 57 | cannot |
| libjpeg-turbo-rs | 1.28 | 1.24 | 71 | 34 |
| jpeg-decoder | 2.85 | 2.27 | 80 | 45 |
| mozjpeg, without the SIMD that needs `nasm` | 2.36 | 1.43 | 109 | 31 |

A 64th of the pixels still takes over half the time, because every bit of the file must be
Huffman-decoded at any scale. 600 camera photos a second would need 19 cores at best, and small photos
gain nothing. The model's input also moves away from Pillow's: by up to 3 of 255 on that camera photo,
and by 45 on a real portrait at 1/2. We kept the one decoder.

## What worked

- **Two pools.** Photos over a megapixel or 256 KiB have threads of their own. The size is read from
  the header's plain fields, since a small file can hold a large image. Refusals fell to none.
- **Idle priority for the large ones, since undone.** Even at niceness 19 a thread may keep its core for a time slice.
  Under `SCHED_IDLE` the small photos' p99 fell from 13-18 to 8-14 ms. The price is that large photos
  starve if other processes keep all of the frontend's cores busy. The audit found a worse one: a
  killed process closes its sockets only when its last thread has run, so on a busy machine its
  clients hung for up to 5 s instead of moving on. Putting every decoding thread at
  niceness 5 cured that, and we wrongly took it for the end: in a flood, small photos then took 140 to
  810 ms at the median. Now a large photo gets a thread at niceness 14 for just as long as it takes.
  Small photos in a flood: p50 5.1, 6.6 and 5.8 ms, p99 21, 88 and 23 ms, none refused, on a busy machine.
- **Bodies of up to 256 KiB count as small** (it was 64), so a flood cannot take the memory that an
  ordinary photo needs.

The benchmark also found that a connection refused in the middle of its body was closed without saying
so, which broke the client's next request. It now says `connection: close`.

## What did not

The round trip's p99 was under 5 ms only for 256x256 photos, and only in some runs
([entry 44](044-a-core-for-each-photo-worker.md) did better). Decoding and resizing are most of the CPU and keep two
cores half busy, so photos queue. On a busy machine, three runs each, we tried real-time priority for the
runtime's thread (p99 8.5-12.8 ms), idle priority for all photos (12.7-21.5) and a `malloc` that keeps its
memory (6.6-10.2), against 6.3-12.5 unchanged, and kept none. Two loops of our own, 6% of the profile,
were shortened with no gain that shows above the noise.
