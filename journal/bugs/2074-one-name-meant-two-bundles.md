# One name meant two bundles

An independent fault test at 5ad347da wiped etcd, and deployed retrained weights as version 1 before the nodes were back. Old and new frontends then gave different exact answers under one version.

A node now refuses a version whose name the store gives to another bundle, and `status` names the order that settles it. That model is refused on the old nodes until then.

To have the new nodes refuse would have kept the model serving. We did not build that, because a new frontend may have no link to an old server, and so cannot be sure to find out.

Test: `test_a_name_that_now_means_another_bundle_is_refused_until_an_order`.

**Cost.** The refusals above, until an operator acts. No other query's path is touched.
