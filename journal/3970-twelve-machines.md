# 3970. Twelve machines

## The question
Release 0.5 missed 25% to 35% of JPEGs on twelve machines, at four fifths of its servers' rate. The simulator says that sending jobs ahead ends nearly all of that ([3420](3420-sending-ahead.md)).
One machine cannot check it. Its switch has no real jitter, its nodes share one kernel and one host's stolen time, and 48 lanes do not fit on it.

So: with eight servers and four frontends' hosts of 8 cores each, what is missed at 2,800 and 5,000 photos a second, and why? The first runs compare the schedulers before more is built on one. Later ones measure what was built.
