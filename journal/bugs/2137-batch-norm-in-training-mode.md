# Batch normalisation in training mode looked like damage

Recorded as an expected failure. ONNX Runtime writes that layer's running statistics over its weights. If a random draw decided whether the layer ran, a fresh copy did not repeat the write, so the server refused the query and reloaded.

If nothing reads those statistics, the layer is now loaded with a momentum of 1, which keeps them as they are and changes no output. A model that does read them is still judged by a fresh copy. Test: `test_nor_is_a_write_to_its_weights_that_a_draw_decides_on`.

It was found by its test, which was an expected failure at 5ad347da. The cost is one change to the graph as it loads, which was not measured.
