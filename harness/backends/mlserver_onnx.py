"""An MLServer runtime for ONNX files."""

import onnxruntime
from mlserver import MLModel
from mlserver.codecs import NumpyCodec
from mlserver.types import InferenceResponse


class Onnx(MLModel):
    async def load(self):
        options = onnxruntime.SessionOptions()
        options.intra_op_num_threads = 1
        self.session = onnxruntime.InferenceSession(self.settings.parameters.uri, options)
        return True

    async def predict(self, request):
        inputs = {tensor.name: NumpyCodec.decode_input(tensor) for tensor in request.inputs}
        names = [output.name for output in request.outputs]
        outputs = map(NumpyCodec.encode_output, names, self.session.run(names, inputs))
        return InferenceResponse(
            model_name=self.name, model_version=self.version, outputs=list(outputs)
        )
