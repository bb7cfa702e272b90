# `tag` kept another photo's labels

**Found by** a review of the design at 5ad347da, and then shown with two cameras' folders.

**How it showed.** A replaced photo, or a second folder with the same names, was passed over.

**Cause.** A photo was known by its path.

**Fix.** A line has the content's SHA-256. Reading a whole library at each resumption would take hours, so it also has a stamp of the size, inode and both times, as git's index does. Size and modification time alone would miss `cp -p`. A file whose stamp differs is hashed, so a copied library is not tagged again.

Outdated lines must go, since each path has one line. But they may be the only tags of another memory card that was mounted at the same place. So they move to `FILE.replaced`. Refusing a second folder by its name was rejected: it misses those cards, and breaks a library that has moved.

Lines of 0.4 say nothing of content. One holds unless its file has changed since the output was made. An older, other folder under such lines cannot be told apart.

**Tests.** `test_a_replaced_photo_gets_its_own_tags_and_the_old_ones_are_kept` and `test_the_lines_of_release_0_4_are_kept_unless_they_are_in_doubt`.

**Cost.** 103 bytes a line, and 64 bytes of memory in place of 16.

## What the first fix got wrong

An independent test of it found three faults, each now with a test.

- Moving lines makes a new file, whose age then vouched for lines of 0.4 that the run had not reached. They now take the old file's date along, as `tagged_after_ms`.
- The stamp came from the walk, and the content from a later `open`. A folder that was swapped between them left one file's stamp beside another's tags. The stamp is now the open file's.
- Passing over finished files, which now takes a `stat` each, counted towards `--give-up-s`. Only time with a photo under way does.

An output that cannot be replaced, such as a file that is mounted by itself, keeps all its lines, and the run fails with a hint.
