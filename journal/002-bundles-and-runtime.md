# Bundles, and what runs them

**Problem.** A reconstruction from the wrong parity model looks like any other answer, so nothing
downstream can catch it. And users have only Rust, Python and make, yet bring any ONNX model.

## A bundle proves what it is
The digest is the manifest's SHA-256, and the manifest holds each file's. Hashes alone do not stop
the likeliest mistake: a new `model.onnx` copied in, and the manifest "repaired" by hand or by a
script. So `parity.onnx` itself names the model that it learned from. We read that one protobuf field
directly, which lets a frontend verify a bundle without loading ONNX Runtime.

Files are hashed again when a server loads them, and the session is built from those bytes. A check
at open alone would let a file replaced in between run under the old digest.

## ONNX Runtime, from the Python wheel
| Option | |
|---|---|
| `ort` with its defaults | Downloads a library from outside the package registries during the build. Ruled out. |
| `tract` or `rten` | No library to find, but users check their models with ONNX Runtime, and "exact" is judged against it. Not measured. |
| **`ort`, loading the `onnxruntime` wheel's library** | The same kernels as Python's, and `pip` installs it with us. |

One thread for each session: with no pool, nothing spins while a server is idle.

**What we guessed wrong.** We built against API 22 and declared `onnxruntime>=1.22`. Installed beside
1.22.0, the wheel aborted inside the library: from that API level on, `ort` asks the runtime to pick
the most efficient device. API 21 has no such call. The wheel now runs on 1.22.0 and 1.32.0, and
always on the CPU.

## One wheel
maturin packs the executable and the trainer into one wheel of 4 MB. PyTorch is an extra, because
it takes an environment to 6 GB: `make build` installs 15 small packages, and only the targets that
test or train install the rest. All three lock files come from one resolution, so one `.venv` can
grow from the smallest to the largest without changing a version. With nothing changed, `make build`
takes 0.03 s.

## `eval` uses the serving code
The trainer has its own twins of the encoders. If `eval` used those, a mismatch with the frontend's
would never show. It is in Rust instead, and a test holds it to the figure that training measured.
It reads each image twice and keeps one group for each thread: Fashion-MNIST's 10,000 test images
take 1.4 s and 48 MB on one thread, and 0.3-0.5 s on 16. The first demo bundle (`tile`, k=4) agreed
81.1, 82.4 and 81.7% over three seeds, so differences under about a point are noise. On groups of one
class it agreed only 68.4%, which random groups would have hidden.
