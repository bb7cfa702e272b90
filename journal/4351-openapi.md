# 4351. A description of the HTTP routes

**The problem.** Gateways and client generators start from an OpenAPI file, and we had none.

| Option | Why not |
|---|---|
| Derive it from the types, as `utoipa` does | The routes are one `match`, and the parsers borrow raw JSON for speed. Their types are not the documents' shapes, so nearly all would be annotations. |
| JSON by hand | Seven actions exist for a model and again for a version, and JSON cannot share them. |
| **YAML with anchors, turned into JSON by `build.rs`** | Chosen. It can drift from the code, so a test holds it to a fleet. |

`tests/test_openapi.py` calls all 22 operations at a frontend and through a proxy, with albums and several models, and then lets schemathesis make up requests. It forbids members that are not described, which the served file allows. One longer run of schemathesis's own command passed 3,619 cases.

Two of its checks are left out. Refusals are 503 and 504 by design, and no schema can say which bytes are a photo. So made-up bodies alone are nearly all refused, and the test gives most of them a real photo.

HTTP asks for an `Allow` header with a 405, and we sent none. Now we do.

**A wrong guess.** Everything passed at once, so we removed `kind` from the description to see the test fail. It passed, because schemathesis adds back any member that is `required`. Removing the optional `id` fails, and that check is now part of the test.

Nothing notices a new route that the file lacks.
