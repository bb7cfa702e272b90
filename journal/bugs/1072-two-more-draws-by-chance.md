# 1072. Two more draws by chance passed for damage

**How it showed.** An independent reader of the mend in [861](861-a-draw-by-chance-passed-for-damage.md) found it. A sound server refused queries of a model whose draw switched a dropout on, and of one that called a function with one random operator twice.

**The cause.** A draw was thought to decide on another only through a branch, and a function's operator was counted once, though each call has its own generator.

**The fix.** Any two random operators may decide on each other, and a function that draws counts as several.

**What is left.** The same reader showed that a flipped bit in a random operator's own attribute, such as its mean, gives wrong answers. The attribute shares a block of memory with the generator, which changes in every run. Where it lies in that block is the runtime's secret, so 861's attempt could not seal it.

**The test.** The first three in `tests/test_draws.py` failed without the fix. `test_no_answer_leaves_with_a_fault_in_a_random_operators_own_attribute` is expected to fail.

**The attack.** At first a branch or a dropout was still needed. An independent check got past that with a draw that left another's input empty, so it is needed no more.
Another's six models with two random operators each answered all 3,000 requests with no warning.
