# The journal

The journal says why tailcut is built as it is. Each entry has a problem, what was tried, the numbers, and what we guessed wrong. If a later entry replaced it, this index and the entry's first line say so.

An entry's scripts and patches are beside it, and its rows are in [`data/`](data), all under its number. An entry describes its own commit, and [the manual](../README.md#read-on) describes today's.

An *independent* check or review was made by a model that wrote none of the code in question. No person outside the project has reviewed it.

## The main design decisions

Begin with [the lessons](LESSONS.md), which fit on a page. If you read only three entries, take [1](001-the-main-job.md), [72](072-one-rule-for-redundancy.md) and [3750](3750-one-scheduler.md).

| Decision | Entries |
|---|---|
| The main number is the share that clients miss | [1](001-the-main-job.md) |
| One rule chooses each query's redundancy, from measured times | [72](072-one-rule-for-redundancy.md), [142](142-a-smaller-core.md) |
| A query that has no room gets a smaller job in its place | [141](141-a-smaller-job-in-its-place.md) |
| A job is sent ahead to a short queue, and no lane is reserved | [1440](1440-late-binding.md), [3420](3420-sending-ahead.md), [3750](3750-one-scheduler.md) |
| A small JPEG travels as a file, and is decoded in the lane | [3800](3800-files-to-lanes.md) |
| A job that one core would make late runs on several | [4100](4100-one-job-on-several-lanes.md) |
| Stalls are noticed from traffic, and slow servers are avoided | [21](021-noticing-stalls.md), [1500](1500-gray-servers.md) |
| Traffic stays in its zone | [1502](1502-zones.md) |
| A proxy collects a failed frontend's outputs by receipt | [100](100-receipts.md) |
| A proxy has one link to each frontend, and leaves a starved one | [4050](4050-leaving-a-starved-frontend.md), [4051](4051-one-link.md) |
| In overload, the newest requests are served first | [161](161-overload.md) |
| Memory is reserved before it is promised | [1260](1260-memory-is-reserved-before-it-is-promised.md) |
| Nodes exchange frames on TCP, and not gRPC | [6](006-frames-not-grpc.md) |
| The default code adds probabilities in pairs | [30](030-a-code-of-pairs.md) |
| A parity model is made of the model's own weights | [105](105-the-models-own-weights.md), [171](171-a-better-quantiser.md) |
| Nothing is rebuilt below a floor of agreement | [92](092-a-floor-under-agreement.md) |
| A photo is prepared by its model's own recipe | [1280](1280-a-photos-own-recipe.md) |
| A bundle is named by its digest | [2](002-bundles-and-runtime.md) |
| There is a store and no controller, and a rollout is data | [10](010-a-store-and-no-controller.md), [11](011-rollouts-are-data.md) |
| The end of a link with the later epoch decides what may answer | [1240](1240-one-rule-withdraws-a-version.md) |
| Each order is also written to the bundle store | [3000](3000-orders-in-the-bundle-store.md) |
| A restore is said, and never inferred | [5210](5210-a-restore-is-said.md) |
| A canary is judged by pausing it | [3200](3200-a-canary-is-judged-by-pausing-it.md) |
| A large fleet is divided into cells | [1520](1520-ten-thousand-nodes.md) |
| A server checks itself, and a machine that stays wrong is fenced | [150](150-a-server-judges-itself.md), [1220](1220-known-answers.md), [1200](1200-fences-in-place-of-verdicts.md) |
| Each version has one arithmetic | [3040](3040-one-arithmetic-for-each-version.md), [3700](3700-one-processor-for-each-version.md), [4150](4150-the-same-code-on-every-server.md) |
| An input that may have crashed a backend runs on the CPU | [3160](3160-a-suspect-input-runs-on-the-cpu.md) |
| Models run in worker processes, and only a reported crash counts against an input | [1620](1620-worker-processes.md), [1640](1640-quarantine-on-reports.md) |
| Convolutions and transformers run on our own kernels, with the runtime's bits | [1600](1600-kernels-of-our-own.md), [3460](3460-mobile-networks-in-int8.md), [3890](3890-the-form-of-a-transformer-in-int8.md) |
| A fleet is sized by timing the model and simulating the rest | [4300](4300-tuning.md) |
| The simulator runs the real core, and the checker trusts only clients | [24](024-the-simulator.md), [9](009-a-checker-that-trusts-only-clients.md) |

