# 660. A parameter on a tensor itself was skipped

**How it showed.** `"exact_only": true` beside a tensor's `name` was ignored, so its sender could get a reconstruction (588).

**The cause.** Only a tensor's `parameters` were searched for ours.

**The fix.** Our four parameters are refused as members of an input or an output too, with advice on where they belong. Other members are still skipped, since gateways add their own.

**The test.** Two new cases in `test_a_parameter_in_the_wrong_place_is_refused`, which failed without the fix.

**The attack.** `exactOnly` and `exact-only` were still skipped beside `inputs`, on a tensor and under another name, though gRPC refuses them on a tensor. They are now refused, as are the same spellings of `min_confidence`.
Other slips in a wrong place are still skipped over HTTP. And an honest request with both `params` and `options` was refused for a duplicate field.
Two more cases in the same test, and `test_a_gateway_may_add_both_params_and_options`, failed before.

**A further attack.** A real frontend and a proxy refused each of the four on an input, and answered a request with a gateway's own member there.
