# 7408. An album of PIL images was too large

**Found by** an independent test of the clients at ed0c19fc.

**How it showed.** Three images of 1,920 × 1,080 in one call raised `too_large`.

**Cause.** Each image was left uncompressed if it alone fitted in a body.

**Fix.** A call's images share the room that its files leave, by their pixels.

**Test.** `test_the_images_of_an_album_share_the_room_that_its_files_leave`.

**Cost.** Such an album is now compressed, which takes a second or more.
