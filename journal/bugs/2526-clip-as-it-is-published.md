# CLIP could not be exported as it is published

Found by an independent test of models at e63038ca. [2128](2128-encoders-that-would-not-export.md) had mended only a bare image encoder. `CLIPModel` and `SiglipModel` took our image for their text, and `CLIPVisionModelWithProjection` was refused for its name.

All three now give `image_embeds`, which is what a text's embedding is compared with, before it is scaled to length 1. We tried tiny models of each kind, and no published one. It costs nothing on a query's path. Test: `test_a_model_of_texts_and_images_gives_its_images_embedding`.
