# A failed hub passed off old weights as new

An independent check at 68a94b86 let a token expire between two deploys of one `hf://` name. The second exited with 0, and stored the first one's weights as version 2. `snapshot_download` answers from its cache after any HTTP error but a missing revision, after a timeout, and after a cut connection, and says nothing.

**The rule: only the hub may say which commit a revision means.** A commit's files are the same wherever they come from, so every cache is safe once the commit is known. `hub.py` asks for the commit and its list of files in one call, downloads those files by that commit, and prints it.

| Option | Why not |
|---|---|
| The client's `resolve_revision` | It falls back on the cache too. |
| Resolve, then `snapshot_download` by the commit | If its listing of the tree fails, it returns whatever part of that commit is on disk. Its listing has no timeout, so a silent hub hangs it for good. |
| Fall back with a warning | Scripts do not read warnings, and a version's name is never reused. |

## Each place that caches

- **The hub's references.** Ours is written after the last file, so offline mode gets the last whole download, and says so.
- **Partial snapshots.** Weights are fetched last. Otherwise a snapshot could have its weights and lack `processor_config.json`, which overrides the other recipe.
- **A full commit in the address** is taken from the cache if the hub fails, since it cannot be stale.
- **Our exports** are kept under the digest of their files. That digest was taken before the export, so a checkpoint that a training run overwrote meanwhile would have been kept under the old one for good. It is now taken again afterwards.

The costs: shards are fetched one after another, and `up --bundle hf://NAME` no longer starts without the hub, unless it has a commit or `HF_HUB_OFFLINE=1`.
The tests are in `tests/test_hub_failures.py`.
