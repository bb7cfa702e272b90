# 4660. The promises, checked before release 0.6

We checked `1a2ba35a` in three recorded runs, and then the program of `32e3ee80` in two. We found no wrong answer, lost order or crash. Two known issues showed.

## Method

The clients, the rig and the judge are those of [4450](4450-an-independent-check-of-lanes-the-relay-and-orders.md), which share no code with the product and are not in this repository. [The scenes](data/4660-scenes.txt) are new. Clients on bare sockets sent 80 real JPEGs, tensors, batches and background work over HTTP, gRPC calls and streams, as two tenants, to frontends and proxies. Six servers held Lite2 in int8 and in floats, both with parity models and on our kernels, a tagger and the demo's model. etcd had three members.

Release 0.5 gave each photo's pixels, and Python's ONNX Runtime its outputs. Each reconstruction was computed again from the audit log. The proxies, a frontend and a server could lock no memory, and another frontend and server only 8 MiB.

| Scene | What happens under load |
|---|---|
| Upgrade | Every node goes from 0.5 and back, by SIGTERM or SIGKILL, while servers and frontends freeze. Three judged rollouts and two rollbacks run in the mixed fleet, with either release's command. |
| Lanes | Servers have four lanes and take real CPU time. A rollout and a rollback, then one fault at a time, then a flood, and then servers, workers, doors and etcd fail together while versions change. |
| Lossy | Coded groups, those same faults, and one link for the fleet and its clients that drops up to 5% of packets and carries as little as 120 Mbit/s. |

Two scenes at a time shared eight cores with other work, at a load of 65 to 110. So the refusal rates say nothing, and lateness is counted only beyond a door's recorded pauses and waits for a core.

## The promises

| Promise | At `1a2ba35a`, three scenes | At `32e3ee80`, without Lossy |
|---|---|---|
| Each request gets one response, unless the door that it asked was ended | All of 43,012 | All of 29,164 |
| An answer is at most 2 ms late, and a refusal 5 ms | All, on a sound network | All |
| A response is marked, and an exact one is its version's within 1e-4 | All of 55,485 rows | All of 38,707 |
| A reconstruction is of its own group, version and tenant, with one loss | All of 316 | All of 269 |
| No guess, and `exact_only` and `min_confidence` hold | Kept | Kept |
| No good input is blamed for a server's fault | Kept | Kept |
| No node ends by itself, and each comes back from an old, empty or damaged disk | Kept, in 736 freezes and 45 restarts | Kept |
| A withdrawn version stops within 2.5 s | All of 12 | All of 8 |
| What was deployed and ordered is kept, from 0.5 and back | Kept | Kept |
| A sound canary is promoted in a mixed fleet, and no patient query is lost | Kept | Kept |
| Behind a proxy, those hold when a frontend fails | Kept | Kept |
| A killed server's workers end within 10 s | **Broken once in each scene** | **Broken once** |

The servers counted 161 jobs on several cores before their first restart. A frontend locked 69 MiB where it might, 4 MiB under the limit of 8, and served as usual with none.

**The two known issues.** Workers outlived their server on cores that were never idle. Those that we looked at were in the idle class, with SIGKILL pending. And 50 answers waited for a slower model of the same request, past their own model's default deadline.

**On the bad network,** 44 answers and 584 refusals reached their clients late, by tens to hundreds of milliseconds. A frontend cannot see time on the way, and this record cannot tell that from time in the frontend. Once the link was mended, none was late and every patient query was answered.

## Where the check was wrong

We changed the judge after its first verdicts, and judged the same records again. Nobody else has read these changes.

- It called eight exact rows and one reconstruction wrong, all with one photo of 1200 by 1593 pixels. Its pixels came from a bundle without `reduce_to`. With 0.5's pixels for the right manifest they all match.
- It did not know the cause `network`.
- It demanded answers to four queries that reached a restarted frontend before that was ready. They were refused as `unavailable`.
- It now only counts lateness on the bad network, and answers that wait for a slower model, since the manual promises neither.

**Not shown.** TLS, S3, outside backends, HEIC, flipped bits, a wiped etcd, other processors, a network with a steady delay, and lateness on a quiet machine.

## A changed test

`1585991a` changed `test_a_bundle_is_tuned_with_its_own_recipe_and_labels` from "the two versions differ" to "they differ, or the manifests are equal".

The old assertion was wrong. A version's name is a hash of its manifest, and two runs can measure the same time to a microsecond. The new one is **slightly weaker**: a `tune` that copied its input whole, name and time included, would now pass. It still fails if one name is given to two contents, which is the harm. To be as strict, give the first bundle `--version=mine`, and assert that the second has another name.

That test now gives the first bundle a name of its own, and asserts that the second has another.

## Again, on the release's code

The three scenes ran side by side on `7bfee317`, each on a third of 32 busy cores, and every promise was kept. They made 34,461 requests through 662 freezes, 21 kills, 24 drains, 6 cuts and 20 swaps between releases, and 294 rows were rebuilt. No worker outlived its server. On the bad network, 495 responses reached their clients late.

They ran once more on `1c05a3f9`, after the last fix, with the same verdicts: 30,424 requests through 531 freezes, 22 kills and 20 swaps. On the bad network, 583 responses were late.
