# Trying to break a promise as an outsider would

**Problem.** A harness finds what it was built to find. These were tried by hand, on real processes, from the
documents and what a relay shows of the wire. Each is one run on a busy machine, at commits up to 42b43f5.

| Tried | What happened |
|---|---|
| A relay between proxy and frontends breaks the connection in mid-query, so that the request moves with its receipt | 6 of 6 collected, all right. |
| ... and swaps another image into the moved request | 0 of 6 collected. Each got the other image's own answer. |
| ... or another tenant's token | 0 of 6 collected. Each was run again. |
| ... or changes a random byte of its head | 25 of 25 right, and no node ended. |
| Every frontend frozen, with a 100 ms `timeout` as a number, a float, text, under gzip, after 200 rows of JSON, or in a photo's query string, percent-encoded too | The proxy refused each within 2 ms of the deadline. |
| The same, with the key spelt `time\u006fut` | **Refused at the default deadline, 190 ms:** the proxy does not see the key. No client writes it so. Not mended. |
| A 5 s `timeout` under gzip, with every frontend frozen for 0.5 s | Answered on waking. |
| 100 copies of a new image, on an idle fleet of 192 lanes | 37 refused, against none of 100 different images. [A stated limit](../docs/trust.md) of keeping a new input to two servers. At f5573b2 it is 68: only one server's lanes answer. |
| 8 copies of a new image, and one server frozen late | 28 of 144 refused, against none. The same cause. Mended: none at f5573b2. |
| Answers of up to 87 MB, 14 MB of floats, a 49-megapixel PNG and 200 photos as BYTES, with deadlines of 10 to 200 ms | Every request ended with an answer or a reason. Some ended tens of milliseconds late, but nearly all beside as long a wait for a core, or with more than a socket's window to read. So this shows nothing either way. |
| A model that gives NaN for a white image, behind a backend | It could not load, since one of the server's probes is white. Mended. |
| `POST /v2/health/live` at a proxy | 200, where a frontend says 405. Mended. |
