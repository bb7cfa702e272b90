"""From a timm or transformers model, on the Hugging Face hub or in a folder, to an ONNX file.

The executable runs this package: see `crates/runtime/src/bare/source.rs`.
"""


class CannotExport(Exception):
    def __init__(self, problem: str, hint: str = "export it to ONNX yourself, and pass that file"):
        super().__init__(f"{problem}\nhint: {hint}")
