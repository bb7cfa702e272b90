# 1223. A label budget

**The problem.** Under `--tolerance`, a counter rose by one for a mislabelled answer and fell by two for a right one. So a wrong file went unnoticed unless it mislabelled two thirds of the images, and a run of right answers let it off ([1094](bugs/1094-an-honest-engine-was-put-out-for-its-labels.md), [1115](bugs/1115-an-old-file-got-off-probation.md)). Nobody had chosen that share.

**The rule.** The operator names the share, with `--label-budget`. Past it, every answer is compared until the backend loads the model again.

**The options.**
- A ratio over all answers lets a long good history hide a new fault, and trips on the first answer. A leaky bucket has neither flaw. It holds eight answers.
- Taking the server out would let any client empty the fleet, by choosing inputs that a sound engine mislabels.
- Starting the budget again at every break would let a wrong file off whenever a connection had been idle for 4 s. So only a load that we can see does that.

The default is 0.05. In the tests' 300 images, the honest engine changes 10 labels and fills the bucket to at most 3.5, and the old file changes 33 and would fill it to 19.7 if no near tie were excused. Over all 2,000 images that engine changes 5.3%, so its operator would do well to raise the budget.
Three mislabels together still start an ordinary probation, since a slow model's answers are otherwise compared too seldom to fill the bucket soon.

**What it costs.** A client that finds nine inputs which the engine mislabels holds that server to its CPU's speed until the backend reloads. Before, it had to keep sending them. Answers stay right either way.

**The tests.** `test_an_old_file_that_mislabels_few_images_is_noticed_despite_a_tolerance` and the two known issues in `reference.rs` now pass. Three unit tests asserted the opposite of those (that a tenth mislabelled is let be, and that right answers end it), and were restated.
