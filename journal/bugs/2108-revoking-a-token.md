# Revoking a token stopped frontends, and spared an upload

**Found by** an independent test of the operator's tools.

**How it showed.** Once a tenant's token was removed, no frontend with a `--tenant-share` for it could start. And a request whose body was still coming was answered, however long after.

**Cause.** A share with no token was taken for a misspelling. A token was looked at only with the head.

**Fix.** Such a share is kept, with a warning, and holds if the token comes back. A token is looked at again once its body has come.

**Test.** `test_a_revoked_token_loses_its_upload_and_stops_no_frontend_from_starting`.

**Cost.** A second look-up of the token for each request, which was not measured. A misspelt `--tenant-share` now gives only a warning.
