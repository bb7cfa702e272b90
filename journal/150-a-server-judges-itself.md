# A server judges itself

**Problem.** With one bit of a bias flipped in one of five servers, a fifth of all `exact` answers were wrong, and nothing said so.
[Comparing servers](082-catching-a-liar.md) had to spare any steady error under 50%, because sound processors differ. Yet it convicted
healthy servers over errors of 5e-7 in an output near zero. A server that is compared only with itself needs no such allowance.
