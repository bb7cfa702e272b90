# An expired certificate replaced a good one

A review of the code at 5ad347da suspected it, and a test showed that a frontend began to show clients a `--tls` certificate that had expired. A renewal was checked only for a key that matches, since we do not know its authority.

Its dates are now checked, by rustls against no authority: that reports a bad date before it looks for an issuer. The last good certificate stays, and one that is not valid yet is tried again each second. A frontend with only an expired one no longer starts.

Test: `test_an_expired_certificate_does_not_replace_a_good_one`, which was an expected failure.

**Cost.** One more check of each new certificate, which was not measured. No query's path is touched.
