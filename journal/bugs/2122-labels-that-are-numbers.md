# Labels that are numbers were read backwards

Found by an independent test of models and photos at 5ad347da. Any entry whose value was a number was taken as `name: class`, so 40 of 40 labels were wrong. A Python assignment was read line by line.

A field's name now gives a map's direction. A bare map is read both ways, and refused if both work and differ. An assigned list or tuple is parsed, and a line that leaves a list open is refused. The tests are new cases in `tests/test_labels.py`.

An independent test of that change found that any pair in a tuple passed for Keras's id and name, and that names such as `age: [0, 18)` were refused. The id must now be WordNet's, and an assignment counts only if all of the rest parses.

It costs nothing on a query's path. A labels file that reads two ways must be written as a JSON list.
