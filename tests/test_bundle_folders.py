"""A shared folder of bundles that hangs, or that is named by a detour."""

import subprocess

from clients import INFER, json_request, request
from fleets import DEMO_BUNDLE, SECOND, copy_of, wait_until
from nodes import ANY_PORT

HANGS_ON_A_MOUNT = r"""
    #define _GNU_SOURCE
    #include <dlfcn.h>
    #include <string.h>
    #include <unistd.h>

    char *realpath(const char *path, char *resolved) {
        if (strstr(path, "/hung-mount") && write(2, "hanging\n", 8))
            for (;;) pause();
        return ((typeof(realpath) *)dlsym(RTLD_NEXT, "realpath"))(path, resolved);
    }
"""


def test_a_mount_that_hangs_keeps_no_node_from_following_the_store(nodes, images):
    shim = nodes.folder / "hangs.so"
    compiler = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", shim, "-ldl"]
    subprocess.run(compiler, input=HANGS_ON_A_MOUNT, text=True, check=True)
    for bundle in [DEMO_BUNDLE, SECOND]:
        nodes.run("deploy", bundle)
    own_cache = f"--cache={nodes.folder}/own"
    (
        server := nodes.start("server", f"--listen={ANY_PORT}", own_cache, LD_PRELOAD=str(shim))
    ).ready()
    fleet = nodes.frontend()

    other = copy_of(DEMO_BUNDLE, nodes.folder / "other", model="other")
    nodes.start("deploy", other, f"--bundle-store={nodes.folder}/hung-mount")
    server.wait_for_log("hanging")
    nodes.run("rollout", "start", "2", "--model=fashion", "--hold-s=0", "--detach")
    wait_until(
        lambda: request(fleet, INFER, json_request(images[:1]))[1].get("model_version") == "2",
        "the rollout of another model",
    )


def test_nodes_need_not_have_the_folder_that_a_deploy_ran_in(nodes):
    (job := nodes.folder / "job").mkdir()
    nodes.run("deploy", DEMO_BUNDLE, f"--bundle-store={job}/../share")
    job.rmdir()
    nodes.server().ready()
