# The Python client failed on uvloop

Found by an independent test of the clients, and true of release 0.4 too. In an ordinary FastAPI application, all 10 calls were refused as `unavailable`. uvicorn runs on uvloop where that is installed, and uvloop cannot connect to an abstract socket by its name, which is how a client reaches its proxy.

The client now connects the socket itself, and hands that to the event loop. It costs nothing. Test: `test_it_works_on_uvloop`.
