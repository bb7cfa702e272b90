# 4602. What releases 0.2 to 0.6 changed

The changelog keeps each earlier release's upgrade steps and main changes. These are their full lists, as they stood in it. Each line describes its own release.

## 0.6.0

### Orders and rollouts

- **A confirmed order survives the loss of etcd's data.** Each is also written, signed, to the bundle store. After a wipe or an old disk, nodes go by that copy and put it back. In a secured fleet the next order or the new `tailcut sync` does.
- **A canary is judged by pausing it.** When misses rise or a backend is lost, the old version takes its traffic for some seconds, and it is rolled back if the trouble stops each time. This catches one that starves the old version or crashes backends, and spares a good one in an overload. A rollout on a troubled fleet takes 10 to 30 s longer, and at times over a minute. The metrics `tailcut_canary_paused` and `tailcut_rolled_back` are new.
- `deploy` mends a lost bundle on S3 without `s3:ListBucket`, and says to undeploy old versions when a model's record is too large for etcd.

### Exact answers

- **Each version has one arithmetic.** All of its servers compute it as one processor, the oldest kind among them. An older server that joins later stays out unless the model's sums are the same on it, and `deploy --compute-as avx2` keeps a version open to such servers. A model with a step is offered only by servers that give its known answers bit for bit. A mixed fleet serves an int8 model on all of its machines, and no longer on the commonest kind alone.
- No int8 sum saturates on AVX2, however the file spells its weights. Weights of a full 8 bits take up to 1.8 times as long there. A backend that saturates is refused.
- A version with no known answers is offered once two machines agree on its probes, or by a fleet's only machine.
- A worker takes a query only if it has passed a probe in the last 4 s, unless its version has had no query in that time. One that went wrong while it waited for work could give wrong answers at any later time.
- `tailcut record-answers` records a stored version's known answers. `deploy` keeps those of a version that some server has loaded.
- Spot checks compare any two servers, hold int8 models to 1e-4, and keep their rate beside background jobs. Background work that fills a small fleet has more of its jobs stopped.
- Frontends tell each other of inputs on which the model fails, so that none rebuilds them. A query whose own job crashed or hung a worker is not rebuilt.
- A frontend uses no server of another fleet that has taken a dead server's address.

### Models and photos

