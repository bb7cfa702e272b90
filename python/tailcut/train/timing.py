"""The model's time beside the default deadline, by the rule of crates/fleet/src/timing.rs."""

import math

DEFAULT_DEADLINE_MS = 60
BEST_INT8_TIME = 0.3


def beside_deadline(name: str, model_ms: float, int8_time: float | None) -> str:
    """`int8_time` is a share of `model_ms`, if it was measured."""
    said = (
        f"On one core here, the model takes {model_ms:.{0 if model_ms >= 10 else 2}f} ms "
        f"of the default {DEFAULT_DEADLINE_MS} ms deadline"
    )
    if 2 * model_ms <= DEFAULT_DEADLINE_MS:
        return f"{said}."
    int8_ms = model_ms * (int8_time or BEST_INT8_TIME)
    if 2 * int8_ms <= DEFAULT_DEADLINE_MS:
        takes = "should take about" if int8_time else "may take as little as"
        hint = f"run this again with `--serve int8`, which {takes} {int8_ms:.0f} ms"
    else:
        command = f"tailcut configure {name} --default-deadline-ms {10 * math.ceil(0.4 * model_ms)}"
        hint = f"once it is deployed, allow a longer deadline with `{command}`"
    return f"{said}, so many queries may miss it.\nhint: {hint}"
