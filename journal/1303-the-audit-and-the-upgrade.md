# 1303. The audit and the upgrade, after the redesigns

Every run is here, the failed ones too. None had the machine to itself.

## The audit

| Commit | Form | Seed | Result |
|---|---|--:|---|
| `e6b7528`, with the rule of [1302](1302-the-audits-one-mistake.md) | Medium, on 20 shared cores at a load of up to 92 | 478899746 | **Failed:** 13 responses were late. The five that it printed were pipelined, and timed only by a starved client's clock. |
| `58bc9dc` | The drills | 1202581929 | Passed |
| `d3ba5d4` | Full: 16.1 million queries and 509 faults | 455862443 | **Failed:** one refusal was late |

That refusal was of a gzipped request with a `timeout` of 5 ms. It reached its frontend 87 ms after a freeze of 2.3 s had ended, and was told 23.3 ms late that its deadline had passed while it was being decoded.
Recorded pauses explain 5.8 ms. We suppose that the frontend was still refusing its backlog, which the fault model allows and the audit does not, but we have not traced it. A build and some tests ran beside it.
We did not run the audit again, and did not loosen it. The next step is to see why a request that is already being decoded waits behind that backlog.

## JPEGs through a rolling upgrade

`benchmarks/upgrade.py --bundle --photos`, with EfficientNet-Lite2 on ten servers of one lane, behind the proxy of `7f21f53`. Every exact answer had the very scores that `7f21f53` had given.

| Commit | Load and deadline | Beside it | Missed, by roll |
|---|---|---|---|
| `7474b86` | 30 a second, 1 s | Builds | Up: 0 of 1,824. Back: 0 of 1,753 |
| `d3ba5d4` | 100 a second, 250 ms, on eight cores | The test suite's training | **Up: 338 of 3,813.** Back: 0 of 4,685 |
| `0af00e8` | The same | The Rust tests | A restart on `7f21f53`: 0 of 3,814. Up: 0 of 2,822 |

We take the 338 for a shortage of CPU, since twelve nodes and etcd shared eight virtual cores, but did not show that.

## What the whole suite found

- **A crowd shut another tenant out.** A connection counts as owed a response for a second after its last one, and such connections may grow further than the level at which newcomers were let in.
  A quick machine opened the test's crowd within that second. A holder of under 1 MiB now has room above anything that a crowd can reach.
- **Fine-tuning lost its workers** in a process that had first exported a hub's model. PyTorch renews its thread pool after a fork without a lock, and autograd's threads raced to do so. Each worker now renews it first.
- **Junk after a GIF's signature** was called too large, since its bytes made a size.
- **The server's unit tests once crashed as they exited,** after all had passed. Their servers' threads outlive them, and we suppose that one was in the runtime as its destructors ran. Those are now skipped. We could not reproduce the crash.

Two tests failed once on `0af00e8`, with twelve test processes in place of eight, after passing in three earlier runs. Neither has been traced or changed.
`test_a_crowd_gets_a_response_each_and_costs_little_memory` measured 12.4 kB a connection at a proxy, where 10 are allowed. In `test_the_demo_classifies_a_photo_freezes_a_rack_and_rolls_out`, seven tries at a reconstruction failed before one succeeded.
While the Rust tests ran beside those, two more failed, and are also untraced. One was `test_a_canary_that_fills_the_servers_goes_though_the_old_version_has_little_time_to_spare`.
In the other, `the_serving_threads_of_idle_nodes_never_wake`, a frontend kept waking for a minute. It passes on a quiet machine.
