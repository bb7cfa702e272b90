"""One version gives one exact answer, though the fleet's processors round differently."""

import signal
from functools import partial
from pathlib import Path

import numpy as np
import onnx
import onnxruntime
import pytest
from onnx import TensorProto, helper, numpy_helper
from onnxruntime.quantization import QuantFormat, QuantType

import processors
from clients import Triton, json_request, request
from fleets import DEMO_BUNDLE, TAILCUT, wait_until
from handmade import export
from nodes import ANY_PORT
from open_bugs import final_check
from test_kernels import (
    ON_KERNELS,
    Network,
    mobile_in_int8,
    residual_in_int8,
    run_directly,
    wholly_in_int8,
)
from test_known_answers import MISSES, in_int8, on, scores, server_on
from test_upgrade import OLDEST, PREVIOUS, RELEASE_0_4, built, old_frontend
from variants import bare_ending_in, constant, ending_in, node
from wrong_servers import checks, fences, runs, start, status, stop, wait_for_links

port, INT32, INT64 = helper.make_tensor_value_info, TensorProto.INT32, TensorProto.INT64
CANNOT = "its other servers compute it as on AVX2, and this one cannot"
WEIGHTS = np.random.default_rng(0).integers(-127, 128, (784, 10), dtype=np.int8)


def deploy_from(nodes, kind: str, model, **program):
    assert not nodes.start("deploy", model, **on(nodes, kind), **program).process.wait()


def warnings(nodes) -> str:
    return " ".join(status(nodes)["warnings"])


def one_answer(frontend, servers, images) -> list:
    """The answer to these images, which each of the servers must give."""
    enough, answers = [runs(it) + 200 for it in servers], set()

    def have_all_run() -> bool:
        answers.add(tuple(scores(frontend, images[:100]) or []))
        return all(runs(it) >= count for it, count in zip(servers, enough, strict=True))

    wait_until(have_all_run, "every server to answer")
    [answer] = answers - {()}
    return list(answer)


def net_scores(frontend, images) -> np.ndarray:
    """It waits, since a frontend hears of a server's versions only after it has a link."""
    ask = partial(request, frontend, "/v2/models/net/infer", json_request(images))
    body = wait_until(lambda: (it := ask())[0] not in (404, 503) and it[1], "an answer")
    assert "outputs" in body, body
    return np.float32(body["outputs"][0]["data"]).reshape(len(images), -1)


def scores_around_a_move(nodes, model, images, *kinds, flags=()) -> list:
    """The model is deployed from the first kind."""
    assert not nodes.start("deploy", model, *flags, **on(nodes, kinds[0])).process.wait()
    (old := server_on(nodes, kinds[0])).ready()
    first = wait_until(partial(scores, frontend := nodes.frontend(), images[:100]), "answers")
    stop(old)
    server_on(nodes, kinds[1]).ready()
    return [first, wait_until(lambda: scores(frontend, images[:100]), "answers")]


def test_a_move_to_a_processor_that_saturates_changes_no_score(nodes, images):
    model = in_int8(nodes.folder / "fashion.onnx", images)
    before, after = scores_around_a_move(nodes, model, images, processors.SSE, processors.AVX2)
    assert before == after


@pytest.mark.parametrize(
    ("to", "flags"),
    [(processors.OWN, []), (processors.SSE, ["--compute-as=sse"])],
    ids=["up", "down"],
)
def test_int8_scores_survive_a_move_from_avx2(nodes, images, to, flags):
    model = in_int8(nodes.folder / "fashion.onnx", images)
    before, after = scores_around_a_move(nodes, model, images, processors.AVX2, to, flags=flags)
    assert before == after


