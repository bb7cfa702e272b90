# The journal

One entry for each decision: the problem, what was tried, the numbers, and what we guessed wrong.
If you read only three, take 01, 72 and 141. An entry that a later one replaced says so here and at its top.
The rows and scripts beside an entry have its number.

## The job
- [01](001-the-main-job.md) The main job, the main number, and the shape of the system
- [15](015-the-baseline.md) The baseline that later versions are measured against

## Holding the deadline
- [20](020-routing.md) Routing: small subsets, our own jobs first, and servers that say no *(partly replaced by 73)*
- [21](021-noticing-stalls.md) Noticing stalls: pulses, and how few will do
- [22](022-when-to-rebuild.md) When to send parity, and when to use it *(replaced by 72)*
- [23](023-the-budget-and-overload.md) The budget for extra work, and overload *(replaced by 72)*
- [70](070-owners-for-the-cores-state.md) Giving the frontend's state owners *(partly replaced by 142)*
- [71](071-learning-real-times.md) Learning real times *(partly replaced by 142)*
- [72](072-one-rule-for-redundancy.md) One rule for when to send parity, and how much *(partly replaced by 141 and 142)*
- [73](073-dealing-the-ring-in-laps.md) No hot stretch: dealing the ring out in laps
- [74](074-batches.md) Servers that run one batch at a time *(partly replaced by 142)*
- [75](075-every-input-is-new.md) Every input is new, and a query follows its parity *(partly replaced by 140)*
- [76](076-where-the-plan-was-wrong.md) Where the plan was wrong *(partly replaced by 142)*
- [77](077-small-batches-and-familiar-servers.md) Small batches, and familiar servers *(partly replaced by 142)*
- [78](078-two-limits-that-stay-missed.md) Two limits that stay missed
- [141](141-a-smaller-job-in-its-place.md) A smaller job in its place: servers that are 90% busy *(partly replaced by 143)*
- [142](142-a-smaller-core.md) A smaller core: each rule judged, and two figures that are missed
- [143](143-servers-that-are-not-heard-from.md) One-core servers: the one that is not heard from, and a burst's smaller jobs
- [144](144-a-frontend-prices-its-own-cpu.md) A frontend prices its own CPU
- [145](145-a-slow-network.md) A slow network: reports that are a round trip old, and rationing smaller jobs
- [57](057-a-client-that-moves-on.md) A client that moves on from a frozen frontend *(replaced by 100)*
- [100](100-receipts.md) Receipts: another frontend collects the output
- [101](101-when-to-leave-a-frontend.md) When to leave a frontend
- [102](102-the-proxy-and-envoy.md) The proxy's wire, the Python client, and Envoy *(partly replaced by 160)*
- [125](125-why-the-proxies-missed.md) Why the proxies missed on real machines: five causes
- [126](126-a-proxys-late-refusals.md) A proxy's late refusals

## Codes and training
- [29](029-parity-or-slots.md) `parity` against `slots`, under load
- [30](030-a-code-of-pairs.md) Why the default code adds probabilities in pairs
- [31](031-sizing-and-training-a-parity-model.md) Sizing and training a parity model, for a model we have never seen *(partly replaced by 105)*
- [32](032-accuracy-and-confidence-measured.md) What the codes achieve, and what confidence means
- [105](105-the-models-own-weights.md) A parity model made of the model's own weights *(partly replaced by 171 and 172)*
- [106](106-real-photos-measured.md) Real photos, measured *(replaced by 110)*
- [107](107-members-that-share-computation.md) Members that really share computation lose
- [108](108-a-cost-that-follows-the-members.md) A parity query's cost follows its members
- [109](109-choosing-a-tile-on-a-busy-machine.md) Choosing a tile on a busy machine *(partly replaced by 172)*
- [110](110-real-photos-measured-again.md) Real photos, measured again *(replaced by 171 and 172)*
- [170](170-rare-classes.md) Rare classes: keep them, or rebuild nothing
- [171](171-a-better-quantiser.md) A better quantiser
- [172](172-learning-where-it-pays.md) Serving int8, and learning only where it pays *(partly replaced by 173)*
- [173](173-a-deeper-stem.md) A deeper stem, and more steps
- [50](050-catching-a-shift.md) Catching a shift in the inputs
- [90](090-taggers.md) Taggers: what it means to agree, and why their logits need a level
- [91](091-outputs-that-cannot-be-rebuilt.md) Outputs that cannot be rebuilt, and models with no parity
- [92](092-a-floor-under-agreement.md) A floor under agreement

