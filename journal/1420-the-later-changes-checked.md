# 1420. The later changes, checked

This was an independent check of the changes after `14e427a`, and it wrote none of them. It ran on release builds without LTO, on at most ten cores of a busy machine.
Each run was made once, on `d3ba5d4` unless it says otherwise. **It found no wrong answer from a server. Late refusals still break a promise.**

## The outside checker

It had the seed 363569. **It failed on P17 alone.** Of 738,405 requests none was dropped, answered twice or answered wrongly, and no withdrawn version answered through 21 rollouts and 13 rollbacks.
Six answers were late, and all were excused. Of 359,260 refusals, 46,485 came late: 29,185 in overload, by up to 1.4 s, 17,243 on waking, and 57 over saturated gRPC.
The checks of JPEGs and uploads below shared its cores for part of the time.

## The decoder of large JPEGs

This ran on `a6276c3`, with files of 4 to 7 megapixels that were resized to 224x224.

**All 392 whole files were decoded** (seeds 1 and 2). They had three samplings, restart markers, progressive scans, grey, odd sizes and all eight orientations.
The median file was 0.1 of a level from Pillow's full decoding on average, and 0.3 from its draft mode. The worst file was 1.1 levels from the full decoding, and the worst pixel 26.

**None of 7,824 damaged files caused a crash or a hang** (seeds 3 to 5). The damage was random, with no guidance from coverage.

| Damage | Files | Decoded |
|---|--:|--:|
| Cut short, with or without an end marker | 1,779 | 0 |
| A hole of zeros | 869 | 0 |
| 512 bytes missing | 858 | 16 |
| 100 bytes twice | 855 | 52 |
| One flipped bit in the scan | 871 | 652 |
| Up to three bytes of the headers overwritten | 2,592 | 1,022 |

Of those decoded, 1,680 were within two levels of Pillow's draft of the same file on average, Pillow refused 36, and 26 differed. We looked at nine of the last.
Five match Pillow's full decoding, and four are visibly ruined in both decoders. So one flipped bit can still spoil most of a picture, and only `Content-Digest` catches that.

## A real model under faults

Three servers of two lanes ran a 24 MB image model with its parity model, at 40 to 350 photos a second and a deadline of 150 ms (seed 8969). The load average was 45 as it began.
Servers were paused several times a second, one was killed, and a bit of the shared weights was flipped three times. All 9,353 requests got a response.

| Promise | What happened |
|---|---|
| No answer comes from damaged weights | All 2,911 exact answers were within 5e-7 of ONNX Runtime's. Each flip was found. |
| Never a guess, and `exact_only` | Each of 151 reconstructions was nearest to its own photo's scores, of 24. None went to an `exact_only` query. |
| A stopped job blames no input | No query failed and no input was quarantined. We did not count the inferences that were stopped, so there may have been none. |
| At most 5% are rebuilt for room | In overload, 3.8 to 4.8% were rebuilt in each five seconds. **Three single seconds had 6 to 13%,** of about 45 answers. A client cannot tell which were for room, so the limit for each second is unconfirmed. |
| A response comes by its deadline | **38 answers and 206 refusals took longer,** as timed by a Python client with 96 threads on the same cores. That cannot tell its own delay from the frontend's. |
| A damaged copy is reloaded | The first was back within 13 s. **That server was still out of service 25 s after its second flip,** when the run ended. We did not trace why. |

Its rollouts did not take place, because we had given the second version the first one's parity model, which `deploy` rightly refused. So it did not try large loads that take turns, or damage to a version that is kept for a rollback.

## Models by name, and uploads

ResNet-18 and DINOv2 were deployed by their `hf://` names. All 66 forms, kinds of base64, animations and calls of `Client.classify` agreed with the plain upload.
`/embed` matched transformers' own vector for one photo, with a cosine above 0.999999. Labels files were not tried.

## The changed tests

- **The audit is looser.** After a long enough freeze it excuses `deadline` for any bad request but a stranger's or a patient one, where it excused six kinds. The kinds that it newly excuses have no patient twin, so only requests away from a freeze check them.
- The test of nodes that lost the store at different times now freezes its frontend, so it covers the narrower rule of [1245](1245-the-store-went-down-or-back.md). Its verdict is the same.
- The test of a lowered share lost a sleep, and is stricter. The other changes follow new formats, limits and signatures, or only add cases.
- `bench`'s checker is as strict for tailcut. Each of [its new allowances](1400-peers-get-photos.md) needs `--external`.
- We read the differences between eight of the review's reproductions and [their copies](1320-the-new-designs-checked.md#the-reviews-reproductions), and did not run them. No verdict is looser, and the flipped bit's is stricter.