def test_a_model_that_rounds_its_floats_keeps_its_scores_on_a_newer_processor(nodes, images):
    steps = [constant("gain", np.float32(1e3)), node("Mul", ["raw", "gain"], ["angle"])]
    steps += [node("Sin", ["angle"], ["wave"]), constant("step", np.float32(1 / 255))]
    steps += [node("QuantizeLinear", ["wave", "step"], ["bytes"])]
    steps += [node("DequantizeLinear", ["bytes", "step"], ["scores"])]
    model = ending_in(nodes.folder / "fashion.onnx", steps, ["scores"])
    before, after = scores_around_a_move(nodes, model, images, processors.SSE, processors.AVX2)
    final_check(np.allclose(before, after, 0, 1e-4), before)


@pytest.mark.parametrize("is_int8", [False, True], ids=["floats", "int8 with a tolerance"])
def test_every_kind_serves_where_they_agree_or_may_differ(nodes, images, is_int8):
    flags = ["--lanes=2"] + ["--tolerance=0.5"] * is_int8
    kinds = [processors.SSE, processors.SSE, processors.AVX2]
    servers = [server_on(nodes, kind, *flags) for kind in kinds]
    assert all(server.ready() for server in servers)
    nodes.run("deploy", in_int8(nodes.folder / "fashion.onnx", images) if is_int8 else DEMO_BUNDLE)
    frontend = nodes.frontend()
    wait_until(lambda: scores(frontend, images[:100]) and all(map(runs, servers)), "all to serve")


@pytest.mark.parametrize("is_int8", [False, True], ids=["floats", "int8 with a tolerance"])
def test_older_servers_join_late_where_that_was_asked_for(nodes, images, is_int8):
    model = in_int8(nodes.folder / "fashion.onnx", images) if is_int8 else DEMO_BUNDLE
    nodes.run("deploy", model, *["--compute-as=sse"] * (not is_int8))
    flags, servers = ["--lanes=2"] + ["--tolerance=0.5"] * is_int8, []
    for kind in [processors.AVX2, processors.SSE, processors.SSE]:
        servers += [server_on(nodes, kind, *flags)]
        assert servers[-1].ready()
    frontend = nodes.frontend()
    wait_until(lambda: scores(frontend, images[:100]) and all(map(runs, servers)), "all to serve")


def another_release(nodes) -> dict[str, str]:
    """The environment for a copy of ONNX Runtime that says it was built from another commit."""
    [library] = Path(onnxruntime.__file__).parent.glob("capi/libonnxruntime.so*")
    before, after = library.read_bytes().split(b"git-commit-id=")
    (copy := nodes.folder / library.name).write_bytes(before + b"git-commit-id=next" + after[4:])
    return {"ORT_DYLIB_PATH": str(copy)}


@pytest.mark.parametrize("release", [TAILCUT, PREVIOUS, OLDEST], ids=["0.6", "0.5", "0.3"])
@pytest.mark.parametrize("build", [mobile_in_int8, residual_in_int8])
def test_any_server_joins_late_if_our_kernels_run_the_whole_model(nodes, build, release):
    # An earlier release's version keeps any sums that saturated, and our kernels have none.
    model = wholly_in_int8(nodes.folder / "net.onnx", build, 127 if release == TAILCUT else 63)
    nodes.run("deploy", model, "--mean=128", "--std=64", program=built(Path(release)))
    images = np.float32(np.random.default_rng(0).normal(0, 1, [5, 3, 28, 28]))
    kinds = [on(nodes, it) for it in [processors.OWN, processors.AVX2]] + [another_release(nodes)]
    answers, frontend = [], nodes.frontend()
    for number, kind in enumerate(kinds):
        server = start(nodes, f"m{number}", **kind)
        assert ON_KERNELS in server.log.read_text() and "computed as" not in server.log.read_text()
        wait_for_links(frontend, 1)
        answers += [net_scores(frontend, images)]
        stop(server)
        wait_for_links(frontend, 0)
    assert len(np.unique(answers, axis=0)) == 1 and len(np.unique(answers[0], axis=0)) == 5
    if "vnni" in Path("/proc/cpuinfo").read_text():
        assert np.array_equal(answers[0], run_directly(model, images))


