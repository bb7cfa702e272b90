# 721. Another object's `parameters` got a patient request refused

**How it showed.** A request with 20 s and a member `"gateway": {"parameters": {"timeout": 1}}` was refused as `deadline` after a freeze of 0.2 s, by a frontend and by a proxy.

**The cause.** The quick search for a `timeout` looked at the name of the object around it, but not at how deep that lay.

**The fix.** It counts the braces before the word and after it, outside strings, since a search may see only a body's end. To bound its cost it gives up after 4,096 quotes and braces, and does this for two candidates at most.
A body beyond those bounds can still mislead it, which harms only its sender.

**The test.** `test_the_parameters_of_another_object_do_not_get_a_request_refused` in `tests/test_late_refusals.py` failed without the fix in all four forms.

**The attack.** Seven misleading bodies, small and large, went to a real frontend and a proxy. Two were refused as `deadline` ([756](756-more-that-passed-for-a-timeout.md)).
