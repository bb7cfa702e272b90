# 5300. Evidence is about machines

## The problem

Fences rest on one machine's servers going wrong together. Spot checks, votes and rechecks did not: they knew only addresses. So a machine could check itself, outvote a sound one, or be cleared by a stranger ([5301](bugs/5301-a-wrong-machine-checked-itself.md), [5302](bugs/5302-a-sound-machine-cleared-another.md)).

## How a vote counts

| Option | Two machines, one wrong process | A large wrong machine among small ones | Chosen |
|---|---|---|---|
| Each server has a vote, as before | Found | The sound ones are fenced | No |
| One server of each machine votes | A tie for ever, and a fleet on one machine has no vote at all | Found | No |
| Each machine has one vote, shared by up to 9 / machines of its servers | Found | Found | Yes |

The options were judged by working through these cases, which `crates/core/tests/frontend/machines.rs` now plays. The last needs no rule for a fleet on one machine, where it is the old vote.

Its price is that two machines which differ throughout now tie, whatever their sizes. Queries on which they differ are refused until a third machine joins. Before, the larger one won, right or wrong.

Two more rules follow from the same fact. Two disputed servers of one machine do not confirm each other's answers while another machine serves. And a machine does not win a vote because its opponent has left.

We considered disputing every server of both machines as soon as two differ. With eight servers on each, that would take sixteen out of routing for a vote that usually ends in milliseconds. So neighbours are disputed only when they have differed themselves.

## Zones

A check preferred the frontend's own zone, since bytes between zones cost money. Another machine now comes before that. The machines of one zone may also be wrong alike, as after a bad image, so every fourth check and every vote ignores zones. That sends at most 0.5% of jobs to other zones, or 2% from a zone with one machine.

The fourth check was first drawn by chance. A count bounds the gap, and leaves the draws of the other checks as they were.

## What has no fix

- **A majority of machines that are wrong alike** looks right to anyone who has only outputs. Known answers are the one outside witness, and such a fault has passed them.
- **A dispute whose input is lost** cannot be ended by evidence. Agreement on other inputs shows nothing, since the server agreed on most inputs before. The store could keep the input, but it would then hold clients' photos, and etcd takes no value over 1.5 MB. So the server stays disputed until `unfence`.
- **A disputed server that is left alone** is wrong with even odds. To serve from it would be a guess.
