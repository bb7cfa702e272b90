"""Runs Envoy where `tailcut proxy` would run. Needs `make peer-deps`, and `make test` to have run.

    tailcut bench WORKLOAD --client tailcut --proxy ".venv/bin/python benchmarks/envoy_sidecar.py"

It is deploy/envoy.yaml, or with an argument one of the variants that lost to it.
"""

import argparse
import json
import os
from pathlib import Path

import yaml

ROOT = Path(__file__).parent.parent


def socket_address(address: str) -> dict:
    host, port = address.rsplit(":", 1)
    return {"socket_address": {"address": host, "port_value": int(port)}}


def seconds(ms: float) -> str:
    return f"{ms / 1e3:.6f}s"


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--probes", help="INTERVAL,TIMEOUT in ms, or `none`")
    parser.add_argument("--hedge-ms", type=float, help="ask a second frontend after this long")
    parser.add_argument("--timeout-ms", type=float, default=60)
    args = parser.parse_args()

    config = yaml.safe_load((ROOT / "deploy/envoy.yaml").read_text())
    [listener], [cluster] = config["static_resources"].values()
    manager = listener["filter_chains"][0]["filters"][0]["typed_config"]
    route = manager["route_config"]["virtual_hosts"][0]["routes"][0]["route"]
    listener["address"] = socket_address(os.environ["TAILCUT_HTTP"])
    cluster["type"], route["timeout"] = "STATIC", seconds(args.timeout_ms)
    cluster["load_assignment"]["endpoints"][0]["lb_endpoints"] = [
        {"endpoint": {"address": socket_address(frontend)}}
        for frontend in os.environ["TAILCUT_FRONTENDS"].split(",")
    ]
    if args.probes == "none":
        del cluster["health_checks"]
    elif args.probes:
        interval, timeout = (seconds(float(ms)) for ms in args.probes.split(","))
        cluster["health_checks"][0] |= {"interval": interval, "timeout": timeout}
    if args.hedge_ms:
        route["hedge_policy"] = {"hedge_on_per_try_timeout": True}
        route["retry_policy"] |= {"per_try_timeout": seconds(args.hedge_ms), "num_retries": 1}

    [envoy] = ROOT.glob(".venv/peers/lib/*/site-packages/envoy/_bin/envoy")
    flags = ["--concurrency", "1", "--disable-hot-restart", "--log-level", "error"]
    os.execv(envoy, [envoy, *flags, "--config-yaml", json.dumps(config)])


if __name__ == "__main__":
    main()
