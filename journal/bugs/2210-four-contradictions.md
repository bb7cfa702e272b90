# 2210. Four places where the documents contradicted each other

**Found by** an independent list of the promises at 5ad347da. Each is settled for the stronger promise.

| The stronger | The weaker | How it is settled |
|---|---|---|
| Exact scores are within 1e-4 | Classes served together at 0.002, 0.1 or 0.5 | Those bounds now only admit a server to load a version. Spot checks hold a lone class to the others' answers ([2200](2200-a-lone-server-was-never-compared.md)), and one kind of processor serves a model in 8 or 16 bits through any fault ([2203](2203-a-fault-changed-the-kind-of-processor.md)). What those leave is listed as bugs. |
| A machine that stays wrong is fenced | A version's last server stayed, and so did half of some classes, and all in a tie | None stays since [2001](2001-servers-that-differed-served-on.md). In a tie, two must agree on each answer. A machine beyond a fifth of the fleet is kept from the version that it got wrong. |
| A query is held to three servers | Its parity may reach a fourth | The code keeps both. A query's own jobs reach three. A seat in a group takes the place of one of those, and its parity query may try two servers, so an input's pixels reach four. The manual now says that. |
| No response depends on another tenant's input | All tenants share the quarantine | A quarantine is keyed by a hash of the whole input, so it refuses only a query whose own input has crashed the model. No answer's content depends on another tenant, and neither does any refusal of another input. That the refusal comes sooner shows that somebody sent the same bytes. A quarantine for each tenant would hide that, but would let each crash three more backends, so SECURITY.md keeps it as a limit. |

**Cost.** None beyond those entries'.
