"""The one error that training raises on purpose."""


class Unusable(Exception):
    """A model, data set or setting that cannot be trained with, and the way out."""

    def __init__(self, problem: str, hint: str):
        super().__init__(f"{problem}\nhint: {hint}")
        self.problem = problem


def check_positive(**values: float) -> None:
    for flag, value in values.items():
        if not value > 0:
            raise Unusable(f"`--{flag.replace('_', '-')}` is {value}", "pass a number above 0")