## A query's path, and what it costs
- [04](004-the-edge.md) The edge: one thread for queries, and none of it for photos
- [93](093-tritons-api.md) Triton's API, so that only the address changes
- [05](005-batches-and-deadlines.md) What a batch and a deadline mean on the wire
- [03](003-photos-and-encoding.md) Matching Pillow, and the cost of encoding
- [41](041-small-photos-first.md) Small photos first *(partly replaced by 165 and 166)*
- [95](095-costly-requests.md) One client's costly requests spent another's deadline *(partly replaced by 166)*
- [97](097-a-photos-way.md) Pixels between nodes, and not floats or files
- [111](111-what-a-photo-costs-a-frontend.md) A quicker resize that saved nothing
- [165](165-decoding-at-a-reduced-size.md) Decoding large JPEGs at a reduced size, with the decoder that we had
- [166](166-one-deadline-for-a-photo.md) One deadline for a photo, and more photos than a core can decode *(partly replaced by 164)*
- [96](096-logs-and-clients-that-have-gone.md) Logs that block, and clients that have gone
- [06](006-frames-not-grpc.md) Frames on TCP between nodes, and not gRPC
- [07](007-one-loop-per-node.md) One loop for each node, which survives being frozen
- [40](040-batching-and-the-runtime.md) Batching, and which runtime *(partly replaced by 80)*
- [42](042-where-a-query-spends-its-time.md) Where a query spends its time
- [43](043-memory-that-was-not-given-back.md) Memory that was freed, and not given back
- [44](044-a-core-for-each-photo-worker.md) A cheaper encoder, and a core for each photo worker
- [48](048-fewer-wake-ups.md) Fewer wake-ups, and why they did not decide `kestrel-quarter` *(partly replaced by 160)*
- [130](130-a-hot-frontend.md) A hot frontend: refuse in time, and take a second core *(partly replaced by 161 and 162)*
- [160](160-one-door.md) One door for frontends and proxies
- [161](161-overload.md) Overload: leave requests unread, and serve the newest *(partly replaced by 164)*
- [162](162-a-frontend-that-loses-cpu.md) A frontend that loses CPU *(partly replaced by 144)*
- [163](163-late-at-the-proxies.md) Late responses at the proxies
- [164](164-overload-measured-again.md) Overload measured again, and the memory for a photo's pixels
- [131](131-where-the-extra-cpu-went.md) Where the CPU went since release 0.1
- [132](132-starting-a-fleet.md) What starting a fleet costs etcd
- [133](133-what-a-query-cost-in-release-0.1.md) What a query and a photo cost in release 0.1
- [49](049-the-creep-that-was-not-a-leak.md) A frontend's memory: steps, not a leak

## Versions and the fleet
- [02](002-bundles-and-runtime.md) Bundles that prove what they are
- [10](010-a-store-and-no-controller.md) A store, and no controller
- [11](011-rollouts-are-data.md) A rollout is data, and frontends drive it *(partly replaced by 152)*
- [12](012-mixed-versions.md) What mixed-version decoding does when nothing checks it
- [13](013-the-fleet-under-faults.md) Rollouts, lost racks and restarts on real processes
- [84](084-an-etcd-that-loses-writes.md) An etcd that loses writes
- [85](085-catching-up.md) Catching up whatever happened to the store, each model alone, and the last good certificate
- [86](086-many-models.md) Living with many models: settings, placement, removal
- [87](087-judging-a-canary.md) Judging a canary, and mirroring
- [56](056-trusting-a-backend.md) Keeping the version promise on someone else's server *(partly replaced by 150)*

## Running it safely
- [51](051-watching-off-the-query-path.md) Metrics and traces, off the query's path
- [52](052-the-live-page.md) The live page is its own process
- [167](167-every-miss-has-a-cause.md) Every miss has a cause, and `status` says what to do
- [53](053-who-may-do-what.md) Who may do what, and what TLS costs
- [54](054-hostile-neighbours.md) How far a hostile neighbour can push a reconstruction
- [98](098-a-tenants-share.md) A tenant's share
- [58](058-containers.md) The image, the chart, and a bug that only containers found
- [121](121-the-lab-and-the-product.md) An image without the laboratory
- [122](122-libraries.md) Libraries in place of our own code, and two that lost
- [112](112-upgrading-tailcut.md) Upgrading tailcut itself, from a release that cannot negotiate
- [113](113-counting-servers.md) What to scale on, and how a chart deploys a bundle
- [80](080-rows-that-affect-each-other.md) Batching only what the graph shows to be safe
- [81](081-poison.md) One input, two servers *(replaced by 140)*
- [140](140-strikes.md) Strikes, in place of the quarantine
- [82](082-catching-a-liar.md) Catching a server that is sometimes wrong *(replaced by 150)*
- [150](150-a-server-judges-itself.md) A server judges itself
- [151](151-loading-beside-the-queries.md) Loading a version beside the queries
- [152](152-going-back-and-going-ahead.md) Going back, going ahead by force, and which model has `/classify`
- [83](083-a-trial-before-a-verdict.md) A trial before a verdict: good inputs were called poison *(replaced by 140)*

