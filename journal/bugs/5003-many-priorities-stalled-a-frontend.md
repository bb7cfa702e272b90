# 5003. Many priorities stalled a frontend

**Who found it.** A review of the design and two independent tests at db498c4a.

**How it showed.** One tenant's waiting queries, spread over 250 priorities, took all of a frontend's CPU. Another tenant then had 74% to 99% of its queries refused.

**The cause.** The backlog had a queue for each priority and model, and routed three tasks of every queue after every event. Finding a version, and a bundle among a server's, also took a step for each model.

**The fix.**
- Priorities that use the same lanes share a queue, which is sorted by priority and then by deadline.
- An event looks at the four most urgent queues, and at one more in turn, since that may have servers of its own. So it routes at most fifteen tasks that stay. While there are more queues, a turn also comes every half millisecond.
- Versions are in a hash table, and a link's bundles are sorted.
- A task can leave the backlog while another is looked at, if that dissolves its group. The next step then indexed a task that was gone, which would have ended the frontend. It now looks the task up. We found that by reading, and have no test that reaches it.

We did not look at the backlog only when a lane opens. Whether a query gets a smaller job or is refused depends on the time too, and each such moment would have needed a timer.

**The tests.** `event_cost.rs` counts the work for one heartbeat, with 250 priorities and with a hundred models. It also has the least urgent of thirty models get its own server's lanes.

**The cost.** With over four queues, a model that is not among the most urgent can wait half a millisecond for each queue before it takes a free lane.

**What still grows.** Routing takes a step for each link. A frontend has sixteen, or what its load needs, or twice its share of the servers. So that grows with the servers for each frontend, and not with the fleet. A query of a model that takes over 40 ms also looks at each model on each of its links, once.
