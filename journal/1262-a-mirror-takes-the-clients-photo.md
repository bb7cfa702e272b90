# 1262. A mirror takes the client's photo

**How it showed.** One ResNet-18 was deployed twice, with a crop and with a squeeze. The mirror said that they agreed on 417 of 417 photos. Clients that pinned each version got the same label for 410 of 500.

**The cause.** The mirror copied the row that the old version had prepared, so the new version's recipe never ran.

**The options.** To report nothing when recipes differ would be honest and cheap, but a changed recipe is just what an operator needs a mirror for. So each version prepares the client's own photo.
Versions whose `input` is the same in every field still share a row, and cost no second decoding. The whole of `input` is compared, so a field that a later format adds cannot be forgotten.

**Tensors had the same fault.** A row of floats is packed into bytes by its version's mean and deviation, and the new version unpacked it by its own. It is now unpacked by the old one's first.

**What it may cost.** The second decoding starts once the client has its answer, on one thread of low priority. Photos that wait for it hold at most an eighth of `--max-buffered-mb`, or one request if that is larger, and further requests are not mirrored.
An input that the new version would refuse counts as a disagreement. One that we had no room for does not count.

**The tests** are in `tests/test_mirrored_photos.py`. The first demands exactly the agreement that pinned clients see, by each of five routes.
The one for tensors passed without the fix at first, since both of its means left the same channel on top. They now differ in that.
