# A second run of `tag` ignored what it was asked

**Found by** an independent test of the clients.

**How it showed.** With a higher `--top`, or another model at `/classify`, a second run changed nothing and exited with 0.

**Cause.** A line held if it was for the file's content, whatever the question.

**Fix.** A run that resumes first tags a tiny image. That was one black pixel, until an independent test showed a model that fails on it. A line from another model than that answer's, or with fewer labels, does not hold. The answer's count is used, and not `--top`, since a model may have fewer classes. A lower `--top` takes nothing away, and a new version of the same model redoes nothing. We rejected stopping with an error, as for other `--models`, since a stored output may be mixed already.

**Tests.** `test_a_higher_top_gets_more_labels_and_a_lower_one_takes_none` and `test_another_default_model_tags_the_folder_again` failed without the fix.

**Cost.** One more background query for each run that resumes.
