# 330. A made-up receipt rolled back a canary

**How it showed.** A tenant who played a proxy sent hopeless requests with a receipt that named the canary's bundle, and a healthy rollout was rolled back.

**The cause.** A receipt chose the version, and the request still counted as one that had named none.

**The fix.** A request whose version a receipt chose is left out of the trial, as a pinned one is. If the receipt is honest, the first frontend was the one to count it.

**The test.** `a_request_whose_version_a_receipt_chose_is_no_part_of_a_trial` in `crates/frontend/src/catalog.rs`. It fails with the fix taken out. A review's reproduction no longer shows the bug.

**The attack.** An independent attempt read this fix and reran the reproduction, and found no break. It tried no other way on real processes.
