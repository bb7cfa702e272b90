# A secured rollout stopped with its command

The manual admitted it, and an independent fault test at 5ad347da showed both versions serving 30 s after the command of a 5 s canary was killed. Frontends advance a rollout by writing the model's record, which their role in etcd forbids.

One design would let frontends write a rollout's steps under a key of their own, which every reader checks against the order. We did not build it. A stolen frontend's key could rewrite that key at any later time, and so bring back a version that was rolled back. Nodes of 5ad347da would not see it either.

So the right stays with the admin token. A command that has the token starts a copy of itself in another process group, which waits on a pipe. If the pipe closes with no word of success, the copy drives the rollouts until each has ended or is held. That covers a kill, Ctrl-C, a lost terminal and `--detach`.

It does not cover the loss of that machine or container, or a held canary that turns bad, which only loses its traffic. It costs one idle process for each such command.

Test: `tests/test_secured_rollouts.py`.