def test_a_server_without_our_kernels_stays_out_of_a_version_that_only_they_make_alike(nodes):
    nodes.server().ready()
    nodes.run("deploy", wholly_in_int8(nodes.folder / "net.onnx"))
    nodes.environment |= another_release(nodes) | {"TAILCUT_KERNELS": "never"}
    nodes.server().wait_for_log("its other servers compute it with")


@pytest.mark.parametrize("has_servers", [False, True], ids=["deployed first", "started first"])
def test_another_release_of_the_runtime_stays_out_until_it_records_the_answers(
    nodes, images, has_servers
):
    model, newer = steep_in_the_dark(nodes.folder / "fashion.onnx"), another_release(nodes)
    first = [start(nodes, "first")] if has_servers else []
    # The deploying machine's own release decides nothing.
    assert not nodes.start("deploy", model, **newer).process.wait()
    first = first or [start(nodes, "first")]
    assert one_answer(frontend := nodes.frontend(), first, images)
    second = nodes.start("server", f"--listen={ANY_PORT}", "--lanes=1", **newer)
    second.wait_for_log("its other servers compute it with")
    assert not nodes.start("record-answers", "fashion", **newer).process.wait()
    first[0].wait_for_log("its other servers compute it with")
    before = runs(first[0])
    assert one_answer(frontend, [second], images) and runs(first[0]) == before


def integer_products(path):
    """Each product has its signed operand from another place."""

    def branch(name):
        product = node("MatMulInteger", ["row", "shared"], [name])
        result = port(name, INT32, None)
        return helper.make_graph([product], name, [], [result])

    steps = [node("Flatten", ["image"], ["row"]), constant("transposed", WEIGHTS.T)]
    steps += [node("Transpose", ["transposed"], ["folded"])]
    steps += [node("MatMulInteger", ["row", "folded"], ["a"])]
    steps += [node("MatMulInteger", ["row", "shared"], ["b"]), constant("low", np.uint8(1))]
    steps += [node("MatMulInteger", ["row", "shared", "low"], ["c"])]
    steps += [node("ReduceMax", ["c"], ["most"], keepdims=0), node("Cast", ["most"], ["any"], to=9)]
    steps += [node("If", ["any"], ["d"], then_branch=branch("yes"), else_branch=branch("no"))]
    steps += [node("Cast", ["row"], ["signed"], to=3), node("Transpose", ["signed"], ["column"])]
    steps += [node("MatMulInteger", ["row", "column"], ["e"])]
    steps += [node("Concat", list("abcde"), ["scores"], axis=1)]
    image = port("image", TensorProto.UINT8, [1, 1, 28, 28])
    sums = port("scores", INT32, [1, 41])
    weights = [numpy_helper.from_array(WEIGHTS, "shared")]
    path.write_bytes(export(helper.make_graph(steps, "products", [image], [sums], weights), {}))
    return path


def exact_products(images) -> list:
    rows = images.reshape(-1, 784)
    sums, own = np.int64(rows) @ WEIGHTS, (np.int64(rows) * rows.view(np.int8)).sum(1)[:, None]
    return np.hstack([sums, sums, sums - WEIGHTS.sum(0), sums, own]).ravel().tolist()


def test_a_network_with_signed_activations_loads_on_avx2(nodes, images):
    options = {"activation_type": QuantType.QInt8, "quant_format": QuantFormat.QOperator}
    deploy_from(nodes, processors.AVX2, in_int8(nodes.folder / "fashion.onnx", images, **options))
    assert one_answer(nodes.frontend(), [server_on(nodes, processors.AVX2), nodes.server()], images)


def test_no_sum_saturates_on_avx2_wherever_its_weights_come_from(nodes, images):
    deploy_from(nodes, processors.AVX2, integer_products(nodes.folder / "fashion.onnx"))
    servers = [server_on(nodes, processors.AVX2), nodes.server()]
    assert one_answer(nodes.frontend(), servers, images) == exact_products(images[:100])


