# Frees take over 2 s after a repair on a crowded machine (open)

**Found by** A test: recorded histories under faults, and the audit.

**Symptom** On a crowded machine frees took over 2 s after 13 of 804 repairs, at worst 3.9 s. After a power loss 250
hosts took 4.2 s. Fifteen members that restart on one core beside eight busy loops took 23 s, where five on three cores took 0.8 s.

**Cause** In that run it was the coordinators' wait for a core. etcd took 12 s to serve, and then lost its quorum again and again, as
in [starved-coordinators-find-no-root.md](starved-coordinators-find-no-root.md). After a power loss each host also costs
each coordinator over 1 ms of CPU, as [power-loss.md](../power-loss.md) shows.

Slow reads of `/proc/locks` were suspected of the 13. A recorded history of 150 s with reboots, blackouts and kills, on four shared cores of a busy
machine, now had all of its 36 timed repairs within 2 s. That is too few to rule them out.

**Fix** None. A restart needs a fixed amount of CPU, so no bound on its time holds for every share of a core.

**Test** `tests/cases/members/frees-late-after-a-crowded-restart`, which is expected to fail.

**Cost** None.

Since [starvation is allowed for](starved-coordinators-find-no-root.md), one run of the fifteen members took 8.3 s, and lost no quorum on the way.
