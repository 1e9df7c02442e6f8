# `gracetree up` hung, or blamed the ports, when loopback was down

**Found by** a reader of the port reservation.

**Symptom.** With the loopback interface taken down, `up` had not ended after 150 s. Where it had never been up, `up` said "cannot find 4 free ports in a row".

**Cause.** `find_free_ports` read every failed call as a taken port, and tried 100 more. Its connection to itself waited two minutes each time.
Its sockets were also inherited across `exec`, so a child that another thread started just then could keep a port from its member. That was only read, and has no test.

**Fix.** Only `EADDRINUSE` and `EACCES` mean that a port is taken. Any other failure ends the search with its cause. The connection gives up after 3 s, and the sockets close on `exec`.

**Test.** `tests/cases/operator/up-hangs-on-a-dead-loopback`.

**What held.** The first `bind` is made without `SO_REUSEADDR`, so of two processes only one reserves a port. A reservation lasts a minute, and does not cover a cluster that is down.

**Cost.** None.
