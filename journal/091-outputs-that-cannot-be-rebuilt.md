# Outputs that cannot be rebuilt, and models with no parity

## The problem

A bundle knew one output. With the demo's model given a second, `label`, release 0.1 answered with
`scores` alone and said nothing. With its output scaled to length 1, as an embedding is, it was recorded
as logits and `train` reported 86% agreement, since the largest coordinate was still the same one. An
audit found such a vector rebuilt with a cosine of -0.83. And nobody could try tailcut without
training a parity model first.

These are one problem: something that the model gives, and that no code stands behind.

## What we chose

An output is the scores, which may be none, and the other tensors, packed with their shapes. Codes see
only the scores. A manifest may leave out `output` or `code`. A bundle without `code` has no sizes, and
the core spends no parity on a bundle without sizes, so a bare model, an embedding and a misread old
bundle need no case of their own there.

**What a request that names no outputs gets.** The protocol says all of them. We weighed three answers
to a late query:

| | |
|---|---|
| Never rebuild it | Safe, but adding a debugging output to a model would turn parity off for most clients, unseen. |
| Rebuild, and fill the others with NaN | An integer label has no NaN, and 0 is a class. That is a guess. |
| **Rebuild, and leave the others out** | A client that needs one finds it missing, and cannot misread it. Naming it makes the request exact only. |

**How they travel.** Hiding the bytes in the list of floats would have left the wire alone, but every
check for NaN and every comparison of two outputs would then have had to know where the scores end.
They have a field and a message of their own. Only bundles of format 2 have them, which release 0.1
does not load, so the message needs no negotiation.

**Batches.** Nothing says how an output of any shape divides among a batch's rows, so a server runs such
a model one row at a time. Only models of under a millisecond or so were batched anyway.

**`deploy` reads the model in Rust,** so that the image needs no Python for it. The rules for telling a
form are then written twice. Having `train` call the executable would have avoided that, but would tie
the Python package to finding it. `tests/test_bare_models.py` holds both to the same 13 cases.

## Old bundles

Refusing a tagger that 0.1 recorded as logits would take a working model down in the middle of an
upgrade. Its exact answers were always right. So on opening a bundle of format 1 we look at how its
graph ends, correct the form and drop the code. The digest stays, so old and new nodes still agree.

## What it cannot do

- One row's outputs must fit a frame of 4 MB, which rules out most segmentation at full size.
- The input is still one image.
- A linear layer of 10 or 300 values named `output` is taken for logits, with a note. It may be an embedding.
