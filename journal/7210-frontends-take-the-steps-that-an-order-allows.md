# 7210. Frontends take the steps that an order allows

**Undone** in [7600](7600-frontends-steps-are-undone.md).

## The problem

A secured fleet's frontends may not write a model's record, so its rollouts needed a process with the admin token. They stopped if that machine did, or if the token was replaced.

## The design

A frontend that is refused the record writes the next state among its own reports, which needs no new right in etcd. Every reader takes that *step* for the record if it names the record's epoch and the ordered rollout could lead there. `Model::may_lead_to` finds that by walking a handful of states, and compares whole models, so a field that is added later is protected too. No step promotes a `--manual` canary or gives up a withdrawal.

A running node also checks each step against the last that it followed. The next process with the token moves the step into the record.

| Not chosen | Why |
|---|---|
| Let frontends write the record, and have nodes check signatures | Each fleet's roles would have to change, and nodes of 0.6 would follow anything. |
| Delete the second process | Only the token can record an outcome in the ledger, and sign what is pushed to servers that have lost the store. Nodes of 0.6 follow no step. So frontends wait 2 s for it, and with it alive no step is ever written. |
| A list of the fields that a step may change | It would allow whatever it forgot. |

## Cost

Each reading of the store asks for one more range, and a driver makes one more call for each look.

A frontend's key could already hurry or stop a timed rollout with false reports. Until the next order or `sync`, it can now also show a *new* node the other end of one. It can also keep an order from being written during a rollout, by rewriting the step, as it always could by filling etcd.