def test_exact_sums_that_were_recorded_on_avx2_slow_no_newer_fleet(nodes, images):
    deploy_from(nodes, processors.AVX2, integer_products(nodes.folder / "fashion.onnx"))
    servers = [start(nodes, "first"), start(nodes, "second")]
    assert one_answer(nodes.frontend(), servers, images) == exact_products(images[:100])
    assert "computed as" not in warnings(nodes)


@pytest.mark.parametrize("build", [mobile_in_int8, residual_in_int8])
def test_exact_sums_on_our_kernels_slow_no_newer_server_beside_avx2(nodes, build):
    older = start(nodes, "older", **on(nodes, processors.AVX2))
    deploy_from(nodes, processors.AVX2, wholly_in_int8(nodes.folder / "net.onnx", build))
    servers, frontend = [older, start(nodes, "newer")], nodes.frontend()
    wait_for_links(frontend, 2)
    images, answers = np.float32(np.random.default_rng(0).choice([-2, 2], [20, 3, 28, 28])), set()

    def have_both_run() -> bool:
        with Triton(frontend, "http") as client:
            answers.add(client.infer(images, model="net").scores.tobytes())
        return all(runs(it) > 200 for it in servers)

    wait_until(have_both_run, "both servers to answer")
    assert len(answers) == 1 and "computed as" not in warnings(nodes)


@pytest.mark.parametrize("release", [PREVIOUS, RELEASE_0_4], ids=["0.5", "0.4"])
def test_a_version_that_was_served_with_saturation_loses_it_at_one_order(nodes, images, release):
    model, right = integer_products(nodes.folder / "fashion.onnx"), exact_products(images[:100])
    deploy_from(nodes, processors.AVX2, model, program=built(release))
    avx2 = on(nodes, processors.AVX2)
    old = [start(nodes, f"old-{it}", program=built(PREVIOUS), **avx2) for it in range(2)]
    assert (before := one_answer(frontend := nodes.frontend(), old, images)) != right
    new = [start(nodes, "new", **avx2)]
    wait_until(lambda: scores(frontend, images[:100]) and runs(new[0]) > 1000, "spot checks")
    assert one_answer(frontend, [*old, *new], images) == before
    stop(*old)
    assert one_answer(frontend, new, images) == before and not fences(nodes)

    wait_until(lambda: "`tailcut record-answers fashion/" in warnings(nodes), "advice")
    nodes.run("record-answers")
    wait_until(lambda: new[0].log.read_text().count("loaded version") == 2, "a second load")
    wait_until(lambda: "record-answers" not in warnings(nodes), "the new answers")
    assert one_answer(frontend, [*new, nodes.server()], images) == right


def test_a_frontend_of_0_5_fences_no_new_server_for_its_exact_sums(nodes, images):
    # On bright images, overflow turns the sign of this sum, which no rounding could explain.
    steps = [node("Flatten", ["image"], ["row"]), node("MatMulInteger", ["row", "w"], ["whole"])]
    steps += [node("Cast", ["whole"], ["sum"], to=TensorProto.FLOAT)]
    weights = np.resize(np.int8([127, 127, -100, 0, -100, 0]), (784, 1))
    ports = (
        [port("image", TensorProto.UINT8, [1, 1, 28, 28])],
        [port("sum", TensorProto.FLOAT, [1, 1])],
    )
    graph = helper.make_graph(steps, "sum", *ports, [numpy_helper.from_array(weights, "w")])
    (model := nodes.folder / "fashion.onnx").write_bytes(export(graph, {}))
    deploy_from(nodes, processors.AVX2, model, program=built(PREVIOUS))
    avx2 = on(nodes, processors.AVX2)
    for machine in ["old-1", "old-2"]:
        start(nodes, machine, program=PREVIOUS, **avx2)
    new, frontend = start(nodes, "new", **avx2), old_frontend(nodes, PREVIOUS)

    def is_judged() -> bool:
        scores(frontend, images[:100] | 224)
        return runs(new) > 2000 or checks(frontend, "differed")

    wait_until(is_judged, "spot checks")
    assert checks(frontend, "agreed") > 0 == checks(frontend, "differed")


