# An image without the laboratory

## The problem

The image's executable held the benchmark, the simulator, the demo's controls and the injected delay. So one environment
variable could slow a production server, and every inference passed through the workload's formula, with a median of zero.

## The options

- **A second executable for the lab.** `bench` starts its own file as the nodes, and users know one command. Not built.
- **`cfg` in the server.** The product's crate would still depend on the lab, and its loop would differ between builds. Not built.
- **One seam, and one feature.** The server's loop hands each outcome to a `Gate`. The product's lets it through, and
  `lab/delay` brings one that holds it back. Only `crates/cli` names the lab, behind the feature `lab`.

We took the last (`4649eb4`). A server with no `--inject-` flag takes the product's gate in both builds.
`make test` runs real nodes from the build without the lab, and `tests/test_layout.py` keeps the other crates from depending on it.

## What it cost

| stripped | |
|---|--:|
| With the lab, as in the wheel | 38.3 MB |
| Without, as in the image | 31.2 MB |

We hoped for less code, and got 250 lines more: the seam, the error that says where a missing command went, and their tests.
[The libraries](122-libraries.md) took 50 away, and untying the import circles added 40.

The Compose test needs queries to be under way when it kills a container, so it still runs the build with the delay.
It also passed once, by hand, on the image's own build.

## What is still tied

- The simulator's files all add methods to one `World`, and import each other.
- The edge's `grpc` and `relay`: a proxy's call is handled by the gRPC routes, and a stream carries that call to its own task.
- The core's `client` and `frontend` share two types and a constant.
- `LocalEtcd` stays in `crates/fleet`, whose own tests need it, though only the lab calls it otherwise.
