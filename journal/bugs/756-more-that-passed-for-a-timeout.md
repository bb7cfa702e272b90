# 756. More that passed for a request's `timeout`

**How it showed.** A patient request was refused as `deadline` for a member whose name ended in `"parameters`, with the quote escaped. So was one of over 256 KiB that had three other objects with `parameters` and a `timeout`.

**The cause.** The [quick search](721-another-objects-parameters.md) took an escaped quote for a name's start. And it looks at the depth of two finds only.

**The fix.** The searches and their guesses at depth are replaced by one walk from each quote or brace to the next (`json.rs`), which knows its depth and reads names as the parser does.
On the thread that serves queries it takes at most 32,768 steps, and then looks for `parameters` that provably end the body. If that fails too it says that it cannot tell.
A proxy then walks on in another thread, and a frontend holds the body to the default deadline until it is parsed.

**The test.** `test_a_large_request_is_not_refused_for_what_looks_like_its_timeout` in `tests/test_late_refusals.py`. Its second case was expected to fail, and its third failed as well before the walk.
`the_walk_finds_what_a_parser_does_or_says_that_it_cannot` compares the walk with `serde_json` on 20,000 misleading bodies.

**The attack.** The first fix, which only mended the escaped quote, also believed a nested `timeout` that had over 4,096 quotes on each side. That is the third case.

**The changed test.** `the_word_in_another_object_is_not_taken_for_its_timeout` expected doubt, and now expects the true answer: that the request has no `timeout`.

**A further attack.** The walk was read beside the parser for escapes, repeated names and depth. They differed only on [an array](878-an-array-passed-for-a-request.md). The changed test is as strict, since it demands the true answer.