def test_servers_of_0_5_that_saturate_stay_idle_behind_a_new_frontend(nodes, images):
    model = integer_products(nodes.folder / "fashion.onnx")
    deploy_from(nodes, processors.AVX2, model, program=built(PREVIOUS))
    kinds = (on(nodes, it) for it in [processors.SSE, processors.SSE, processors.AVX2])
    *exact, saturating = (start(nodes, f"m{nodes.count}", program=PREVIOUS, **it) for it in kinds)
    old_frontend(nodes, PREVIOUS)
    wait_until((nodes.folder / "store/suspects/processors").exists, "its choice")
    assert one_answer(nodes.frontend(), exact, images) == exact_products(images[:100])
    assert runs(saturating) == 0


def test_a_smooth_model_with_large_scores_has_one_answer_within_the_promise(nodes, images):
    deploy_from(nodes, processors.SSE, with_large_scores(nodes.folder / "fashion.onnx"))
    servers = [server_on(nodes, it) for it in [processors.SSE, processors.AVX2]]
    assert one_answer(nodes.frontend(), servers, images)


def rarely_rounding(path, in_a_branch=False):
    """It gives only labels, of a tie that is near for the images alone."""
    steps = [constant("gain", np.float32(1e6)), node("Mul", ["raw", "gain"], ["angle"])]
    steps += [node("Sin", ["angle"], ["wave"]), node("Cast", ["image"], ["pixels"], to=1)]
    steps += [node("Flatten", ["pixels"], ["row"]), constant("corner", np.arange(10))]
    steps += [node("Gather", ["row", "corner"], ["light"], axis=1), constant("far", np.float32(3))]
    steps += [node("Mul", ["light", "far"], ["lead"]), constant("rank", np.arange(10.0, dtype="f"))]
    steps += [node("Mul", ["lead", "rank"], ["ranked"]), node("Add", ["wave", "ranked"], ["sum"])]
    steps += [node("ArgMax", ["sum"], ["label" if in_a_branch else "scores"], axis=1)]
    if in_a_branch:
        # All of the network is inside it.
        model, label = onnx.load(DEMO_BUNDLE / "model.onnx"), port("label", INT64, ["n", 1])
        graph = model.graph
        graph.node[-1].output[0] = "raw"
        body = helper.make_graph([*graph.node, *steps], "body", [], [label], graph.initializer)
        steps = [node("ReduceMax", ["image"], ["most"], keepdims=0)]
        steps += [node("Cast", ["most"], ["any"], to=TensorProto.BOOL)]
        steps += [node("If", ["any"], ["scores"], then_branch=body, else_branch=body)]
        whole = helper.make_graph(steps, "whole", graph.input, [port("scores", INT64, ["n", 1])])
        graph.CopyFrom(whole)
        onnx.save(model, path)
        return path
    return bare_ending_in(path, steps, ["scores"])


def test_a_step_inside_a_branch_is_not_trusted_on_narrower_vectors(nodes):
    model = rarely_rounding(nodes.folder / "fashion.onnx", in_a_branch=True)
    deploy_from(nodes, processors.AVX2, model)
    server_on(nodes, processors.SSE).wait_for_log("by way of other bits")
    assert nodes.server().ready()


