# 1360. A model by its name, and exports as they come

**Problem.** From a model's name to its first tag took five steps: an export script, the recipe times 255, a labels file, five flags and a `timeout`.
An FP16 export was refused, scores of `[N, C, 1, 1]` gave no labels, and DINOv2's 384 numbers came in 1.04 MB of JSON.

## Exporting
| Option | |
|---|---|
| Optimum's exporter | Not tried. It would be a third library between us and the two that define the models. |
| The ONNX file that some repositories hold | Few have one, and nothing says that it matches the weights. |
| **The model's own library, and PyTorch's exporter** | Chosen. The export is then compared with PyTorch on one random image. |

The exporter only writes an ONNX file with the configuration beside it, so the recipe and the labels are read by the code of [entry 1280](1280-a-photos-own-recipe.md).
It tells what the output means in the way that any export does, by its name and its last operator.

Exports are cached by the digest of the model's files, and not by the libraries' versions. A version that is deployed again must come to the same digest, also after an upgrade of PyTorch.
The exporter's metadata is dropped for the same reason, as it holds the machine's paths.

`trust_remote_code=False` is not all that keeps a repository's code out. A pickle of weights is code, and a configuration can name a repository of compiled attention layers.
So the libraries see a folder with only the configurations and the safetensors, and we choose the attention. A model whose weights lack a layer is refused, since transformers would fill it at random.

`up` now times the model. ResNet-50 on one core is too slow for 60 ms, so the `curl` command that it printed would have been refused.

## FP16, and sides of one
Casting in the server would have needed a new bundle format, and the same again for each backend and for the trainer. Instead the graph gets a `Cast` and a `Flatten` at its edges when the bundle is made.
The ports keep their names, so the values inside are renamed, also in branches. Nodes of 0.3.0 see an ordinary model.
An output is changed only if the model has no FP32 `[N, C]` one, and only if it would then be taken for class scores. So a feature map of `[N, 1024, 1, 1]` stays as it is.

## Labels that carry numbers
Lines such as `cat 2` or `002.Dog` were taken in their order, and a table's counts reordered it if they happened to run from 1. Reading more forms would only have moved the doubt.
A file is now refused wherever its numbers allow two orders, and its form does not say which is meant. A JSON list says it for any names.
