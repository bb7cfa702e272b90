# Confidence was off for uneven classes

Found by an independent test of models and photos at 5ad347da. It claimed 0.65 where 0.82 were right, because the curve was fitted as if all classes were equally common. It is now fitted with no weights, on the images that were drawn at random. It is the chance over all traffic, and a rare class's own may be lower. Test: `test_confidence_is_for_classes_as_common_as_they_are`.

It costs nothing, since the same fit runs without weights.
