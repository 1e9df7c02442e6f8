# A load through a host with a stalled reader never ends

- **Found by:** a tester of loads.
- **Symptom:** Under `reclaim = "host"` the load took effect on the other hosts, and the command waited for as long as the reader was stalled, whatever its timeout. So did a rollback, and a load through the server.
- **Cause:** A host that is behind is given no switch. The origin counted every wait for its replica as progress, unless the replica had failed.
- **Fix:** A replica that waits for its own readers is at a standstill too, both before the verdict and while the origin has yet to learn of the last load. The load times out as unknown and says that the switch is in the log, or as refused if it was never sent. A replica that is still working on a batch is not at a standstill.
- **Test:** tests/cases/classifier/load-through-a-stalled-host-never-ends.
- **Cost:** None.
