# 2203. A fault changed the kind of processor that served

**Found by** a review of [2004](2004-two-kinds-of-processor-both-said-exact.md)'s cost. With its two SSE servers killed, an int8 model was answered `exact` by the AVX2 one, with other scores.

**Cause.** Each frontend took the commonest kind that it could use at that moment. A cut could so have two frontends give two exact answers.

**Options.**

| Option | Why not, or why |
|---|---|
| Refuse while the dead are still listed | That only puts the change off by 41 s, and a new frontend never lists them. |
| Serve only on the kind that recorded the known answers | Most models are deployed from a laptop. |
| Fix the kind for the version's life | A move to new machines would end in an outage. |
| **Store the choice, and make it again only when servers are added or drained** | Chosen. A loss is told from a drain by the server's goodbye. |

An independent test then showed that restarting one server of five changed 60 answers of 60, and four labels. So a drain moves the choice only once another kind has over three times as many servers.

A second test found three faults in that. A model that was placed on another kind was refused for good, and so was one whose servers had been drained while no frontend ran. The choice is now also made again when the placement changes, or the other kinds' servers have all restarted. And crashed servers that returned under new names counted twice, and took the model over. Those that a new choice would promote must now answer a call first, for which the ring waits up to 2 s.

The store has the choice under `suspects/processors`, and only for a fleet that has had two kinds. Running frontends write it back after a wipe.

**Tests.** `test_only_the_commonest_kind_serves_a_model_in_int8_even_while_it_is_lost` replaces a test that expected the other kind to answer. `test_an_operator_can_move_it_to_another_kind` guards a move.

**Cost.** While all servers of the chosen kind are lost, the model is refused though others are idle. Nothing is added to a query's path.

**Left.** Scores change when an operator moves a version to another kind, or if that kind is back first after the whole fleet was lost. Each cell chooses for itself.

**Versions of release 0.3** still have no known answers until they are deployed again. Nothing recorded what they gave then, and a server that recorded them now might be the faulty one. Since [2200](2200-a-lone-server-was-never-compared.md), spot checks compare their servers whatever the classes.
