# The image, the chart, and a bug that only containers found

## A frontend with a new address stayed ready, and answered nothing

The Compose test disconnects containers under load, with a 10 s deadline, and allows no refusal. It
passed once, then failed with a `deadline` refusal. Cutting and reconnecting by hand showed nothing,
with each container getting its old address back. But Docker hands out the lowest free one. With a
new address, all of a frontend's links are dead without a reset. The core reopens a link only when
a job on it is 2 s past its deadline, so the frontend said that it was ready for 12 s. With a
client's 60 s deadline it would have been a minute. The bench's cuts never change an address.

The test now makes two containers come back with new addresses, which failed in the same way. The
fix is `TCP_USER_TIMEOUT` of 2 s on links: the kernel knows that nothing is being acknowledged, which
a frontend cannot tell from a slow model. A frozen server's kernel still acknowledges, so stalls
are handled as before. With it the test passes.

## The image

| Option | |
|---|---|
| Build in `rust:`, run on distroless | The usual way. We could not have tested it without a registry. |
| Copy our executable onto a base image | Breaks when the builder's glibc is newer than the base's. |
| **No base: the executable, ONNX Runtime and what `ldd` lists** | 69 MB, and the image that is tested is the image that ships. Scanners find no package list in it. |

Its first run failed because `deploy` wanted `/tmp`. `TMPDIR` now points into the cache.

## The chart

- **Rack.** A pod cannot read its node's labels on most clusters. The default is the node's name,
  which needs no rights. A label costs an init container and the right to read nodes. The zone is
  not the default, because three zones are fewer than the five racks that a group wants.
- **Deployments, not StatefulSets.** A node's disk decides nothing, and a StatefulSet cannot add a
  pod before it removes one, so each update would eat into the spare.
- **Extra flags are arguments, not variables.** A mistyped variable is ignored, and a mistyped flag
  stops the pod.
- **Checking it.** Debian 12 has no Helm. `helm-python-sdk` wraps Helm's own library, and
  `kubernetes-validate` holds the schemas. No cluster has run the chart.

## Settings

The config file's values become the flags' defaults before the command line is parsed. That gives
the usual precedence and the same error messages for nothing, and a new flag needs no further code
to work from the environment or the file.
