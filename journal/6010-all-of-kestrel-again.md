# 6010. All of Kestrel, again

## The questions
One machine has a fortieth of the cores that these need, and no neighbours of different kinds.

1. At 120,000 photos a second, both hops through a frontend's machine slowed everywhere at once ([4700](4700-all-of-kestrel.md)). That run had 62 frontends, where Kestrel has 200. Each took 1,935 photos a second at 0.38 ms, on a core that lost a sixth of its time. Was it their one thread that was full, and not the network? An eighth of the fleet can say, with one frontend on each machine and with four.
2. Starved callers made over half of the misses. Does a short measurement find the machines that will keep their CPU, so that callers can have those and servers the others?
3. With both mended, what does the whole miss, and what does bare TCP miss with the same traffic on the same machines?
4. Links now repeat a packet after 5 ms, and restart BBR for each photo ([6100](6100-lost-packets.md)). That was measured on an emulated network. Does it do harm on machines that pause, behind a tunnel? Twenty machines can say.
