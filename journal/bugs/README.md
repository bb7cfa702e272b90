# Bugs

Each entry says how a bug showed, what caused it and how it was mended. [The journal](../README.md) has the design decisions, and the README has [the bugs that are open](../../README.md#known-issues).

## Lost data
- [201](201-train-destroyed-files.md) `train` destroyed files in `--out`
- [202](202-weights-left-outside.md) A bundle was confirmed without its weights
- [203](203-undeploy-took-another-version.md) `undeploy` of one version took another
- [204](204-deploy-confirmed-a-private-copy.md) `deploy` confirmed a copy that no node could see
- [205](205-status-deleted-files.md) `status` deleted a user's files
- [206](206-the-cache-swept-the-bundle-store.md) The cache swept the bundle store
- [207](207-undeploy-wiped-later-settings.md) `undeploy` wiped settings that were given after it
- [208](208-an-etcd-that-loses-writes.md) `deploy` confirmed on an etcd that loses writes
- [209](209-a-rotated-audit-log.md) A rotated audit log lost every later line
- [210](210-a-glued-audit-line.md) An audit line was glued to a torn one
- [211](211-older-command-dropped-most-rebuilt.md) Release 0.2's commands dropped `--most-rebuilt`
- [212](212-slow-deploy-reused-a-name.md) A slow `deploy` reused a retired name
- [213](213-an-unsynced-state-folder.md) A new state folder was not synced

## Wrong answers
- [221](221-the-client-after-a-fork.md) The Python client mixed up answers after a fork
- [222](222-labels-guessed-from-folders.md) `train` guessed labels from the folders' order
- [223](223-the-floor-went-unchecked.md) The floor went unchecked when every answer was rebuilt
- [224](224-a-slow-model-had-no-limit.md) A slow model had no limit on its reconstructions
- [225](225-classify-rescaled-scores.md) `/classify` rescaled a model's probabilities
- [226](226-an-upgrade-ejected-healthy-servers.md) An upgrade ejected healthy servers
- [227](227-an-upgrade-moved-classify.md) An upgrade moved `/classify`
- [228](228-a-backend-came-back-with-old-weights.md) A backend came back with old weights
- [229](229-other-weights-passed-every-probe.md) Other weights passed every probe
- [230](230-a-flip-that-no-probe-showed.md) A flip that no probe showed
- [231](231-a-caught-server-stayed.md) A server that had been caught stayed in service
- [232](232-a-busy-server-put-off-its-check.md) A busy server put off its check
- [233](233-wrong-until-the-next-probe.md) Wrong until the next probe
- [234](234-clamped-rows-in-groups.md) Rows that the encoder clamps joined groups
- [235](235-a-member-whose-disk-hangs.md) A member whose disk hung froze a node's view
- [236](236-rollback-confirmed-but-not-done.md) A rollback was confirmed and not done
- [237](237-cut-off-frontend-served-a-withdrawn-version.md) A frontend that was cut off served a withdrawn version
- [238](238-helm-rollback-during-a-canary.md) `helm rollback` during a canary promoted it
- [239](239-rollback-did-nothing-after-a-failed-fix.md) `rollback` did nothing after a fix had failed
- [240](240-a-failed-input-was-rebuilt.md) An input that had failed was rebuilt
- [241](241-a-rare-class-drifted-unseen.md) A rare class drifted unseen
- [242](242-a-paused-backend-mixed-rows.md) A paused backend mixed two clients' rows
- [243](243-a-parameter-in-the-url.md) `exact_only` in the URL of `/infer` was ignored
- [244](244-a-cut-jpeg-was-labelled.md) A JPEG that was cut off got a label
- [245](245-good-inputs-called-model-failed.md) Good inputs were called `model_failed`
- [246](246-checks-allowed-more-than-the-promise.md) Checks allowed more than the promise

## Crashes, hangs and outages
- [251](251-a-wedged-proxy.md) A panic wedged the proxy for good
- [252](252-a-replaced-server-vanished.md) A replaced server vanished from the fleet
- [253](253-copies-each-had-three-servers.md) Copies of a harmful input each had three servers
- [254](254-canary-blind-to-errors.md) A canary was blind to requests that it turned away
- [255](255-failing-canary-promoted-on-stale-counts.md) A failing canary was promoted on stale counts
- [256](256-mirror-gate-forgot.md) A mirror's gate forgot
- [257](257-undeploy-moved-to-other-tensors.md) `undeploy --force` moved traffic to other tensors
- [258](258-a-dead-link-was-kept.md) A proxy kept a dead link
- [259](259-a-full-backend-was-taken-for-broken.md) A full backend was taken for a broken one
- [260](260-photos-refused-for-ever.md) A slow first timing refused photos for ever
- [261](261-clients-that-do-not-read-or-send.md) Clients that read or sent nothing kept memory and places
- [262](262-a-drain-without-an-end.md) A drain never ended, or cut a response short
- [263](263-a-setting-crashed-every-frontend.md) A setting crashed every frontend
- [264](264-the-budget-for-resends-refused.md) The budget for re-sends refused what cost nothing
- [265](265-a-batch-cut-its-link.md) A batch of photos cut its link
- [266](266-rows-too-large-for-a-link.md) A row of over 16 MiB cut every link
- [267](267-a-cut-off-frontend-was-believed.md) A proxy believed a cut-off frontend
- [268](268-close-left-callers-waiting.md) `Client.close()` left other threads waiting
- [269](269-good-inputs-in-quarantine.md) Good inputs stayed in quarantine
- [270](270-a-quiet-frontend-after-a-suspension.md) A quiet frontend was refused after a suspension
- [271](271-a-deleted-cache-stranded-a-backend.md) A deleted cache stranded a backend
- [272](272-a-slow-bundle-never-came.md) A slow bundle never came from S3
- [273](273-a-move-stranded-a-frontend.md) A move stranded a frontend, and could stall
- [274](274-the-surveys-relay.md) The survey's relay lost requests
- [275](275-a-second-up.md) A second `up` deployed the demo again
- [276](276-a-masked-class.md) A masked class failed every query
- [277](277-a-large-answer-was-never-read.md) A large answer was never read
- [278](278-a-model-looped-as-it-loaded.md) A model looped as it loaded
- [279](279-a-clock-set-back.md) A clock that was set back kept dead servers
- [280](280-parm-kept-unfilled-groups.md) `parm` kept groups that never filled
- [281](281-a-share-refused-a-batch-for-ever.md) A share refused a large batch for ever
- [282](282-a-frontend-tried-only-80-servers.md) A frontend tried only 80 servers
- [380](380-a-stale-frontend-set-the-deadlines.md) A stale frontend set a proxy's deadlines

## Security
- [291](291-photos-took-gigabytes.md) Small photos took gigabytes
- [292](292-open-calls-took-memory.md) A stranger filled memory with open calls
- [293](293-a-model-read-secrets.md) A model could read secrets
- [294](294-a-new-harmful-input-each-time.md) A new harmful input each time
- [295](295-a-stranger-held-every-connection.md) A stranger held every connection, or the thread
- [296](296-strangers-held-the-side-doors.md) Strangers held the side doors
- [297](297-an-etcd-whose-roles-can-be-bypassed.md) Any certificate could change a version
- [299](299-unread-grpc-responses.md) Unread gRPC responses filled memory
- [300](300-one-tenants-photos.md) One tenant's photos held up another's
- [301](301-the-client-trusted-the-system.md) The Python client trusted the system's authorities
- [302](302-the-config-file-escaped-the-rules.md) The config file escaped the flags' rules
- [303](303-a-body-run-as-a-request.md) A body that was left unread was run as a request
- [304](304-a-revoked-tokens-streams.md) A revoked token kept its streams
- [305](305-a-huge-stored-file.md) A huge stored file filled every node's memory
- [306](306-a-proxy-opened-the-fleet.md) A proxy opened a fleet that had no tokens
- [307](307-inputs-could-be-made-to-collide.md) Inputs could be made to collide
- [308](308-what-a-relay-and-a-proxy-hold.md) A relay held a half-sent frame for ten minutes
- [330](330-a-receipt-rolled-back-a-canary.md) A made-up receipt rolled back a canary
- [350](350-a-receipt-evaded-a-share.md) Made-up receipts evaded a tenant's share

## Deadlines
- [311](311-a-partial-batch-after-a-freeze.md) A partial batch was answered after a freeze
- [312](312-pipelined-requests.md) Pipelined requests were answered late, and dropped at SIGTERM
- [313](313-a-streams-late-answers.md) A stream answered late if a message had no id, or was compressed
- [314](314-a-pause-on-a-unix-socket.md) A proxy on a Unix socket answered late after a pause
- [315](315-short-pauses.md) gRPC was answered late after a short pause
- [316](316-deadline-said-untruly.md) Fresh gRPC calls were refused as `deadline`
- [317](317-a-waking-frontend-still-refuses-late.md) A waking frontend still refuses its backlog late
- [318](318-late-refusals-under-load.md) Refusals came late beside compressed bodies, at the start, and in overload
- [319](319-timeouts-that-were-missed.md) Two ways to lose a `timeout`
- [320](320-a-line-end-after-a-body.md) A line end after a body drew a second response
- [321](321-a-second-group-after-a-lost-parity.md) A second group after a lost parity
- [322](322-a-model-named-stats.md) A model named `stats` had no metadata
- [323](323-a-stream-that-finds-no-memory.md) A stream ended when one message found no memory

## Found by attacking the mends
- [331](331-a-client-can-aim-at-the-canary.md) A client can aim bad requests at the canary
- [381](381-two-sweeps-at-once.md) Two sweeps at once left a retired bundle in the cache
- [400](400-a-rollout-took-an-open-requests-version.md) A rollout took an open request's version away
- [401](401-malformed-requests-rolled-back-a-canary.md) Malformed requests rolled back a sound canary
- [402](402-one-lost-run-condemned-a-canary.md) One frontend's lost run condemned a canary
- [403](403-a-rollback-confirmed-as-one-was-given-up.md) A rollback was confirmed as the last one was given up
- [404](404-a-refused-start-abandoned-a-rollout.md) A refused start abandoned a rollout
- [405](405-a-promotion-that-was-held-was-confirmed.md) A promotion that was held was confirmed
- [420](420-an-allocation-that-failed-killed-the-server.md) An allocation that failed killed the server
- [421](421-near-ties-took-a-healthy-backend-out.md) Near ties took a healthy backend out
- [422](422-a-full-backend-that-said-503.md) A full backend that said 503 was taken for dead
- [423](423-an-outvoted-server-came-back-still-wrong.md) An outvoted server came back still wrong
- [424](424-weights-that-are-no-tensors.md) Weights that are no tensors are not sealed
- [440](440-progressive-jpeg-cut-at-a-marker.md) A progressive JPEG that was cut off at a marker got a label
- [441](441-a-secret-beside-the-model.md) A model could take in a secret that lay beside it
- [442](442-download-cache-refused.md) A model in Hugging Face's cache was refused
- [443](443-model-ready-through-a-proxy.md) A proxy believed a cut-off frontend's `ModelReady`
- [444](444-a-child-waited-for-its-parents-call.md) A fork's child waited for its parent's call
- [460](460-a-hard-class-stopped-a-thousand.md) A hard class stopped the reconstructions of a thousand
- [461](461-an-ordinary-fault-starved-a-tenant.md) An ordinary fault starved a tenant for ten minutes
- [462](462-copies-showed-what-others-had-sent.md) Copies showed what another tenant had sent
- [490](490-long-heads-and-refused-calls-took-memory.md) Long heads and refused calls took gigabytes
- [491](491-a-burst-of-small-calls-ended-a-connection.md) A burst of small calls ended an honest connection
- [492](492-a-refused-answer-was-counted-as-answered.md) An answer that was refused as it left was counted as answered
- [494](494-the-gate-and-the-pulse-could-end-silently.md) The gate and the pulse could end silently
- [513](513-a-503-hid-a-wrong-parity-model.md) A 503 hid a wrong parity model
- [514](514-strangers-took-the-room-for-long-heads.md) Strangers took the room for long heads
- [515](515-some-text-passed-for-weights.md) Some text passed for weights

## What was left open, and what attacking those mends found
- [520](520-refilling-is-asked-for-by-name.md) `deploy` confirmed into an empty mount point, or another bucket
- [521](521-a-withdrawal-reaches-servers-that-are-cut-off.md) A frontend and servers that were all cut off served a withdrawn version
- [522](522-a-canarys-miss-gets-a-retrial.md) Hopeless requests rolled back a sound canary
- [523](523-a-move-waits-for-absent-frontends.md) A move stranded a quiet frontend that was cut off
- [524](524-an-undeploy-that-lost-its-confirmation.md) An `undeploy` that lost its confirmation wiped later settings
- [525](525-a-late-write-left-an-old-report.md) A late write could leave a node's old report in the store
- [526](526-undeploy-checked-the-wrong-successor.md) `undeploy` moved traffic to a version that it had not checked
- [527](527-settings-outlived-a-second-undeploy.md) Settings outlived a second `undeploy` by release 0.2
- [528](528-a-request-that-was-still-being-parsed.md) A rollout did not wait for a request that was still being parsed
- [530](530-a-canary-starved-the-old-version.md) A canary that answered nothing was promoted
- [540](540-an-outvoted-server-is-shunned.md) An outvoted server answered again before it was borne out
- [541](541-collected-outputs-were-never-compared.md) Collected outputs were never compared
- [542](542-an-input-that-turned-harmful.md) An input that turned harmful was trusted for ten seconds
- [543](543-the-largest-tenants-first-batch.md) The largest tenant's first batch reached every server
- [544](544-copies-at-several-frontends.md) Copies at several frontends cannot share four servers
- [545](545-a-flood-pushed-out-kept-outputs.md) A tenant's flood pushed out the others' kept outputs
- [546](546-two-promises-that-conflict.md) A lone input in a long outage: two promises conflict
- [547](547-whole-copies-kept-a-fleet-late.md) Whole copies kept a fleet late long after its overload
- [548](548-a-fence-set-in-an-outage.md) A fence that was set in an outage starved its tenant
- [549](549-a-patient-query-stayed-on-a-frozen-server.md) A patient query stayed on a frozen server
- [550](550-a-frontend-lacked-racks.md) A frontend lacked racks that the fleet had
- [551](551-a-server-that-was-listed-twice.md) A server that was listed twice ran two of a group
- [552](552-good-groups-put-off-every-check.md) Good groups put off every check of what was served
- [553](553-smaller-jobs-that-could-not-be-used.md) Smaller jobs that could not be used crowded out exact answers
- [554](554-a-suspension-on-an-uneven-network.md) After a suspension, an uneven network kept every job late
- [560](560-the-hasty-go-first-after-a-freeze.md) After a freeze, hasty requests waited behind the whole backlog
- [561](561-refusals-at-sight.md) Refusals were late as soon as a frontend was overloaded
- [562](562-finished-work-starved.md) Work that a worker had finished starved behind a busy thread
- [563](563-a-proxy-listened-too-soon.md) A starting proxy took connections before it read them
- [564](564-a-pipeline-keeps-its-order.md) A pipelined request's refusal still waits behind a patient one
- [565](565-a-stream-waited-for-its-connection.md) A saturated stream's refusals fell behind its messages
- [580](580-connections-held-what-nobody-counted.md) Connections held memory that nobody counted
- [581](581-old-bursts-kept-the-room-for-heads.md) Old bursts of refusals kept the room for long heads
- [582](582-the-oldest-stranger-makes-room.md) Strangers had a tenant's first long head refused
- [583](583-a-proxy-read-a-strangers-body.md) A proxy read a stranger's body, and kept a revoked token's streams
- [584](584-a-proxy-did-not-count-its-refusals.md) A proxy did not count its own refusals
- [585](585-strangers-took-the-thread-by-reconnecting.md) Strangers took the thread by connecting again and again
- [586](586-a-line-end-lent-its-stamp.md) A line end behind a request made it look fresh
- [587](587-a-revoked-token-kept-its-connections.md) A revoked token kept its connections and calls
- [588](588-parameters-that-were-still-overlooked.md) Parameters that were still overlooked
- [600](600-operators-are-sealed-too.md) Operators were outside the seal
- [601](601-a-model-that-writes-to-its-weights.md) A model that writes to its weights was never answered
- [602](602-weights-that-change-in-a-running-backend.md) Weights that change in a running backend
- [603](603-a-random-model-was-never-checked.md) A random model was never checked
- [604](604-triton-ignored-a-second-upload.md) Triton ignored a second upload
- [605](605-a-mended-backend-was-convicted-again.md) A mended backend was convicted again
- [606](606-a-full-triton-put-inputs-in-quarantine.md) A full Triton put good inputs in quarantine
- [620](620-zeros-stood-in-for-a-photos-end.md) Zeros stood in for the end of a photo
- [621](621-a-binary-secret-beside-the-model.md) A model could take in a binary key that lay beside it
- [622](622-a-child-waited-among-futures.md) A fork's child waited among futures for its parent's call
- [623](623-accuracy-against-folders-out-of-order.md) Accuracy was measured against folders that were out of order
- [624](624-the-client-dropped-what-it-was-asked.md) The Python client sent its token less safely than it was asked to
- [625](625-a-callback-hung-the-client.md) A callback could hang the Python client for good
- [626](626-a-webp-got-room-for-partitions-it-lacked.md) A WebP got room for partitions that it lacked
- [627](627-an-idle-node-kept-waking.md) An idle node kept waking
- [628](628-a-busy-frontend-condemned-a-sound-canary.md) A frontend that was often paused condemned a sound canary
- [640](640-a-preloaded-allocator-crashed-the-server.md) A preloaded allocator crashed the server
- [641](641-a-late-draw-passed-for-damage.md) A late draw passed for damage
- [642](642-tritons-behind-a-balancer.md) Tritons behind a balancer served nothing
- [643](643-a-gateway-hid-the-statistics.md) A gateway that hid the statistics stopped a load
- [644](644-a-batch-queued-to-be-compared.md) A batch queued up to be compared
- [645](645-an-honest-dropout-was-taken-for-wrong.md) An honest dropout was taken for wrong
- [660](660-a-parameter-on-a-tensor.md) A parameter on a tensor itself was skipped
- [661](661-the-word-timeout-elsewhere.md) The word `timeout` elsewhere in a body was believed
- [662](662-unknown-while-its-frontend-was-frozen.md) A proxy called a model unknown while its frontend was frozen
- [663](663-gzip-bombs-at-a-proxy.md) Gzip bombs took a proxy past half a gibibyte
- [664](664-strangers-at-a-proxy.md) Strangers had all of a proxy's places and time
- [665](665-a-flood-still-delays-newcomers.md) A flood of strangers still delays newcomers and probes
- [666](666-tls-hid-what-lent-its-stamp.md) Bytes that TLS hid made a request look fresh
- [680](680-a-recall-took-out-a-current-version.md) A recall took out a version that was current
- [681](681-doubt-about-the-dead.md) Dead nodes failed `rollback` and `undeploy`, with no way out
- [682](682-one-older-release-dropped-what-another-set.md) Release 0.2 dropped a `--most-rebuilt` that `8b21706` had set
- [683](683-a-canary-whose-misses-were-all-excused.md) A canary whose misses were all excused was promoted
- [700](700-trials-hid-a-wrong-server.md) A server on trial hid another that was wrong
- [701](701-verdicts-left-no-server.md) Verdicts left no server, for ever
- [702](702-rebuilt-from-a-culprits-output.md) An answer was rebuilt from an outvoted server's output
- [703](703-what-verdicts-still-get-wrong.md) What verdicts still get wrong
- [704](704-a-batchs-parity-takes-its-rows-lanes.md) A batch's parity takes the lanes that its last rows need
- [705](705-a-server-crashed-as-it-stopped.md) A server now and then crashed as it stopped
- [720](720-a-draining-burst-was-taken-for-overload.md) A burst that was draining was taken for overload
- [721](721-another-objects-parameters.md) Another object's `parameters` got a patient request refused
- [629](629-a-server-that-gave-up-failed-good-inputs.md) A server that gave up failed good inputs as it ended
- [630](630-a-closed-link-took-a-patient-query.md) A link that the frontend closed took a patient query with it
- [752](752-an-undeployed-model-stayed-unavailable.md) A proxy called an undeployed model `unavailable` for ever
- [753](753-made-up-tokens-took-a-proxys-calls.md) Made-up tokens took all of a proxy's calls
- [754](754-two-that-are-wrong-alike.md) Two servers that are wrong alike can bear each other out
- [755](755-timeouts-that-are-seldom-met.md) Timeouts that are seldom met roll back a sound canary
- [756](756-more-that-passed-for-a-timeout.md) More that passed for a request's `timeout`

## The last that were open, and further attacks
- [760](760-a-slow-network-kept-a-model-untimed.md) A slow network kept a model from being timed
- [761](761-a-batch-that-did-not-end-drew-queries.md) A server whose batch did not end drew queries
- [762](762-a-patient-query-asked-each-server-once.md) A patient query asked each server only once
- [763](763-good-groups-hid-checks-that-failed.md) Good groups hid that checks came to nothing
- [764](764-a-short-suspension-on-an-uneven-network.md) A short suspension on an uneven network kept every job late
- [765](765-a-forgotten-answer-showed-what-another-had-sent.md) A forgotten answer showed what another tenant had sent
- [766](766-a-penned-tenant-ended-each-lone-server.md) A penned tenant ended each server that came back alone
- [780](780-a-killed-deploy-kept-its-place.md) A `deploy` that was killed kept its model's place
- [781](781-a-member-that-the-address-did-not-name.md) `deploy` confirmed on an etcd with a member that loses writes
- [782](782-nodes-were-forgotten-after-a-day.md) Nodes that were cut off for a day were forgotten
- [800](800-dispatching-held-the-thread.md) Dispatching held the thread while hasty requests waited
- [801](801-the-gate-kept-requests-past-their-deadline.md) The gate kept requests past their deadline, with no overload
- [802](802-strikes-were-sorted-ten-times-a-second.md) All strikes were sorted ten times a second
- [803](803-a-waking-frontend-did-too-much-first.md) A waking frontend did too much before its hasty requests
- [804](804-a-first-request-waited-for-handshakes.md) A connection's first request waited for the thread of handshakes
- [805](805-a-door-paused-just-after-it-listened.md) A door paused just after it began to listen
- [806](806-late-refusals-stayed-late.md) Once refusals were late, they stayed late
- [807](807-a-job-that-was-overtaken.md) Compressed bodies were refused late
- [820](820-a-crowd-closed-anothers-few-connections.md) One tenant's crowd closed another's few connections first
- [821](821-a-timeout-behind-an-unknown-field.md) A proxy missed a `timeout` behind an unknown field
- [822](822-bodies-that-unpack-to-nothing.md) Bodies that unpack to nothing held up a proxy's small ones
- [823](823-an-upgrades-body-was-taken-for-frames.md) The body of an upgrade was taken for a proxy's frames
- [824](824-retry-later-for-what-could-never-fit.md) A body that could never fit was told to retry
- [826](826-one-tenants-spellings.md) One tenant's spellings made a proxy forget everyone's tokens
- [840](840-a-change-that-a-model-makes-itself.md) A model that changes itself never loaded, or was not sealed
- [841](841-the-runtimes-code-was-outside-the-seal.md) The runtime's code was outside the seal
- [842](842-checks-took-a-shared-core.md) Checks took a quarter of a shared core, or more
- [843](843-a-gateway-hung-up-on-the-statistics.md) A gateway that hung up on the statistics stopped a load
- [860](860-damage-passed-for-a-models-own-change.md) Damage passed for a model's own change
- [861](861-a-draw-by-chance-passed-for-damage.md) A draw by chance passed for damage
- [862](862-stray-bytes-passed-for-an-unread-end.md) Stray bytes passed for an unread end
- [863](863-quantised-weights-passed-for-text.md) Quantised weights passed for text
- [875](875-endless-senders-held-up-handshakes.md) Forty endless senders held up every handshake from their address
- [876](876-a-hidden-record-behind-a-first-request.md) A hidden record behind a first request lent it its stamp
- [877](877-a-proxy-missed-a-timeout-behind-a-group.md) A proxy missed a `timeout` behind a group, or hundreds of numbers
- [878](878-an-array-passed-for-a-request.md) An array passed for a request
- [890](890-a-canary-that-missed-in-bursts-was-promoted.md) A canary that missed in bursts was promoted
- [891](891-a-server-that-answered-was-forgotten.md) `--forget-absent` forgot a server that answered
- [892](892-one-changed-trace-kept-the-others.md) One trace that changed kept the others from being forgotten
- [893](893-the-recall-key-gave-away-a-short-token.md) The key for recalls let a member guess a short admin token
- [894](894-a-load-stayed-at-the-lowest-priority.md) A load stayed at the lowest priority, and lost its probes
- [905](905-a-wrong-server-answered-when-the-others-fell.md) A wrong server answered when the others fell
- [906](906-lost-verdicts-drained-a-fleet.md) Verdicts whose frontends had gone drained a fleet
- [907](907-redundancy-on-servers-that-slow-as-they-fill.md) Redundancy does harm on small servers that slow as they fill
- [920](920-a-hasty-flood-got-others-refused.md) A flood of hasty requests got ordinary ones refused
- [935](935-wrong-servers-became-the-majority.md) Wrong servers became the majority when sound ones left
- [936](936-an-acquittal-was-lost-with-its-link.md) An acquittal was lost with its link
- [937](937-limits-of-verdicts-that-had-no-test.md) Limits of verdicts that had no test
- [945](945-a-fresh-copy-hung-unwatched.md) A fresh copy hung, and nothing watched it
- [946](946-a-long-secret-in-latin-1.md) A long secret in Latin-1 passed for weights
- [947](947-advice-left-out-the-second-decoding.md) An advised timeout left out the second decoding
- [955](955-what-followed-a-hidden-record-excused-it.md) What followed a hidden record excused it
- [956](956-a-false-start-looked-fresh.md) A request that made a false start looked fresh
- [957](957-undeployed-names-kept-a-frontend-from-the-store.md) Undeployed names kept a frontend from the store
- [965](965-a-firewall-that-rejects.md) A firewall that rejects makes a live node look dead
- [966](966-draws-stayed-at-the-lowest-priority.md) A random model's draws stayed at the lowest priority
- [983](983-undeploy-forgot-who-served-before.md) `undeploy` forgot which version had served before
- [985](985-an-acquittal-cleared-another-inputs-verdict.md) An acquittal cleared another input's verdict
- [995](995-a-query-waited-for-a-probes-fresh-copy.md) A query waited for a probe's fresh copy
- [996](996-an-endless-input-was-run-again.md) An endless input was run again in every fresh copy
- [997](997-a-models-cost-took-in-the-wait-for-a-core.md) A model's cost took in the wait for a core
- [1005](1005-an-older-release-drops-who-served-before.md) An older release drops which versions served before
- [1010](1010-our-own-queue-passed-for-a-deadline.md) A frontend's own queue passed for a deadline
- [1015](1015-absent-servers-let-a-wrong-one-back.md) Absent servers let a wrong one back
- [1016](1016-a-charge-was-lost-for-want-of-room.md) A charge was lost for want of room
- [1017](1017-an-appeal-earns-no-strike.md) An appeal earned no strike
- [1020](1020-a-test-of-rollouts-failed-once.md) A test of rollouts failed once

## Found by independent checks, and by attacks on the mends

- [1030](1030-an-acquittal-outlasted-its-majority.md) An acquittal outlasted its majority
- [1031](1031-an-old-acquittal-ended-a-new-charge.md) An old acquittal ended a new charge
- [1032](1032-a-mirror-revived-a-rolled-back-version.md) A mirror revived a version that was rolled back
- [1033](1033-an-unwanted-reconstruction-stopped-a-resend.md) An unwanted reconstruction stopped a re-send
- [1034](1034-five-seconds-stood-still.md) An idle frontend's five seconds stood still
- [1035](1035-a-hasty-query-cost-a-patient-one-its-link.md) A hasty query cost a patient one its link
- [1036](1036-a-backend-fell-back-to-an-older-version.md) A backend fell back to an older version
- [1037](1037-two-versions-shared-a-batch.md) Two versions shared a batch
- [1038](1038-a-load-outlasted-its-withdrawal.md) A load outlasted its version's withdrawal
- [1039](1039-others-used-a-newcomer-before-its-trial.md) Other frontends used a newcomer before its trial
- [1040](1040-no-room-was-called-a-deadline.md) No room was called a deadline
- [1050](1050-a-second-deploy-spoilt-the-stored-copy.md) A second `deploy` could spoil the stored copy
- [1051](1051-classify-moved-after-the-store-was-lost.md) `/classify` went to another model after the store was lost
- [1052](1052-a-lost-models-next-version-served-at-once.md) The next version of a lost model served with no rollout
- [1053](1053-a-version-that-a-restore-had-lost-answered-on.md) A version that a restore had lost answered after `undeploy`
- [1054](1054-configure-confirmed-for-a-cut-off-frontend.md) `configure` confirmed what a cut-off frontend had not heard
- [1055](1055-a-model-came-before-its-settings.md) A node that reconnected served a model without its settings
- [1056](1056-a-damaged-record-was-passed-over.md) A node that started passed over a damaged record
- [1057](1057-a-restore-in-place-left-an-undeploy.md) A restore in place left the sign of an `undeploy`
- [1058](1058-history-undid-a-restore.md) etcd's history brought back a setting that a restore had removed
- [1059](1059-a-move-to-servers-that-were-no-home.md) A move was confirmed to servers that were dead or out of reach
- [1060](1060-a-version-that-kills-its-servers.md) A version that kills the servers which load it
- [1061](1061-a-rollout-during-a-move-waited-for-the-old-servers.md) A rollout that began during a move waited for the old servers
- [1070](1070-a-backends-labels-were-never-compared.md) A backend's labels were never compared
- [1071](1071-a-backend-was-believed-on-a-draw.md) A backend was believed wherever its model drew
- [1072](1072-two-more-draws-by-chance.md) Two more draws by chance passed for damage
- [1073](1073-a-hanging-input-was-taken-to-a-second-frontend.md) A hanging input was taken to a second frontend
- [1074](1074-a-proxys-frames-had-no-checksum.md) A proxy's frames had no checksum
- [1075](1075-mlserver-batched-unlike-shapes.md) MLServer batched parity queries of unlike shapes
- [1076](1076-a-cache-answered-the-probes.md) Triton's cache answered the probes
- [1077](1077-a-frontend-stayed-on-a-mirrored-version.md) A frontend stayed on a version that was only mirrored
- [1078](1078-a-retrial-hung-three-more-servers.md) A retrial hung three more servers
- [1079](1079-a-full-audit-log-cost-exact-answers.md) A full audit log cost exact answers
- [1080](1080-the-same-tensors-meant-something-else.md) The same tensors meant something else
- [1081](1081-the-tap-hung-up-after-a-pause.md) The survey's tap hung up after a pause
- [1082](1082-a-hung-mount-froze-every-node.md) A hung mount kept every node from the store
- [1083](1083-a-bundle-store-was-named-by-a-detour.md) A bundle store was recorded by a detour
- [1084](1084-each-row-had-a-fence-of-its-own.md) Each row of a request had a fence of its own
- [1085](1085-a-fence-took-a-groups-rack.md) A fence took a rack that a group needed
- [1086](1086-a-32nd-of-a-long-timeout.md) A 32nd of any timeout was kept back
- [1087](1087-a-mirror-compared-places-not-labels.md) A mirror compared places, not labels
- [1088](1088-up-wrote-over-files-beside-a-store.md) `up` wrote over a user's files beside a store
- [1089](1089-a-deleted-cache-passed-for-a-bad-bundle.md) A deleted cache passed for a bad bundle
- [1090](1090-a-node-served-before-it-left-a-trace.md) A node served before it had left a trace
- [1091](1091-a-loading-server-ignored-its-recall.md) A server that was still loading ignored its recall
- [1092](1092-a-loopback-address-on-another-machine.md) A frontend on another machine's loopback was taken for dead
- [1093](1093-an-older-frontend-served-through-an-older-server.md) An older frontend served a withdrawn version through an older server
- [1094](1094-an-honest-engine-was-put-out-for-its-labels.md) An honest engine was put out of service for its labels
- [1095](1095-one-loose-label-excused-a-whole-output.md) One loose label excused a whole output
- [1096](1096-the-cache-of-an-ensembles-step.md) The cache of an ensemble's step answered the probes
- [1097](1097-a-mirrored-first-row-had-no-fence.md) A mirrored request's first row had no fence
- [1098](1098-a-tenants-fence-moved-under-its-request.md) A tenant's fence moved under its request
- [1099](1099-a-wider-window-lost-responses.md) A wider window lost bulk clients their responses
- [1100](1100-long-messages-ended-a-stream.md) Long messages that found no room ended their stream
- [1101](1101-a-paused-door-called-its-clients-stalled.md) A paused door called its clients stalled
- [1102](1102-a-part-of-a-jpeg-came-twice.md) A part of a JPEG came twice
- [1103](1103-exif-with-a-wrong-magic-number.md) EXIF with a wrong magic number turned a photo
- [1104](1104-a-scan-for-each-colour-was-too-large.md) A JPEG with a scan for each colour was too large
- [1105](1105-backed-up-streams-took-their-connections-window.md) Backed-up streams took their connection's window
- [1110](1110-an-audit-log-kept-an-old-pipe.md) An audit log kept a pipe that had been replaced
- [1112](1112-a-client-chose-the-labels-that-flip.md) A client chose the labels that flip
- [1114](1114-hundreds-of-backed-up-connections.md) Hundreds of backed-up connections outgrow their room
- [1115](1115-an-old-file-got-off-probation.md) An old file got off its probation
- [1116](1116-waiting-rows-lost-their-fence.md) Rows that waited for their share lost their fence
- [1117](1117-a-flat-area-hid-a-repeat.md) A flat area hid a later repeat
- [1118](1118-a-file-took-a-pipes-place.md) A file took the place of an audit log's pipe
- [1120](1120-a-lowered-share-revived-a-version.md) A lowered share revived a version that was rolled back
- [1121](1121-a-mirror-waited-out-a-rollback-unchecked.md) A mirror waited out its version's rollback, and was not checked
- [1122](1122-an-older-server-vouched-for-a-canary.md) An older server vouched for a lost model's canary
- [1123](1123-other-weights-took-a-lost-versions-name.md) Other weights took a lost version's name and all its traffic
- [1124](1124-a-stale-node-vouched-for-an-old-version.md) A stale node vouched for a version that had been undeployed
- [1125](1125-a-rollout-made-a-sound-move-fail.md) A rollout made a sound move fail
- [1126](1126-a-frontend-on-every-address-never-counted-as-dead.md) A frontend on `0.0.0.0` never counted as dead
- [1127](1127-a-namesake-erased-a-trace.md) A namesake that never joined erased a trace
- [1128](1128-configure-passed-over-a-loading-frontend.md) `configure` passed over a frontend that was loading
- [1129](1129-an-older-server-was-cut-off-with-its-frontend.md) An older server was cut off with its frontend, and nobody missed it
- [1130](1130-a-lost-models-settings-were-dropped.md) Deploying a lost model again dropped its settings
- [1131](1131-damaged-settings-passed-for-none.md) Damaged settings passed for none
- [1132](1132-one-restarting-server-stopped-a-rollout.md) One server that kept restarting stopped a sound rollout
- [1133](1133-another-containers-loopback-looked-free.md) Live nodes on another container's loopback were taken for dead
- [1134](1134-sweeps-of-a-hung-mount-took-every-thread.md) Sweeps of a hung mount took every thread
- [1140](1140-one-paused-juror-quarantined-an-input.md) One paused juror put a good input in quarantine
- [1141](1141-one-paused-juror-put-off-rehearings.md) One paused juror put off rehearings for five minutes
- [1142](1142-a-struck-row-put-groups-out-of-step.md) Under `parm`, a struck row put groups out of step
- [1135](1135-a-stale-node-outvoted-older-ones.md) A stale node outvoted those of another release
- [1136](1136-a-missing-bundle-hid-a-canary.md) A missing bundle hid a canary
- [1119](1119-a-sound-jpeg-passed-for-a-repeat.md) A sound progressive JPEG passes for one with a repeat

## The checks, and what the mends cost
- [463](463-two-loosened-tests-of-the-simulator.md) Two loosened tests of the simulator
- [480](480-the-audit-let-breaches-pass.md) The audit was laxer than the promises
- [481](481-what-bench-did-not-check.md) `bench` checked neither `digest` nor `confidence`, and excused too much
- [493](493-the-drill-of-frozen-streams-failed.md) The drill of frozen streams failed on a ping
- [510](510-the-promises-checked-after-the-mends.md) The promises, checked after the mends
- [511](511-a-review-of-the-changed-tests-and-the-last-fixes.md) A review of the changed tests, and of the last fixes
- [512](512-what-the-mends-cost.md) What the mends cost
- [529](529-three-members-and-three-releases.md) Rollouts on three members of etcd, and among three releases
- [740](740-the-promises-checked-again.md) The promises, checked again
- [741](741-what-the-later-mends-cost.md) What the later mends cost
- [750](750-the-last-changed-tests-judged.md) The last changed tests, judged
- [767](767-fresh-seeds-again.md) Five thousand more fresh seeds
- [783](783-commands-killed-raced-and-starved-of-etcd.md) Commands that were killed, raced, and starved of etcd
- [825](825-a-soak-and-a-search-for-disagreements.md) A soak, odd limits, and a search for disagreements
- [980](980-the-promises-checked-a-third-time.md) The promises, checked a third time
- [981](981-the-cost-of-slice-once-more.md) What the mends cost on `slice`, once more
- [1111](1111-an-open-bug-hid-by-chance.md) An open bug hid by chance
- [1113](1113-the-changed-checks-read-again.md) The changed checks, read again
- [1150](1150-the-promises-checked-a-fourth-time.md) The promises, checked a fourth time
- [1151](1151-what-the-last-mends-cost.md) What the last mends cost

## Since release 0.4
- [1800](1800-a-starved-worker-stalled-every-fork.md) A starved worker stalled every fork
- [1820](1820-five-tests-that-failed-at-times.md) Five tests that failed at times
- [1840](1840-a-cancelled-read-crashed-etcd.md) A cancelled read crashed etcd
- [2000](2000-version-forgotten-under-its-queries.md) A version was forgotten while its queries waited
- [2001](2001-servers-that-differed-served-on.md) Servers that were known to differ served on
- [2002](2002-evidence-died-with-its-frontend.md) Evidence against a server died with its frontend
- [2003](2003-spot-checks-were-too-few.md) Spot checks were too few, and fell in step with the traffic
- [2004](2004-two-kinds-of-processor-both-said-exact.md) Two kinds of processor both said `exact`
- [2005](2005-a-proxy-took-a-harmful-request-to-the-last-backend.md) A proxy took a harmful request to the last backend
- [2006](2006-a-confined-tenant-was-left-no-server.md) A confined tenant was left no server
- [2007](2007-an-address-kept-its-old-machines-fences.md) An address kept its old machine's fences
- [2008](2008-any-node-could-fence-or-lift.md) Any node could fence a server, and any frontend could lift that
- [2009](2009-confidence-vouched-for-steered-answers.md) `min_confidence` vouched for steered answers
- [2031](2031-inputs-were-misaligned.md) Inputs were misaligned
- [2032](2032-workers-repeated-their-draws.md) Workers repeated each other's draws
- [2033](2033-backend-answers-left-uncompared.md) A backend's answers left uncompared
- [2034](2034-serving-workers-were-never-probed.md) Workers that serve were never probed
- [2035](2035-a-second-deploy-dropped-known-answers.md) A second deploy dropped the known answers
- [2037](2037-a-machines-fault-blamed-an-input.md) A machine's fault was blamed on an input
- [2038](2038-zombies.md) Crashes left zombies
- [2039](2039-an-upgraded-runtime-stranded-servers.md) An upgraded runtime stranded its servers
- [2040](2040-a-limit-on-processes.md) A limit on processes aborted a server
- [2041](2041-loads-into-a-backend.md) Three faults in loading into a backend
- [2042](2042-a-backends-status-misled.md) A backend's status did not say whether it had died
- [2043](2043-hanging-inputs-of-one-tenant.md) Hanging inputs held every lane, and their debt had no end
- [2044](2044-a-query-waited-behind-background-jobs.md) A query waited behind background jobs
- [2045](2045-an-idle-server-reported-old-load.md) An idle server reported its old load
- [2046](2046-shares-and-background-work.md) A tenant's share and its background work
- [2047](2047-background-work-took-a-backends-last-lane.md) Background work took a backend's last lane
- [2048](2048-models-under-a-memory-limit.md) Models under a memory limit
- [2049](2049-a-dead-model-in-a-living-triton.md) A dead model in a living Triton
- [2050](2050-starving-loads.md) A rollback's load starved
- [2051](2051-servers-that-ended.md) Frozen servers that ended
- [2060](2060-a-flipped-bit-in-the-store-was-believed.md) A flipped bit in the store was believed
- [2061](2061-a-second-start-lost-its-plan.md) A second start lost its plan
- [2062](2062-going-back-waited-for-lost-nodes.md) Going back waited for lost nodes
- [2063](2063-a-frontend-served-what-it-knew-was-withdrawn.md) A frontend served what it knew was withdrawn
- [2064](2064-a-restore-left-classify-with-a-later-model.md) A restore left `/classify` with a later model
- [2065](2065-short-and-replaced-admin-tokens.md) Short and replaced admin tokens
- [2066](2066-idle-servers-woke-their-frontends.md) Idle servers woke their frontends
- [2067](2067-a-quorum-stands-in-for-the-store.md) A quorum stands in for the store
- [2068](2068-an-expired-certificate-replaced-a-good-one.md) An expired certificate replaced a good one
- [2069](2069-moves-left-a-model-with-no-server.md) Moves left a model with no server
- [2070](2070-undeploy-refused-queries-under-way.md) `undeploy` refused queries under way
- [2071](2071-s3s-errors-filled-etcd.md) S3's errors filled etcd
- [2072](2072-returning-servers-evicted-the-rest.md) Returning servers evicted the rest
- [2073](2073-a-restored-folder-named-dead-servers.md) A restored folder named dead servers
- [2074](2074-one-name-meant-two-bundles.md) One name meant two bundles
- [2075](2075-status-passed-a-fleet-that-refused.md) `status --check` passed a fleet that refused every query
- [2076](2076-nothing-noticed-an-etcd-with-no-roles.md) Nothing noticed an etcd with no roles
- [2077](2077-a-store-that-went-back-unasked.md) A store that went back unasked
- [2078](2078-compose-brought-back-an-undeployed-model.md) Compose brought back an undeployed model
- [2079](2079-outages-raised-no-alert.md) Outages raised no alert
- [2080](2080-the-charts-limit-probe-and-test.md) The chart's limit, probe and test
- [2081](2081-a-wipe-emptied-the-cells.md) A wipe emptied the cells
- [2082](2082-a-secured-rollout-stopped-with-its-command.md) A secured rollout stopped with its command
- [2083](2083-a-node-can-report-another-as-ended.md) A node can report another as ended
- [2084](2084-a-reconnected-frontend-refused-with-seconds-left.md) A reconnected frontend refused with seconds left
- [2090](2090-a-decoders-death-was-blamed-on-the-photo.md) A decoder's death was blamed on the photo
- [2091](2091-tag-emptied-a-users-file.md) `tag` emptied a user's file
- [2092](2092-tag-recorded-passing-faults-for-good.md) `tag` recorded passing faults for good
- [2093](2093-tag-kept-another-photos-labels.md) `tag` kept another photo's labels
- [2094](2094-the-audit-log-lost-tore-and-doubled-lines.md) The audit log lost, tore and doubled lines
- [2095](2095-a-forms-models-was-ignored.md) A form's `models` was ignored
- [2096](2096-digests-that-went-unchecked.md) Digests that went unchecked
- [2097](2097-memory-was-counted-by-a-guess.md) Memory was counted by a guess
- [2098](2098-background-photos-waited-behind-another-tenants.md) Background photos waited behind another tenant's
- [2099](2099-one-models-refusal-refused-the-others.md) One model's refusal refused the others
- [2100](2100-refused-rows-were-counted-as-answered.md) Refused rows were counted as answered
- [2101](2101-a-proxy-said-to-retry-an-unknown-name.md) A proxy said to retry an unknown name
- [2102](2102-the-tap-hid-a-dead-server.md) The tap hid a dead server
- [2103](2103-queries-waited-behind-an-upload.md) Queries waited behind an upload
- [2104](2104-health-calls-had-a-querys-deadline.md) Calls for health had a query's deadline
- [2105](2105-compressed-requests-were-refused-early.md) Compressed requests were refused with seconds left
- [2106](2106-grpc-targets-with-escapes-were-reset.md) gRPC targets with escapes were reset
- [2107](2107-strangers-heard-names-and-a-tenant-took-every-connection.md) Strangers heard names, and a tenant took every connection
- [2108](2108-revoking-a-token.md) Revoking a token stopped frontends, and spared an upload
- [2109](2109-a-door-listened-while-cold.md) A door listened while it was cold
- [2110](2110-late-refusals-in-overload.md) Late refusals in overload
- [2111](2111-slow-readers-a-full-network-and-a-silent-close.md) Slow readers, a full network, and a proxy that closed with no response
- [2120](2120-what-an-output-means.md) An output's meaning was guessed
- [2121](2121-misread-recipes.md) Recipes were misread or guessed
- [2122](2122-labels-that-are-numbers.md) Labels that are numbers were read backwards
- [2123](2123-several-softmaxes.md) int8 halved the scores of two softmaxes
- [2124](2124-whole-jpegs-by-default.md) New bundles decode JPEGs whole
- [2125](2125-confidence-for-uneven-classes.md) Confidence was off for uneven classes
- [2126](2126-another-runs-checkpoint.md) Training deleted another run's checkpoint
- [2127](2127-parts-of-a-data-set.md) `eval` read the training images too
- [2128](2128-encoders-that-would-not-export.md) CLIP's encoder could not be exported
- [2129](2129-what-the-python-client-sends.md) The Python client changed, limited and did not protect what it sent
- [2130](2130-a-jpeg-ends-with-its-picture.md) A JPEG's data must end where its picture does
- [2131](2131-a-killed-worker-cost-the-checkpoints.md) A killed worker cost all that `train` had learned
- [2132](2132-int8-lost-an-activation-and-overflowed.md) int8 lost a last activation, and overflowed on AVX2
- [2133](2133-a-rare-class-among-many.md) Common classes hid an erased rare one
- [2134](2134-heics-as-cameras-write-them.md) HEICs and AVIFs as cameras write them
- [2135](2135-a-secret-as-weights.md) A model could take in a binary secret
- [2136](2136-all-bundles-at-once.md) A frontend read all of its models at once
- [2137](2137-batch-norm-in-training-mode.md) Batch normalisation in training mode looked like damage
- [2150](2150-a-reservation-is-watched.md) A reservation is watched, as a job is
- [2151](2151-patient-queries-wait-at-the-frontend.md) Patient queries wait at the frontend
- [2152](2152-failing-rows-held-a-queue.md) Failing rows held a whole queue
- [2153](2153-a-patient-query-outlasts-a-pause.md) A patient query outlasts a pause of all its servers
- [2154](2154-stopped-and-refused-jobs.md) Jobs that were stopped or refused without end
- [2155](2155-rebuilt-with-seconds-to-spare.md) A query was rebuilt with seconds to spare
- [2156](2156-expected-failures-fail-for-their-own-reason.md) An expected failure fails for its own reason
- [2160](2160-the-changed-tests-checked.md) The changed tests, checked independently
- [2161](2161-what-the-fixes-cost-the-real-job.md) What the fixes cost the real job
- [2200](2200-a-lone-server-was-never-compared.md) A server that was alone in its class was never compared
- [2201](2201-only-the-accused-kept-the-input.md) A sound server needed `unfence` once its accuser had stopped
- [2202](2202-peers-of-release-0.3.md) Code that only kept peers of release 0.3 running
- [2203](2203-a-fault-changed-the-kind-of-processor.md) A fault changed the kind of processor that served
- [2204](2204-a-fence-was-lost-with-its-container.md) A fence was lost with its container
- [2205](2205-an-older-unfence-was-undone.md) Release 0.4's `unfence` was confirmed, and then undone
- [2206](2206-steered-reconstructions.md) One hostile image steered its group's reconstructions
- [2207](2207-restarts-confined-an-innocent-tenant.md) Backends that restarted in turn got an innocent tenant confined
- [2208](2208-one-busy-input-stopped-reconstructions.md) One busy input stopped its tenant's reconstructions
- [2209](2209-racks-limits-and-harmful-redundancy.md) A late member's rack, the limit on rebuilding, and redundancy that does harm
- [2210](2210-four-contradictions.md) Four places where the documents contradicted each other
- [2230](2230-an-error-counts-only-beside-a-control.md) A backend's error counts only beside a control
- [2231](2231-a-query-left-its-statistics-to-the-next.md) A query left its statistics to the next
- [2232](2232-a-busy-servers-test-under-plain.md) A busy server's test runs under `plain` again
- [2233](2233-room-for-jobs.md) Room for jobs under a memory limit
- [2234](2234-a-live-query-passes-a-patient-batch.md) A live query passes a patient batch
- [2235](2235-int8-kernels-saturated-other-pairs.md) The int8 kernels saturated other pairs
- [2236](2236-a-restart-lost-the-largest-model.md) A restart lost the largest model
- [2237](2237-one-near-tie-ended-sampling.md) One near tie ended sampling
- [2238](2238-three-leads-in-the-server.md) Three leads in the server, and two documents' claims
- [2239](2239-largest-first-lost-another-model.md) Loading the largest first lost another model
- [2260](2260-a-withdrawal-counted-from-its-last-step.md) A withdrawal's 2 s were counted from its last step
- [2261](2261-an-order-had-no-identity.md) An order had no identity, so its loss could be hidden
- [2262](2262-the-standby-left-too-soon.md) A secured rollout's standby left too soon
- [2263](2263-the-check-ignored-disputes-and-damage.md) `status --check` ignored disputes and damaged records
- [2264](2264-a-sound-canary-was-blamed-for-the-load.md) A sound canary was blamed for its clients' load
- [2265](2265-helm-succeeded-beside-another-version.md) Helm succeeded though its version had been rolled back
- [2266](2266-what-no-reader-can-tell-apart.md) Five open bugs that no reader of the store can tell from sound use
- [2267](2267-five-contradictions-and-three-leads.md) Five contradictions in the documents, and three leads
- [2268](2268-a-silent-member-outlasted-the-grace.md) A silent member of etcd outlasted the servers' grace
- [2269](2269-steps-and-unsigned-orders-were-lost.md) Lost steps and unsigned orders were followed back
- [2290](2290-audit-lines-died-with-their-frontend.md) The audit log's last lines died with their frontend
- [2291](2291-old-tags-passed-for-another-folders.md) Lines of release 0.4 passed for another folder's
- [2292](2292-a-move-to-another-disk-lost-audit-lines.md) A move to another disk lost lines of the audit log
- [2293](2293-the-audits-last-two-suspects.md) The last two suspects for the audit's late refusals
- [2294](2294-the-audit-never-ran-a-slow-model.md) The audit never ran a model that takes real time
- [2295](2295-made-up-tokens-took-half-of-the-calls.md) Made-up tokens took half of a proxy's calls
- [2296](2296-tag-got-nothing-through-a-slow-link.md) `tag` got almost nothing through a slow link
- [2297](2297-small-queries-waited-behind-medium-ones.md) Small queries waited behind albums and large answers
- [2298](2298-a-large-photo-kept-anothers-tags.md) A photo over the limit kept another's tags
- [2299](2299-five-places-where-the-documents-disagreed.md) Five places where the documents disagreed
- [2300](2300-a-full-network-collapsed-the-fleet.md) A full network collapsed the fleet
- [2301](2301-two-tests-that-failed-at-times.md) Two tests that failed at times
- [2302](2302-a-proxy-shook-hands-on-its-serving-thread.md) A proxy shook hands on its serving thread
- [2303](2303-a-limit-on-file-size-ended-a-frontend.md) A limit on the size of files ended a frontend
- [2304](2304-what-a-door-still-cannot-do.md) What a door still cannot do
- [2320](2320-logits-of-an-unknown-form.md) Logits of an unknown form
- [2321](2321-timm-cannot-mark-a-tagger.md) timm's configuration cannot mark a tagger
- [2322](2322-a-switch-that-is-null.md) A processor's switch that is null
- [2323](2323-one-image-in-two-calls.md) One PIL image in two calls
- [2324](2324-avifs-with-wrong-pixels.md) Sound AVIFs got wrong pixels
- [2325](2325-a-decoder-that-is-missing.md) A missing decoder changed the result in silence
- [2326](2326-a-class-with-no-photo.md) A rare class with no photo was not guarded
- [2327](2327-a-phones-jpeg-was-late.md) A phone's JPEG was late
- [2328](2328-values-that-a-model-picks.md) Values that a model picks passed for its classes
- [2329](2329-resuming-train.md) A resumed `train` chose its stem again
- [2330](2330-the-demo-timed-a-busy-machine.md) The demo timed a busy machine
- [2331](2331-jpegs-that-stay-refused.md) Arithmetic JPEGs stay refused
- [2332](2332-two-promises-about-photos.md) Two promises about photos
- [2333](2333-two-tests-that-failed-at-times.md) Two tests that failed at times
- [2334](2334-a-cut-grid-was-answered.md) A tiled HEIC or AVIF that was cut off was answered
- [2335](2335-exif-hid-a-webps-hole.md) EXIF hid a hole in a WebP
- [2336](2336-numbered-class-folders.md) `eval` misread numbered folders
- [2337](2337-up-after-an-upgrade.md) `up` did not start after an upgrade
- [2350](2350-one-slow-job-cost-a-tenant-its-protection.md) One slow job cost a tenant its protection from a flood
- [2351](2351-long-jobs-were-stopped-for-ever.md) Long jobs were stopped for ever
- [2352](2352-equal-rows-failed-in-turn.md) Equal rows failed in turn
- [2353](2353-a-hanging-job-was-stopped-and-sent-without-end.md) A hanging job was stopped and sent again without end
- [2354](2354-a-frontend-woke-before-its-vote.md) A frontend woke before its vote
- [2355](2355-frozen-servers-passed-for-a-slow-model.md) Frozen servers passed for a slow model
- [2356](2356-upgraded-records-had-no-checksum.md) Upgraded records had no checksum
- [2357](2357-a-lower-priority-made-no-way.md) A lower priority made no way
- [2358](2358-coded-rebuilt-with-time-to-spare.md) `coded` rebuilt with time to spare
- [2359](2359-where-the-manual-falls-short-of-the-brief.md) Where the manual falls short of the brief
- [2360](2360-an-offer-that-release-0-4-could-not-match.md) An offer that release 0.4 could not match
- [2361](2361-alpha-was-divided-out-too-soon.md) Alpha was divided out too soon
- [2362](2362-what-the-later-fixes-cost-the-real-job.md) What the later fixes cost the real job
- [2363](2363-the-changed-tests-checked-again.md) The changed tests, checked again
- [2370](2370-the-slow-drills-missed-planted-breaches.md) The drills with a slow model missed planted breaches
- [2380](2380-tests-that-were-looser-or-left-to-chance.md) Tests that were looser, or left to chance
- [2400](2400-full-servers-were-seldom-checked.md) Servers with no idle time were checked once in 1,000 jobs
- [2401](2401-two-wrong-answers-that-no-rule-prevents.md) A flipped bit, a rare fault, and an input whose failure is not yet known
- [2402](2402-live-queries-beside-a-batch-on-a-device.md) A patient batch got live queries refused on devices that batch
- [2403](2403-two-frontends-took-the-last-two-lanes.md) Two frontends gave the last two lanes to a slow model
- [2404](2404-a-stopped-job-that-hung-was-free.md) A hanging input cost many workers as background work
- [2405](2405-copies-of-an-answered-input.md) Copies of an input that had just been answered reached every backend
- [2406](2406-one-request-ended-every-backend.md) One request ended every backend
- [2407](2407-a-hasty-query-left-its-blame.md) Restarts still confined a tenant whose queries had no time for a second job
- [2408](2408-crowding-was-taken-for-none.md) Redundancy did harm until crowding had been measured
- [2409](2409-the-first-misses-of-a-freeze.md) The first misses of a freeze counted as `slow_model`
- [2410](2410-a-cap-on-others-word.md) A cap on other frontends' word let wrong servers back
- [2411](2411-copies-at-several-frontends-again.md) Copies at several frontends, by preference
- [2412](2412-a-refusal-during-a-vote.md) A query was refused while a third server settled a tie
- [2413](2413-patient-queries-late-in-a-pause.md) Patient queries were refused late in a pause of every server
- [2414](2414-four-leads-in-the-core.md) Four leads in the core
- [2415](2415-a-cut-off-frontend-kept-patient-queries.md) A frontend that was cut off kept its proxy's patient queries
- [2416](2416-a-pause-was-blamed-for-a-slow-model.md) A pause was blamed for misses that were certain
- [2417](2417-a-frontend-woke-and-closed-its-links.md) A frontend woke and closed its links
- [2430](2430-int8-on-every-processor.md) The same int8 scores on every processor
- [2431](2431-a-crashed-backend-was-an-outage.md) Crashed backends were an outage
- [2432](2432-no-answers-held-a-wrong-machine.md) Without exact known answers, a wrong machine served
- [2433](2433-a-lone-server-could-be-slightly-off.md) A lone server could be slightly off
- [2434](2434-a-quick-job-outran-its-watch.md) A job could take all memory between two looks
- [2435](2435-the-order-of-deploys-did-not-fit.md) The order of first deploys did not always fit
- [2436](2436-a-replay-drew-another-lot.md) A replay drew another lot
- [2437](2437-near-ties-are-no-worse.md) Near ties are no worse than in 0.4
- [2438](2438-five-more-ways-against-steering.md) Five more ways against steering
- [2439](2439-a-soak-under-freezes.md) A soak under freezes
- [2440](2440-a-kept-lane-outlasted-a-deadline.md) A kept lane outlasted a deadline
- [2441](2441-two-backends-quirks.md) Triton's refusal was waited for, and MLServer's scalars
- [2442](2442-a-canary-crashed-some-backends.md) A canary that crashed some backends was promoted
- [2460](2460-a-reused-name-was-refused-for-good.md) A reused name was refused for good
- [2461](2461-a-slow-etcd-was-never-reached.md) A slow etcd was never reached
- [2462](2462-a-nodes-key-could-replay-an-order.md) A node's key could replay an order that a restore had undone
- [2463](2463-restores-are-counted.md) An etcd that was once restored hid a loss
- [2464](2464-what-nodes-did-not-pass-on.md) What nodes did not pass on after a loss
- [2465](2465-three-ways-to-undo-a-withdrawal.md) Three ways in which a withdrawal went wrong
- [2466](2466-a-rollout-that-nobody-drove.md) A rollout that nobody drove went unseen
- [2467](2467-another-fleets-server-stopped-a-frontend.md) Another fleet's server stopped a frontend
- [2468](2468-drained-frontends-left-the-cells-unkept.md) Drained frontends left the cells unkept
- [2469](2469-status-blamed-idle-servers.md) `status` blamed the servers of another kind
- [2470](2470-a-rollout-overlooked-cut-off-servers.md) A rollout overlooked servers that were cut off
- [2471](2471-three-small-faults-of-the-tools.md) Three small faults of the operator's tools
- [2472](2472-autoscaling-under-helm-template.md) Autoscaling under `helm template`, on a real API server
- [2473](2473-what-only-release-0.3-needed.md) What only nodes of release 0.3 needed
- [2474](2474-two-attempts-on-a-secured-store.md) Two attempts on a secured store, both undone
- [2475](2475-stale-times-and-pauses-condemned-a-canary.md) Stale times and pauses condemned a sound canary
- [2490](2490-the-audit-timed-pipelines-by-its-own-stalls.md) The audit timed pipelines by its own stalls
- [2491](2491-accepting-only-what-can-be-refused.md) Accepting only what can be refused in time
- [2492](2492-compressed-bodies-that-hide-their-timeout.md) Compressed bodies that hide their timeout
- [2493](2493-two-rules-for-pipelines.md) Two rules for pipelines
- [2494](2494-the-last-look-came-too-soon.md) The last look at the clock came too soon
- [2495](2495-cutting-a-slow-model-off.md) Cutting a slow model off for a quick one
- [2496](2496-proxies-kept-a-full-network-full.md) Proxies kept a full network full
- [4543](4543-a-proxy-on-a-full-link.md) A proxy on a full link missed every photo
- [2497](2497-slow-readers.md) Slow readers
- [2498](2498-long-messages-behind-a-proxy.md) Long messages behind a proxy
- [2499](2499-what-a-proxy-was-not-told.md) What a proxy was not told
- [2500](2500-strangers-take-turns-by-size.md) Strangers take turns by size
- [2501](2501-a-list-passed-for-a-batchs-rows.md) A list passed for a batch's rows
- [2502](2502-a-batch-for-an-absent-model-counted-once.md) A batch for an absent model counted once
- [2503](2503-two-tests-at-their-limits.md) Two tests at their limits
- [2504](2504-a-proxy-waited-for-word-of-the-models.md) A proxy waited for word of the models
- [2520](2520-logits-in-doubt-stop-the-command.md) Logits that are in doubt stop the command
- [2521](2521-a-phones-first-jpeg-was-late.md) A phone's first JPEG was late
- [2522](2522-crops-and-mirrors-that-libheif-refused.md) Crops and mirrors that libheif refused
- [2523](2523-sound-heics-were-refused-by-chance.md) Sound HEICs were refused by chance
- [2524](2524-photos-were-refused-with-time-left.md) Photos were refused with time left
- [2525](2525-cancelled-calls-kept-their-connections.md) Cancelled background calls kept their connections
- [2526](2526-clip-as-it-is-published.md) CLIP could not be exported as it is published
- [2527](2527-classes-that-no-photo-showed.md) Classes that no photo showed
- [2528](2528-arithmetic-jpegs.md) Arithmetic JPEGs can show that they are whole
- [2529](2529-a-flip-that-leaves-a-valid-photo.md) No frontend can notice a flip that leaves a valid photo
- [2530](2530-int8-ranges-came-from-one-size.md) Int8 ranges came from one size of tile
- [2531](2531-a-deploy-could-not-be-repeated.md) A deploy from release 0.4 could not be repeated
- [2532](2532-files-as-people-save-them.md) Files as people save them
- [2533](2533-the-client-failed-on-uvloop.md) The Python client failed on uvloop
- [2550](2550-old-tags-were-only-sampled.md) Lines of release 0.4 were only sampled
- [2551](2551-tag-ignored-what-it-was-asked.md) A second run of `tag` ignored what it was asked
- [2552](2552-a-log-in-a-closed-folder-had-no-backup.md) An audit log in a closed folder had no backup
- [2553](2553-the-audits-etcd-heard-its-old-leader.md) The audit's etcd heard its old leader
- [2554](2554-what-the-third-fixes-cost.md) What the fixes up to 697d140a cost the real job
- [2555](2555-the-changed-tests-checked-a-third-time.md) The changed tests, checked a third time
- [2556](2556-dead-channels-stopped-fine-tuning.md) Dead channels stopped fine-tuning
- [2600](2600-harm-in-parity-queries-was-not-counted.md) An input harmed more than four backends
- [2601](2601-a-cpu-answered-a-harmful-input.md) A CPU answered an input that crashes backends
- [2602](2602-a-pause-quarantined-good-inputs.md) A pause put good inputs in quarantine
- [2603](2603-a-popular-input-waited-for-its-copies.md) A popular input waited for its copies
- [2604](2604-patient-queries-in-a-short-cut.md) Patient queries were refused in a short cut
- [2605](2605-a-vote-across-classes-fenced-a-sound-server.md) A vote across classes fenced a sound server
- [2620](2620-a-canary-outlived-its-crashes.md) A canary was promoted once the backends that it crashed were back
- [2621](2621-a-hang-was-waited-out-three-times.md) A backend's hang was waited out three times
- [2622](2622-a-frozen-worker-keeps-the-turn-at-memory.md) A frozen worker keeps the turn at memory
- [2623](2623-a-servers-pause-passed-for-a-hang.md) A server's own pause passed for its backend's hang
- [2624](2624-three-errors-by-chance.md) Three errors by chance still quarantine an input
- [2625](2625-an-outage-was-held-against-a-canary.md) An outage of the backends was held against a canary
- [2626](2626-loads-took-each-others-room.md) One model's load took the room of another's rollout
- [2627](2627-checks-beside-long-background-jobs.md) Spot checks beside long background jobs
- [2640](2640-a-stuck-rollback-held-up-the-way-forward.md) A stuck rollback held up the way forward
- [2641](2641-a-sound-canary-on-servers-that-slow-down.md) A sound canary on servers that slow down
- [2642](2642-an-etcd-user-for-each-node.md) An etcd user for each node
- [2643](2643-hidden-files-and-keys-passed-for-weights.md) Hidden files and keys passed for weights
- [2644](2644-another-order-passed-for-a-lost-one.md) Another order passed for a lost one
- [2645](2645-a-test-outran-the-servers-grace.md) A test outran the servers' grace
- [2646](2646-a-fetch-into-a-tmpfs-killed-the-server.md) A fetch into a tmpfs killed the server
- [2647](2647-an-expired-certificate-went-unseen.md) An expired certificate went unseen
- [2648](2648-a-first-deploy-dropped-lost-settings.md) A first deploy dropped lost settings
- [2660](2660-a-retry-dropped-its-receipt.md) A retry dropped its receipt, and so its version
- [2661](2661-a-new-token-held-a-hasty-request.md) A new token held a hasty request past its deadline
- [2662](2662-a-malformed-request-met-a-reload.md) A malformed request met a reload
- [2663](2663-a-frontend-that-was-never-heard.md) A frontend that was never heard
- [2664](2664-a-long-path-passed-for-a-silence.md) A long path passed for a silence
- [2665](2665-a-higher-top-dropped-sound-lines.md) A higher `--top` dropped sound lines
- [2666](2666-three-fixes-get-their-tests.md) Three fixes get their tests
- [2667](2667-the-backlog-of-a-short-pause.md) The backlog of a short pause
- [2668](2668-trailers-and-first-answers.md) Trailers, and the first large answer
- [2669](2669-a-token-was-never-learned.md) Over a long path, a token was never learned
- [2680](2680-a-classifiers-next-version-names-its-form.md) A classifier's next version names its form
- [2681](2681-a-bundle-in-doubt-vouched-for-its-model.md) A bundle of unknown form vouched for its model
- [2682](2682-a-gifs-margins-were-black.md) A GIF's margins were black
- [2683](2683-numbered-names-were-sorted.md) Names that begin with numbers were sorted
- [2684](2684-an-arithmetic-jpegs-surplus.md) An arithmetic JPEG's surplus went unseen
- [2685](2685-three-limits-of-photos-and-training.md) Three limits of photos and training that stay
- [2700](2700-the-changed-tests-checked-a-fourth-time.md) The changed tests, checked a fourth time
- [2701](2701-every-class-got-one-name.md) Every class got one name
- [2702](2702-an-idle-fleet-asked-for-servers.md) An idle fleet asked for more servers
- [2703](2703-what-the-last-fixes-cost.md) What the fixes up to 8ed40073 cost the real job
- [2704](2704-the-promises-checked-after-the-last-fixes.md) The promises, checked after the last fixes
- [2705](2705-settings-that-are-still-lost.md) Settings that are still lost with an old disk
- [2710](2710-a-share-refuses-the-last-of-several-models.md) A share refuses the last of several models
- [2711](2711-an-unreachable-frontends-model-is-called-unknown.md) An unreachable frontend's model is called unknown
- [2712](2712-a-hang-is-waited-out-beside-a-canary.md) Beside a canary, a hang is still waited out several times
- [2901](2901-an-idle-worker-is-slow-to-die.md) A worker in the idle class is slow to die
- [2902](2902-a-wrong-worker-was-found-late.md) A wrong worker was found late on a full machine
- [3001](3001-what-an-independent-check-of-the-ledger-found.md) What an independent check of the ledger found
- [3080](3080-a-failed-hub-passed-off-old-weights.md) A failed hub passed off old weights as new
- [3081](3081-labels-keep-their-order-and-spelling.md) Labels keep their order and spelling
- [3082](3082-a-configuration-that-the-graph-contradicts.md) A configuration that the graph contradicts
- [3281](3281-etcd-roles-floor.md) The floor for etcd's roles was out of date
- [3283](3283-three-faults-under-load.md) Three faults from a test under load
- [3721](3721-three-tests-that-failed-in-overload.md) Three tests that failed in overload
- [4403](4403-two-tests-that-failed-at-times.md) Tests that failed at times
- [4500](4500-a-frontend-waited-for-its-own-code.md) A frontend waited for its own code
- [4642](4642-it-did-not-compile-for-arm.md) It did not compile for Arm
- [4520](4520-a-promotion-did-not-wait-for-servers.md) A promotion did not wait for the servers' counts
- [4521](4521-a-query-counted-on-servers-that-left.md) A query counted on servers that then left
- [4522](4522-a-shared-answer-excuses-a-slow-canary.md) A shared answer excuses a slow canary (open)
- [4690](4690-answers-waited-for-a-window-probe.md) Answers waited in the kernel for a window probe
- [4680](4680-a-renamed-server-counted-twice.md) A renamed server counted twice, so its machine was not fenced whole
- [4703](4703-a-flooded-frontend-answers-little.md) A flooded frontend answers little, in release 0.5 too (open)

## Since release 0.6
- [5000](5000-the-parity-models-output-left-as-exact.md) The parity model's output left as exact
- [5001](5001-patient-queries-were-rebuilt-at-once.md) Patient queries were rebuilt at once
- [5002](5002-a-brief-fault-lasted-for-minutes.md) A brief fault lasted for minutes
- [5003](5003-many-priorities-stalled-a-frontend.md) Many priorities stalled a frontend
- [5004](5004-frontends-never-found-a-models-servers.md) Frontends never found a model's servers
- [5005](5005-spot-checks-kept-long-background-jobs-from-ending.md) Spot checks kept long background jobs from ending
- [5101](5101-a-graph-was-optimised-twice.md) A graph was optimised twice
- [5102](5102-sums-saturated-with-no-rounding.md) Sums saturated in a model with no rounding
- [5103](5103-an-upgrade-gave-two-exact-answers.md) An upgrade gave two exact answers
- [5104](5104-commands-dropped-the-arithmetic.md) Commands dropped a version's arithmetic
- [5105](5105-every-server-read-the-whole-fleet.md) Every server read the whole fleet
- [5106](5106-a-precedent-was-too-easily-moved.md) A precedent was too easily moved
- [5108](5108-threads-gave-a-second-answer.md) Threads gave a second answer
- [5109](5109-fp16-ports-lost-their-rounding.md) FP16 ports lost their rounding
- [5150](5150-a-precedent-let-release-0-6-in.md) A precedent let release 0.6 in
- [5151](5151-an-absent-server-was-forgotten.md) An absent server of 0.5 was forgotten
- [5152](5152-a-cut-off-server-kept-its-scores.md) A cut-off server kept the scores that `record-answers` had replaced
- [5153](5153-a-second-deploy-gave-no-time.md) A second `deploy` gave no time
- [5200](5200-record-answers-undid-other-commands.md) `record-answers` undid the commands beside it
- [5201](5201-a-spare-etcd-took-the-live-fleet-back.md) Trying a backup on a spare etcd took the live fleet back to it
- [5202](5202-a-missing-ledger-passed-for-an-empty-one.md) A missing ledger passed for an empty one
- [5203](5203-a-rollback-waited-for-other-things.md) A rollback waited for a hung folder, for room in etcd, or behind another
- [5204](5204-a-command-reported-an-old-disks-outcome.md) A command reported an old disk's outcome as its own
- [5205](5205-orders-that-had-one-sound-copy.md) Orders that had one sound copy
- [5250](5250-a-wipe-hid-nodes-from-a-withdrawal.md) A withdrawal was confirmed while nodes that a wipe had lost served on
- [5251](5251-a-withdrawn-version-answers-while-the-other-loads.md) A withdrawn version answers while the other loads
- [5252](5252-an-empty-etcd-took-the-wrong-orders.md) An empty etcd took the wrong fleet's orders
- [5253](5253-a-rollback-went-by-an-overruled-record.md) A rollback went by a record that the ledger overruled
- [5254](5254-fences-stayed-behind.md) The fences stayed behind when the ledger moved or got a new id
- [5255](5255-the-way-back-lacked-new-answers.md) The cached way back lacked answers that were recorded later
- [5256](5256-plain-sync-undid-a-whole-restore.md) Plain `sync` undid a restore of both stores
- [5301](5301-a-wrong-machine-checked-itself.md) A wrong machine checked itself, or outvoted a sound one
- [5302](5302-a-sound-machine-cleared-another.md) A sound machine cleared another's name
- [5303](5303-wrong-labels-passed-if-the-floats-agreed.md) Wrong labels passed if the floats agreed
- [5304](5304-three-resets-fenced-a-server.md) Three lost connections fenced a server
- [5305](5305-an-album-dropped-a-photo.md) An album dropped a photo that had no `filename`
- [5306](5306-half-of-a-large-fleet-was-a-quorum.md) Half of a large fleet was a quorum
- [5311](5311-failing-inputs-filled-etcd.md) Failing inputs filled etcd, and most were never told
- [5312](5312-a-mirror-spread-an-input-that-hangs.md) A mirror took an input that hangs to every backend
- [5330](5330-a-wipe-lifted-every-fence.md) A wipe of etcd lifted every fence
- [5340](5340-copytruncate-dropped-lines.md) `copytruncate` dropped lines of a busy audit log
- [5410](5410-labels-from-a-guessed-column-or-order.md) Labels from a guessed column or order
- [5411](5411-a-heics-padding-and-unset-memory.md) A HEIC's padding and unset memory
- [5412](5412-invalid-jpegs-and-webps-were-answered.md) Invalid JPEGs and WebPs were answered
- [5413](5413-shrinking-hid-damage.md) Shrinking hid damage, and raised on sound photos
- [5414](5414-confidence-from-memorised-photos.md) Confidence from memorised photos
- [5415](5415-train-named-a-model-otherwise.md) `train` named a model otherwise
- [5416](5416-survey-counted-replaced-servers.md) `survey` counted replaced servers twice
- [5417](5417-eval-took-months-for-classes.md) `eval` took months for classes
- [5418](5418-two-folders-replaced-each-others-tags.md) Two folders replaced each other's tags
- [5419](5419-a-resumed-run-dropped-its-checkpoint.md) A resumed run dropped its checkpoint
- [5420](5420-a-model-in-a-bucket-took-anothers-weights.md) A model in a bucket took another's weights
- [5421](5421-tag-stopped-for-one-url-or-a-slow-listing.md) `tag` stopped for one URL, or for a throttled listing
- [5422](5422-the-python-client-guessed-60-ms.md) The Python client guessed 60 ms
- [5423](5423-tunes-commands-took-a-model-down.md) `tune`'s commands took a model down
- [5424](5424-train-measured-saturated-sums.md) `train` measured saturated sums
- [5500](5500-two-releases-misread-each-others-jobs.md) Two releases misread each other's jobs
- [5501](5501-a-rollback-needed-the-bundle-store.md) A rollback needed the bundle store, or room for two versions
- [5502](5502-one-link-held-up-by-its-own-calls.md) A proxy's one link was held up by its own calls
- [5503](5503-tests-froze-a-server-at-random.md) Tests froze a server at random
- [5504](5504-a-wide-job-shut-others-out.md) A job on several lanes shut others out
- [5505](5505-an-update-emptied-a-model.md) A rolling update took a model off every server
- [5506](5506-a-heading-became-a-label.md) A heading became one of CLIP's labels
- [5507](5507-a-machine-cleared-itself-at-a-new-frontend.md) A wrong machine cleared itself at a new frontend
- [6001](6001-a-slow-server-was-probed-while-it-answered.md) A slow server was probed while it answered queries
- [6102](6102-a-trickle-taught-a-frontend-a-low-rate.md) A trickle taught a frontend a low rate
- [6300](6300-workers-had-no-huge-pages.md) Workers had no huge pages
- [6400](6400-a-second-bundle-store-began-a-new-fleet.md) After a wipe, a deploy to a second bundle store began a new fleet
- [6401](6401-a-lone-server-kept-its-old-scores.md) A lone server that was cut off kept the scores that `record-answers` had replaced
- [6402](6402-a-lost-precedent-moved-the-scores.md) A lost precedent moved a version's scores
- [6403](6403-two-releases-did-not-share-failed-inputs.md) Frontends of two releases did not share failed inputs
- [6404](6404-a-rollback-went-by-a-disk-from-before-a-restore.md) A rollback went by a disk from before a restore
- [6406](6406-train2017-was-taken-for-a-class.md) `train2017` was taken for a class
- [6210](6210-a-full-server-was-wrong-for-over-four-seconds.md) A full server was wrong for over four seconds
- [6211](6211-a-quick-load-took-more-than-was-allowed-for.md) A quick load took more memory than was allowed for
- [6410](6410-a-deploy-that-did-nothing-left-no-signpost.md) A deploy that did nothing left no signpost
- [6411](6411-an-empty-mount-point-passed-for-no-precedent.md) An empty mount point passed for "no precedent"
- [6412](6412-a-moved-bundle-store-lost-its-known-answers.md) A bundle store that was moved whole lost its known answers
- [6413](6413-a-move-left-the-precedent-behind.md) A move left the precedent's second copy behind
- [6414](6414-a-trial-erased-the-live-signpost.md) A trial erased the live fleet's signpost
- [6212](6212-workers-repeated-a-slow-query.md) Workers repeated a slow query, and served nothing
- [7001](7001-a-flood-shut-out-a-small-tenant.md) A flood shut out a small tenant
- [7002](7002-a-pause-looked-like-an-empty-fleet.md) A pause looked like an empty fleet
- [7003](7003-two-quick-queries-stopped-a-slow-job.md) Two quick queries stopped a slow job
- [7004](7004-one-crash-left-an-input-one-server.md) One crash left an input one server
- [7005](7005-a-cell-had-too-few-racks.md) A cell had too few racks
- [7006](7006-a-decoders-panic-would-end-a-frontend.md) A decoder's panic would end a frontend
- [7008](7008-status-blamed-stalls-for-a-load.md) `status` blamed stalls for a load
- [7100](7100-two-fixes-weakened-the-four-seconds.md) Two fixes weakened the bound of four seconds
- [7101](7101-a-passing-fault-in-a-load-was-a-verdict.md) A passing fault in a load was taken for a verdict
- [7102](7102-a-model-that-fitted-could-not-load-again.md) A model that had fitted could not be loaded again
- [7103](7103-one-answered-query-took-a-server-out.md) One answered query took its server out of service for good
- [7104](7104-a-hung-fetch-of-answers-kept-the-old-scores.md) A server whose fetch of new known answers hung kept the old scores
- [7105](7105-loads-needed-stores-that-they-could-do-without.md) Loads needed a store that they could do without
- [7106](7106-zombies-and-bundles-gathered.md) Zombies and bundles gathered
- [7107](7107-a-job-waited-for-a-frozen-workers-turn.md) A job waited for a frozen worker's turn at memory
- [7108](7108-a-rolling-update-outran-a-slow-fetch.md) A rolling update outran a slow fetch
- [7109](7109-a-model-took-a-neighbours-weights.md) A model could take in a neighbour's weights
- [7110](7110-paused-backends-refused-what-cpus-could-answer.md) Paused backends had queries refused that the CPUs could answer
- [7112](7112-lost-answers-lost-the-processor.md) Lost known answers took `--compute-as` with them
- [7113](7113-up-waited-in-silence.md) `up` waited in silence for servers that refused a version
- [7114](7114-an-overtaken-load-replaced-the-new-copy.md) An overtaken load replaced the new copy, and a reload needed the cache
- [7201](7201-a-canary-was-promoted-for-want-of-a-verdict.md) A canary was promoted for want of a verdict
- [7211](7211-a-secured-rollout-stopped-with-its-machine.md) A secured rollout stopped with its command's machine, or with a new token
- [7212](7212-a-replaced-admin-token-came-back.md) A replaced admin token came back with an old etcd
- [7220](7220-a-copied-ledger-refilled-etcd.md) A ledger that was copied with the bundles refilled etcd
- [7221](7221-the-orders-moved-to-an-empty-mount-point.md) The orders moved to an empty mount point
- [7222](7222-a-trial-from-before-a-move-took-the-live-orders.md) A trial of a backup from before a move took the live orders
- [7223](7223-deploy-replaced-answers-that-it-had-not-seen.md) `deploy` replaced known answers that it had not seen
- [7224](7224-an-outage-passed-for-lost-answers.md) An outage passed for lost known answers
- [7225](7225-a-disputed-machine-answered-alone.md) A disputed machine answered alone
- [7226](7226-an-old-disk-hid-running-servers.md) An old disk of etcd hid running servers
- [7227](7227-restarted-nodes-waited-for-the-bundle-store.md) Restarted nodes waited for the bundle store
- [7228](7228-a-copy-of-etcds-disk-gave-the-live-fleet-orders.md) A copy of etcd's disk gave the live fleet orders
- [7229](7229-running-nodes-followed-the-disk-from-before-a-restore.md) Running nodes followed the disk from before a restore
- [7230](7230-a-folders-restore-left-a-later-model-serving.md) A folder's restore left a later model serving
- [7231](7231-an-undeploy-on-a-blank-etcd-was-confirmed.md) An `undeploy` on a blank etcd was confirmed
- [7232](7232-a-move-left-the-old-ledger-valid.md) A move left the old ledger valid, with no word
- [7233](7233-a-damaged-list-of-fences-kept-new-frontends-out.md) A damaged list of fences kept new frontends out
- [7234](7234-a-tie-of-large-machines-never-ended.md) A tie of large machines never ended
- [7235](7235-a-lone-machine-outvoted-its-absent-rival.md) A lone machine outvoted its absent rival
- [7236](7236-sync-could-not-follow-a-finished-move.md) `sync` could not follow a finished move
- [7237](7237-a-restore-from-before-a-move-lifted-a-fence.md) A restore from before a move lifted a fence
- [7302](7302-slow-uploads-shut-out-another-tenant.md) One tenant's slow uploads had another's photos refused
- [7303](7303-two-large-answers-shut-a-proxy.md) Two large answers shut a proxy to all
- [7304](7304-albums-escaped-a-batchs-guards.md) Albums escaped the guards that batches have
- [7305](7305-a-trial-missed-albums-and-early-refusals.md) A trial saw only albums' first photos, and no refusal before dispatch
- [7306](7306-decoders-passed-the-charts-memory.md) Decoders took a frontend past the chart's memory
- [7307](7307-a-frontend-panicked-for-want-of-a-thread.md) A frontend panicked for want of a thread
- [7308](7308-a-tls-client-was-hung-up-on.md) A TLS client beyond `--max-connections` was hung up on
- [7309](7309-one-bad-file-failed-a-partial-batch.md) `allow_partial` did not spare a batch with one file that is no photo
- [7310](7310-malformed-requests-that-were-not-told-so.md) Malformed requests that were not told so
- [7311](7311-a-flood-closed-a-small-connection.md) A flood could close a small connection that was owed a response
- [7312](7312-two-embeddings-could-not-be-listed.md) A model with two embeddings could not be listed beside a classifier
- [7401](7401-a-webps-process-saw-the-next-photos.md) A WebP's process saw the next photos
- [7402](7402-the-python-client-lost-a-whole-album.md) The Python client lost a whole album for one late photo
- [7403](7403-a-backfill-held-up-live-queries-in-the-network.md) A backfill held up live queries in the network
- [7404](7404-alerts-fired-on-sound-fleets.md) Alerts fired on sound fleets
- [7405](7405-demand-read-low-on-a-full-fleet.md) Demand read low on a full fleet
- [7406](7406-the-tap-failed-a-first-call-and-dropped-trailers.md) The tap failed a first call, and dropped trailers
- [7407](7407-the-chart-cut-a-fleet-to-one-pod.md) The chart cut a fleet to one pod
- [7408](7408-an-album-of-pil-images-was-too-large.md) An album of PIL images was too large
- [7409](7409-sound-photos-were-refused.md) Sound photos were refused
- [7410](7410-a-table-gave-clip-a-heading-for-a-label.md) A table gave CLIP a heading for a label
- [7411](7411-a-numbered-folder-served-an-old-export.md) A numbered folder served an old export
- [7412](7412-tag-forgot-a-move.md) `tag` forgot a move
- [7413](7413-hints-that-did-not-help.md) Hints that did not help
- [7415](7415-one-unreadable-image-lost-its-album.md) One unreadable image lost its album
- [7416](7416-an-upright-jpeg-was-refused-for-its-exif.md) An upright JPEG was refused for its EXIF
- [7500](7500-orders-failed-on-other-kinds-of-s3.md) Orders failed on other kinds of S3, and with a thousand versions
- [7501](7501-refusals-were-late-by-choice.md) Refusals were late by choice
- [7502](7502-old-scores-came-back.md) A version's old scores came back, in three ways
- [7503](7503-deploying-again-recorded-answers-unasked.md) Deploying a version again gave it known answers, and other scores
- [7505](7505-what-the-whole-suite-and-a-last-test-found.md) What the whole suite and two more tests of the fixes found
- [7601](7601-deploy-tried-again-for-ever.md) `deploy` tried again for ever
- [7602](7602-a-token-that-was-chosen-again-passed-for-an-old-disk.md) A token that was chosen again passed for an old disk
- [7603](7603-a-copy-of-etcds-disk-took-the-live-fleets-alias.md) A copy of etcd's disk took the live fleet's alias
- [7604](7604-a-backups-note-of-a-term-counted-again.md) A backup's note of a term counted again
- [7650](7650-a-proxy-threw-away-answers-for-want-of-room.md) A proxy threw away answers for want of room
- [7651](7651-hung-look-ups-kept-a-sound-server-out.md) Hung look-ups kept a frontend from a sound server
- [7652](7652-large-uploads-took-the-small-bodies-quarter.md) Large uploads took the quarter that is kept for small bodies
- [7653](7653-a-slow-model-held-up-an-albums-other-model.md) In an album, a slow model had a quick one's photos refused
- [7654](7654-a-bad-file-made-an-album-a-miss.md) One bad file made an album a miss for both versions
