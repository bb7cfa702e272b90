# Three fixes get their tests

Each test failed with its fix taken out.

| Fix | Test | Without the fix |
|---|---|---|
| [A stream's expired messages skip the gate](2491-accepting-only-what-can-be-refused.md) | `only_messages_whose_time_is_up_take_no_turn_at_the_gate` | 16 of 100 pass a full gate |
| [A compressed binary body hides no `timeout`](2492-compressed-bodies-that-hide-their-timeout.md) | `test_a_compressed_binary_body_that_names_no_timeout_has_the_default` | A frontend does not refuse it at its deadline |
| [A waiting request keeps less](2503-two-tests-at-their-limits.md) | Both in `crates/transport/tests/waiting.rs` | 4,216 bytes for 3,896, and 280 of headers for 7 |

The last counts allocations, since resident memory varies by about as much as the fix saves.
