# An upgraded runtime stranded its servers

**Found by** an independent test of the surroundings at `5ad347da`. After ONNX Runtime was upgraded, no rollback worked, and a server that lost its loader stayed alive and answered nothing.

**Cause.** Each loader opened the library by its path, and refused another release.

**Fix.** A server holds its library open, and its loaders open that very file once the path leads elsewhere. If a load still cannot be had in its class, as after an upgrade of the C library, the server exits. Exiting in every case would have restarted the whole fleet at its next rollout. Our first rule exited on any failed load after a replacement, and an independent test ended every server with one bad version. Now the runtime itself must fail, or an execution provider, whose libraries are not held.

**Tests.** `test_a_server_loads_on_after_its_runtime_has_been_upgraded` and the next. **Cost.** One descriptor.
