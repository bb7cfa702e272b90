# 3920. An album is one request

**The problem.** A form with two files was refused, so an album took a request for each photo. A BYTES batch could hold several, but one damaged file refused them all.

| Design | Why not, or why |
|---|---|
| One batch with `allow_partial` | A row's refusal is only a reason, with no message, and decoding fails as a whole. Labels are written for one row. |
| **A request for each photo and model, as `?models=` already made for each model** | Each has its own header, place in the queue, deadline check, mark and count. Lists of models come free. |

So `answer_several` now takes photos times models, and nothing behind it knows of albums.

- **One version.** The first photo's version is pinned for the rest, as a receipt pins it. So only the first counts in a canary's trial, and a large album cannot outvote other clients.
- **Receipts.** A part's number is its photo's times eight, plus its model's. It tags the output, and a receipt still holds one digest for each model. A receipt for a single photo is what it was.
- **The serving thread** reads each photo's header, which may take 50 µs. So it yields between photos, or 256 of them would hold up every other request for 13 ms.
- **One file gives the bare answer,** as before. A caller whose albums may have one photo must allow for that, and the Python client does.

The proxy needed no change, since it never reads a body.
