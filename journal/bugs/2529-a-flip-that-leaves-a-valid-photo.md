# No frontend can notice a flip that leaves a valid photo

An independent test of photos at 5ad347da found that most JPEGs with a flipped bit are answered. [2130](2130-a-jpeg-ends-with-its-picture.md) left those. Here is why they must stay.

A frontend sees only a request's bytes. Suppose that a flip turns the file A into B, and that an ordinary encoder also writes B, for another picture. One client sends B by damage, and another sends it on purpose. Their requests are equal, so both are answered or both refused. Refusing B refuses a sound photo. And since the same flip turns B into A, that would go for A too, and for nearly every JPEG.

We checked the supposition. Of 500 flips in the data of 100 real photos, 411 were answered. For each we had libjpeg's encoder write the picture's coefficients anew, with `jpegtran`. All 411 came out byte for byte as the damaged file. So none of them has a wrong length, padding or code left to find.

Only something from before the flip can tell the two apart. That is `Content-Digest`, which our client and `tag` always send. Requiring it would refuse `curl`, `tritonclient` and every other stock client. Judging whether the picture looks natural would be a guess, and would refuse some sound photos.

No code changed. `test_a_flipped_bit_is_noticed_without_a_digest` stays an expected failure.
