# A member over 700 ms away never connected

**Found by** The fix of [distant-coordinators-lose-quorum.md](distant-coordinators-lose-quorum.md).

**Symptom** A host 900 ms away said "no root can be reached" for good. With a coordinator 800 ms away the cluster never started.

**Cause** A connection was given up after 700 ms, and a handshake or a new child soon after. Behind that, etcd's supervisor took no round trip for longer than its own
timeout, and a look for etcd's leader ended before a distant one could answer.

**Fix** One connection that was given up stays open for 2 s, and its answer shows the round trip. The waits for that member grow with it, and so does a look for the leader.

**Test** `tests/cases/members/distant-host-never-connects`. `distant-coordinators-lose-quorum` passed once with `ROUND_TRIP_MS=800`, which takes over a minute.

**Cost** A member over 250 ms away is dropped, and then named, later by twice the excess each. Round trips of over 2 s are not allowed for.
