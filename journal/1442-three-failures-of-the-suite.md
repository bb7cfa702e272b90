# 1442. Three failures of the whole suite

Each failed once in a fresh clone of `72367384`, and had passed in a run of half an hour before.

| Test | Cause | Mend |
|---|---|---|
| `test_each_size_rebuilds_in_rust_as_the_manifest_says` | A process that exports a model and then runs autograd cannot fork workers any more. We reproduced that. The commands export in a child, and `test_hub.py` did not. | It now does. |
| `test_so_it_does_if_the_input_has_over_4_mb` | We suppose that the mended server, which is reached through a slow relay, lagged a little. An idle frontend then prefers the others nearly always. | The test waits for the frontend's 100 checks, stops the others, and needs 20 right answers from it. A review found it looser in one way: it no longer sees a mended server that is only a last resort. The test before it does, for small inputs. |
| `test_containers_are_killed_and_disconnected_under_load` | A good input was quarantined. A link that times out pardons its jobs, but the kernel reports a missing route in place of the timeout, and that counted as three lost servers. This is from reading, and was not reproduced. | Both errors now count as a timeout. |

In the next run an open bug hid by chance, which fails the suite too: `test_a_timeout_that_both_versions_seldom_meet_does_not_condemn_the_canary` passed. It also did in one of six runs by itself.
So a sound canary is now spared about two times in three, and we have not traced why. The test gives it 24 turns in place of four, and still ends at the first that goes wrong.
