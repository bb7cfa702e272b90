"""The one error that training raises on purpose."""


class Unusable(Exception):
    """A model, data set or setting that cannot be trained with, and the way out."""

    def __init__(self, problem: str, hint: str):
        super().__init__(f"{problem}\nhint: {hint}")
