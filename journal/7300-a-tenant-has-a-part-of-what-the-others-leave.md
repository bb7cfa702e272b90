# 7300. A tenant has a part of what the others leave

**The problem.** The memory for bodies went to whoever came first. Forty slow uploads of one tenant had 56% of another's photos refused on an idle fleet. A `--tenant-share` helped, but it is off by default and a proxy has none. Memory that is held cannot be taken back, so "refuse whoever holds most" must be done in advance.

**The rule.** A tenant may hold three quarters of what the other tenants leave, and seven eighths if it asks for a small thing. With no other tenant, the first figure is the old limit for large bodies. With no tokens nothing changes at all. The same `TenantMemory` serves the bodies of a frontend and of a proxy, background work, and decoding.

| Of 80 MiB | They hold | A newcomer's largest body |
|---|--:|--:|
| One tenant's large bodies | 60 | 15 |
| One tenant's bodies of any sizes | 70 | 7.5 |
| Two floods of large bodies, once they have settled | 34 each | 8.5 |
| n such floods | 240 / (3n + 1) each | 60 / (3n + 1) |

The first three rows are unit tests. The tenant that came first is refused its next piece as soon as another holds anything, so it shrinks as its requests end.

| Not chosen, and not built | Why |
|---|---|
| A default share for every tenant | A lone tenant would lose the rest for nothing, and two could still fill the memory. |
| An overdraft for small holders | The flag would no longer bound the memory. |
| Ending the largest holder's uploads | A response or a job's row cannot be ended, so the headroom would be needed all the same. |
| Small and large bodies as separate holders | One tenant could then take 75 MiB, and leave 3.75. |
| Seven eighths for whoever is not the largest | It admits a body of 16 MiB at once, but three floods leave a newcomer half as much. |

**Cost.** With tokens, a lone tenant's small bodies have 70 MiB where they had 80. The quarter for small bodies is no longer fixed: other tenants' large bodies may take part of it, though never all. Each request looks its tenant up a few times under a lock that only the serving thread takes.

**Since then** the quarter has been restored, which changes the table ([7652](bugs/7652-large-uploads-took-the-small-bodies-quarter.md)).

**Left.** A body of over 7.5 to 15 MiB can be refused beside a tenant whose uploads have stalled, until those time out. Many tenants that flood together leave little room. A proxy takes each token for a tenant, and its two threads for decompressing are shared.
