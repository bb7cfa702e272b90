# 3542. A progressive JPEG is read once

We walked every code to find damage, and zune-jpeg then began again. The walk now keeps the coefficients of the wanted units, and the baseline decoder's transform and colours make the pixels. Reading the codes alone had taken 0.44 of the time, which was the limit.

Twelve photos of up to 1,600 pixels took 22.5, 20.0 and 21.7 ms of a frontend's CPU, in turns with 0.5's 38.3, 38.3 and 40.0. That is 0.52 to 0.59, where the goal was 0.5. Nothing was tuned on them.

- Codes of up to nine bits come from a table.
- A refining scan's bits for old coefficients are gathered in one word, and added once for the block. The usual way has a loop of unforeseeable length after every code. We did not time these two apart.
- Only an orderly progression takes this way: each bit comes once and in order, and no quantiser changes between scans. Decoders differ on the others, so those keep zune-jpeg and their pixels. So do CMYK and rare samplings.
- A reduced progressive JPEG keeps libjpeg's means, and does not get the sharper samples of [1361](1361-a-cameras-jpeg-at-a-quarter.md), since stored bundles have those pixels.

Pixels were those of the code before in all of 1,370 trials, on files from Pillow and `cjpeg` of each sampling and orientation, with restart markers, a script of 13 scans, random recipes and each reduction. About a tenth were baseline. Of 2,640 damaged copies, the old code answered 362, and the new at first one more. Its scan named table 9, which our walk took for table 1 and zune-jpeg refused. So a file with such a field keeps zune-jpeg too. Then 1,548 copies with a flipped bit in a header got the same verdicts and the same pixels from both. So did 1,836 with up to twelve bytes of a header replaced, but for two whose quantisers became huge. Both answer those, with different nonsense, probably since the transforms overflow differently.

The forecast is unchanged. It was a third of the time on this machine, and is still under it.
