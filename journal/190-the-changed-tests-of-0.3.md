# Were the tests that changed after release 0.2 as strict?

**Problem.** The quarantine was replaced by strikes and cross-checks by servers that check themselves, and about forty tests went with them. A test
that is rewritten beside its code can come to excuse it. So every test that was changed or removed between `b62e2ee` and `f3a37e5` was read
apart from the work that changed it, against the documents and against what was withdrawn on purpose.

What was withdrawn: that an input reaches two servers at most, trials and the verdict `poison`, ejecting a server by comparison, and upgrades from 0.1.

**No change excuses a wrong answer. One excuses a wrong refusal, and five lost coverage that nothing replaced.**

## The one that excuses the system

`test_a_backend_that_fails_now_and_then_gets_no_input_blamed` and `test_no_input_is_blamed_for_an_answer_that_is_not_its_models` were removed. They said that one
bad answer from a backend never gets a good input called `model_failed`. The new rule took one failure as proof when no second server held the version, and the
documents were changed to say so. [The last review](118-the-audit-again.md#checks-that-were-changed-after-a-failure) had ruled against just that, since the reason tells a client to give up.
The audit kept its check, and [met the case in its first run](191-drills.md#what-they-found), on a fleet of six.

## Weaker, beyond what was withdrawn

| Test | What was lost |
|---|---|
| `random_faults.rs`, `the_promises_hold_while_poison_is_sent` | Its predecessor also checked that the fleet recovered. With `the_inputs_that_shared_a_server_with_it_are_not_blamed` gone too, no simulated test looked at the good traffic beside a harmful input. |
| `strikes.rs`, `an_input_that_fails_is_never_rebuilt_and_nothing_is_held_against_it` | It runs two policies where the old one ran all seven, and not the default. The bound of three servers, which is still promised, was dropped. |
| `test_a_server_whose_model_cannot_be_interrupted_exits` | It moved from `auto` to `resend`. A reconstruction may rightly answer under `auto`, but the test could have allowed that. |
| `a_long_pause_of_the_frontend_blames_no_input`, and the spot check of a model that gives only labels | Removed, with nothing in their place. The simulated faults do not pause a frontend. |
| `random_faults.rs`, repeating inputs | They had 800 schedules, half of them through proxies, and now have 100, with none. New inputs went from 100 to 1,400. |

## As strict, or withdrawn on purpose

| Tests | Verdict |
|---|---|
| `quarantine.rs`'s tests of two servers, of trials and of `poison`; `a_suspect_runs_alone_and_one_at_a_time` | Withdrawn. `lab/sim/tests/strikes.rs` holds the two new promises for five minutes, for four harms, seven policies and four fleets, which is more than the old ones did. |
| Sixteen copies at once, and `other_frontends_are_warned_before_the_client_can_retry_at_one` | Withdrawn, and [listed as not promised](../docs/bad-inputs.md#an-input-that-crashes-or-hangs-the-model). |
| `test_trust.py`'s counts of two, now three or four | They follow the new rule, and are still exact where the old were. The allowance for a slow machine, one server for each 10 s, is looser than the doubling waits, but only after 20 s. |
| `test_a_slow_backends_nan_needs_a_second` | Its first half lives on in `test_a_backend_that_gives_nan_for_everything_gets_no_input_blamed`. Its second, that a failure is remembered, was withdrawn. |
| `spot_checks.rs` and `test_self_checks.py` for `crosscheck.rs` and the ejections | Stricter on a steady error, at 3% where 20% was spared, and on false alarms. A server that is wrong only off the probes is now reported and goes on serving, which the documents say. |
| `an_ejected_server_serves_nobody` | Its successor checks 2,000 answers across reloads. |
| `random_faults.rs`'s check of recovery | Stricter. Small fleets were skipped, and are now held to their own run without faults. That would not see a collapse that overload alone causes in a small or crowded fleet. |
| `crates/wire/tests/versions.rs` | The bytes of 0.2 in place of those of 0.1, with as many messages. |
| `crates/wire/tests/frames.rs` | A frame may now encode again with a 1 turned to 0, or a 5 to 3, at any place and not only the two that were meant. The round trip of every message would still show a lost flag. |
| `planning.rs`, a re-send beside a parity query | It follows the new limit of three servers. |
| `nodes.rs`, an idle server's threads | The thread that checks models is left out, as it must wake. |
| `test_a_frontend_that_gathers_still_rebuilds_in_time`, `test_upgrade.py`'s warnings about 0.1 | They went with `--gather-us` and with 0.1. |
| `test_gone_clients.py` | Stricter: it runs through a proxy too. |
| `test_bench.py`, clients that are short of files | It follows a change to the load generator, which now counts such a query as missed where it sent it late. That flatters no figure. |
| The photo and training tests | They follow WebP, format 3 and the new quantiser. The bound on a group's pixels went on purpose. None is a fault test. |

## Afterwards

`d935308` mended the rule and brought back the first of the two removed tests unchanged. It also restored each loss above but the spot check of labels, and was read in turn. Two of its tests differ from the old ones, and rightly:
`parm` is left out where the first answer wins, and the test under `auto` asks for `exact_only`.
