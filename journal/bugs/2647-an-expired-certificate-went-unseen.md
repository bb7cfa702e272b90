# 2647. An expired certificate went unseen

**Found by** an independent test of a secured fleet at 11ee8e25.

**How it showed.** The frontends' `--tls` certificate ran out while they served. All 339 new connections failed, `status --check` passed, and no alert could see it.

**Cause.** A certificate's dates were checked only as it was loaded, and a failed handshake is no query.

**Fix.** A frontend checks the certificate in use whenever its metrics port is read. `status` says to renew it, `--check` fails, and `TailcutCertificateExpired` fires.

**Tests.** `test_the_check_fails_until_an_expired_certificate_is_renewed`, which failed before, and a case in `alerts_test.yml`.

**Cost.** One certificate is parsed for each reading of the metrics. Nothing warns ahead of the date, and a proxy's own certificate is not watched.
