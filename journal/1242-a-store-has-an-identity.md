# 1242. A store has an identity, and settings a checksum

**A wiped store** looks like a new one to `deploy`, so the first version deployed to it took all the traffic with no rollout ([1052](bugs/1052-a-lost-models-next-version-served-at-once.md)). No command can tell, but nodes can: the salt of the signing key is drawn by a store's first order, and is in its backups. It serves as the id, so stores of `7f21f53` have one already.

A node follows another store's record of a model only if that keeps the serving digest, the model of `/classify`, and some settings if it had any. `rollout start V --hold-s 0` overrules that. We rejected refusing another store altogether, as every recovery would then need a restart of the fleet. The test used to ask that `deploy` refuse, which it cannot, and now checks the traffic.

A first version took a model's rank from a folder between two of a command's writes, when the store had none for it yet. A unit test showed `/classify` moving, and a node now keeps its own rank meanwhile.

**Settings with a flipped digit** were believed. [1131](bugs/1131-damaged-settings-passed-for-none.md) feared that an older release would leave a checksum stale. That is true of a second key, but not of a field inside the JSON, which that release drops as it writes. A test flips every bit in turn, and each result is refused or reads the same. A missing key is damage too, since `7f21f53` gives one to every model that it deploys.

Settings that `7f21f53` wrote last have no checksum until the model's next order.
