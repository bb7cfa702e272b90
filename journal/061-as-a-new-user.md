# Following the README as a new user

**Problem.** Everything had been built and tested as root, in a shell full of settings, and we
knew what to type. So we made an ordinary user with an empty environment, Debian's Python 3.11 and a
fresh clone, and followed the README and `docs/fleet.md`. The 16 cores were shared with compilers and
the audit (load average 45-160), so the times are upper bounds. That load found two of the faults.

| Step | |
|---|---|
| `make demo`, from nothing | 7 min 17 s, of which 6 min 17 s compiling; 15.6 minutes of CPU in all |
| ... missed, without and with parity, at a load average near 100 | 0.92% and 0.18% (23 of those 25 were late) |
| `make demo` again on 2 cores, at a load average near 45 | 46 s; 0.71% and 0 of 14,066 |
| A new model (40x40, colour, float) and 5,000 unlabelled JPEGs | trained, served, and rolled out in 13 s |
| `tailcut plan workloads/slice.toml` | 64 s; 2.3 minutes of CPU |
| `make test`, with its dependencies compiled before (8 min) | 6 min 36 s; passed, with 2 of 270 Python tests skipped |
| Disk afterwards | 6.7 GB in `.venv`, 5.7 GB in `target` |

Each is one run. The commands for many machines ran on one, with one etcd and a folder in place of S3.

## What went wrong
1. **The first command failed after 8 seconds.** uv trusts only its own list of authorities, where pip
   and cargo took the system's. A variable in our shells had hidden that, and anyone behind a
   company's proxy would have met it. The Makefile now tells uv to use the system's.
2. **"Rust, Python and make" was not enough.** Rust needs a C compiler to link, and Debian's Python
   comes without `venv`. In a minimal Debian 12 with only `make gcc libc6-dev python3-venv
   ca-certificates` added, the project built (unoptimised, to save time) and `tailcut eval` ran.
   We did not run the tests there.
3. **On a busy machine, training took 2 steps and called that a bundle.** `--minutes 0.5` ran for
   3 min 54 s, and agreement was 11%: chance. PyTorch's threads spin while they wait for each other,
   and so kept the one that they were waiting for off the CPU. On three convolutions, under that load:

   | | Steps a second, in two trials |
   |---|--:|
   | 8 threads, as PyTorch comes | 0.3, 1.5 |
   | **8 threads, `GOMP_SPINCOUNT=10000`** | 3.2, 7.0 |
   | 8 threads that never spin | 5.9, 9.8 |
   | 1 thread | 9.9 |

   We kept a short spin, since never spinning should cost most on an idle machine, the usual case.
   **We had no idle cores to measure that on,** and the times in `docs/training.md` are from before.
   The same command then took 55 s for 23 steps. A run that ends with under a tenth of its steps warns.
4. **`tailcut up` without `--bundle` added the demo's model to the user's own fleet,** for good, and
   `/classify` then asked which model was meant. It now leaves a fleet of other models as it is.
5. **On a busy machine the demo understates parity, and did not say why.** It now warns when even the
   sending of queries was held up.
6. **The README put `--mean` and `--std` after the commands that need them,** did not say that
   15 minutes suits only small images, and said Ctrl-C of a fleet that it had put in the background.

The errors were right: with no `--mean`, and then with one on the 0-1 scale, each named the fix.

## Misspelt parameters
[The audit](060-the-audit.md) found that `exact_onyl` was ignored. Refusing every unknown name would
break clients that add parameters for other servers, and a warning in our log would never reach the
one who made the slip. So a name within two edits of one of ours, apart from case and punctuation, is
refused with the right one. That also catches `timeout_ms`. The price is that another server's
parameter that happens to be that close must be left out.
