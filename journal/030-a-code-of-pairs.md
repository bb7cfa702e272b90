# The default code adds probabilities in pairs

**Problem.** With ParM's codes a rebuilt CIFAR-10 label is some 15 points worse than the model's.
Our earlier probes found a better one: shrink each member with a learned filter, run a quarter-cost
network on each tile, output the sum of the k probability vectors, and subtract. It agreed with the
model on 85.0% of random groups, but on only 79.2% of one-class groups, and an album is one.

**Why it fails.** The parity model's k terms are estimates. Subtracting a sibling's exact output
leaves that sibling's error behind, so

    rebuilt = estimate of the lost member + the errors of all k-1 siblings.

An error is nearly always a swap between two look-alike classes. In a group of cats, all three
siblings' errors lie along cat-versus-dog, just where the lost member's own doubt lies.

## Options
The network is the same for every option, so we trained it once per data set, briefly (2,000 steps),
and compared only what the parity output holds and how it is decoded. Agreement in %, k=4, one seed,
on 6,000 images held out of the *training* set; gaps under half a point are noise. Here "one class"
goes by the model's label, which is harsher on a plain sum than going by the true one.

| Parity output | Values | Decoder | CIFAR random | one class | Fashion random | one class |
|---|--:|---|--:|--:|--:|--:|
| One sum (the earlier best) | 10 | subtract | 83.5 | 66.6 | 93.3 | 87.2 |
| | 10 | subtract, learned temperatures | 82.8 | 89.5 | 92.9 | 96.4 |
| | 10 | MLP that sees the siblings | 84.1 | 98.6* | 93.4 | 99.5* |
| One sum, classes rotated per slot | 10 | subtract | 83.7 | 85.2 | 93.5 | 94.0 |
| | 10 | small network shared by classes | 84.2 | 86.1 | 93.7 | 94.3 |
| | 10 | Sinkhorn, 10 rounds | 84.6 | 86.1 | 93.6 | 94.3 |
| | 10 | Wiener filter | 84.6 | 86.0 | 93.6 | 94.2 |
| | 10 | message passing | 84.8 | 86.6 | 93.8 | 94.5 |
| A learned linear mix | 10 | Wiener filter | 85.4 | 92.9* | 93.9 | 97.9* |
| | 20 | Wiener filter | 86.3 | 97.7* | 94.0 | 99.4* |
| **Pairs** | 20 | **subtract** | **86.1** | **86.1** | | |
| | 20 | subtract, learned temperatures | 85.8 | 85.9 | 93.9 | 94.2 |
| | 20 | message passing | 86.5 | 86.6 | | |
| | 20 | control: ignore the siblings | 62.8 | 49.6 | | |
| One output per member (`slots`) | 40 | none | 86.8 | 86.6 | 94.1 | 94.3 |

With the same estimates in groups of nine, CIFAR: one sum 77.4 (one class 40.8), rotated 79.2 (82.8),
pairs 85.8 (86.0); the last two with learned temperatures.

\* **These cheat.** A reconstruction cannot honestly beat the estimate that it is made from (86.6).
Trained on a mix with one-class groups, a decoder that can compare labels learns "if the siblings
agree, say what they say". That wins the benchmark by betting against the one odd photo in an album,
and it is a guess. The 89.5 and 96.4 in the second row are a milder case of the same.

## Choice: pairs
Each value of the parity output is the sum of **two** probabilities, of two different members and two
different classes. A member's classes are shared out over all its siblings, and the decoder still
only subtracts. A rebuilt score meets one sibling's error and not k-1, and never about its own class.

- It closes nearly all the gap to `slots`, needs no training on odd groups, and barely worsens with k.
- It has no learned decoder, so there is nothing to overfit, and it costs a frontend k softmaxes.
- It is still an erasure code for one loss. Without the siblings agreement falls to 62.8%, and with
  two members lost the values they share cannot be separated.
- The price is a parity output of k/2 predictions in place of one: 80 bytes for the demo, 8 KB for
  1,000 classes. Rotation is the answer if that ever matters, at 2.4 points for k=4 and 6.6 for k=9.

**Said plainly:** the coding is in the output only. The parity *query* is four thumbnails, and the
network looks at each alone. Given that network, `slots` is at least as accurate and covers every
loss. Decoding from siblings never added information in any experiment; at best it undoes the adding.

## What we guessed wrong
- We expected a clever decoder to be the answer. The best was worth 1.1 points; changing what is
  added to what was worth 2.6, and 19.5 in one-class groups.
- We expected softened probabilities to subtract better. They were no better (85.8 against 86.1).
- We expected training through the decoder to let the network hide its errors. Adding that loss made
  its estimates worse (85.6 against 86.9), so `parity` and `slots` train exactly alike.
- We planned to keep look-alikes apart when forming groups. The frontend does not have to.
