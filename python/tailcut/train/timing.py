"""The model's time beside the default deadline, by the rule of crates/fleet/src/timing.rs."""

DEFAULT_DEADLINE_MS = 60


def beside_deadline(model_ms: float, tuning: str) -> str:
    """`tuning` is the command that would tune this model."""
    said = (
        f"On one core here, the model takes {model_ms:.{0 if model_ms >= 10 else 2}f} ms "
        f"of the default {DEFAULT_DEADLINE_MS} ms deadline"
    )
    if 2 * model_ms <= DEFAULT_DEADLINE_MS:
        return f"{said}."
    hint = f"`{tuning}` finds a quicker way to serve it, or the deadline that it needs"
    return f"{said}, so many queries may miss it unless each gets several cores.\nhint: {hint}"
