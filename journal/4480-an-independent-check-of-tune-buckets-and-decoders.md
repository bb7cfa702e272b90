# 4480. An independent check of tuning, zero-shot labels, buckets and decoders

These features were used from the manual, with files and models that their authors had not used. It was a debug build on a busy Emerald Rapids, so nothing was timed.

## What held

| Feature | Tried | Result |
|---|---|---|
| The JPEG decoder ([4201](4201-a-small-jpeg-in-a-lane.md)) | 250 files from an encoder with random Huffman tables, samplings and restarts, 220 photos, and 300 files with a flipped bit, under five recipes | The bytes and refusals of release 0.5 |
| HEICs ([4200](4200-heics-that-libde265-misreads.md)) | 72 from pillow-heif, in three subsamplings, with tiles, alpha, 10 bits and turns | A stored version's pixels are those of 0.5 for 67. The other five are in 4:4:4 with default lists. They were up to 65 levels from pillow-heif's, and are now within one |
| Zero-shot labels | SigLIP, 7 photos and 11 labels, with accents, Chinese, braces and one that is too long | Every score is within 0.01% of the pipeline's in transformers |
| `tune`, int8 | ResNet-18 | 100 of 100 answers have the bits of ONNX Runtime alone. It stated 98.8% on 172 photos (95.9% to 99.7%), and 600 others gave 97.3% |
| `--serve bf16` | Swin-T | 8 of 8 answers have those bits. It stated 100% on 64 photos, and 100 others gave 100% |
| `tag` from S3 | 260 objects in moto, 21 with odd keys. Eight kills while four requests in nine failed and objects were replaced, an outage, and an expired token | Each line has the hash and the scores that 0.5 gave its content from a disk |
| `tag -` | The same keys as URLs, and malformed lists | The same, or a message. A refused read leaves the earlier line |
| Files of `tag` | One from 0.5, resumed by both releases in turn | Unchanged |
| `/openapi.json` | Albums, several models, a tagger and refusals | Each response fits it |
| Together | `tune` with a SigLIP folder and photos in S3 | It works, and leaves no copy |

## What was mended

**A list of labels had no guard.** The reader of label files leans on the number of classes: a line too many is a heading, and any other slip gives a wrong count. A zero-shot list has no such number. So `label`, `# pets` and `cat, dog, bird` each became one label, and the command never showed its labels. Under CLIP's softmax a stray label changes every score.
Dropping such lines would be a guess, since `tag` and `label` are things that photos show. They are now refused, a JSON list is the way to keep them, and a note gives the count and the first and last texts. A heading that we do not know, or a row of totals, shows only in that note.

**An agreement that showed nothing.** SigLIP gave none of our photos a tag at 0.5, so any copy of it agrees 100%. The rule for rare classes kept `tune` from choosing one, but its hint offered `--mean-only`, and its warning blamed `--mean`. The warning now names the threshold.

**A generated client had no `/infer`.** Two arrays had no `items`. That is valid, so the tests passed, but openapi-python-client left out the route's request and response. With them it generates all, and nine calls through it worked.

**`--prompt` was ignored** for a folder with its own ONNX file. It is refused.

## What stays

- Two claims in the manual were too strong, and now say so. Squeezed to 224 pixels, 12 photos in 120 had values 3 to 8 levels from Pillow 13's, for the reason in [2332](bugs/2332-two-promises-about-photos.md). A turned HEIC with an odd side, or in 4:2:2, had values up to 25 levels from pillow-heif's, and 1.3 to 1.9 on average. Release 0.5 does the same.
- If the store fails on one object and no others are left, `tag` waits out `--give-up-s` and blames the store. No line is lost.
- `tune` cannot improve a bundle that is quantised already, though `deploy`'s hint offers it. It calls that model the original.
- `tune` chooses by the mean agreement, and not by the low end of its interval.
- `tag` lists a bucket twice, once for its progress bar.
- Messages about a model in S3 name its temporary copy.

Real S3, real CLIP weights, real phones' HEICs, a processor without AMX and the sizes of `tune`'s fleets were not tried.
