# A proxy said to retry an unknown name

**Found by** an independent test of the clients at 5ad347da.

**How it showed.** Over gRPC, `fashion/1` was `unknown_model` at a frontend and `unavailable` at a proxy.

**Cause.** The proxy read any name with a slash as a list, found `fashion` in it, and overruled the frontend.

**Fix.** Over gRPC only a comma makes a list, at both.

**Test.** `test_a_proxy_and_its_frontend_agree_on_a_name_with_a_slash`.

**Cost.** None, since only a refusal's reason changes.
