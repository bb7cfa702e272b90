"""Traces, as a collector gets them, read with OpenTelemetry's own definition of the protocol."""

import socket
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from threading import Thread

import pytest
from opentelemetry.proto.collector.trace.v1.trace_service_pb2 import ExportTraceServiceRequest

from clients import INFER, TRANSPORTS, Triton, good_traffic, json_request, request
from fleets import DEMO_BUNDLE, wait_until
from freezing import SLOW_MODEL
from monitoring import log_lines
from test_stalls import disturbed

TRACE, CALLER = "0af7651916cd43dd8448eb211c80319c", "b7ad6b7169203331"


@pytest.fixture
def collector(monkeypatch):
    """Fleets started after this send their `spans` to it."""

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            assert self.path == "/v1/traces"
            assert self.headers["Content-Type"] == "application/x-protobuf"
            assert self.headers["Api-Key"] == "secret"
            body = self.rfile.read(int(self.headers["Content-Length"]))
            [resource] = ExportTraceServiceRequest.FromString(body).resource_spans
            server.resource = attributes(resource.resource)
            server.spans += resource.scope_spans[0].spans
            self.send_response(200)
            self.end_headers()

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        server.spans = []
        monkeypatch.setenv("OTEL_EXPORTER_OTLP_ENDPOINT", f"http://127.0.0.1:{server.server_port}")
        monkeypatch.setenv("OTEL_EXPORTER_OTLP_HEADERS", "api-key=secret")
        Thread(target=server.serve_forever).start()
        yield server
        server.shutdown()


def attributes(span) -> dict:
    values = {it.key: getattr(it.value, it.value.WhichOneof("value")) for it in span.attributes}
    return {key.removeprefix("tailcut."): value for key, value in values.items()}


def test_a_reconstruction_is_traced_with_its_group(start_fleet, collector, images, oracle):
    answer, _ = disturbed(start_fleet(**SLOW_MODEL, trace_share=0), "http", images[:4], oracle)
    spans = wait_until(lambda: collector.spans, "a trace")

    [query] = [span for span in spans if span.name == "query"]
    assert attributes(query)["kind"] == "reconstructed"
    assert attributes(query)["group"] == answer.parameters["group"]
    jobs = [span for span in spans if span.parent_span_id == query.span_id]
    assert {job.trace_id for job in jobs} == {query.trace_id}
    for job in jobs:
        assert job.start_time_unix_nano < job.end_time_unix_nano <= query.end_time_unix_nano

    done = [job for job in jobs if attributes(job)["result"] == "done"]
    assert sorted(job.name for job in done) == ["member's job"] * 3 + ["parity job"]
    own = next(job for job in jobs if job.name == "own job")
    assert attributes(own)["result"] == "waiting"
    assert len({attributes(job)["rack"] for job in [own, *done]}) == 5
    assert {attributes(job).get("slot") for job in [own, *done]} == {0, 1, 2, 3, None}


@pytest.mark.parametrize("transport", TRANSPORTS)
def test_a_callers_sampled_trace_is_joined(start_fleet, collector, images, transport):
    with Triton(start_fleet(policy="plain", trace_share=0), transport) as triton:
        for parent in ["nonsense", f"00-{'1' * 32}-{CALLER}-00", f"00-{TRACE}-{CALLER}-01"]:
            triton.infer(images[:1], headers={"traceparent": parent})
    query, job = wait_until(lambda: collector.spans, "a trace")
    assert (query.trace_id.hex(), query.parent_span_id.hex()) == (TRACE, CALLER)
    assert (attributes(query)["kind"], attributes(job)["result"]) == ("exact", "done")


def test_a_collector_that_hangs_costs_only_traces(start_fleet, images, oracle, monkeypatch):
    with socket.create_server(("127.0.0.1", 0)) as deaf:
        monkeypatch.setenv(
            "OTEL_EXPORTER_OTLP_ENDPOINT", f"http://127.0.0.1:{deaf.getsockname()[1]}"
        )
        fleet = start_fleet(trace_share=1, log_format="json")
        with good_traffic(fleet, images, oracle):
            wait_until(lambda: "dropping traces" in str(log_lines(fleet)), "a warning")


@pytest.mark.parametrize(
    "variables",
    [
        {"OTEL_EXPORTER_OTLP_ENDPOINT": ""},
        {"OTEL_EXPORTER_OTLP_ENDPOINT": "127.0.0.1:1"},
        {"OTEL_EXPORTER_OTLP_PROTOCOL": "grpc"},
        {"OTEL_SDK_DISABLED": "TRUE"},
        {"OTEL_TRACES_EXPORTER": "none"},
    ],
    ids=str,
)
def test_variables_can_turn_traces_off_but_not_stop_a_frontend(nodes, collector, variables):
    def threads(**more) -> set[str]:
        endpoint = {"OTEL_EXPORTER_OTLP_ENDPOINT": f"http://127.0.0.1:{collector.server_port}"}
        node = nodes.start(
            "frontend", "--http=127.0.0.1:0", "--grpc=127.0.0.1:0", **endpoint | more
        )
        node.ready()
        return {it.read_text() for it in Path(f"/proc/{node.process.pid}").glob("task/*/comm")}

    assert "traces\n" in threads() - threads(**variables)


def test_the_usual_variables_name_the_collector_the_service_and_the_share(nodes, collector, images):
    nodes.run("deploy", DEMO_BUNDLE)
    nodes.server().ready()
    nodes.environment |= {
        "OTEL_EXPORTER_OTLP_ENDPOINT": "",
        "OTEL_EXPORTER_OTLP_TRACES_ENDPOINT": f"http://127.0.0.1:{collector.server_port}/v1/traces",
        "OTEL_EXPORTER_OTLP_HEADERS": "api-key=secret",
        "OTEL_SERVICE_NAME": "tagging",
        "OTEL_RESOURCE_ATTRIBUTES": "team=photos",
        "OTEL_TRACES_SAMPLER": "parentbased_always_on",
    }
    assert request(nodes.frontend(), INFER, json_request(images[:1]))[0] == 200
    wait_until(lambda: collector.spans, "a trace")
    assert {"service.name": "tagging", "team": "photos"}.items() <= collector.resource.items()
    wrong = nodes.run(
        "frontend", "--http=127.0.0.1:0", "--grpc=127.0.0.1:0", "--otlp-endpoint=x:1", check=False
    )
    assert "write it as http://HOST:4318" in wrong.stderr
