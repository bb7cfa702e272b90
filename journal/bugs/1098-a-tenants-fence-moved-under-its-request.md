# 1098. A tenant's fence moved under its request

**How it showed.** An independent check found it while attacking [1084](1084-each-row-had-a-fence-of-its-own.md). With two tenants, one patient request of 64 different harmful rows ended 16 of 16 servers.

**The cause.** A tenant's fence took the place of the request's, and was asked for anew at each re-send. Once the first servers had gone the tenant was penned, and its pen was chosen from the servers that had been kept from it.

**The fix.** A request's rows keep the fence that the first of them had, and stay inside any later one as well.

The cost: a row whose tenant's fence moves while it waits has fewer servers to be sent to again, and is refused if none is left.

**The test.** `nor_can_it_once_its_tenant_has_been_penned_for_it` in the core's `tenants.rs` failed before.

**The attack.** The fence held for an independent check's patient request, but not when its rows waited for their share ([1116](1116-waiting-rows-lost-their-fence.md)).
