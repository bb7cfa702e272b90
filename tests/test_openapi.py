"""`/openapi.json` says what the routes take and give, at a frontend and through a proxy."""

import base64
import itertools
import json

import numpy as np
import pytest
import schemathesis
from hypothesis import HealthCheck, given, settings
from schemathesis.checks import not_a_server_error
from schemathesis.specs.openapi.checks import positive_data_acceptance

from clients import json_request
from proxies import running_proxy
from test_albums import album
from test_several_models import PHOTO, served  # noqa: F401
from test_uploads import FORM

pytestmark = pytest.mark.xdist_group("openapi")

# Refusals are 503 and 504, and the description cannot say which bytes make a photo.
EXCLUDED = [not_a_server_error, positive_data_acceptance]
PATIENT = {"timeout": 30_000_000}
BINARY = "application/octet-stream"


def closed(schema):
    """A client must allow for new members, but here one that is not described is a fault."""
    if isinstance(schema, list):
        return [closed(it) for it in schema]
    if not isinstance(schema, dict):
        return schema
    schema = {key: it if "request" in key.lower() else closed(it) for key, it in schema.items()}
    is_record = schema.get("type") == "object" and "properties" in schema
    return {"additionalProperties": False} | schema if is_record else schema


@pytest.fixture(scope="module", params=["frontend", "proxy"])
def api(request, served):  # noqa: F811
    with running_proxy([served[0].http]) as proxy:
        url = f"http://{served[0].http if request.param == 'frontend' else proxy.http}"
        description = schemathesis.openapi.from_url(f"{url}/openapi.json")
        description.validate()
        api = schemathesis.openapi.from_dict(closed(description.raw_schema))
        api.config.update(base_url=url)
        yield api


def operations(api):
    return [it.ok() for it in api.get_all_operations()]


def names(operation, model):
    wanted = {"model": model, "version": "1"}
    return {name: value for name, value in wanted.items() if f"{{{name}}}" in operation.path}


def called(operation, model="fashion", status=200, **parts):
    case = operation.Case(path_parameters=names(operation, model), **parts)
    response = case.call_and_validate(excluded_checks=EXCLUDED)
    assert response.status_code == status, response.text
    return response


def test_every_route_gives_what_it_describes(api, images):
    for operation in operations(api):
        action = operation.path.rpartition("/")[2]
        if action in ("classify", "embed"):
            query = PATIENT | {"id": "a", "priority": "background", "exact_only": True}
            query |= {"models": "vector"} if operation.path == "/embed" else {}
            model = "vector" if action == "embed" else "fashion"
            called(operation, model, query=query, body=PHOTO, media_type=BINARY)
        elif action == "infer":
            photo = {"name": "image", "datatype": "BYTES", "shape": [1]}
            photo["data"] = [base64.b64encode(PHOTO).decode()]
            binary = PATIENT | {"binary_data_output": True}
            bodies = [json_request(images[:2], PATIENT), json_request(images[:1], binary)]
            for body in [*bodies, {"id": "a", "parameters": PATIENT, "inputs": [photo]}]:
                called(operation, body=body, media_type="application/json")
        else:
            called(operation)


@pytest.mark.parametrize("models", [None, "fashion/1,vector,hasty"])
@pytest.mark.parametrize(
    ("files", "status"), [([PHOTO], 200), ([PHOTO, b"?"], 200), ([b"?"], 400), ([b"?", b"?"], 400)]
)
def test_albums_and_several_models_give_what_is_described(api, models, files, status):
    parts = {"query": {"models": models} if models else {}, "headers": FORM, "media_type": BINARY}
    answer = called(api["/classify"]["POST"], status=status, body=album(files), **parts).json()
    assert ("photos" in answer) == (len(files) > 1)
    assert ("results" in answer.get("photos", [answer])[0]) == bool(models)


@pytest.mark.parametrize("mode", list(schemathesis.GenerationMode))
def test_generated_requests_get_what_is_described(api, mode):
    """Most get a model that exists and a real photo, so that they reach their parameters."""
    turns, statuses = itertools.count(), set()
    for operation in operations(api):
        if not operation.path.endswith(("classify", "embed", "infer")):
            continue

        @settings(
            max_examples=12,
            deadline=None,
            derandomize=True,
            database=None,
            suppress_health_check=list(HealthCheck),
        )
        @given(operation.as_strategy(generation_mode=mode))
        def check(case):
            if next(turns) % 4:
                model = "vector" if "embed" in case.path else "fashion"
                case.path_parameters = names(case.operation, model)
                if case.media_type == BINARY and "infer" not in case.path:
                    case.body = PHOTO
            response = case.call_and_validate(excluded_checks=EXCLUDED)
            assert response.status_code != 500
            statuses.add(response.status_code)

        check()
    assert 400 in statuses and (mode.is_negative or 200 in statuses)


def test_every_array_has_items_since_generators_drop_a_route_otherwise(api):
    objects = []
    json.loads(json.dumps(api.raw_schema), object_hook=lambda it: objects.append(it) or it)
    arrays = [it for it in objects if "array" in np.ravel(it.get("type")).tolist()]
    assert arrays and [it for it in arrays if "items" not in it] == []


def test_a_wrong_method_is_told_the_right_one(api):
    for operation in operations(api):
        case = operation.Case(path_parameters=names(operation, "fashion"), method="PUT")
        response = case.call()
        assert (response.status_code, response.headers["allow"]) == (
            405,
            [operation.method.upper()],
        )


def test_a_member_that_is_not_described_would_be_noticed(api):
    description = closed(api.raw_schema)
    description["components"]["schemas"]["Labels"]["properties"].pop("id")
    wrong = schemathesis.openapi.from_dict(description)
    wrong.config.update(base_url=api.get_base_url())
    with pytest.raises(BaseExceptionGroup) as failures:
        called(wrong["/classify"]["POST"], query={"id": "a"}, body=PHOTO, media_type=BINARY)
    assert "violates schema" in str(failures.value.exceptions[0])
