# 543. The largest tenant's first batch reached every server

**How it showed.** One request of 64 different harmful inputs [reached 16 of 16 servers](294-a-new-harmful-input-each-time.md), from the largest tenant or the only one.

**The cause.** Servers that were kept from such a tenant would have stood idle.

**The fix.** The rows of one request, their re-sends and their parity are kept from one server in eight. Each request leaves out others, so none stands idle.
The largest of several tenants is also kept from one in sixteen, while the servers are under half busy. The cost is that one large batch has an eighth less room.
The simulated `slice`, `busy`, `batches` and `kestrel-busy` miss exactly as before, since they have one tenant and one row to a request.
What is left is several requests at once from the only tenant, or from the largest on busy servers. Before any server is lost they look just like its ordinary traffic, which needs every server.
Keeping the largest tenant from one in sixteen at all times would close that where there are several. But it would take 6 to 12% of an honest tenant's peak.
With one server of 20 taken away, three seeds of `busy` missed 0.007 to 0.010%, against 0.001 to 0.003%. A higher threshold is no cure, since that tenant can make the servers busy itself.

**The test.** In `crates/core/tests/frontend/tenants.rs`, `one_batch_of_the_largest_tenant_cannot_reach_every_server` and the two after it failed before. The next shows what is left, and is expected to fail.

**The attack.** The review's script that changes one pixel each time ended 6 of 16 real servers, and another tenant was answered.
The cost shows on a small fleet: under `plain`, with time for one inference, a batch that needed all 64 lanes was refused three times in seven, and never before. [704](704-a-batchs-parity-takes-its-rows-lanes.md) is older.
