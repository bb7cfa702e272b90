# 5302. A sound machine cleared another's name

**Found by** an independent test of reconstructions and spot checks at `db498c4a`.

**How it showed.** An outvoted server ended, and a sound one on another machine took its address. When the first came back, nothing was held against it, and it answered wrongly again.

**The cause.** The recheck went on by address, and took the newcomer's hundred right answers for the accused's.

**The fix.** A recheck knows its machine. It waits while the address is listed for another, or for two, and then keeps only the accused machine out. The newcomer is idle until the old lease ends, for about 12 s.

**The test.** `another_machine_at_its_address_serves_and_does_not_clear_an_outvoted_server` in `crates/core/tests/frontend/machines.rs`.
