"""Ray Serve in its fastest form: HAProxy in front, sending straight to the replicas."""

import asyncio
import os
from pathlib import Path

from model import HEADER_LENGTH, Model, claim_index
from starlette.responses import Response
from waiting import free_ports


class Replica:
    def __init__(self, fleet):
        self.model = Model(fleet, claim_index(fleet))

    async def __call__(self, request):
        if request.method == "GET":
            return Response()
        job = self.model.submit(await request.body(), int(request.headers[HEADER_LENGTH]))
        status, header, scores = await asyncio.wrap_future(job)
        return Response(header + scores, status, {HEADER_LENGTH: str(len(header))})


def start(fleet, _machines, ongoing=0):
    """Returns the frontends' ports: all the same, since Ray runs one proxy on each machine.

    ongoing: the most requests that a replica holds. The default is one for each lane.
    """
    port, stats, metrics = free_ports(3)
    os.environ.update(
        RAY_SERVE_ENABLE_HA_PROXY="1",
        RAY_SERVE_THROUGHPUT_OPTIMIZED="1",
        RAY_SERVE_HAPROXY_STATS_PORT=str(stats),
        RAY_SERVE_HAPROXY_METRICS_PORT=str(metrics),
        RAY_USAGE_STATS_ENABLED="0",
        PYTHONPATH=str(Path(__file__).parent),
    )
    # Ray reads those when it is imported.
    import ray
    from ray import serve

    ray.init(
        address="local",
        num_cpus=fleet["servers"],
        object_store_memory=200 << 20,
        include_dashboard=False,
        logging_level="warning",
    )
    serve.start(http_options={"host": "127.0.0.1", "port": port})
    replicas = serve.deployment(
        Replica,
        num_replicas=fleet["servers"],
        max_ongoing_requests=int(ongoing) or fleet["lanes"],
        logging_config={"enable_access_log": False, "log_level": "WARNING"},
    )
    serve.run(replicas.bind(fleet))
    return [port] * fleet["frontends"]