The rest of this index lists the entries on design and measurement: first [the latest](#the-latest-entries), and then by topic. [The bugs](bugs/README.md) have a folder of their own.

## The latest entries
New entries go here, in order.

- [4450](4450-an-independent-check-of-lanes-the-relay-and-orders.md) An independent check of shared lanes, the relay, the arithmetic and lost orders
- [4451](4451-a-rolling-update-outran-slow-models.md) A rolling update outran slow models
- [4480](4480-an-independent-check-of-tune-buckets-and-decoders.md) An independent check of tuning, zero-shot labels, buckets and decoders
- [4501](4501-no-long-events.md) No long events in the frontend's core
- [4502](4502-the-audit-and-paused-canaries.md) The audit, now that trouble pauses a canary
- [4503](4503-the-audit-and-the-old-bugs-before-0.6.md) The audit and the old bugs, before release 0.6
- [4600](4600-a-manual-for-newcomers.md) A manual for newcomers
- [4580](4580-the-benchmark-pages-before-release-0.6.md) The benchmark pages before release 0.6
- [4581](4581-the-figures-of-release-0.6.md) The figures of release 0.6
- [4601](4601-figures-that-left-the-manual.md) Figures that left the manual
- [4602](4602-what-earlier-releases-changed.md) What releases 0.2 to 0.6 changed
- [4620](4620-tasks-cycles-and-names.md) Tasks, cycles and names
- [4621](4621-where-the-lines-went.md) Where 12,000 lines went
- [4660](4660-the-promises-checked-before-0.6.md) The promises, checked before release 0.6
- [5010](5010-what-a-frontend-forgets.md) What a frontend forgets
- [5100](5100-a-version-keeps-its-method.md) A version keeps its method until one order
- [5107](5107-what-is-left-of-exact-answers.md) What is left of exact answers
- [5210](5210-a-restore-is-said.md) A restore is said, and a ledger has one etcd and one place
- [5300](5300-evidence-is-about-machines.md) Evidence is about machines
- [5310](5310-failed-inputs-travel-on-the-links.md) Failed inputs travel on the links
- [5320](5320-an-idle-fleet-checks-more.md) An idle fleet checks more of its answers
- [5400](5400-labels-with-one-reading.md) Labels with one reading
- [5401](5401-which-damaged-photos-are-valid.md) Which damaged photos are valid
- [5600](5600-an-independent-check-of-the-tests.md) An independent check of the tests
- [5650](5650-an-independent-check-of-changed-tests.md) An independent check of changed tests
- [5700](5700-the-known-bugs-of-0.6.md) The known bugs of 0.6, row by row
- [6000](6000-where-the-time-goes-in-three-zones.md) Where the time goes in three zones
- [6001](6001-lanes-that-went-to-waste.md) Lanes that went to waste
- [6002](6002-why-a-sound-canary-missed-more.md) Why a sound canary missed more
- [6010](6010-all-of-kestrel-again.md) All of Kestrel, again
- [6050](6050-the-goals-for-speed.md) The goals for speed, one by one
- [6100](6100-lost-packets.md) Lost packets
- [6101](6101-a-proxy-on-a-full-link.md) A proxy on a full link
- [6200](6200-a-restart-is-mostly-a-load.md) A restart is mostly a load
- [6201](6201-idle-time-was-not-free.md) Idle time was not free
- [6300](6300-where-a-photos-cpu-goes.md) Where a photo's CPU goes
- [6301](6301-a-jpegs-colours-and-codes.md) A JPEG's colours and codes
- [6302](6302-fewer-products.md) Fewer products
- [6405](6405-wrong-answers-that-stay-open.md) The wrong answers that stay open, and why
- [7000](7000-whoever-holds-most-gives-way.md) Whoever holds most gives way
- [7007](7007-healing-after-a-model-was-away.md) Healing after a model was away
- [7111](7111-what-is-left-of-servers-and-backends.md) What is left of servers and backends
- [7200](7200-a-canary-is-promoted-on-evidence.md) A canary is promoted on evidence
- [7210](7210-frontends-take-the-steps-that-an-order-allows.md) Frontends take the steps that an order allows
- [7240](7240-what-a-stolen-nodes-key-can-still-do.md) What a stolen node's key can still do
- [7300](7300-a-tenant-has-a-part-of-what-the-others-leave.md) A tenant has a part of what the others leave
- [7301](7301-an-album-is-bounded-as-a-whole.md) An album is bounded as a whole
- [7400](7400-one-photo-for-each-process.md) One photo for each process
- [7414](7414-refusals-that-stay.md) Refusals that stay
- [7550](7550-what-timely-refusals-cost.md) Giving late refusals all of the CPU, and why that was taken back
- [7560](7560-faults-at-full-size.md) Faults at 600 servers and 200 frontends
- [7570](7570-promises-that-were-weakened.md) Promises that were weakened, and documents that disagreed
- [7600](7600-frontends-steps-are-undone.md) Frontends' steps are undone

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
- [97](097-a-photos-way.md) Pixels between nodes, and not floats or files *(partly replaced by 3800)*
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
- [140](140-strikes.md) Strikes, in place of the quarantine *(replaced by 1640)*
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
- [79](079-the-first-rounds-figures.md) The first figures, as release 0.1 gave them *(replaced by 136)*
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

## Ending the wrong answers by design
- [1200](1200-fences-in-place-of-verdicts.md) Fences in place of verdicts
- [1201](1201-past-a-fifth-of-the-fleet.md) Past a fifth of the fleet
- [1220](1220-known-answers.md) Known answers
- [1221](1221-reading-only-the-code-that-runs.md) Reading only the code that runs
- [1222](1222-masking-a-generator.md) Masking a generator
- [1223](1223-a-label-budget.md) A label budget
- [1224](1224-faults-that-no-checksum-shows.md) Faults that no checksum shows
- [1240](1240-one-rule-withdraws-a-version.md) One rule withdraws a version
- [1241](1241-a-dead-node-blocks-no-order.md) A dead node blocks no order
- [1242](1242-a-store-has-an-identity.md) A store has an identity, and settings a checksum
- [1243](1243-no-release-before-7f21f53.md) The control plane knows no release before 7f21f53
- [1244](1244-the-job-repeated-its-order.md) The chart's Job repeated its order
- [1245](1245-the-store-went-down-or-back.md) The store went down, or back in time
- [1260](1260-memory-is-reserved-before-it-is-promised.md) Memory is reserved before it is promised
- [1261](1261-content-digest.md) Content-Digest is checked at the frontend
- [1262](1262-a-mirror-takes-the-clients-photo.md) A mirror takes the client's photo
- [1263](1263-byte-order-marks.md) A byte-order mark renamed a tenant
- [1264](1264-how-late-the-unavoidable-is.md) How late a response is where nothing can keep it in time
- [1280](1280-a-photos-own-recipe.md) A photo gets its model's own recipe
- [1300](1300-a-jpeg-is-decoded-once.md) A JPEG is decoded once
- [1301](1301-the-survey-dropped-the-misses.md) The survey dropped the misses
- [1302](1302-the-audits-one-mistake.md) The audit's one mistake
- [1303](1303-the-audit-and-the-upgrade.md) The audit and the upgrade, after the redesigns
- [1320](1320-the-new-designs-checked.md) The new designs, checked

## Real photos and real models
- [1340](1340-stopping-a-running-inference.md) Stopping a running inference
- [1341](1341-what-a-job-costs-beside-the-runtime.md) What a job costs beside the runtime
- [1342](1342-stages.md) Reading weights while they are in the cache
- [1343](1343-loads-and-rollbacks.md) Loads and rollbacks on busy servers
- [1360](1360-a-model-by-its-name.md) A model by its name, and exports as they come
- [1361](1361-a-cameras-jpeg-at-a-quarter.md) A camera's JPEG at a quarter, straight from its codes
- [1362](1362-every-phones-photos.md) Photos as phones and clients send them
- [1380](1380-real-cores.md) Scheduling for real cores
- [1381](1381-the-floor-of-the-real-job.md) The floor of the real job, and why we are far above it
- [1400](1400-peers-get-photos.md) Peers get photos, and every photo is new
- [1401](1401-a-models-time-beside-its-deadline.md) A model's time beside its deadline
- [1402](1402-tf32-and-large-uploads.md) TF32, and uploads over Triton's limit
- [1420](1420-the-later-changes-checked.md) The later changes, checked

## Late binding, zones and large fleets
- [1440](1440-late-binding.md) Late binding on CPUs *(replaced by 3750)*
- [1441](1441-damage-inside-a-heic.md) Damage inside a HEIC or an AVIF
- [1442](1442-three-failures-of-the-suite.md) Three failures of the whole suite
- [1460](1460-reading-the-seal-at-the-speed-of-memory.md) Reading the seal at the speed of memory
- [1461](1461-rollouts-at-80-percent.md) Rollouts at 80% busy
- [1462](1462-a-loads-peak-of-memory.md) A load's peak of memory
- [1463](1463-freeing-a-lane-before-the-seal-is-read.md) Freeing a lane before the seal is read
- [1480](1480-a-crowd-and-a-late-refusal.md) A crowd's memory, a late refusal, and three flaky tests
- [1481](1481-the-frontends-path.md) The frontend's path
- [1500](1500-gray-servers.md) Gray servers, and fewer heartbeats
- [1501](1501-a-full-network.md) A full network, and far proxies
- [1502](1502-zones.md) Zones
- [1520](1520-ten-thousand-nodes.md) Ten thousand nodes
- [1521](1521-usage-and-the-usual-variables.md) Usage by tenant, and the usual variables
- [1522](1522-the-chart-on-a-real-cluster.md) The chart on a real cluster
- [1540](1540-one-decoder-for-baseline-jpegs.md) One decoder for baseline JPEGs, at every scale
- [1541](1541-several-models-and-heic.md) Several models for one upload, and HEIC in a child process
- [1542](1542-tagging-a-folder.md) Tagging a folder
- [1560](1560-late-binding-and-the-rewrites-checked.md) Late binding and the rewrites, checked
- [1570](1570-late-binding-and-kestrel-on-real-machines.md) Late binding and Kestrel on real machines, and a power cut
- [1571](1571-kestrel-at-release-0.3.md) Kestrel at full size, as published with release 0.3
- [1580](1580-a-shorter-manual.md) A shorter manual
- [1590](1590-the-real-job-after-late-binding.md) The real job after late binding

## Workers, kernels and the real job
- [1600](1600-kernels-of-our-own.md) Kernels of our own
- [1601](1601-what-a-trace-of-late-binding-showed.md) What a trace of late binding showed
- [1610](1610-the-real-job-on-our-own-kernels.md) The real job on our own kernels
- [1620](1620-worker-processes.md) Worker processes
- [1621](1621-a-tenants-crashes-and-hangs.md) A tenant's crashes and hangs *(partly replaced by 1800)*
- [1640](1640-quarantine-on-reports.md) Quarantine on reports, and never on silence
- [1641](1641-the-floor-of-noisy.md) The floor of `noisy`, and what is above it
- [1660](1660-the-floor-of-a-frontends-cpu.md) The floor of a frontend's CPU
- [1661](1661-a-pause-widened-every-window.md) A pause widened every gRPC window
- [1680](1680-zones-further-apart-and-with-photos.md) Zones further apart, and with real photos
- [1681](1681-loads-take-turns.md) Loads take turns *(replaced by 1802)*
- [1682](1682-status-etcd-and-the-chart-again.md) `status`, etcd's restart and the chart, again
- [1683](1683-a-canary-that-starves-the-old-version.md) A canary that starves the old version *(replaced by 3200)*
- [1700](1700-make-test-in-two-stages.md) `make test` in two stages
- [1701](1701-quantising-alone.md) Quantising alone
- [1702](1702-a-photo-teams-day-checked.md) A photo team's day, from the wheel
- [1720](1720-workers-kernels-and-quarantine-checked.md) Workers, kernels and the quarantine, checked
- [1730](1730-workers-and-our-kernels-on-real-machines.md) Workers and our own kernels on real machines
- [1731](1731-kestrel-before-workers.md) Kestrel at full size, before worker processes

## One scheduler, and real networks
- [1841](1841-why-traffic-left-its-zone.md) Why traffic left its zone
- [2900](2900-where-the-lanes-time-goes.md) Where the lanes' time goes on a slow network
- [3420](3420-sending-ahead.md) Sending jobs ahead of their lanes
- [3421](3421-towards-one-scheduler.md) Towards one scheduler
- [3724](3724-lending-idle-lanes.md) Lending idle lanes to one job
- [3750](3750-one-scheduler.md) One scheduler, with no reservations
- [3800](3800-files-to-lanes.md) Small JPEGs travel as files, and lanes decode them
- [3801](3801-congestion-control.md) Links keep the machine's congestion control *(partly replaced by 4052)*
- [3802](3802-larger-files.md) Files that are longer than their row
- [3830](3830-whom-to-refuse.md) Whom to refuse
- [3832](3832-pacing-a-full-link.md) Pacing a full link
- [3833](3833-faults-on-a-real-model.md) Faults on a real model
- [4000](4000-where-a-busy-fleets-misses-come-from.md) Where a busy fleet's misses come from
- [4560](4560-a-canary-on-full-servers.md) A canary on full servers
- [4561](4561-smaller-jobs-for-a-restart.md) Smaller jobs for a restart
- [4002](4002-successors-for-three-tests.md) Successors for three tests
- [4050](4050-leaving-a-starved-frontend.md) Leaving a starved frontend
- [4051](4051-one-link.md) One link to each frontend
- [4052](4052-packet-loss.md) Packet loss
- [4100](4100-one-job-on-several-lanes.md) One job on several lanes

## Orders, canaries and harmful inputs
- [1802](1802-loads-give-way-and-take-no-turns.md) Loads give way, and take no turns
- [1821](1821-jobs-under-way-count-like-reports.md) Jobs under way count like reports
- [1830](1830-copies-cover-each-other.md) Copies cover each other
- [1831](1831-the-last-lane-stays-open.md) The last lane stays open *(taken back, and restored by 2154)*
- [1844](1844-twenty-rollouts-in-etcds-quota.md) Twenty rollouts in etcd's quota
- [3000](3000-orders-in-the-bundle-store.md) Each order is also written to the bundle store
- [3160](3160-a-suspect-input-runs-on-the-cpu.md) A suspect input runs on the CPU
- [3161](3161-a-sampled-backend-gives-its-jobs-back.md) A sampled backend gives its jobs back
- [3200](3200-a-canary-is-judged-by-pausing-it.md) A canary is judged by pausing it
- [3280](3280-a-spot-check-has-a-live-querys-rights.md) A spot check has a live query's rights
- [3282](3282-five-limits-checked.md) Five limits, checked against the code
- [3360](3360-what-five-limits-left.md) What five limits left

## One arithmetic for each version
- [3040](3040-one-arithmetic-for-each-version.md) One arithmetic for each version *(partly replaced by 4150)*
- [3041](3041-computing-as-an-older-processor.md) Computing as an older processor
- [3042](3042-no-sum-saturates.md) No sum saturates
- [3043](3043-versions-from-before-the-rule.md) Versions from before the rule
- [3580](3580-a-precedent-for-every-unbound-version.md) A precedent for every version that no known answers bind
- [3581](3581-a-model-that-is-steep-elsewhere.md) A model that is steep on other inputs than the probes
- [3700](3700-one-processor-for-each-version.md) One processor for each version *(partly replaced by 4150)*
- [3701](3701-two-machines-must-agree.md) Two machines must agree where no answers are known
- [3720](3720-a-worker-serves-only-after-a-probe.md) A worker serves only after a probe
- [4150](4150-the-same-code-on-every-server.md) The same code on every server

## Kernels, int8 and bf16
- [3460](3460-mobile-networks-in-int8.md) Mobile networks in int8
- [3461](3461-racing-the-runtime.md) Racing the runtime
- [3500](3500-transformers-in-int8.md) Transformers in int8
- [3722](3722-what-a-server-adds-to-a-photo.md) What a server adds to a photo
- [3723](3723-threads-that-spin.md) Threads that spin, but not for long
- [3860](3860-from-bytes-to-scores.md) From a photo's bytes to its scores
- [3861](3861-parity-models-on-the-kernels.md) Parity models on the kernels, and pieces for several threads
- [3862](3862-winograd-in-integers.md) Winograd's algorithm in exact integers
- [3863](3863-graphs-from-other-quantisers.md) Graphs from other quantisers
- [3864](3864-plain-avx2.md) Plain AVX2
- [3890](3890-the-form-of-a-transformer-in-int8.md) The form of a transformer in int8
- [3891](3891-a-transformers-kernels-on-zen-5.md) A transformer's kernels on Zen 5
- [3892](3892-pieces-claimed-from-a-counter.md) Pieces claimed from a counter
- [3893](3893-timing-a-model-as-a-server-runs-it.md) Timing a model as a server runs it
- [3894](3894-merging-tokens-for-parity.md) Merging tokens for parity
- [4151](4151-amx.md) AMX
- [4152](4152-plain-avx2-on-a-zen-3.md) Plain AVX2 on a Zen 3
- [4250](4250-ranges-by-gradients.md) Ranges by gradients, and quiet channels
- [4251](4251-bf16.md) Serving bf16
- [4252](4252-parity-for-a-model-in-int8.md) Parity for a model in int8

## Phones' photos
- [3120](3120-filters-that-do-not-antialias.md) Filters that do not antialias
- [3121](3121-colours-from-planes.md) A HEIC's and an AVIF's colours come from its planes
- [3122](3122-limits-of-a-decoders-process.md) A decoder's stacks, its clock and its CPU time
- [3540](3540-a-heic-is-read-twice.md) A HEIC is read twice, and only where it is kept
- [3541](3541-dav1d-first.md) dav1d goes first, and libaom judges what it declines
- [3542](3542-a-progressive-jpeg-is-read-once.md) A progressive JPEG is read once
- [3543](3543-codes-that-webp-decoders-read-differently.md) Codes that WebP's decoders read differently
- [3920](3920-an-album-is-one-request.md) An album is one request
- [3921](3921-what-an-app-should-send.md) What an app should send
- [3922](3922-a-photo-is-resized-as-it-is-decoded.md) A photo is resized as it is decoded
- [3923](3923-photos-use-every-core.md) Photos use every core, and originals give way
- [3924](3924-libwebp-in-a-process-that-is-kept.md) libwebp, in a process that is kept
- [3925](3925-a-heics-tile-is-read-once.md) A HEIC's tile is read once
- [4200](4200-heics-that-libde265-misreads.md) HEICs that libde265 misreads
- [4201](4201-a-small-jpeg-in-a-lane.md) A small JPEG in a lane
- [4202](4202-ffmpeg-for-heics.md) FFmpeg is twice as quick for HEICs, and lets more damage through
- [4203](4203-originals-take-idle-cores.md) Originals take idle cores
- [4204](4204-uploads-beside-their-goals.md) Phones' uploads beside their goals

## Tuning, buckets and installing
- [4300](4300-tuning.md) Tuning, and the sizes of a fleet
- [4301](4301-hints.md) Hints that work when pasted
- [4302](4302-zero-shot.md) Zero-shot labels
- [4350](4350-photos-in-a-bucket.md) Photos and models in a bucket
- [4351](4351-openapi.md) A description of the HTTP routes
- [4352](4352-installing-without-cuda.md) Installing without CUDA
- [4640](4640-advised-fleets.md) Advised fleets, run at the asked rate
- [4641](4641-zero-shot-labels-timed.md) New zero-shot labels, timed through to an answer

## Measuring releases 0.4 to 0.6
- [1801](1801-what-workers-cost-a-quick-model.md) What workers cost a quick model
- [1842](1842-kestrel-with-six-cores-a-rack.md) Kestrel at full size, with six cores a rack
- [1843](1843-kestrel-with-more-cores.md) Kestrel at full size, with more cores for the racks
- [1860](1860-the-injected-delay-workloads-in-release-0.3.md) The injected-delay workloads in release 0.3
- [1861](1861-the-real-job-in-release-0.4.md) The real job in release 0.4
- [1920](1920-what-a-frontend-spends.md) What a frontend spends
- [1921](1921-a-large-upload-by-grpc.md) A large upload by gRPC
- [3240](3240-a-switch-for-real-packets.md) A switch for real packets
- [3241](3241-counting-retries-and-kinds.md) Counting retries, kinds of upload and slowed models
- [3380](3380-what-the-fixes-cost-on-the-real-job.md) What the fixes cost on the real job
- [3400](3400-a-peer-worth-beating.md) A peer worth beating
- [3401](3401-when-a-rate-has-held.md) When a rate has held
- [3831](3831-bytes-and-stolen-cpu-in-the-simulator.md) Bytes and stolen CPU in the simulator
- [3970](3970-twelve-machines.md) Twelve machines
- [4001](4001-the-simulator-beside-real-runs.md) The simulator beside real runs
- [4153](4153-the-first-figures-for-capacity.md) The first figures for capacity
- [4400](4400-a-quarter-of-kestrel.md) A quarter of Kestrel
- [4401](4401-where-the-time-goes.md) Where the time goes
- [4402](4402-where-the-time-goes-afterwards.md) Where the time goes, after the changes to proxies, the scheduler and the decoder
- [4540](4540-a-starved-proxy.md) What a starved proxy loses by itself
- [4541](4541-a-cold-start.md) A cold start
- [4542](4542-what-one-proxy-and-one-frontend-carry.md) What one proxy and one frontend carry
- [4700](4700-all-of-kestrel.md) All of Kestrel, and twelve machines again
- [4701](4701-the-earlier-pages-for-many-machines.md) The pages for many machines, before those runs
- [4702](4702-where-the-time-goes-at-full-size.md) Where the time goes at full size

## Checking releases 0.4 to 0.6
- [1880](1880-a-manual-of-tasks.md) A manual of tasks
- [1890](1890-the-audit-with-workers.md) The whole audit, with worker processes
- [1891](1891-tests-that-share-cores-fairly.md) Tests that share cores fairly
- [1910](1910-the-promises-checked-before-release.md) The promises, checked before release 0.4
- [1922](1922-circles-copies-and-names.md) Circles, copies and names
- [3320](3320-the-new-designs-checked-from-outside.md) The new designs, checked from outside
- [3340](3340-orders-and-canaries-checked-from-outside.md) Orders and canaries, checked from outside
- [3381](3381-an-independent-check-of-changed-tests.md) An independent check of changed tests
- [3600](3600-the-last-fixes-and-two-speed-ups-checked-from-outside.md) The last fixes and two speed-ups, checked from outside
- [3960](3960-an-independent-check-of-decoders-and-kernels.md) An independent check of the decoders and the kernels
- [3980](3980-an-independent-check-of-0.6.md) An independent check of files, albums, the scheduler and the arithmetic
- [4523](4523-a-second-reading-of-readiness-and-changed-tests.md) A second reading of readiness, and of changed tests
