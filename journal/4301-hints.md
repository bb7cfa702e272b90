# 4301. Hints that work when pasted

## The problem
A newcomer with a ResNet-50 that was too slow followed our hints, and they broke four times. The hinted `train` made version 1 again. `train` said to compare accuracy, and `eval` refused its bundle. A mirror compared nothing while the old version missed its deadline, so `promote` wanted `--force`. The Python client ignored the deadline that `configure` had set. No hint carried the `--store` that its command had been given.

## What changed
| Fault | Options | Chosen |
|---|---|---|
| Versions collide | Look up a free name for each hint; or name a version after its content | The second. `int8-3fa2c1` needs no store, so `tune` by itself is safe too. Its cost: perf_analyzer needs numbers, and then you pass `--version`. |
| `--store` is missing | Edit about sixty messages; or complete every command in backticks where it is printed | The second, in `fleet/hints.rs`. It repeats the flags on the process's own command line, and never a token. Nodes' logs and the `advice` of `status --json` are not completed. |
| The model's flags are missing | Say "with any flags that describe the model", as before; or repeat them | Repeat them. `status` knows none, so it names the stored bundle, which `tune` now takes. |
| Int8 or a longer deadline | Guess int8's time, as three copies of one rule did; or offer both | Both. `tune` measures what the rule guessed, so the rule and a field of the metrics are gone. |
| The client's 60 ms | Send no `timeout`; or ask for the model's deadline | Ask. The blocking client counts from when a call was queued, and no client accepts a late answer, so it needs the number. |

## The mirror
My first try ran a row again when the core had refused it for its deadline. It compared 5 answers in a minute, of 25 queries a second with a tenth mirrored. I guessed that background work was starving, and was wrong: background requests beside that traffic took their 0.1 s. A frontend that knows a model to be too slow refuses nearly every query before the core sees it. So the edge now keeps a drawn request's first row, and hands it over if the request ends with the cause `slow_model`. Both versions run it in the background, four rows at a time.

The judge still pauses such a mirror for about 15 s in every 40, since the fleet misses all the while. I left that, as the pause is what finds a version that crashes backends.

An embedding in int8 is never the same bytes as its original, so a mirror said that 0% agreed. Two now agree if their distance is at most a fifth of the old one's length, which is a cosine of 0.98. A retrained model's space is far beyond that.

## Not done
`PHOTOS` in a hint is still the user's to fill in. A detector that is named in `models=` still fails the whole request, with a message that now names only `/infer`.
