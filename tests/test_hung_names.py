"""Names that hang, or are slow to look up, keep no frontend or proxy from a sound machine."""

import os
import subprocess
from pathlib import Path

import pytest

from clients import INFER, json_request, request
from fleets import DEMO_BUNDLE, free_ports, wait_until
from proxies import running_proxy

HUNG = [f"hung-{index}.test" for index in range(40)]
# It asks no name server. Each hung look-up leaves a mark, and `slow.test` takes longer than a
# proxy waits as it starts.
RESOLVER = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
int getaddrinfo(const char *name, const char *port, const struct addrinfo *hints,
                struct addrinfo **found) {
    if (strstr(name, "hung-")) {
        FILE *marks = fopen("MARKS", "a");
        fprintf(marks, "%s\n", name);
        fclose(marks);
        for (;;) pause();
    }
    if (strstr(name, "slow")) sleep(3);
    typeof(getaddrinfo) *real = dlsym(RTLD_NEXT, "getaddrinfo");
    return real("127.0.0.1", port, hints, found);
}
"""


@pytest.fixture
def marks(tmp_path) -> Path:
    (path := tmp_path / "marks").touch()
    return path


@pytest.fixture
def resolver(tmp_path, marks) -> dict[str, str]:
    shim, source = tmp_path / "resolver.so", RESOLVER.replace("MARKS", str(marks)).encode()
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", shim], input=source, check=True)
    return {"LD_PRELOAD": str(shim)}


def test_a_frontend_reaches_a_server_while_the_names_of_others_hang(nodes, images, resolver, marks):
    nodes.run("deploy", DEMO_BUNDLE)
    for server in [nodes.server(f"--advertise={name}:9", lanes=1) for name in HUNG[:9]]:
        server.ready()
    (first := nodes.server(lanes=1)).ready()
    usual = nodes.environment
    nodes.environment = usual | resolver
    fleet, nodes.environment = nodes.frontend(), usual
    wait_until(lambda: len(marks.read_text().split()) >= 8, "the hung look-ups")
    [port] = free_ports(1)
    first.process.kill()
    address, name = f"127.0.0.1:{port}", f"sound.test:{port}"
    nodes.start("server", f"--listen={address}", f"--advertise={name}", "--lanes=1").ready()
    body = json_request(images[:1], {"timeout": 5_000_000})
    wait_until(lambda: request(fleet, INFER, body)[0] == 200, "the sound server")
    assert sorted(marks.read_text().split()) == HUNG[:9]


def test_a_proxy_finds_a_frontend_by_a_slow_name_while_others_hang(fleet, images, resolver, marks):
    names = [f"{name}:{fleet.http.split(':')[1]}" for name in [*HUNG, "slow.test"]]
    with running_proxy(names, env=os.environ | resolver) as proxy:
        body = json_request(images[:1], {"timeout": 5_000_000})
        wait_until(lambda: request(proxy, INFER, body)[0] == 200, "the frontend")
    assert sorted(marks.read_text().split()) == sorted(HUNG)
