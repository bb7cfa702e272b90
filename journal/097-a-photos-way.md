# Pixels between nodes, and not floats or files

*Decoding every photo at the frontend was replaced by [3800](3800-files-to-lanes.md).*

**Problem.** A float model's query was 602 kB between nodes, which at 120,000 a second is over 70 GB/s, and its group was
encoded on the query thread. The aim, for 600 uploads a second of 500x375 with parity on every group: at most 260 kB a query,
5 ms added at p99, 0.7 of a frontend core, and no encoding on the query thread.

**Result.** The bytes and the encoding are met. The 5 ms is met in two runs of three. The CPU is missed, at 0.81 to 0.97 of a core.

## Three designs

| | Who decodes | A parity query is |
|---|---|---|
| **`pixels`**, kept | The frontend. The server normalises. | The members' tiles |
| `files` | The server | The members' files, which its server decodes again |
| `files-and-tiles` | The server, and the frontend too if the group sends parity | The members' tiles |

All three are in `73e03e8`, behind `tailcut frontend --photos-as`. The next commit removes the other two.

**Bytes** with parity on every group, for EfficientNet-Lite0 with tiles of 176x176. This is `tailcut bench --photos --policy parm`,
one run each, and every answer was checked:

| kB a query | `pixels` | `files` | `files-and-tiles` |
|---|--:|--:|--:|
| Photos of 40 kB | 249 | 84 | 138 |
| ImageNet's, of 130 kB | 250 | 252 | 224 |

**The frontend's cost,** from `benchmarks/photos.py 500-floats`: two cores, 42 kB photos, a model that takes no time, and three
alternating runs on a 32-core AMD EPYC virtual machine that ran nothing else.

| | cores | p99 at the socket, ms | the server's mean, ms |
|---|--:|--:|--:|
| Floats, as before (`ad8deef`) | 1.05, 1.58, 1.04 | 23.8, 91.3, 9.1 | 0.7, 0.9, 0.5 |
| `pixels` | 1.08, 0.99, 0.97 | 20.8, 6.8, 5.7 | 0.7, 0.6, 0.5 |
| `files` | 0.23, 0.28, 0.17 | 11.7, 12.2, 9.4 | 3.1, 3.0, 2.6 |
| `files-and-tiles` | 0.87, 1.03, 0.86 | 11.3, 13.8, 9.6 | 1.8, 2.0, 1.6 |
| **`pixels` at `73e03e8`**, in a later sitting | **0.81, 0.97, 0.84** | **4.5, 5.9, 4.4** | 0.4, 0.5, 0.5 |

Between the two sittings a profile showed that a tenth of the frontend's CPU went on hashing repeated photos with SHA-256, and a
faster hash replaced it. The other designs were not run again, and part of that last gain may be the machine.

**End to end,** with the real Lite0 of `make demo-photos` on 15 one-lane servers: 1% stalls, 550 photos a second, a 25 ms deadline,
`auto`, and 12 s a run. The seeds were 32745, 6483 and 12995 for `pixels`, and 29058, 1333 and 25934 for the others. No promise was broken.

| | missed | frontend CPU, ms | server CPU, ms | kB a query |
|---|--:|--:|--:|--:|
| `pixels` | 8.3%, 15.8%, 8.8% | 1.7, 2.0, 1.7 | 14.9, 16.1, 15.3 | 234, 214, 231 |
| `files` | 7.2%, 12.6%, 13.9% | 0.5, 0.6, 0.6 | 16.1, 17.3, 17.4 | 65, 62, 62 |
| `files-and-tiles` | 11.3%, 14.3%, 13.7% | 0.5, 0.6, 0.6 | 16.9, 17.5, 17.5 | 65, 60, 60 |

**These misses are bad, and do not tell the designs apart.** Tensors missed 5.1%, 6.9% and 5.8% too, at 26 ms. The model took
11.2 ms alone but about 15 ms with every server running, probably because virtual cores share real ones. That left the deadline at 1.7 times
the median, and no answer was rebuilt. We did not repeat it with a deadline scaled to the loaded time.

## Why `pixels`

- **A damaged photo is refused before it can touch a group.** With files, one whose damage lies past its header failed on a server. Its
  client was told `model_failed` in place of `bad_input`, and a member that fails is the one loss that its group can cover.
- **Decoding is paid once.** `files` moves the cost to the servers, which are the scarce machines, and a parity query then decodes
  four photos in a row just when time is shortest. That is its p99.
- Outside backends take only tensors, and decoders of hostile files stay off the servers.

`files` is the only one that meets the CPU figure, and for small photos it sends a third of the bytes. On a thin network it would be the better choice.

## Floats from clients

We meant to send a client's tensor as pixels whenever it equalled `(pixel - mean) / std`. But torchvision divides by 255 first, and its
floats differ in their last bits. Treating those as equal could flip a rounding inside a quantised model, in an answer marked exact. So
a row may carry a palette of the client's own 256 floats for each channel, which is 3 kB and loses nothing. Any other tensor travels as it is.

A group is encoded when its parity query is first read, which the dispatcher has another thread do. Parity that is never sent costs
nothing. Groups of up to 16 KiB are still encoded in place, which is quicker than waking a thread.

## What is left

Decoding and resizing are about two thirds of the frontend's CPU, and Huffman decoding alone a quarter. Resizing a JPEG's luma and chroma
planes before converting them might save a tenth, but would no longer match Pillow, and we did not build it. ImageNet's larger files cost about half as much again.
Part-filled groups give each member more pixels, so they exceed the 260 kB: a light load under `coded` sent 318 kB a query.
