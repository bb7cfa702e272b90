# 1059. A move was confirmed to servers that were dead or out of reach

**How it showed.** An independent check of the operator's commands found it. `configure --place-on` exited 0, and every query was then refused. The new servers had a wrong `--advertise`, or had been cut off from the frontends, or were killed just after they had loaded the model.

**The cause.** The command went by whether a server had ever been reached, or had started with no frontend to wait for. And a dead server's report lasts longer than the command waited.

**The fix.** A server reports whether any frontend is connected now. Before the old servers let go, the command raises the settings' epoch, and counts only the new servers that answer to it.
The model stays where it was unless more than half of them do, and one of those has a frontend. It costs a write, and up to 15 s more if a server is silent.

A link that is cut without a word counts until the server notices. Servers of older releases are taken to have a frontend.

**The test.** The first two in `tests/test_new_homes.py` failed before.

**The attack.** An independent check found that a rollout during a move made it fail ([1125](1125-a-rollout-made-a-sound-move-fail.md)).
