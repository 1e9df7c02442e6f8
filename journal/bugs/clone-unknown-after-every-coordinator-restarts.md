# A clone counted as a reboot once every coordinator's agent had restarted

**Found by** A reader of the code, as part of
[clone-unknown-after-every-coordinator-reboots.md](clone-unknown-after-every-coordinator-reboots.md).

**Symptom** A host's agent was silent while its readers ran. After all the coordinators' agents had been stopped together, a copy
of that machine released the original's incarnation, and frees ran under its readers. With one coordinator, any restart did it.

**Cause** Only the agents' memory held when each member was last heard.

**Fix** Each coordinator writes those times to `sightings` in its folder twice a second, on its kernel's boot clock and under its boot id.
The next agent takes them if both are the same.

**Test** `tests/cases/members/clone-unknown-after-every-coordinator-restarts`, and `SightingsFiles.*`.

**On the way** A region of the domain would need no thread, but `down` removes the domain. The file is written in place and never flushed,
since it is of no use after a power loss.

**Cost** 16 bytes for each member, written to the page cache twice a second. The last second before the agents stop may be forgotten.
