# A clone counted as a reboot once every coordinator had rebooted

**Found by** A reader of the code, as the rest of
[unheard-clone-taken-for-a-reboot.md](unheard-clone-taken-for-a-reboot.md).

**Symptom** A host's agent is silent while its readers run. A copy of that machine, with its machine-id, its firmware's
UUID and its folder, releases the original's incarnation if all the coordinators' machines have been down together before it first asks,
or if it booted less than about 2 s before the original fell silent, or later. Frees then run under the original's readers.

**Cause** The copy can be told from a reboot only by the original having been heard after the copy booted.

**Fix** A reboot is no longer guessed. The earlier incarnation holds frees until it is fenced, unless the whole cluster is on one kernel, or the cluster file says
`machines_are_never_cloned`. With that word the coordinators still refuse a clone that they can see. `fence_program` is now also run for a host that seems to have rebooted, with the argument `returned`.

In two cases no fix is possible that leaves a plain reboot without a fence.

- A copy that boots after the original's last word has the same disk, firmware, boot time and messages as the original
  would have after a true reboot. The coordinators get the same input in both worlds.
- Let the coordinators have been off for a time D, and let a machine that booted an hour ago ask. With D of a minute it
  is a clone, and with D of two hours it is a reboot. Positions and stored durations are the same in both worlds. Only
  a wall clock measures D, and one that loses the time of an outage, as without a battery, gives the first world's reading in the
  second. Trusting it would make true reboots after a power loss need fences.

If only the agents stop together, their kernels' clocks go on, and [that part is fixed](clone-unknown-after-every-coordinator-restarts.md).

Wall times could be trusted only while the kernel says that the clock is synchronized, both when they are stored and when they are read. That would narrow the second case
and close neither: a copy that asks before the coordinators have reached a time server would pass as now. It has not been built.

A counter that the original keeps raising in its folder and in the log would expose an old copy without any clock. But
a true reboot on a disk that was put back from a backup would then need a fence, and a fresh copy would still pass.

**Test** `tests/cases/members/clone-unknown-after-every-coordinator-reboots` and `fence-program-confirms-a-reboot`; `Fencing.*` and `ProofOfRestart.*`.

**Cost** By default, frees no longer flow within 2 s of a crashed host's reboot: they wait for a fence. A host that leaves as it shuts down pays nothing.
A fencing program that ignores `returned` powers off a host that has just rebooted.
