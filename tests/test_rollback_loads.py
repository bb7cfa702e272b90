"""A rollback must load the old version, though memory is short or the bundle store is down."""

import pytest

from etcd import Etcd
from fleets import DEMO_BUNDLE, SECOND, copy_of, digest_of, wait_until
from test_memory_limits import deploy_weights, image, server_in_500_mib, wait_for_loads  # noqa: F401
from test_withdrawals import answer
from wrong_servers import stop


def test_a_rollback_succeeds_where_each_version_fits_only_alone(nodes, images, image):  # noqa: F811
    for version in 1, 2:
        deploy_weights(
            nodes, version, 5 << 19, "--name=fashion", f"--version={version}", "--form=logits"
        )
    (roomy := nodes.server(lanes=2)).ready()
    nodes.run("rollout", "start", "2", "--hold-s=0")
    stop(roomy)
    wait_for_loads(server := server_in_500_mib(nodes, image), 1)
    server.ready()
    fleet = nodes.frontend()
    wait_until(lambda: answer(fleet, images[:1]) == "2", "the new version")

    nodes.run("rollout", "rollback")
    assert "limit of 500 MiB" in server.log.read_text()
    wait_until(lambda: answer(fleet, images[:1]) == "1", "the old version")


@pytest.mark.parametrize("is_replaced", [False, True], ids=["the same nodes", "new nodes"])
def test_any_of_several_models_rolls_back_without_the_bundle_store(nodes, images, is_replaced):
    stored, models = nodes.folder / "bundles", ["fashion", "shoes", "hats", "bags"]
    nodes.environment["TAILCUT_STORE"] = nodes.enter_context(Etcd(nodes.folder)).address
    for model in models:
        for source in DEMO_BUNDLE, SECOND:
            bundle = copy_of(source, nodes.folder / f"{model}-{source.name}", model=model)
            nodes.run("deploy", bundle, f"--bundle-store={stored}")
    (server := nodes.server(lanes=1)).ready()
    for model in models:
        nodes.run("rollout", "start", "2", f"--model={model}", "--hold-s=0")
    cache = nodes.folder / "cache"
    if is_replaced:
        stop(server)
        nodes.environment["TAILCUT_CACHE"] = str(cache := nodes.folder / "empty")
        nodes.server(lanes=1).ready()
    fleet = nodes.frontend()

    # Once an undeployed model has left the cache, that has been swept.
    def files(name: str) -> set[str]:
        return {it.name for it in (cache / digest_of(nodes.folder / name)).glob("[!.]*")}

    nodes.run("undeploy", "bags", "--force")
    wait_until(lambda: not files("bags-2"), "a sweep")
    [whole] = stored.glob(digest_of(nodes.folder / "fashion-1"))
    needed = {it.name for it in whole.iterdir() if not it.name.startswith("precedent-")}
    wait_until(lambda: files("fashion-1") >= needed, "the old files")

    stored.rename(nodes.folder / "away")
    nodes.run("rollout", "rollback", "--model=fashion", check=False)
    wait_until(lambda: answer(fleet, images[:1]) == "1", "the old version")
