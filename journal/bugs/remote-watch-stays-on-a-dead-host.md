# A remote watch stayed on a host that got no changes

- **Found by:** a tester of the clients.
- **Symptom:** After the server's host had left or died, watchers were told for good that the table was quiet, and `Wait` said "not reached" of a change in force.
- **Cause:** The server never asked whether its host still followed the log, and gave every error of a running watch as final.
- **Fix:** A quiet beat and a "not reached" need a host that has joined, whose agent runs, and that was fresh or applied a record in the last seconds. Otherwise the call is `UNAVAILABLE`, and the client moves on. Only `WatchEnded` is final. Lookups prefer such a host. A local watch fails once its host has stayed out for 10 s.
- **Test:** tests/cases/remote/remote-watch-stays-on-a-dead-host.
- **Cost:** A cut-off host cannot be told from a cluster with no root. So a remote watch now fails if no server's host has a root for 4 s and `--timeout`.
