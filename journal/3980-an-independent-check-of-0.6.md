# 3980. An independent check of files, albums, the scheduler and the arithmetic

## Operators that were trusted on two processors

[3700](3700-one-processor-for-each-version.md) lets two kinds of processor serve a version if its operators are on a list. We ran each listed operator alone on ONNX Runtime 1.32, as AVX-512, AVX2 and SSE: 1,536 cases, and 5,000 more convolutions. Three gave other bits under one plan.

| Operator | Differs between | Cases |
|---|---|--:|
| A 1x1 convolution with padding | AVX-512 and AVX2 | 485 of 542 |
| A depthwise 7x7 of stride 2 that doubles its channels | AVX-512 and AVX2 | 6 of 656 that multiply them |
| `ReduceSum` or `ReduceMean` over a middle axis | AVX2 and SSE | 10 of 48 reductions |

Behind a gate that no probe opens, a server of the other kind was admitted for each. All three now need the version's own kind.
