# 1097. A mirrored request's first row had no fence

**How it showed.** An independent check found it while attacking [1084](1084-each-row-had-a-fence-of-its-own.md). A version that hangs on white images was mirrored. One request of 64 such rows ended 8 of 8 servers.

**The cause.** The copy of a request's first row did not say that it opened a batch. So it stood outside the fence, and was sent again to just the servers that the fence had kept well.

**The fix.** It says so, as a client's first row does. The copies still go under no tenant's name, so that they take nothing from a share. Only the request's own fence holds them, and not its sender's pen.

**The test.** `test_nor_do_their_mirrored_copies` in `tests/test_trust.py` failed before.

**The attack.** An independent check only read the change.
