# A day with nobody

## The problem

With `reclaim = "host"` and `machines_are_never_cloned`, a day of crashes, reboots, replaced containers and upgrades should need no command. No test had tried.
The recorded history's reboots kept the boot id, and it fenced each host that had lost its disk by itself, as a person would.

The case `unattended-day` gives each member a firmware UUID, a boot id, an uptime, a DNS name and a volume that loses unflushed writes. It never fences or vouches.

## What needed a person

**A replaced host.** It has an empty folder, so it proves nothing about its predecessor, and `fence_program` is not run for a name that two machines share.
Writers went on, but no change came into force again, and the host could not leave.

| Option | Why or why not |
|---|---|
| Fence the old incarnation once its replacement has joined | An orchestrator replaces a machine that is only cut off, too. That is a timeout deciding what is true |
| Accept a reboot by the UUID alone, whatever the folder | It helps only where the machine stays the same. `machines_are_never_cloned` was also declared of a UUID with its folder, so this would widen a word that was already given |
| Run `fence_program` with another fourth argument | A program that was written for 0.7.0 goes by the name. It would power off the replacement, and confirm a false fence |
| A key that declares that names are never shared | It is the next option with the program `true`, and cannot ask a cloud whether an instance has ended |
| **A second program, which is told which machine is meant** | It is opt-in, and uses the first one's guards. The fence is the same entry of the log |

A clone is left out, because the UUID cannot tell the program which of the two is meant. So `paused-sole-coordinator-takes-reboot-for-clone` stays open.

**A new address** needed nobody, if the member has a DNS name. With a numeric address it needs `host set-address`, which is as it should be.

**A host that stays off** needs `fence_program`, as before.

## What stalled

[A new table waited 30 s](bugs/new-table-waits-for-a-deleted-tables-file.md) for the file of a table that had been deleted.

## The long form

One run of 200 s with seed 11 had 45 events, and all of its 3.3 million checks held. A replaced host's predecessor was fenced about 3 s after the fault began, with `fence_after_ms = 2000`.
Apart from that stall, one wait stood out. A crashed coordinator that still ran 0.7.0 took 14 s to rejoin etcd, and I did not find out why. The case judges no bound on time, except that the cluster settles within 45 s.
