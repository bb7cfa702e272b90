"""Orders in a secured fleet, whose nodes have few rights."""

from contextlib import ExitStack

from fleets import SECOND, TAILCUT, frozen, wait_until
from open_bugs import final_check, open_bug
from secured import Secured


def test_a_rollout_ends_though_its_command_is_killed_or_detaches(tmp_path):
    def state():
        [model] = fleet.status()["models"]
        return model["current"], model["rollout"]

    with ExitStack() as stack:
        fleet = Secured(tmp_path, stack)
        fleet.admin("deploy", SECOND)
        fleet.environment["TAILCUT_ADMIN_TOKEN"] = fleet.admin_token
        start = ["rollout", "start", "2", "--hold-s=5", "--cluster-tls=operator"]
        command = fleet.spawn(TAILCUT, *start)
        wait_until(lambda: state() != ("1", None), "the order")
        command.kill()
        wait_until(lambda: state() == ("2", None), "the rollout to end")
        fleet.admin("rollout", "rollback", "--detach")
        wait_until(lambda: state() == ("1", None), "the rollback to end")


@open_bug("etcd's roles are by kind of node")
def test_a_nodes_key_cannot_make_a_withdrawal_pass_for_done(tmp_path):
    with ExitStack() as stack:
        fleet = Secured(tmp_path, stack)
        [frontend] = [it for it in fleet.status()["nodes"] if it["kind"] == "frontend"]
        with frozen(*(it["process"].pid for it in [*fleet.servers, fleet.frontend])):
            key = f"/tailcut/reports/server-[ended]{frontend['process']}"
            fleet.etcdctl("server", "put", key, "{}")
            order = [TAILCUT, "undeploy", "fashion", "--force", "--cluster-tls=operator"]
            done = fleet.run(*order, TAILCUT_ADMIN_TOKEN=fleet.admin_token)
        assert done.returncode == 0 or "may go on answering" in done.stderr
        final_check(done.returncode != 0, done.stdout)


@open_bug("the token is a password in etcd's own state")
def test_a_restore_brings_back_no_admin_token_that_was_replaced(tmp_path):
    with ExitStack() as stack:
        fleet = Secured(tmp_path, stack)
        with frozen(fleet.etcd.pid):
            fleet.shell("cp -R default.etcd backup")
        fleet.shell(
            "openssl rand -hex 24 | etcdctl --cacert=ca.crt --cert=root/tls.crt "
            "--key=root/tls.key user passwd tailcut-admin --interactive=false"
        )
        order = [TAILCUT, "deploy", SECOND, "--cluster-tls=operator"]
        assert fleet.run(*order, TAILCUT_ADMIN_TOKEN=fleet.admin_token).returncode
        fleet.etcd.kill()
        fleet.etcd.wait()
        fleet.shell("rm -r default.etcd; mv backup default.etcd")
        fleet.start_etcd()
        done = fleet.run(*order, TAILCUT_ADMIN_TOKEN=fleet.admin_token)
        final_check("authentication failed" in done.stderr, done.stdout)
