# 5400. Labels with one reading

**The problem.** For the third time, files of labels gave classes other classes' names ([5410](bugs/5410-labels-from-a-guessed-column-or-order.md)). Each earlier round added a sign by which to choose a column or an order. The reader still fell back to the best guess when no sign held, and it passed over any column that it could not parse.

**The rule.** A text is taken only if it has one reading.

- Names are in the one column of text that is headed as names, or else in the only column that is neither the classes' numbers nor ids. Text no longer wins over numbers, and `name` no longer wins over `label`.
- Every other column must either number the classes, or be unable to: it is in order already, or its numbers repeat or lie far apart. The heading no longer excuses a column from that check.
- A line's own number and id come off first, and what is left is judged once. Before, two overlapping checks ran on whole lines.
- `--labels-column` settles the rest. It chooses a column, and never lifts a doubt about the order.

| Option | Verdict |
|---|---|
| Only JSON and whole lines | It refuses or misreads ImageNet's, Open Images' and Teachable Machine's own files, and what the release's manual promised. |
| Refuse, with no flag | COCO's ids have gaps, and every name of some data sets ends in a number. Their owners would have to rewrite a sound file. |
| Keep `cat 500` as a name, since `Boeing 747` is one | Nothing tells the two apart, and a count in every name is a wrong label. They are refused if every line is so. Years are spared, for lists of cars. |
| Refuse if *most* lines have such a number | We built that first. It refused road signs such as `50 km/h`, `30 km/h`, `stop`. A column is in every line. |

Of the forms that the tests had taken, two now need the flag: `Boeing 747` on every line, and a table with no heading and columns of other numbers.

## What cannot be known

**A heading in a plain list for SigLIP or CLIP.** No count shows it, and `animals`, `cat`, `dog` is also a sound list of three labels. We refuse a spreadsheet's single column with an unknown first cell, a first line that alone has a capital, and a total. The rest has no fix.

**Labels that release 0.5 misread.** Its bundle has the list of names and not the file. A misread map and a sound list in that order give the same bytes. So no later release can mend one without spoiling the other, and refusing both would stop every sound version of 0.5. `test_labels_that_release_0_5_put_in_the_wrong_order_are_mended` is an expected failure.

**BGR, or a scaling that is folded into the first layer.** Both only change that layer's weights, and any weights could have been trained for the configuration's recipe. The only remedy is to trust no configuration beside a file that we did not export, which would refuse every export on the hub. `test_a_scaling_that_is_folded_into_the_first_layer_is_seen` is an expected failure. A scaling inside a loop is seen, and now has a test.

## What an independent test of this found

Our first version served a column of counts as names if no other was left, and took `0 cat 500` for a name. One count that looked like a year excused a whole file. It also refused a sound table whose counts were close, or whose thresholds were `0.3`, `0.1`, `0.2`. All are mended, and in `tests/test_label_columns.py`. So `0 Boeing 747` stays refused, as in release 0.6, if every line has such a number and the words differ.