def test_a_server_whose_bits_differ_stays_out_until_answers_are_recorded_for_it(nodes, images):
    deploy_from(nodes, processors.AVX2, model := rarely_rounding(nodes.folder / "fashion.onnx"))
    newer = [server_on(nodes, processors.AVX2) for _ in range(2)]
    older = server_on(nodes, processors.SSE, "--name=older")
    older.wait_for_log("by way of other bits")
    wait_until(lambda: "older says" in warnings(nodes), "a warning")
    assert all(it in warnings(nodes) for it in [MISSES, "AVX2", "`tailcut record-answers fashion/"])
    before = one_answer(frontend := nodes.frontend(), newer, images)

    stored = set(nodes.folder.glob("store/bundles/*/answers-*"))
    nodes.run("deploy", model)
    assert set(nodes.folder.glob("store/bundles/*/answers-*")) == stored

    nodes.run("record-answers", "fashion")
    wait_until(lambda: "is computed as on SSE" in warnings(nodes), "the others to follow")
    wait_until(
        lambda: all(it.log.read_text().count("loaded version") == 2 for it in newer), "loads"
    )
    wait_for_links(frontend, 3)
    assert one_answer(frontend, [*newer, older], images) != before
    assert checks(frontend, "differed") == 0


@pytest.mark.parametrize("older", ["was there", "comes late"])
def test_a_version_of_0_5_has_one_arithmetic_though_a_server_cannot_give_its_answers(
    nodes, images, older
):
    steps = [node("Floor", ["raw"], ["whole"]), node("Max", ["raw", "whole"], ["scores"])]
    model = ending_in(nodes.folder / "fashion.onnx", steps, ["scores"])
    deploy_from(nodes, processors.AVX2, model, program=built(PREVIOUS))
    if older == "comes late":
        server_on(nodes, processors.AVX2).ready()
        server_on(nodes, processors.SSE).wait_for_log(CANNOT)
        [stored] = nodes.folder.glob("store/reports/*precedent*")
        stored.unlink()
        wait_until(stored.exists, "the choice to be written back")
        assert "avx2" in stored.read_text()
        return
    leaving = start(nodes, "old", program=PREVIOUS, **on(nodes, processors.SSE))
    servers = [start(nodes, "first", **on(nodes, processors.AVX2))]
    before = one_answer(frontend := nodes.frontend(), [leaving, *servers], images)
    stop(leaving, *servers)
    # The choice outlasts every server that knew of it.
    servers = [start(nodes, "second", **on(nodes, processors.AVX2))]
    servers += [server_on(nodes, processors.SSE)]
    assert one_answer(frontend, servers, images) == before


def with_large_scores(path):
    steps = [constant("side", np.float32(640)), node("Mul", ["raw", "side"], ["scores"])]
    return ending_in(path, steps, ["scores"])


@pytest.mark.parametrize("release", [PREVIOUS, OLDEST], ids=["0.5", "0.3"])
def test_an_old_smooth_version_with_large_scores_has_one_answer(nodes, images, release):
    model = with_large_scores(nodes.folder / "fashion.onnx")
    deploy_from(nodes, processors.AVX2, model, program=built(release))
    leaving = start(nodes, "old", program=PREVIOUS, **on(nodes, processors.SSE))
    servers = [start(nodes, "newer", **on(nodes, processors.AVX2))]
    stop(leaving)
    servers += [start(nodes, "older", **on(nodes, processors.SSE))]
    assert one_answer(nodes.frontend(), servers, images)


