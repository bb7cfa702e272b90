# 1580. A shorter manual

**The problem.** `docs/` had 36,300 words. Each fix had added a sentence about its own edge case, so the common path was hard to find. The goal was 18,000, with no reason, limit, format, default or upgrade step lost.

**The rule.** A page keeps what a user acts on, or needs in order to predict a result. It drops a fact that another page has, a case that `--help` or the error itself explains, and the thresholds inside a mechanism.

**The goal was missed,** at about 24,000. What is left is mostly reference: the manifest and the codes to the bit, the metrics and alerts, the limits, and recipes that the tests run. Moving those out of `docs/` would have met the figure and helped nobody.

The old pages are in commit `b0340ba`. These are the rules and reasons that left them, as they stood then.

## The fleet
- `deploy` waits up to 8 s for running nodes to load a model's first version, and warns if they cannot. One missing bundle can be deployed again without `--refill`, if others are there. A cache removes nothing that it did not fetch.
- A move is given up if no frontend is connected to the new servers, or if half of them stop within seconds of loading.
- Nodes begin a load at random within 2 s. A rollout always waits for more than half of the servers that there were at its start. A bundle store that cannot be reached is only retried.
- A load that gets under a tenth of a core returns to the usual priority after 10 to 20 s: at once with `CAP_SYS_NICE`, and otherwise from its next step. Turns are spread over 0.3 s for each MiB of the largest model, and a rollback waits for none.
- A canary is judged by all frontends' counts and by each one's. Its miss counts if the old version answers that request six times running, and is *doubtful* if that answers only at times or only just. A canary whose requests are mostly missed or doubtful gets 20 s more and is then rolled back, unless the old version does hardly better.
- Promotion needs four in five of the canary's requests to have ended. If a frontend is lost, the others must have given it 20 requests, or as many frontends must be back for 20 s. Of over 64 frontends, a sample is watched. After half a minute, counts are stored every 30 s.
- A pushed epoch is heeded only if it is signed with the store's key, and only until the server reads the store again. After a restore, what a node read later counts as later.
- A vanished process stops counting if it said goodbye, if its kernel showed that it ended, if another server has its address (not on loopback), or if it has no partner of the other kind. The minute for partners passes only while a frontend reaches the store. Nobody sees the end of a server that is killed before it joins.
- Nodes know a refilled store by its id. Settings that 0.3.0 wrote gain their checksum with the model's next order.

## Frontends and proxies
- A photo may take an eighth more than its header implies, plus twice its file and 2 MiB. Photos of over 60 ms, HEIC and AVIF, and background work are each a kind of work of their own. When work has queued for half of the time that it can wait, the newest goes first.
- Requests also turn newest-first once some have waited without a break for twice the deadline. Refusals may take three quarters of the CPU. A proxy's requests take no turns, and are refused at once if the queue would make them late.
- 64 connections can always have one request each. A token that holds under 16 MiB is refused nothing up to 312 MiB, and one under 1 MiB up to 368. Streams' windows have 128 MiB of their own, and crowds of refused gRPC calls 32 MiB.
- Beyond 2 ms each, strangers share a tenth of the serving thread. One that has over 32 calls turned away at once is disconnected.
- A miss is put down to `socket` or `decoding` if it spent there over half of the time that the model leaves.
- A proxy rests a frontend for as long as it was silent, half a second at most, and avoids one that refuses for up to 4 s. It dials again after 2 s without a reply. After four unanswered pings with no frontend heard, it takes its own path to have stalled. It leaves its zone once two frontends there owe it a ping and none speaks.

## The plan
- A frontend reserves up to 32 lanes, and one more for each waiting query. Over a slow network a lane is granted one round trip early. A smaller job or a backup must lower the chance of a miss by more than a price, which rises as its allowance is used.
- A change of speed is followed within about 64 answers. One query in 512 tries a size that may not be needed, to keep its time and its agreement known. A query's first job runs on after a backup has won, because its output checks the reconstruction.
- If eight reconstructions are served unchecked, the last is run again. After 64, and two seconds with no check, they stop. A version that fell below the floor is tried again on 128 groups.
- A frontend prefers the first 12 of its servers. If too few of its first 80 serve, it tries 128 more every two seconds. A gray server gets five probes a second.
- Redundancy's price rises steeply once a frontend's timers are late by a twentieth of a query's slack.

## Trust
- Servers that differ reload once in a minute, and then after 4, 16, 64 and 256 minutes. If the fifth that may be fenced has room for one server but not its machine, the rest are suspended.
- An input's hash is 127 bits of BLAKE3. One that was answered in the last 10 s gets no strikes, but only one more try once three servers are lost. A machine that acknowledges nothing for 2 s is taken never to have had the job. Jobs that are 300 ms late are shared with the strikes, which may be forgotten five minutes after the last wait.
- A lost server counts against the tenant whose job was overdue there, or else the one with the least work.
- Each upload to Triton has a parameter, `tailcut_upload`, without which Triton keeps its old weights. A backend gets five tries at a probe. A model that draws random numbers only for some queries stays on the backend, and those queries get the CPU's output.

## Training
- A graph's padding, pooling, tokens, position embeddings and dense layers are rewritten to follow the image's size. One that takes one image at a time, or is dynamically quantised, runs its members one after another. One with no plain run of convolutions at its start gets no stem, and one with an operator that we cannot train learns nothing.
- A model of a few microseconds may get a parity model that is 10 us over its limit.
