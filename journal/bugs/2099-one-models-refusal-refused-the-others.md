# One model's refusal refused the others

**Found by** an independent test of the clients at 5ad347da.

**How it showed.** A PNG that fitted a colour model was `too_large` for it too, once a grey model was listed beside it.

**Cause.** Models that share a decoding were judged by the one that needs most.

**Fix.** Each is judged alone, and only those that fit share.

**Test.** `test_a_photo_that_is_too_large_for_one_model_is_answered_by_another`.

**What cannot be had.** With no `timeout`, a quick model's answer waits for a slow one's, past its own default deadline. There is one response. Sending it by the shortest deadline would refuse the slow model every time, and dropping the quick answer helps nobody. So the request's deadline is the longest of its models', as the manual says. A client that needs each by its own time sends two requests.

**Cost.** Not measured. A photo's need of memory is worked out once for each model.
