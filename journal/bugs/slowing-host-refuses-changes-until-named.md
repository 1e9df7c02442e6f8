# A host that slows down can have changes refused until it is named

**Open.**

**Found by** [A run on 500 machines](../fleet-on-500-machines.md#hosts-away), with `reclaim = "host"` and 50,000 changes a second.

**Symptom** For 0.6 s the fleet accepted a sixth of what was offered. Then it refused 6,337 changes within 0.2 s. It happened once in 530 s, and nothing was lost.

**Likely cause** The refusals ended as the root named a `slow-host`, whose machine lost up to 62% of its time to other tenants. The pacer keeps the log about 0.2 s ahead of the slowest host that
is not named, and naming takes 1 s. So for most of a second that host sets everyone's pace, and changes wait less than that before they are refused. This is inferred from the times. The refusals' reasons were not recorded,
and it has not been reproduced.

**A possible fix** Under `reclaim = "host"`, let the log run ahead of the slowest few hosts for as long as naming takes. That lengthens every wait in a true overload unless the pacer can tell a few slow hosts from all.
