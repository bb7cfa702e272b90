# 3360. What five limits left

[3282](3282-five-limits-checked.md) left cases that were not impossible to mend.

## Fourteen flipped bits
We kept each file that a strict decoder refused and we answered with other pixels. Eleven are now refused.

| Files | What the flip did | Now |
|--:|---|---|
| 7 JPEGs | It broke the EXIF's marker, or lengthened the segment before it. The EXIF passed for stray bytes, and the photo was answered on its side. | Refused, if there are stray bytes and the head has the signature of an EXIF or XMP segment that we did not find. So is Adobe's, in CMYK. |
| 4 lossy WebPs | The data ran one byte past its end. Our decoder makes up a zero there, and libwebp does not. | Refused. A last byte of zero is given to the decoder as padding, so the byte that it makes up is that one. It costs a copy of the file. |
| 2 JPEGs | A few bytes were left over before a restart marker. | Answered. Logitech's webcams write just that in every frame (libavg issue 782, Motion issue 65, libjpeg-turbo issue 157), so they could have sent these bytes. |
| 1 lossless WebP | A code of two symbols named one symbol twice. libwebp then reads no bit for it, and `image-webp` 0.2.5 reads one. | Answered. Such codes lie between coded images, so only the decoder can see them. It needs a fix in that library. |

We had thought that eight of the JPEGs were a camera's kind of stray bytes. Only two were. To refuse all stray bytes between segments would be simpler, but cameras write those too. A WebP whose last byte is not zero can still run one byte over.

All 6,000 real photos, and 1,350 files from Pillow, ImageMagick and `cwebp`, keep their pixels.

PNGs with trailing bytes, unknown chunks, APNG's, or those of Apple's and Android's screenshots give the clean file's pixels. We made those files, and had none from a phone. One in iOS's private format was called damaged, and is now named. One whose text chunk has a stale checksum is refused for that, though 0.5 answered it.

## Failures are shared
A frontend lists the latest 32 inputs that the model failed on, beside those that crashed it. The list changes at most once a second, so a flood costs the store one small write a second, and the others miss some of its inputs. An entry counts once where it is heard, so that an exact answer there outlasts it. Release 0.5 ignores the field.

At first an entry expired after a minute. That kept an idle frontend awake, which `after_any_mischief_nothing_is_left_behind_and_every_server_is_trusted_again` caught. Now it stays, and a new frontend learns it too.

## The three fixes of 3283, under load
**A freeze.** After a small request, a connection's first large one was answered late if its last packets came just as the frontend woke. A slow tick that is overdue now shows the pause as well. What is left is a freeze that falls between two slow ticks, 40 or 125 ms apart, and ends within 3 ms of those packets. A tick of 20 ms would close that, but an idle frontend would wake at least 50 times a second, where we allow 30. To distrust every such request would refuse an idle client's first photo.

Four clients sent photos of 130 kB with 60 ms to a frontend that was frozen ten times. These were refused, of about 250 to 400, and none was late:

| Freeze | 0.5 | Now | 0.5, TLS | Now, TLS |
|---|--:|--:|--:|--:|
| None, 20 or 40 ms | 0 | 0 | 0 | 0 |
| 40 ms, a new connection for each | 0 | 0 | 0 | 2 |
| 90 ms | 37 | 40 | 39 | 40 |

**Another fleet's server.** We cut a frontend off, wiped etcd and restarted its server. The store gets its identity back with its orders, so the frontend served again after 0.6 or 2.2 s. A folder that is wiped and deployed to afresh is another fleet by every sign, so there it refuses until it reaches the store.

**A reload.** Two servers shared a cache whose model was overwritten, cut short or deleted, and lost their loaders. Both served again within 9 s, and none of 4,401 answers was wrong.
