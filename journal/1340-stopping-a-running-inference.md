# 1340. Stopping a running inference

**The problem.** A job that nobody wanted kept its lane to the end, though ONNX Runtime can stop before any operator.

**The rule.** The core may ask for a lane's job to be stopped, and a driver may ignore that. Each inference has a cancellation of its own, so a late one cannot hit the lane's next job.

**What a stopped run does to the seal.**
- Reading the seal at once would keep the lane for 2 ms more, for no output.
- Skipping the reading could raise a false alarm later, if the stopped input had made an operator change itself.
- **Keeping the input until the next reading** was chosen. If that finds a change, the fresh copy runs the kept inputs too. At most eight are kept.

A model that has a branch or a loop is not stopped, since only its time limit shows an input to be harmful. We first left out every model that "may hang", and then found that real bundles with parity models count as such.

The time from a cancellation to a free lane was not measured through a server.
