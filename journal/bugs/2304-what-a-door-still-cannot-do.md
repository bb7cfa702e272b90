# What a door still cannot do

**Found by** the checks that each earlier entry names. We looked at these again. Nothing new was built for them, so what follows is argument, and each stays an expected failure.

- **A `timeout` deep in a compressed body** ([2105](2105-compressed-requests-were-refused-early.md)). Two bodies can be alike until their last bytes, one hasty and one patient. If there is no time to decompress both, any rule refuses the first late or the second early. A guess for each connection fails for pools, and for the new connections that overload brings. Only refusing the format avoids both, and tritonclient writes it. `known_issue_a_patient_body_outlasts_hasty_ones` now shows the early half.
- **A pipelined request** ([564](564-a-pipeline-keeps-its-order.md)). Closing the connection after the first response, as a review suggested, gives the second none at all. Its refusal can be in time only at the price of the first one's answer, and we keep the answer.
- **Several models in one request** ([2099](2099-one-models-refusal-refused-the-others.md)). Sending the quick one's part as an early chunk would help no stock client, which waits for the whole body, and gRPC has one message.
- **Slow readers** ([2111](2111-slow-readers-a-full-network-and-a-silent-close.md)). A bound on memory and responses that are kept for ever cannot both hold. They could be kept until memory is short, which we did not try. `test_a_client_that_stops_reading_for_long_loses_no_response` now shows it.
- **A flood from a newcomer's own address** ([665](665-a-flood-still-delays-newcomers.md)). Until its handshake is done, nothing tells a connection from the flood, so in any order it waits for its share of the flood's handshakes.
- **Late refusals in overload and after a freeze.** [2110](2110-late-refusals-in-overload.md) tried refusing first and accepting less, in the gate's model. We made no second attempt.

**Cost.** None, since nothing was changed.
