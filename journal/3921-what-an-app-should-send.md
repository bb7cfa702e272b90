# 3921. What an app should send

**The problem.** An app that shrinks its photos had to guess a size, a filter and an encoding. The protocol's `properties` in a model's metadata now give them. Only HTTP has it, since our gRPC messages are held to Triton's, which lack that field.

We compared Lite2's labels for 600 enlarged photos with those for shrunk copies (`benchmarks/shrinking.py`). Its recipe resizes to 297 pixels with a bilinear filter. Each cell has the share of labels kept, and the mean size.

| Short side, filter | 90, 4:2:0 | 95, 4:4:4 | 98, 4:4:4 |
|---|--:|--:|--:|
| 297, Lanczos | 88.7%, 42 kB | 92.0%, 76 | 90.5%, 113 |
| 297, bilinear | 89.5%, 37 | 94.7%, 68 | 96.2%, 101 |
| 446, Lanczos | 95.3%, 85 | **96.3%, 152** | 96.8%, 222 |
| 446, bilinear | 93.8%, 77 | 95.3%, 138 | 96.7%, 201 |
| 594, Lanczos | 96.2%, 139 | 96.2%, 244 | 96.8%, 352 |

We expected twice the recipe's size to be needed, and 98% to be reached. Nothing passed 97%, whatever the bytes.

The smallest file on that plateau has the model's own size and filter. But the same size with another filter is among the worst, and a phone does not have Pillow's filters. At one and a half times the size, the filter hardly matters. So that is the advice.

**What is left.** It is one rule for all models, measured on one. `train` could measure it for each. We did not measure accuracy, so we do not know how many of the changed labels were wrong before.
