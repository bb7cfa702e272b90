"""Open bugs in how requests are taken and refused."""

from open_bugs import final_check, open_bug
from test_true_refusals import grpc_error


@open_bug("an authority with percent escapes gets its stream reset")
def test_a_grpc_client_may_list_several_addresses(fleet):
    target = f"ipv4:{fleet.grpc},{fleet.grpc}"
    assert grpc_error(target, options=[("grpc.default_authority", "localhost")]) is None
    error = grpc_error(target)
    final_check(error is None, error)
