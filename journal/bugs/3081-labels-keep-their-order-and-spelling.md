# Labels keep their order and spelling

An independent check at 68a94b86 found three faults. Names for folders 1 to 12, in the order that training sorts them, were put in the numbers' order, so 11 of 12 classes had another's name. YAML's `00` was served as `0.0`. A table with no heading had its whole lines served.

They had one cause. Every format went through `serde_json::Value`, which sorts keys, drops repeated ones and retypes scalars, or through a splitter that knew no columns. The check for 1, 10, 2 was in one of three paths.

## The design

Each format has a parser that keeps entries as they stand: `serde_json`'s raw values, the events of the YAML parser, `csv`, and a small one of our own for Python's literals. One function, `order::arrange`, may then move an entry. **If the file's order is not its numbers', the numbers win only where they can mean nothing but the classes' places.**

| Numbers that are out of order | Result | Why |
|---|---|---|
| From 0, in `id2label` and its like | Followed | The library defines them, and saves them as 0, 1, 10 |
| From 0, elsewhere | Followed, unless they run 0, 1, 10, 2 | That is also the order of folders with those names |
| From 1, before the names | Followed only if sorting them as text gives the same order | No score has the place n, so they are probably folders |
| From 1, in any other column | Refused | They could be counts or ranks |

A table's names are in the column whose heading says so, or in its only column of text. Numbers that do not count its rows, such as a tagger's ids, are ignored.

## What lost

- **Always the file's order.** It misreads `class_to_idx` sorted by name, and every `id2label` of over ten classes.
- **Refusing only the exact order 1, 10, 2.** Sorted whole lines run `10:`, `1:`, `2:`, and a map of folders to names may be in no order at all, while the model still sorted those folders as text.
- **The YAML parser for Python too.** It reads `'it\'s'` wrongly, takes `u'a'` for a name with its quotes, and knows no tuples.
- **`py_literal`** was built in first. It forgets that `01` had a zero, knows no comments or line breaks, and brought over ten more crates, one of them in assembly.
- **A full parser of Python** would also take imports, but is far larger than the need.

The cost is that a bare JSON map that was saved with sorted keys, with over ten classes, is now refused. A list, or the same map under `id2label`, is taken.
Lines such as `1 star` have no grammar, so `lines.rs` still judges them by their looks, and refuses where it is in doubt. Columns that only spaces separate are refused if each line begins with a number, and are otherwise taken for one name.

## Names in the ONNX file

Ultralytics writes `names` into the metadata. They are used if the configuration has none, and must agree with it if it has. A version that 0.5 stored without them can still be deployed again, and keeps its digest.