@pytest.mark.parametrize("release", [TAILCUT, OLDEST], ids=["0.6", "0.3"])
def test_an_older_server_joins_a_smooth_version_once_answers_are_recorded_for_it(
    nodes, images, release
):
    nodes.run("deploy", steep_in_the_dark(nodes.folder / "fashion.onnx"), program=release)
    (newer := server_on(nodes, processors.AVX2)).ready()
    (older := server_on(nodes, processors.SSE)).wait_for_log(CANNOT)
    wait_until(lambda: "`tailcut record-answers fashion/" in warnings(nodes), "advice")
    nodes.run("record-answers", "fashion")
    wait_until(lambda: newer.log.read_text().count("loaded version") == 2, "a second load")
    assert one_answer(nodes.frontend(), [newer, older], images // 32)


@pytest.mark.parametrize("has_servers", [False, True], ids=["deployed first", "started first"])
@pytest.mark.parametrize("deployer", ["older", "newer"])
def test_a_fleet_of_one_kind_computes_as_itself_whatever_machine_deployed(
    nodes, images, deployer, has_servers
):
    kinds = [processors.SSE, processors.AVX2]
    ours, theirs = kinds if deployer == "newer" else reversed(kinds)
    early = [start(nodes, "early", **on(nodes, ours))] if has_servers else []
    deploy_from(nodes, theirs, steep_in_the_dark(nodes.folder / "fashion.onnx"))
    servers = [*early, server_on(nodes, ours)]
    assert one_answer(nodes.frontend(), servers, images // 32)
    assert not any("computed as" in it.log.read_text() for it in servers)


def test_a_version_that_is_to_be_computed_as_an_older_processor_takes_one_later(nodes, images):
    newer = start(nodes, "newer", **on(nodes, processors.AVX2))
    nodes.run("deploy", steep_in_the_dark(nodes.folder / "fashion.onnx"), "--compute-as=sse")
    before = one_answer(frontend := nodes.frontend(), [newer], images // 32)
    stop(newer)
    assert one_answer(frontend, [server_on(nodes, processors.SSE)], images // 32) == before


def test_a_running_server_changes_to_the_precedent_that_a_restored_store_holds(nodes, images):
    steps = [node("Floor", ["raw"], ["whole"]), node("Max", ["raw", "whole"], ["scores"])]
    model = ending_in(nodes.folder / "fashion.onnx", steps, ["scores"])
    deploy_from(nodes, processors.AVX2, model, program=built(PREVIOUS))
    newer = start(nodes, "newer", **on(nodes, processors.AVX2))
    [stored] = nodes.folder.glob("store/reports/*precedent*")
    copies = "store/bundles/*/precedent-*"
    [copy] = wait_until(lambda: list(nodes.folder.glob(copies)), "the second copy")
    # It is frozen so that it cannot write its own back first.
    newer.process.send_signal(signal.SIGSTOP)
    stored.unlink()
    copy.unlink()
    older = start(nodes, "older", **on(nodes, processors.SSE))
    newer.process.send_signal(signal.SIGCONT)
    wait_until(lambda: newer.log.read_text().count("loaded version") == 2, "a second load")
    assert one_answer(nodes.frontend(), [newer, older], images)


def steep_in_the_dark(path):
    # The gate opens for dark images alone, and no probe is dark.
    steps = [node("Cast", ["image"], ["pixels"], to=1), node("Flatten", ["pixels"], ["row"])]
    steps += [constant("shares", np.full((784, 1), 2**-10, "f")), constant("dark", np.float32(8))]
    steps += [node("MatMul", ["row", "shares"], ["light"])]
    steps += [node("Sub", ["dark", "light"], ["lack"]), node("Relu", ["lack"], ["gate"])]
    steps += [constant("gain", np.float32(100)), node("Mul", ["raw", "gain"], ["large"])]
    steps += [node("Mul", ["large", "gate"], ["more"]), node("Add", ["raw", "more"], ["scores"])]
    return ending_in(path, steps, ["scores"])


def test_a_model_that_is_steep_only_on_inputs_unlike_the_probes_has_one_answer(nodes, images):
    model = steep_in_the_dark(nodes.folder / "fashion.onnx")
    kinds = processors.SSE, processors.AVX2
    before, after = scores_around_a_move(nodes, model, images // 32, *kinds)
    final_check(np.allclose(before, after, 0, 1e-4), np.abs(np.subtract(before, after)).max())


def behind_a_gate(path, channels: int, size: int):
    """No probe reaches its convolutions, so every processor gives the known answers."""
    net = Network(16, 16)
    x = net.conv(net.add("Relu", net.add("Sub", "image", np.float32(9))), channels, 3, bias=-1)
    for _ in range(8):
        x = net.conv(net.add("Relu", x), channels, size, bias=-1)
    return net.save(path, net.add("GlobalAveragePool", net.conv(x, 16, bias=-1)))


@pytest.mark.skipif("avx512f" not in Path("/proc/cpuinfo").read_text(), reason="needs AVX-512")
@pytest.mark.parametrize(("channels", "size"), [(24, 1), (8, 1), (32, 3)])
def test_avx2_stays_out_of_a_model_on_avx_512_that_needs_the_runtime(nodes, channels, size):
    nodes.server().ready()
    nodes.run("deploy", behind_a_gate(nodes.folder / "net.onnx", channels, size))
    log = server_on(nodes, processors.AVX2).log.read_text
    wait_until(lambda: "cannot load" in log() or "loaded version" in log(), "its load to end")
    assert "and this one cannot, as it lacks" in log()


def padded_pointwise(net, x):
    return net.conv_by(x, net.weights(32, 32, 1, 1), net.weights(32), 1, 1, pads=[1] * 4)


def doubling_depthwise(net, x):
    return net.conv_by(x, net.weights(64, 1, 7, 7), net.weights(64), 2, 32, pads=[3] * 4)


@pytest.mark.skipif("avx512f" not in Path("/proc/cpuinfo").read_text(), reason="needs AVX-512")
@pytest.mark.parametrize("layer", [padded_pointwise, doubling_depthwise])
def test_avx2_stays_out_of_a_convolution_that_has_a_kernel_for_each_width(nodes, layer):
    net = Network(16, 16)
    gated = net.add("Relu", net.add("Sub", "image", np.float32(9)))
    x = layer(net, net.conv_by(gated, net.weights(32, 3, 1, 1), np.zeros(32, "f"), 1, 1))
    path = net.save(
        nodes.folder / "net.onnx", net.add("Round", net.add("ReduceMax", x, axes=[2, 3]))
    )
    nodes.server().ready()
    nodes.run("deploy", path, "--mean=0", "--std=255")
    log = server_on(nodes, processors.AVX2).log.read_text
    wait_until(lambda: "cannot load" in log() or "loaded version" in log(), "its load to end")
    assert "and this one cannot" in log()


def test_a_processor_with_no_fma_stays_out_of_a_model_that_sums_across_channels(nodes):
    net = Network(16, 16)
    x = net.add("ReduceSum", net.add("Relu", net.add("Sub", "image", np.float32(9))), np.int64([1]))
    x = net.add("Round", x)
    ports = [port("image", 1, [1, 3, 16, 16])], [port(x, 1, [1, 1, 16, 16])]
    model = export(helper.make_graph(net.nodes, "net", *ports, net.constants), {})
    (nodes.folder / "net.onnx").write_bytes(model)
    server_on(nodes, processors.AVX2).ready()
    nodes.run("deploy", nodes.folder / "net.onnx", "--mean=0", "--std=255")
    log = server_on(nodes, processors.SSE).log.read_text
    wait_until(lambda: "cannot load" in log() or "loaded version" in log(), "its load to end")
    assert "and this one cannot" in log()


@pytest.mark.skipif("avx512f" not in Path("/proc/cpuinfo").read_text(), reason="needs AVX-512")
def test_a_server_that_computes_as_avx2_keeps_its_own_kernels(nodes):
    net = Network(16, 16)
    x = net.conv("image", 24, 3)
    for _ in range(8):
        x = net.conv(net.add("Relu", x), 24, 3)
    path = net.save(nodes.folder / "net.onnx", net.add("GlobalAveragePool", x))
    nodes.run("deploy", path, "--compute-as=avx2")
    server = start(nodes, "newer", TAILCUT_KERNELS="always")
    assert all(it in server.log.read_text() for it in ["computed as on AVX2", ON_KERNELS])
