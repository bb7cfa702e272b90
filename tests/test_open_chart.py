"""Open bugs of the chart."""

from open_bugs import final_check, open_bug
from test_helm import INSECURE, render


@open_bug("a template cannot know the live count, and Kubernetes takes a dropped one for 1")
def test_turning_autoscaling_on_in_a_template_drops_no_count_of_pods():
    values = INSECURE | {"server": {"autoscaling": {"enabled": True}}}
    counts = [it["spec"].get("replicas") for it in render(values) if it["kind"] == "Deployment"]
    assert len(counts) == 2
    final_check(None not in counts, counts)
