# Short and replaced admin tokens

Journal 893 records that a token of under 24 characters was left out of the signing key, so any node could sign a withdrawal. Such a token is now refused wherever etcd is opened, and a fleet that has one must replace it before upgrading. Test: `test_a_member_recalls_nothing_though_the_admin_token_is_short`.

An independent test of a secured fleet at 5ad347da found that a frontend lost the store for good once its token was replaced. A node whose token etcd refuses now connects by its certificate, and warns. Test: `test_a_frontend_that_holds_a_replaced_admin_token_still_follows_the_store`.

**Cost.** The upgrade step above. No query's path is touched.
