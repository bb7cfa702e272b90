# 462. Copies showed what another tenant had sent

**How it showed.** In the core's harness, a tenant sent 64 copies of a photo. They were 64 jobs if any other tenant had had it
answered in the last 10 s, and 3 jobs if not. A large enough batch would show that in its time, or by being refused.

**The cause.** [Copies wait](253-copies-each-had-three-servers.md) unless their input was answered lately, and that was
remembered for all tenants together.

**The fix.** Whether copies wait goes by the tenant's own answers. Strikes still go by everyone's, so a harmful input has no
more servers than before. It costs a second table of 4,093 entries. A tenant whose copies arrive during the very job of
another's still shares its output, and so may be answered early. SECURITY.md says so.

**The test.** `copies_of_an_input_do_not_show_whether_another_tenant_has_sent_it` in `crates/core/tests/frontend/tenants.rs` failed before.

**The attack.** An independent attempt only read this fix. It found no other sign of another tenant's inputs than those in SECURITY.md.
A second found one in the table itself, which is mended in [765](765-a-forgotten-answer-showed-what-another-had-sent.md).
