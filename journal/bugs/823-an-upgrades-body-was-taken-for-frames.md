# 823. The body of an upgrade was taken for a proxy's frames

**How it showed.** A POST with a body and `upgrade: tailcut-relay/2` got 101 from a frontend. A gateway would have seen one request there, and the frontend any number of calls. Each still needed its token.

**The cause.** The upgrade was agreed to whatever else the request held.

**The fix.** A request with a body is never upgraded.

**The test.** `test_the_body_of_an_upgrade_is_not_taken_for_a_proxys_frames` in `tests/test_strangers.py` failed without the fix.

**The attack.** A real frontend upgraded no request with a length, with chunks or with `Expect: 100-continue`. It did upgrade one with a length of 0.
