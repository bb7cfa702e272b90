# 3122. A decoder's stacks, its clock and its CPU time

An independent check found three faults in how we run the child that decodes a HEIC or an AVIF.

**A large limit on stacks broke it.** The C library gives each new thread a stack as large as `ulimit -s`, and stacks count against the child's limit on memory. With 64 MiB, none of 8 tiled HEICs was answered. We could lower the limit between `fork` and `exec`, but any code there makes Rust copy the frontend's page tables for each photo. Lowering it in the child is too late, since the C library has read it by then. So the child sets its threads' default to 8 MiB, and all 8 are answered.

**Two of those children hung for over 90 s.** Their only limit was on CPU time, and they used none. An alarm in the child would miss one that is stopped or has not reached our code, so the parent kills it, at four times its limit on CPU. That is 9 s for a small photo. A starved machine can take so long too, so the refusal blames the machine and not the photo.

**Their time was not demand.** A frontend that was full of AVIFs used 1.97 of two cores and reported 0.02, since the process's clock leaves out its children. With their time added, it reports 0.99. The kernel adds that time when a child ends, so children that are kept for many photos will need to be read while they run. Demand is still measured against all the cores that decode small photos, up to eight, and by default only two AVIFs are decoded at once. So a large frontend that is full of them alone reports about a quarter.
