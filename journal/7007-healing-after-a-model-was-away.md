# 7007. Healing after a model was away

The random schedules of `healing.rs` slowed the network or the servers. We added 120 that take the model from one, two or all servers for 0.5 to 5 s: it is no longer offered, its jobs are handed back, its workers crash, or only large inputs crash them. Two thirds of them mix large and small inputs.

All passed as the code stood, so nothing was mended. They play a frontend's part only. A real server's reload is not simulated.
