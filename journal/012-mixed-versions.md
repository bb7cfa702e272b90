# What mixed-version decoding does when nothing checks it

*This entry's `crates/bundle/examples/mixed_versions.rs` is in commit `bdabc1f`.*

**The problem.** During a rollout a group's outputs could come from two versions. We wanted to know how bad that is, and whether
anything but a check would notice.

```sh
cargo run --release --example mixed_versions -- demo/bundles/1 demo/bundles/2 FASHION_MNIST
```

Version 1 decodes groups of four, and some of the outputs come from version 2, trained independently on the same task. Each row is
10,000 reconstructions on the test set. Agreement is with version 1's own label.

| From version 2 | `tile`: agreement | top-1 | mean confidence | `parity`: agreement | top-1 | mean confidence |
|---|--:|--:|--:|--:|--:|--:|
| nothing | 81.6% | 79.7% | 89.4% | 95.3% | 91.1% | 94.8% |
| one member | 81.1% | 79.4% | 89.6% | 95.3% | 91.1% | 94.7% |
| two members | 80.3% | 78.6% | 89.4% | 95.3% | 91.1% | 94.7% |
| three members | 79.4% | 77.7% | 89.2% | 95.3% | 91.1% | 94.6% |
| the parity output | 78.0% | 76.5% | 88.3% | **80.5%** | 78.4% | 84.6% |

(`tile` is the demo's first pair of bundles, from 6b6f476; `parity` is the pair that replaced them.)

**I expected garbage, and got something harder to see.** Under the paper's code, labels get up to 3.6 points worse while confidence
barely moves. Under the default code a member's version hardly matters, but another version's parity output makes wrong labels four
times as common (4.7% to 19.5%), and they still come with a confidence of 85% on average. Every such answer looks normal. These two
versions are about as alike as two can be; we did not measure ones with other class orders or score scales.

## So the check does not trust routing
Each job names its bundle's digest, the server marks each output with the digest that really ran, and the frontend compares the two
before an output can reach a client or a group.

`crates/cli/tests/version_check.rs` adds an impostor to a real `tailcut bench` run: it offers version 1 and runs version 2. With its
outputs marked truly, the run has no violation. With them marked as version 1, which is what no check amounts to, the checker fails
the run. There is no switch for this in the product.

To be sure that the two are the same, we once deleted the comparison from the core and ran the first test. It failed: in 6 s the
checker found 210 wrong exact answers and 171 wrong reconstructions. That also shows the limit: a server that lies about its digest
is caught by the checker, and not while serving.
