"""Shows where the time of a run went: for typical queries, for the slowest, and for machines.

    phases.py collect PORT FILE.traces    # beside each frontend, until it is stopped
    phases.py steal START FILE.steal      # beside each host's clients, with the run's --start-at
    phases.py report FOLDER

The folder holds those files, and what `tailcut check --json --queries FILE.csv` wrote for the
run or for each of its hosts. A host's .steal and .csv have one name. docs/benchmarking.md has the
steps.
"""

import argparse
import csv
import json
import math
import os
import time
from bisect import bisect
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler, HTTPServer
from itertools import pairwise
from pathlib import Path
from statistics import fmean
from typing import Any

PHASES = ("caller", "to frontend", "frontend", "earlier jobs", "to server", "queue", "lane")
STEAL_EVERY_S = 0.02
# Linux counts stolen time only once the core is back, so we look this far past a query's start.
STEAL_WINDOW_MS = 150


@dataclass(slots=True)
class Query:
    """Its times are in milliseconds."""

    due: float
    sent: float
    latency: float
    ending: str
    cause: str
    # The most that one core of its caller lost around then, if that was sampled.
    stolen: float | None


def collect(port: int, path: Path) -> None:
    """Keeps OTLP's messages as they come. Joined end to end, they are one such message."""

    class Collector(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            with path.open("ab") as file:
                file.write(self.rfile.read(int(self.headers["content-length"])))
            self.send_response_only(200)
            self.send_header("content-length", "0")
            self.end_headers()

    HTTPServer(("127.0.0.1", port), Collector).serve_forever()


def sample_steal(start: float, path: Path) -> None:
    """Writes the time of the run and what each core has lost so far, in ms, until it is stopped."""
    tick_ms = 1000 // os.sysconf("SC_CLK_TCK")
    with path.open("w", buffering=1) as file:
        while True:
            lines = Path("/proc/stat").read_text().splitlines()[1:]
            cores = (int(line.split()[8]) * tick_ms for line in lines if line.startswith("cpu"))
            print(round((time.time() - start) * 1e3), *cores, file=file)
            time.sleep(STEAL_EVERY_S)


def stolen_after(due: float, samples: list[list[int]]) -> float | None:
    if not samples:
        return None
    first = samples[max(bisect(samples, [due]) - 1, 0)]
    last = samples[min(bisect(samples, [due + STEAL_WINDOW_MS]), len(samples) - 1)]
    return max(after - before for before, after in zip(first[1:], last[1:], strict=True))


def read_queries(folder: Path) -> dict[str, Query]:
    queries = {}
    for path in folder.rglob("*.csv"):
        steal = path.with_suffix(".steal")
        lines = steal.read_text().splitlines() if steal.exists() else []
        samples = [[int(field) for field in line.split()] for line in lines]
        with path.open(newline="") as file:
            for row in csv.DictReader(file):
                fields = ("due_us", "sent_us", "latency_us")
                due, sent, latency = (float(row[field] or "inf") / 1e3 for field in fields)
                stolen = stolen_after(due, samples)
                queries[row["id"]] = Query(due, sent, latency, row["ending"], row["cause"], stolen)
    return queries


def read_traces(folder: Path) -> dict[str, list[Any]]:
    """Each query's spans, from every frontend that it went to."""
    # Hosts that only collect need not have it.
    from opentelemetry.proto.collector.trace.v1 import trace_service_pb2

    traces = defaultdict(list)
    for path in folder.rglob("*.traces"):
        message = trace_service_pb2.ExportTraceServiceRequest.FromString(path.read_bytes())
        for resource in message.resource_spans:
            for span in (span for scope in resource.scope_spans for span in scope.spans):
                traces[span.trace_id.hex()[16:]].append(span)
    return traces


def phases_of(query: Query, spans: list[Any]) -> dict[str, float] | None:
    """Splits an exact answer's time. No two times from different clocks are compared."""
    answers = []
    for root in (span for span in spans if span.name == "query"):
        jobs = [it for it in spans if it.parent_span_id == root.span_id and it.name == "own job"]
        for job in jobs:
            times = {it.key: it.value.double_value for it in job.attributes}
            if "tailcut.ran_ms" in times:
                answers.append((job.end_time_unix_nano, root, job, jobs, times))
    if not answers:
        return None
    _, root, job, jobs, times = min(answers, key=lambda answer: answer[0])
    inside, away = ((it.end_time_unix_nano - it.start_time_unix_nano) / 1e6 for it in (root, job))
    earlier = (job.start_time_unix_nano - min(it.start_time_unix_nano for it in jobs)) / 1e6
    queue, lane = times["tailcut.queued_ms"], times["tailcut.ran_ms"]
    outside, held = query.latency - query.sent - inside, inside - away - earlier
    return dict(
        zip(
            PHASES,
            (query.sent, outside, held, earlier, away - queue - lane, queue, lane),
            strict=True,
        )
    )


def quantile(ordered: Sequence[float], share: float) -> float:
    return ordered[min(int(share * len(ordered)), len(ordered) - 1)]


def table(head: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    def line(cells: Iterable[object]) -> str:
        return " | ".join(f"{it:.1f}" if isinstance(it, float) else str(it) for it in cells)

    print(f"\n| {line(head)} |\n|---|{'--:|' * (len(head) - 1)}")
    for row in rows:
        print(f"| {line(row)} |")


def show_queries(queries: dict[str, Query]) -> None:
    endings = Counter(query.ending for query in queries.values())
    causes = Counter(query.cause for query in queries.values() if query.cause)
    print(f"{len(queries):,} queries, {causes.total() / len(queries):.3%} missed")
    print(f"endings: {dict(endings.most_common())}\ncauses: {dict(causes.most_common())}")
    times = sorted(float("inf") if it.cause else it.latency for it in queries.values())
    print(
        *(f"p{share * 100:g} {quantile(times, share):.1f} ms" for share in (0.5, 0.9, 0.99, 0.999)),
        sep=", ",
    )


def show_callers(queries: dict[str, Query]) -> None:
    """A proxy shares its caller's machine, so no fleet can make up for the time that it loses."""

    def rows() -> Iterator[Sequence[object]]:
        for least, most in pairwise((0, 20, 40, 60, math.inf)):
            sampled = ((it.stolen, it) for it in queries.values() if it.stolen is not None)
            if alike := [it for stolen, it in sampled if least <= stolen < most]:
                missed = sum(bool(it.cause) for it in alike)
                yield (f"{least} or more", f"{len(alike):,}", missed, f"{missed / len(alike):.3%}")

    title = f"ms that a core of the caller lost, of the next {STEAL_WINDOW_MS}"
    table((title, "Queries", "Missed", "Share"), rows())


def show_phases(splits: list[dict[str, float]]) -> None:
    splits.sort(key=lambda split: sum(split.values()))
    quick, slowest = splits[: len(splits) * 9 // 10], splits[len(splits) * 99 // 100 :]
    longest = Counter(max(split, key=split.__getitem__) for split in slowest)

    def rows() -> Iterator[Sequence[object]]:
        for phase in PHASES:
            times = sorted(split[phase] for split in splits)
            means = (fmean(split[phase] for split in part) for part in (quick, slowest))
            shares = (quantile(times, share) for share in (0.5, 0.9, 0.99, 1))
            yield (phase, *shares, *means, f"{longest[phase] / len(slowest):.0%}")

    head = (
        "Median",
        "90%",
        "99%",
        "Last",
        "Mean, quickest 90%",
        "Mean, slowest 1%",
        "Longest there",
    )
    table((f"ms, in {len(splits):,} traced answers", *head), rows())


def show_machines(summaries: list[Any]) -> None:
    # A host's record can be in several checks.
    hosts = {tuple(host["parts"]): host for summary in summaries for host in summary["hosts"]}
    kinds = defaultdict(list)
    for parts, host in hosts.items():
        kinds[" and ".join(part.split(":")[0] for part in parts) or "all"].append(host)

    def rows() -> Iterator[Sequence[object]]:
        for kind, alike in sorted(kinds.items()):
            nodes, busy, kernel, stolen = (
                100 * fmean(host[it] for host in alike)
                for it in ("in_nodes", "busy", "in_kernel", "stolen")
            )
            each = sorted(100 * host["stolen"] for host in alike)
            spread = ", ".join(f"{quantile(each, share):.0f}" for share in (0.5, 0.9, 1))
            yield (
                f"{len(alike)} with {kind}",
                nodes,
                busy - nodes - stolen,
                stolen,
                100 - busy,
                kernel,
                spread,
            )

    head = (
        "tailcut",
        "Other work",
        "Stolen",
        "Idle",
        "Of all that, in the kernel",
        "Stolen: median, 90%, worst",
    )
    table(("Hosts' time, %", *head), rows())


def report(folder: Path) -> None:
    queries, traces = read_queries(folder), read_traces(folder)
    summaries = [json.loads(path.read_text()) for path in folder.rglob("*.json")]
    print(f"{sum(summary['violations'] for summary in summaries)} violations")
    show_queries(queries)
    exact = ((queries[id], spans) for id, spans in traces.items() if id in queries)
    splits = (phases_of(query, spans) for query, spans in exact if query.ending == "exact")
    show_phases([split for split in splits if split])
    show_machines(summaries)
    show_callers(queries)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    commands = parser.add_subparsers(dest="command", required=True)
    collecting = commands.add_parser("collect")
    collecting.add_argument("port", type=int)
    collecting.add_argument("file", type=Path)
    sampling = commands.add_parser("steal")
    sampling.add_argument("start", type=float)
    sampling.add_argument("file", type=Path)
    commands.add_parser("report").add_argument("folder", type=Path)
    args = parser.parse_args()
    if args.command == "collect":
        collect(args.port, args.file)
    elif args.command == "steal":
        sample_steal(args.start, args.file)
    else:
        report(args.folder)


if __name__ == "__main__":
    main()
