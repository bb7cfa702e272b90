# 1241. A dead node blocks no order

**The problem.** Each name had one trace, which never expired. Death was guessed from a host's name and a free port, which took live nodes for dead ([1133](bugs/1133-another-containers-loopback-looked-free.md)), and could never be shown for a pod on another machine. Traces piled up until every order failed.

**The design.** Each process has a record under a random id, with the digests that it may serve, written before it acts on them. An answer takes a frontend and a server, and either enforces [its epoch](1240-one-rule-withdraws-a-version.md). So an order fails only for an unheard pair. Two things keep pairs rare:

- *Proof from the process's own kernel:* a lock file, an abstract socket, or the clean close of an idle link. A reset is no proof, since firewalls send those. Nor is a close if the two ends see different addresses, since a proxy may have made it.
- *Rounds.* While any process is newly absent, one frontend counts rounds of 15 s in the store. Two nodes without leases serve together only if the last rounds that they read are at most one apart. In an outage of the store all have the same round, and serve on. No clocks are compared.

**Rejected without building.** Letting records expire takes live nodes for dead ([782](bugs/782-nodes-were-forgotten-after-a-day.md)). Asking Kubernetes proves nothing, as a pod that was deleted by force may still run. Leases are only an option, `--needs-store`, whose cost and bound are in 1240.

**Measured.** Four servers and two frontends ran on etcd, each in its own network, host name and process namespaces, under 100 photos a second. In about 22 s, 24 servers and 12 frontends were replaced under new names. Then came `rollback`, `rollout start` of the version just left, `configure` and `undeploy`. One run each:

| | Exit statuses | Orders that took effect |
|---|---|---|
| `7f21f53`, all killed | 1, 1, 1, 1 | All but `rollout start` |
| All killed | 0, 0, 0, 0 | All |
| A third of the servers unplugged first | 0, 0, 0, 0 | All |
| A third of both kinds unplugged first | 1, 0, 1, 1 | All. `status` listed just the 12 that were unplugged |

In the three runs of this design, each of the 250 or so answers after each order had the right version. The first `rollback` took over 20 s, in the old release too, most likely because a rollout waits that long for servers that had leases at its start.

**Wrong guesses.**
- At first only frontends watched servers. A frontend that was killed then stayed a partner for any server that fell silent. Servers now see the same link close, and a frontend that closes it for another reason says so first.
- One run of `test_no_setting_is_confirmed_while_a_loading_frontend_could_answer_without_it` had `configure` succeed beside a frozen server. That server never wrote again after it was woken, so it had probably died, which would make the success right. We did not find out why, and 17 more runs did not show it. The test now checks that the server lives.

**What is left.** A frontend and a server that fall silent within a minute of each other, as on one machine that loses power, cannot be told from two that serve on. They fail the orders that concern their versions until `--forget-absent`. Only the last 64 such losses are kept, so that the store does not grow for ever.

**Replaced servers stayed "lost".** When most leases had ended, frontends kept those servers for an hour, and churn made the dead outnumber the living. Each arrival now cancels one expiry. That was not enough: in the runs above 15 or 16 servers were still listed after 80 s, by frontends that had started amid the churn and seen no arrivals. A frontend now dials each server whose lease ends just after its own start, and does not count one that is silent. A further run then listed none.
