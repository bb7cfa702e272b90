# 7225. A disputed machine answered alone

**Found by** an independent test of the checks at `ed0c19fc`.

**How it showed.** Two machines tied, and the sound one stopped. The wrong one then gave wrong exact answers for good, through a server that had been paused during the vote, or after `unfence` of the sound machine.

**Cause.** An accusation left out the servers that shared the machine at the time. And whether it was between machines was worked out from the other accusations, which a lift removes.

**Fix.** An accusation records that another machine was accused over the same input. While it is undecided, it then covers every server of its machine.

**Test.** `a_dispute_between_machines_covers_all_their_servers_and_outlasts_the_others_lift` and `test_unfencing_the_sound_machine_of_a_tie_does_not_clear_the_other`.

**Cost.** During a vote, both machines' other servers are avoided or need a second server's word. After `unfence` of one machine of a tie, the other needs its own.

**Left.** The other servers learn of it through the store, so not while that is down.
