# The live page is its own process

## The problem

The page should show the whole fleet, and in the demo it should freeze servers. No real node may have
a control that does that.

## Options

We built only the last.

| Served by | |
|---|---|
| each frontend | It knows only its own traffic and its own subset of servers. Showing the rest would have every frontend polling every node, on the thread that answers queries. |
| Prometheus's data | It needs a Prometheus, and a scrape every 15 s misses a freeze. |
| **`tailcut watch`** | It reads the store and each node's metrics port, and nodes need nothing new. The same list of nodes gives Prometheus its targets. |

The demo serves the same page and adds one script. Its controls are in `lab/bench`, and are signals
to its own children. A request to them must be a POST with a header that no other site can make a
browser send, to a loopback name, so neither a form nor DNS rebinding gets through.

The page is plain modules and SVG, with no build step. Its policy header forbids loading anything from
elsewhere, and the browser tests check that nothing was.

## What was harder than it looks

- **A rebuild is hard to see.** A frozen server is avoided within milliseconds, so freezing one rebuilds
  only the few queries that it held. They would be invisible beside 700 exact answers a second, so they
  get a chart of their own.
- **So is rebuilding a given photo.** Nobody knows which server it will get, and we would not add a
  switch to the frontend. The demo sends three copies and freezes a random rack when it is too late to
  re-send, until one comes back reconstructed. What the page shows is a real response.

## Not known

We have looked at it with 20 and with 70 servers. At Kestrel's size `watch` makes about 950 requests
and reads the store's reports once a second, which we have not run.
