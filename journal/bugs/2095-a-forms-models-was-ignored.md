# A form's `models` was ignored

**Found by** an independent test of the clients at 5ad347da.

**How it showed.** `curl -F file=@photo.jpg -F models=nsfw` got the first model's labels.

**Cause.** The list of fields that are refused in a form was not extended when `models` came.

**Fix.** Every field that names a model is refused, and so is `priority=background`. So is `models` in the URL of `/infer`. Forms use `id`, and other priorities, for their own ends, so those pass.

**Test.** `test_a_field_of_a_form_that_would_change_the_answer_is_refused`.

**Cost.** A form that has such a field, and was answered before, is now refused.
