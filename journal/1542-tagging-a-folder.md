# 1542. Tagging a folder

**Problem.** A backfill needed the user's own retries and checkpoints. `tailcut tag` must survive a kill, leave one line for each file, and hold little memory for a million.

| How it knows what is done | |
|---|---|
| A checkpoint beside the output | Two files can disagree after a kill. |
| Lines in sorted order, so that the last one is the checkpoint | It must sort a whole directory, misses files that are added later, and one slow photo holds back all lines behind it. |
| **The output itself, read back as sorted hashes** | Chosen. It takes 16 bytes a line, and deleting a line does that file again. |

Only a last line that begins as ours do, and has no end, is cut off. Any other file is left alone, since `--out` may name the wrong one.

**What gets a line.** A line is for ever, so only a fault of the file gets one. A refusal for room or time is retried, for just the models that refused.
A wrong model or token would give a million lines of errors, so one pixel is sent first, and whatever is wrong with that stops the run.

**Failover** is a child `tailcut proxy`, as in the Python client. Calling the proxy's driver in this process would save a copy of each photo, and tie the command to its insides.

**At the frontend** background photos have their own queue at the lowest priority and their own memory for pixels. They are refused once bodies hold half of what large ones may, so a backfill cannot take live requests' memory.

**Measured** on four busy cores. A million small files, half of them in one directory, with a kill after 100 s, took 202 s and gave a million different lines. The command held 39 MB at most, and its proxy 24.
Beside 40 live photos a second for EfficientNet-Lite2 on three one-lane servers, it tagged 81 a second, and all 548 live answers were exact. Before the core knew of priorities, 59% of them had been refused.
