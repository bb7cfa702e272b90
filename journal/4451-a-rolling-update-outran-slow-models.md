# 4451. A rolling update outran slow models

We upgraded three servers from 0.5 under load, one at a time, and waited for each one's `/ready`, as the manual says. They held five models, and the machine had a load of 90 to 140 on 32 cores. ViT-B in int8 was `unavailable` in the whole fleet for about 75 s, and ResNet-50 in floats for about 20 s.

A server was ready 10 s after its first model had loaded. That took 3 s for the smallest, and up to 105 s for ViT. [085](085-catching-up.md) chose that limit, since a fetch from a dead mount never ends, and expected a large model to be "short of a few servers". Release 0.5 has the same rule.

| Option | Why not, or why |
|---|---|
| A longer limit | Some model is slower still, and a hung fetch would keep a server's sound models out for that long. |
| Join only when every load has ended | The same, for good. |
| Join after 10 s as before, but keep `/ready` at 503 while a fetched version is on its first try | Chosen. Nothing routes by a server's `/ready`, so its quick models serve meanwhile. A load that hangs already has a limit of its own. |

Only first tries count, or versions that a server cannot load would take turns to keep it unready. Once ready, it stays so through later loads.

**What is left.** A fetch that is still going 10 s after the first model has loaded is not waited for, so a large bundle on a slow link can still be outrun. A server that fails to load one model and serves another is ready too.
