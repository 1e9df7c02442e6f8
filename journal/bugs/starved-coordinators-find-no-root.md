# Starved coordinators find no root

**Found by** A test: `overload-starved` of the audit.

**Symptom** With the whole cluster on one or two cores that other tests also used, no root lasted for 120 s. Two
takeovers also came with no fault, 10 and 15 s after a restart; see [log-archive.md](../log-archive.md).

With the three coordinators on one core beside busy loops, one run of 25 s each:

| Loops | A coordinator's share of the core | Changes made | Roots that stepped down |
|---|---|---|---|
| 8 | 9% | 23 of 23 | 0 |
| 14 | 6% | 20 of 20 | 0 |
| 20 | 4% | 1 of 4 | 3 |
| 28 | 3% | 6 of 8 | 2 |
| 40 | 2% | 0 of 4, in 30 s | 1, and none followed |

**Cause** In every failing run the agents reported that etcd had no quorum, and the root stepped down since the store had not
answered for 1.2 s. Its members elect after 0.4 s of silence. So such takeovers need no fault but a wait for a core.
Whether the two earlier ones had that cause is not known.

While etcd does answer, the agents have [two troubles of their own](starved-coordinators-depose-each-other.md).
With those mended, what remained in `overload-starved` was a third member that did not finish joining etcd within 60 s. Its supervisor takes slow probes for a lost quorum, and starts
the join again after 3 s of them. Its etcd's peer connections were also closed every second, probably by the supervisor's redial. Discounting the wait for a core in both places has not been tried.

**Fix** Each agent asks the kernel how long its event loop waits for each turn on a core, and tells its peers (`io/slowness.hpp`). Past 25 ms, the waits of links, standbys,
requests and the store grow with that, by up to 6 s. A pause earns nothing. Beside 40 loops, one run of 35 s made 29 of 29 changes with one takeover. Before, it made 1 of 5, with four.
break the promise of a takeover within 2 s. The roster and sites change none of this. It costs only availability: no timeout decides what is freed.

**Test** `tests/cases/members/starved-coordinators-find-no-root`, `ProtocolStarvation.*` and `Starvation.*`.

**Cost** A starved member that dies is replaced or named later, as is any member while the root is starved.

## An earlier easing

The agents now [call etcd's elections](slow-flushes-depose-the-root.md), and count etcd's wait for a core as a slow disk. A standby whose own polls are late waits longer for the root,
and a handshake that advances is not dropped. Beside 22 loops on a busy machine, one run of 35 s made 19 of 20 changes with one takeover, where 0.6.0 made 1 of 6 in 11 epochs.
Beside 40, before the standby's longer wait, none was made. Hosts still left a root that was silent for 0.55 s.
