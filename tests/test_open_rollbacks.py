"""A rollback under a limit on memory that holds either version, but not both."""

from open_bugs import final_check, open_bug
from test_memory_limits import deploy_weights, image, server_in_500_mib, wait_for_loads  # noqa: F401
from wrong_servers import stop


@open_bug("the new version serves until the old one has loaded beside it")
def test_a_rollback_succeeds_where_each_version_fits_only_alone(nodes, image):  # noqa: F811
    for version in 1, 2:
        deploy_weights(nodes, version, 5 << 19, "--name=a", f"--version={version}", "--form=logits")
    (roomy := nodes.server(lanes=2)).ready()
    nodes.run("rollout", "start", "2", "--hold-s=0")
    stop(roomy)
    wait_for_loads(server := server_in_500_mib(nodes, image), 1)
    server.ready()
    rollback = nodes.run("rollout", "rollback", check=False)
    if rollback.returncode:
        server.wait_for_log("limit of 500 MiB")
    final_check(rollback.returncode == 0, rollback.stderr)
