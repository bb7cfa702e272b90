# 2202. Code that only kept peers of release 0.3 running

**Found by** a review of what is released. Each release works beside the one before it, and this one still spoke to the one before that.

**Change.** Wire version 4 is gone, with its verdicts, its other layout of a job and a load, and the proxy's check of `Content-Digest` for frontends that could not. A node of 0.3 is told to upgrade one release at a time. Its stores and bundles still open.

**Tests.** Those that linked a node of 0.3 to one of this release now use 0.4, or are gone where they were for 0.3's own behaviour. `tests/versions.rs` pins version 5's bytes in place of version 4's.

**Cost.** A fleet of 0.3 must upgrade to 0.4 first.
