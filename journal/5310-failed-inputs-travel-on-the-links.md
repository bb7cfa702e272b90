# 5310. Failed inputs travel on the links

## The problem

An input that the model has failed on must not be rebuilt by any frontend. Each frontend kept its latest 32 in etcd, rewrote them once a second, and read everyone else's at each change. That was both too little and too much: most of one failing batch was never told, and a trickle at 200 frontends filled etcd ([5311](bugs/5311-failing-inputs-filled-etcd.md)).

## The options

| Option | Why not |
|---|---|
| Write less often in a large fleet | etcd is safe, and even fewer failures are told. |
| A Bloom filter in etcd | 32,768 inputs take 40 kB for each frontend, written whenever any is new. |
| Tell only that a tenant's inputs are failing, and rebuild none of its queries | One bad photo a minute would end reconstructions for a fleet with no tokens. |
| Ask a server that owns the fingerprint before rebuilding | It adds a round trip when time is shortest, to a server that the frontend may have no link to. |
| Servers pass on each message at once, and remember nothing | With 200 frontends on 12 servers, each input would cross each link 200 times. |
| **Each node tells each peer once of what is new to it** | Chosen. It needs no store, and a frontend that restarts catches up from its servers. |

Only the last was built. The rest were dropped on these counts.

## What went wrong first

Each node told all of its peers every 200 ms. With 200 frontends on 12 servers that is 24,000 messages a second, and those servers shared one core. The frontend that we watched was cheap, but 102 of its 378 sound queries were refused. So a frontend now tells the 2 peers that are furthest behind, and a server 16. That is at most 2,960 messages a second in the same fleet.

That did not end the refusals: 136 of 383 in the next run. Servers of 0.6, which pass nothing on, refused 53 of 287 in the same fleet, at 0.81 of their core against 0.90. So the failing queries themselves nearly fill that core. The machine was crowded, and we could not measure this cost more closely. Each input still crosses every link once each way, which is 12 times more than such a fleet needs.

| 200 frontends, 400 failing inputs a second, one run each on seven cores | Before | After |
|---|--:|--:|
| A frontend that gets none, as a share of its core (0.03 with sound inputs) | 0.21 | 0.03 |
| What etcd sends, MB/s | 36 | 0.8 |
| etcd's size after two minutes, of a quota of 21 MB | full, in the test that found it | 4.2 MB |

Nodes forget old inputs, so under a flood one could come back as news for ever. Each therefore counts its hops.

## What stays in the store

Inputs that crash or hang a model have counts that rise and fall, which this cannot carry. They cost a worker each, so they are rarer, but they had the same square. Frontends that have any now share four writes a second between them, and a reader rests for 50 times as long as it took to read.

## The cost

- Version 8 of the wire has one more message each way. Frontends of 0.6 and this release do not hear of each other's failures, and nothing passes through a server of 0.6.
- Cells share no links, so one does not hear of another's failures.
- Among 200 frontends that all meet crashing inputs, each one's list is up to 50 s old.

## What has no fix

A frontend's memory and a link are finite, so failures beyond the latest 32,768, or beyond about 2,500 a second, can be missed. And news takes a second or two.
