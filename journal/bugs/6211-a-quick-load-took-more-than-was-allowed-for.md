# 6211. A quick load took more memory than was allowed for

**How it showed.** An independent test saw a quick load ([journal 6200](../6200-a-restart-is-mostly-a-load.md)) peak at about ten times its bundle's files. Memory counted as ample if it had room for five times and 1 GiB. No load was seen to fail.

**The cause.** The five dated from before loads took more to end sooner. Loaders peaked at 187, 213 and 295 MB for bundles of 10, 12 and 29 MB. Much of that is fixed, but it grows by about six times the files. So only the spare GiB made the rule safe, and a large bundle would use that up.

**The fix.** `LOAD_IN_COPIES` is 12. Under a tight limit, a large bundle now more often loads the slower way, or after another. We measured no bundle above 29 MB, and added no test.
