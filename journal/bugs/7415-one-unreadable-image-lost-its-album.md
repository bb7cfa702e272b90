# 7415. One unreadable image lost its album

**Found by** an independent test of the clients at ed0c19fc.

**How it showed.** A cut-off PIL image or a missing path raised from `classify`, and the album's sound photos got no answer.

**Cause.** The client read all photos in one list, so any error ended the call.

**Fix.** Such a photo is not sent, and has a `BadRequest` in its place. A lone image that cannot be read raises one, and a lone path still raises its own error.

**Test.** `test_a_photo_that_cannot_be_read_spoils_no_other_in_its_album`.

**Cost.** A program that caught `OSError` around an album must look at its results.