## Measuring
- [08](008-a-load-generator-that-measures-the-fleet.md) A load generator that measures the fleet, not itself
- [27](027-the-rivals.md) The rival policies, tuned as their advocates would
- [24](024-the-simulator.md) A simulator that runs the real core, and how far to trust it
- [25](025-fair-peers.md) Envoy and Ray Serve, compared fairly
- [137](137-the-rivals-again.md) The rivals again: real inference, Envoy and Ray Serve *(partly replaced by 146)*
- [26](026-the-sweep.md) The sweep: where parity wins, and where it does not, with [its results](026-where-parity-won-in-release-0.1.md) for release 0.1
- [28](028-workloads-we-were-not-given.md) Workloads we were not given
- [45](045-splitting-a-run.md) Splitting a run over many machines
- [46](046-kestrel-on-real-machines.md) Kestrel at full size
- [47](047-what-grows.md) What grows with the fleet, with [its figures](047-what-grows-in-release-0.1.md) for release 0.1
- [59](059-loadgen.md) A verdict that is not ours: MLPerf LoadGen
- [63](063-a-lock-in-the-benchmark.md) What gave out first was a lock in the benchmark
- [79](079-the-first-rounds-figures.md) The first round's figures, as release 0.1 gave them *(replaced by 136)*
- [123](123-replaying-the-first-choices.md) Replaying the first choices, whose rows were not kept
- [64](064-an-honest-benchmark.md) An honest benchmark: parity pays its real time
- [65](065-random-workloads.md) Random workloads, as a command
- [66](066-the-survey.md) Finding out before adopting: the survey
- [67](067-kestrel-at-release-0.1.md) Every full-size run up to release 0.1 *(replaced by 128)*
- [68](068-real-machines-with-tls.md) Real machines again: TLS, proxies and photos
- [136](136-the-figures-on-one-machine.md) The figures on one machine, measured again, and those that they replace *(replaced by 146)*
- [146](146-the-final-figures.md) The final figures of release 0.3, beside release 0.2, Envoy and Ray Serve
- [147](147-real-jpegs-and-the-simulator.md) Release 0.3 on real JPEGs, in the simulator, and beside older commits
- [127](127-kestrel-before-the-mends.md) Kestrel on real machines, before the hot frontend and the proxies were mended *(replaced by 128)*
- [128](128-the-last-series.md) The last series of release 0.2 at Kestrel's size *(replaced by 168)*
- [168](168-kestrel-again.md) Release 0.3 on real machines: old reports of load, and heartbeats that slow the network

## Looking for bugs
- [09](009-a-checker-that-trusts-only-clients.md) A checker that trusts only what clients saw
- [55](055-fuzzing.md) Fuzzing
- [60](060-the-audit.md) The audit from outside, and what it found *(replaced by 118)*
- [116](116-judging-lateness-to-5-ms.md) Judging lateness to 5 ms, on a machine that is not quiet
- [117](117-were-the-changed-tests-as-strict.md) Were the changed fault tests as strict?
- [118](118-the-audit-again.md) The audit again, with proxies, backends, tenants and photos *(partly replaced by 191)*
- [190](190-the-changed-tests-of-0.3.md) Were the tests that changed after release 0.2 as strict?
- [191](191-drills.md) Drills, and the audit for release 0.3
- [192](192-the-last-changed-tests.md) Were the last changed tests as strict?
- [195](195-the-full-audit-of-0.3.md) The full audit of release 0.3
- [196](196-the-tests-changed-before-the-release.md) Were the tests that changed just before the release as strict?
- [197](197-what-a-waking-frontend-does.md) What a waking frontend does first: a larger backlog than it seemed, and no mend
- [119](119-as-an-outsider.md) Trying to break a promise as an outsider would
- [61](061-as-a-new-user.md) Following the README as a new user
- [62](062-reading-it-all.md) Reading it all: four states that never recovered
- [120](120-trying-to-break-it.md) Trying to break it again: the twelve findings varied, and their siblings
- [193](193-attacking-release-0.3.md) Attacking release 0.3, twice
- [194](194-release-0.3-as-a-new-user.md) Release 0.3 as a new user
- [135](135-attacking-the-quarantine.md) Breaking the quarantine from outside, and what else gave way *(partly replaced by 140)*