- `deploy`, `up` and `train` print the commit that an `hf://` name means, and stop if the hub fails. They used to take cached weights without a word.
- Labels keep their order and spelling in every format. A CSV or TSV table is read by its columns, and other tables are refused. Names in an ONNX file's metadata, as Ultralytics writes them, are the default labels.
- No recipe is taken from a configuration that the ONNX file contradicts in its layout, channels, element type, own preprocessing or number of classes.
- Scores in uint8 or int8 give labels under `--form` or `--output`.
- `--interpolation` takes `bilinear-opencv`, `nearest` (Pillow's) and `nearest-opencv`, which give those libraries' very pixels.
- In a new version, an AVIF's pixels are within two grey levels of Pillow's, and neither they nor a HEIC's depend on the release of libheif. Stored versions keep their pixels.
- In a new version, a HEIC in 4:4:4 that uses the default scaling lists has its right colours. A damaged WebP that can still be read has Pillow's pixels, which may differ from 0.5's.
- A PNG is refused if any chunk is damaged, and a JPEG if damage hides its EXIF. Both could be answered on their side. A lossless WebP that decoders read differently is refused too.
- **An album is one request.** A form with several files gets `{"photos": [...]}`, each an answer or a refusal of its own. The Python client takes a list.
- A model's metadata over HTTP says how far an app may shrink its photos, and `classify(photo, shrink=True)` does so.
- A large `ulimit -s` no longer breaks the decoding of HEICs, and a decoder that hangs is killed. Decoding HEICs and AVIFs counts as a frontend's demand.

### Servers and frontends

- **An input that crashes, hangs or fails in an outside backend is answered by the server's CPU,** and stays off all backends for five minutes. It is `quarantined` only if it crashes the CPU's workers too. With `--backend-sampling` such a job goes to another backend, and three in a row move its input to the CPU. The metrics `tailcut_flagged_inputs` and `tailcut_server_cpu_jobs_total` are new.
- One backend is kept from each request, in place of one in eight, and none from a tenant. With `--backend-sampling`, a tenant that crashes backends can now slow the others.
- A server that cannot reload a model says why, and fetches it again if its cache is damaged.
- A frontend that wakes from a freeze refuses a photo whose packets TCP held back meanwhile. It answered them late.
- `/infer` takes Triton's raw binary request. An idle connection is kept for 620 s, longer than Google's load balancers keep theirs.

### The network

- **A lane no longer waits for the network.** Jobs are sent ahead to short queues, and no lane is reserved. One scheduler serves CPUs, accelerators and injected delays.
- A small JPEG travels to its server as a file, and is decoded in the lane, with the same bits. That about halves the bytes between nodes, and takes most of a frontend's work away.
- A frontend learns the rate of a full network, holds queries for it, and refuses the rest with the new cause `network`. `status` names it, and no longer asks for servers while they are under half busy.
- Once 5% of a tenant's answers in half a minute have been rebuilt, for any reason, a frontend sends no smaller job. Servers that keep stalling then cost misses and not accuracy. `--most-rebuilt` raises that.
- Under overload, a frontend refuses the tenant that has lately taken most of the servers' time, with no setting. A request for several models counts as one against `--tenant-share`.

### Speed

- **Convolutional networks in int8 run on tailcut's kernels, with ONNX Runtime's bits,** and so do their parity models. That includes graphs from PyTorch's quantiser, and from ONNX Runtime's with unsigned activations. The kernels share an inference among `--inference-threads`.
- **`train --serve int8` gives a vision transformer a form of its own,** which is quicker on the kernels and keeps more labels. It is slow without them, so use `--serve static-int8` for Arm or for servers of 0.5. Its parity model merges tokens.
- As it loads a version, a server times its kernels against the runtime, and uses the quicker. `TAILCUT_KERNELS=always` or `never` decides for it. `train` and `deploy` time a model as a server runs it.
- The checksum of code after each job reads a quarter as many pages, and covers tailcut's own program for every model.
- With `--inference-threads`, ONNX Runtime's threads spin briefly between operators. That is quicker on free cores, and can be slower on shared ones.
- A mix of phones' uploads takes a third of 0.5's CPU to decode, and sound files keep their pixels. HEICs and AVIFs gain most in new versions, and AVIFs with dav1d 1.5 or later. Only the tiles that the crop needs are decoded, so damage in the others is no longer refused.
- Photos of any size may use all cores but one, originals give way to smaller photos, and proxies avoid a frontend whose photos wait.

### Measuring

- `tailcut bench` plays a real network: a round trip, loss, capped links and black holes. Servers can `vanish` and be replaced, and `slow` slows a real model.
- Workloads can pin nodes to their own cores, use TLS, retry, and have streams with their own files, deadline, tenant and results. `bench --nodes` runs another build as the fleet.
- `sim` and `plan` play capped links, stolen CPU (`--stolen`) and streams. They refuse a fault that they cannot play, and take a real model's time on a busy core as `--model-ms`.
- `benchmarks/capacity.py` runs against a tuned peer, which has the quicker of OpenVINO and ONNX Runtime, and settles each rate with a confidence bound. Its `--turns` is now `--minutes`. `benchmarks/model_cost.py` times a server beside the bare libraries.

## 0.5.0

### Models and training

- **An output's form, the recipe and the labels are read from the model's configuration,** and what is in doubt is refused by name. CLIP's and SigLIP's image encoders can be deployed by name.
- A model takes weights only from files that are named as weights.
- `train` keeps its checkpoints when a worker dies, guards each rare class, and calibrates `confidence` on the data's own classes.
- Int8 models keep their last activation and each softmax's scale, and no longer overflow on processors without VNNI.
- Exact answers of a model that sums its input match the model run directly. Workers no longer repeat each other's random draws.
- Batch normalisation in training mode carries nothing from one query to the next. On AVX2, int8 layers whose kernels gave other answers run on ONNX Runtime.
- A resumed `train` keeps its stem, and one that lacks libheif stops. `eval` reads numbered class folders in the model's order. A processor's `do_*: null` means off.
- `train` offers no size that could erase a class with no photo, and quantises a fine-tuned parity model on each of its sizes. `--labels` takes YAML, and refuses lines that are numbered 1, 10, 2 or differ only in their numbers.

### Photos and clients

- **New bundles decode JPEGs whole.** New iPhones' HEICs and very large photos are answered, and those in limited range are no longer washed out.
- A JPEG whose data does not end with its picture is refused, as is a HEIC or an AVIF whose picture ends early. A decoder that dies, or a missing libheif, gives `unavailable` in place of `bad_input`.
- AVIFs with premultiplied alpha or rotated tiles get their true pixels. Those in YCgCo or limited-range RGB are refused.
- A GIF's margins get Pillow's colour, with stored bundles too, and one whose first frame overflows is refused.
- Sequential arithmetic JPEGs, JPEGs whose components share a name, and cropped or mirrored HEICs and AVIFs are answered. A photo that was held up is not refused while it may still be answered.
- A batch is refused if an output is a list for the whole batch, such as a detector's boxes.
- `tag` works through slow links, and a body that keeps coming has up to a minute. `tag` checks each of release 0.4's lines against the model once, and does a photo again for a higher `--top` or another default model.
- **`tag` records only what is true of a file's content.** Changed photos and errors are done again, and outdated lines move to `FILE.replaced`. It leaves others' files alone.
- The Python client sends images without loss, takes bodies of over 16 MiB, and uses at most a quarter of its process's descriptors. Concurrent calls may share a PIL image. The client and `tag` send a `Content-Digest`, which proxies check too.
- The Python client works on uvloop, takes NumPy's numbers as parameters, and frees a cancelled background call's connection.
- A client that stops reading keeps its responses for ten minutes, unless their room is needed. A lagging stream no longer takes gigabytes, or holds up other calls. Small compressed requests keep their own `timeout`.
- A form's `models`, and an empty `Content-Digest`, are refused. One model's `too_large` does not refuse the others.
- A proxy gives patient requests, and requests and answers of over 64 KiB, connections of their own. It allows calls for health and metadata a second. It sheds calls on a full network, waits for a long answer that is arriving, and no longer calls a model unknown that it has served.
- A proxy's retry keeps the version that the first frontend chose. Over a long path it learns tokens, and sends a request to one frontend. It calls no model unknown while a frontend that it has never heard is silent.
- gRPC targets such as `unix:PATH` and `ipv4:A,B` work. `survey --watch` refuses connections while its server does.

### Servers that are wrong

- **Every answer of a backend is compared with the CPU's before it leaves.**
- **Servers that differ no longer answer alone.** Until a majority shows which is right, two must agree on each answer. One that is shown wrong leaves service, even if it is the last.
- Evidence against a server is stored by machine, and outlasts its frontend, a new address, a new pod and a restore. `status` lists open disputes, and `unfence` ends them.
- Spot checks repeat about one job in 50 of each version, at random, which takes 2% more inferences. A server that is alone in its numeric class is checked too. Each worker passes a probe after about 3 s of serving.
- A model in 8 or 16 bits is served by one kind of processor, and no fault changes which. A new int8 version no longer saturates on AVX2, unless it was deployed from there.
- A server with no exact known answers first passes a built-in test of its arithmetic. Ordinary float networks are spot-checked across numeric classes.
- A reconstruction that another member of its group may have steered is withheld.

### Serving through faults

- **A server that pauses while it holds no job is suspected,** and a patient query outlasts a pause of all its servers, a short cut from them, or its frontend's return to the network. Under `auto` and `coded`, a query that has time to run again is not rebuilt.
- A patient batch no longer shuts live queries out. Failing rows hold up no others. A slow model leaves the last lane to a quick one, whose queries let its jobs end.
- Under a memory limit, loads leave room for jobs, a job is stopped before it takes too much, and a starting server tries another order if its models do not fit.
- **A server answers from its CPU while its backend is down or fails at random,** except for a canary that may be the cause, or a frontend of release 0.4. Scalar outputs work behind MLServer.
- A model that changes itself at random is no longer reloaded. Redundancy no longer adds misses on small crowded servers, and the first misses of a freeze count as `stalled_server`.
- Frontends shed queries while the network to their servers is full.
- Background work keeps to its tenant's share and its part of the memory, and never counts against live queries.
- Frozen or killed workers, full memory and a backend's outage quarantine no input. One on which a backend keeps saying 500 or 503 is quarantined. A starting backend, a limit on processes or an upgrade of ONNX Runtime ends no rollout or server.
- Inputs that hang yield to other queries, and their tenant is forgiven within a minute. A slow job that ends is not held against its tenant. One request cannot crash every backend through a proxy, after a rolling restart, or by naming several models.
- Backends that an input crashes in parity queries or checks count among its four.
- A version that kills Triton as it loads stops its rollout, and a model that has died inside Triton is uploaded again.
- A frontend counts outputs by their real sizes, and no longer exits if a long query outlasts a rollback and a second start.

### Running a fleet

- **A frontend that has lost the store serves only while most of its servers know of no later order.** Orders succeed after a power cut.
- Every durable value in the store has a checksum. Running nodes keep to orders that etcd loses, pass them on, and refuse a version whose name now means another bundle. After a wipe, they move to that bundle.
- A second `rollout start` replaces the plan or fails, and a secured rollout outlives its command. `rollback` and `undeploy --force` wait for no lost node, and a withdrawal's 2 s count from the order. Overload does not condemn a canary that is as quick as the old version.
- `undeploy MODEL` lets accepted queries finish. `deploy --no-known-answers` keeps the stored ones. A move fails if its new servers are fenced, and keeps the places of an interrupted one.
- `undeploy --force` never promotes a mirror. A rollback goes ahead if no server hears of it in 5 s, and a rollout waits for servers that are cut off from the store but still answer. A timed canary that nobody ends loses its traffic, and none is promoted while over a tenth of its backends are down.
- A canary is rolled back if backends crash or hang under it far more often than chance explains. Two such losses can delay a promotion by a minute.
- After a restore, a request waits briefly for its frontend to load the right version.
- Under a memory limit, one model's load leaves room for another's rollback, and a node fetches nothing into a tmpfs that would take it over.
- Frontends keep their servers through a wipe, a restore or a partial return to etcd, and serve on when their admin token is replaced. Errors from S3 no longer fill etcd.
- `status --check` fails if a version that has traffic cannot answer, a rollout has no driver, or the store is full or damaged. `TailcutNoFrontend` is a new alert, and refused rows are all counted.
- `status --check` also fails while nodes keep a model or settings that the store has lost, and once a frontend's `--tls` certificate has expired. `TailcutCertificateExpired` alerts on that. An idle frontend no longer raises `TailcutNoRoomForParity`.
- The audit log survives `copytruncate`, a move to another disk, and a full disk. Compose brings back no undeployed model.
- Only frontends can fence a server, and only an administrator can lift that. Strangers hear of no models, one token cannot take every connection, and made-up ones take no tenant's calls.

## 0.4.0

### Photos and models

- **You can [serve a model by its name](../docs/models.md#a-model-by-its-name),** as `hf://OWNER/NAME`, with the new `hub` extra.
- **Photos are resized as the model's own pipeline resizes them,** following its timm or Hugging Face configuration. `--resize pad`, `--crop-share`, `--interpolation` and `--pad-colour` are new.
- One upload can go to [several models](../docs/api.md#several-models), and `/embed` returns a photo's embedding. The Python client has `classify` and `embed`.
- `tailcut tag` [tags a folder](../docs/tagging.md#tagging-a-folder) in the background, and carries on after an interruption.
- Frontends accept HEIC and AVIF (with libheif), GIFs, animated WebPs, motion photos, JPEGs of up to 256 megapixels, and forms (`curl -F`). They refuse more damaged JPEGs, and check a [`Content-Digest`](../docs/api.md#checking-a-body).
- A baseline JPEG decodes in 0.6 of the time, and new bundles decode [large ones](../docs/photos.md#large-jpegs) at a quarter of their size.
- FP16 exports and scores of shape `[N, C, 1, 1]` give labels. A labels file may be numbered, JSON, CSV or Python.
- `train --serve int8 --weights none` only quantises a model, and works for embeddings too.
- `up`, `deploy`, `train` and `status` show a model's time beside its deadline, and say what to do if it is too slow.
- `make demo` serves JPEGs to ResNet-18 if it has eight cores. `make demo-small` is the earlier demo.

### Holding the deadline

- **On CPUs, queries [wait at the frontend](../docs/planning.md#where-queries-wait) until a server is free,** and the earliest deadline goes first. Redundant work there adds at most 8%, whatever `--spare` is.
- **`priority=background` marks work that can wait,** and Triton's numeric `priority` is obeyed.
- **With `--zone`, traffic [stays in its availability zone](../docs/planning.md#zones)** while that has room.
- Frontends avoid servers that answer more slowly than the others.
- `--most-rebuilt` holds for each tenant separately.
- After a frontend freezes, requests with a short `timeout` no longer wait behind the rest. A slow gRPC client loses no response, and holds up no other call.

### Servers

- **Models run in [worker processes](../docs/bad-inputs.md#workers),** so a crash or a hang costs one inference and no server.
- On x86, plain convolutional networks run on [tailcut's own kernels](../docs/backends.md#the-embedded-runtime), which are quicker and give the same bits.
- A server must reproduce a version's [known answers](../docs/trust.md#known-answers) before it serves it, and a machine that keeps answering wrongly is [fenced](../docs/trust.md#fences). A fleet can mix processors without `--tolerance`.
- Stalled servers no longer get good inputs quarantined.
- Lanes share one copy of most models, a load takes under half the memory, and an idle server takes almost no CPU.
- A replaced version stays in memory for ten minutes, so a rollback is quick.

### Running a fleet

- **A dead node [no longer blocks](../docs/rollouts.md#nodes-that-have-vanished) a rollback** or any other command.
- Fleets [scale to thousands of nodes](../docs/fleet.md#large-fleets) with dozens of models, and there is [a recipe for backups](../docs/recovery.md#backup-and-restore).
- A canary that is too slow is rolled back even if it slows the old version too. A mirror resizes each photo by each version's own recipe.
- A frontend that is cut off from the store refuses a model's queries once its defaults have changed. Nodes no longer follow a wiped store to another version.
- Metrics and `status` give usage by model and tenant. `status --check`, `rollout start --once` and `frontend --needs-store` are new, and the usual `OTEL_*` variables work.
- The chart has zones, `helm test` and an optional etcd. `helm rollback` skips the canary, and an unrelated upgrade no longer brings back a version that was rolled back.
- Workloads have zones and a `[network]` table. `bench --photos` works with `--external`, and `survey` counts retried requests among today's misses.

## 0.3.0

- On busy servers, a query that has no room gets [a smaller job in its place](../docs/planning.md#when-servers-are-busy). Each version has its own budget for redundancy, and routing allows for the network's round trip.
- An overloaded frontend or proxy [keeps answering](../docs/limits.md#overload), and its memory [is bounded](../docs/limits.md#limits). No answer is written after its deadline, and after a freeze the most urgent requests go first.
- [Every miss has a cause](../docs/monitoring.md#what-is-wrong-and-what-to-do), and `tailcut status` says what to do. `tailcut:frontends_needed` says how many frontends the traffic needs.
- A server [verifies its weights](../docs/trust.md#checksums) after every inference, runs probes, and reloads a model that has gone wrong. [A backend's answers](../docs/backends.md#what-the-version-promise-rests-on) are compared with the CPU's, and a full backend stays in service.
- A harmful input may cost four servers, no input is refused for good, and a tenant that keeps finding such inputs is kept to a part of the fleet.
- [Live agreement](../docs/monitoring.md#live-agreement) is also checked on the reconstructions that are served, and for each class.
- A withdrawn version stops answering within about 2 s, even at nodes that are cut off from the store. Commands that run at once no longer undo each other.
- What a canary misses is excused if the old version misses it too. A rollout stops if its version kills servers, and loads run at the lowest priority. `rollout start --replace` is new.
- `train --serve int8` [serves the quantised model](../docs/training.md#serving-in-int8). A better quantiser makes reconstructions agree more often, and most models build in 3 to 5 minutes. `--channels bgr` and `agreement_balanced` are new.
- WebP photos are taken, photos are turned as Pillow turns them, and new bundles decode large JPEGs at a reduced size.
- `deploy` and `up --bundle` take a Triton model folder or an ONNX file. `/classify` stays with the model that was deployed first.
- Connections with no token get [a small share](../docs/limits.md#strangers), at [a proxy](../docs/client.md#tokens) too, and a revoked token loses its open calls. Frames between proxies and frontends have checksums.
- The audit log follows rotation. While it is stuck or full, new queries are `exact_only`.
- `bench` checks each answer's `digest` and `confidence`, and workloads can starve a node of CPU.

## 0.2.0

- `auto` [plans each query's cover](../docs/planning.md) from measured times, and redundancy uses any idle lanes.
- `tailcut train` builds the parity model from your model's own weights, so real photo classifiers get useful reconstructions. A bundle offers several sizes, and `--resize crop` is new.
- `tailcut proxy` hides a frontend's freeze or death from any client, and the Python client runs one.
- Taggers, embeddings and other outputs are served, and `deploy MODEL.onnx` serves a model with no parity.
- Frontends offer [most of Triton's API](../docs/triton.md). Every answer carries `digest`, and a client that hangs up has its jobs cancelled.
- `undeploy`, `configure`, `rollout start --mirror`, `status --nodes`, `survey` and `sim-random` are new, as are `--tenant-share`, `--batches`, `--execution-provider` and `--inference-threads`.
- Rows are batched only where the graph shows that they cannot affect each other. A dynamically quantised model could give wrong `exact` answers before.
- An input that crashes or hangs the model is quarantined, and one that it fails on is `model_failed`. Frontends compare servers' outputs.
- Nodes catch up after the store is wiped or restored, and one model that cannot load does not stop the others. A cache keeps only recent bundles, and a blocked log stops no node.
- One tenant's large bodies no longer spend another's deadline. A float model's photos travel as pixels, in a quarter of the bytes.
- The chart can deploy a bundle and scale on `tailcut:servers_needed`. The wheel has the demo, and `make demo-photos` serves a pretrained classifier.
- Workloads have crowding, batches and more kinds of stall. `bench` takes `--set`, `--photos`, `--client tailcut` and `--certificates`.
