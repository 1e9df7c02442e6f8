# A host on a capped link was named silent, and never slow

**Found by** [Runs on separate machines](../fleet-on-500-machines.md#hosts-away), with `reclaim = "host"`.

**Cause** Only the host that set the pace could be named slow. A host that is first silent is behind, and sets no pace.

**Fix** A parent looks each second at how far such a child is from the head. If that has grown twice while the link was full, and not shrunk since, the root reports `slow-host`. A host that returns on a good link gains, and is not named.

On real processes, a host was cut off for 2.5 s and came back on a 2 Mbit/s link. It had only been named silent. It is now named slow 2.2 s after its return, in both of two runs.

**The first silence** can still be reported, and is then true: nothing was heard for 1.35 s. Capping a local link with a queue of 4 s did not show it, in five runs after the fix or in four before.
One of those four had a later silence. A parent now also [bounds that queue sooner](../pace-of-the-lead.md).

**Test** `ProtocolAway.OfTwoSilentHostsOnlyTheOneThatReturnsOnASlowLinkIsNamedSlow`.

**Under `reclaim = "cluster"`** that rule was not used. So under a light load a host fell ever further behind, and held every free, with no report until it was a whole window of 1 MiB behind.
The rule now holds under both values. `tests/cases/members/capped-link-never-named-slow` and `ProtocolAway.ACappedLinkIsNamedUnderALightLoadToo` show it.

With 0dbd8b96, [two runs](../fleet-beside-0-5.md#hosts-away) under `host` capped a relay at 2 Mbit/s, and it got no report. That did not repeat with later code on one machine:
in six runs with caps of 0.1 and 2 Mbit/s, queues of 0.1 to 4 s and loads of 0.4 to 10 MB a second, the relay was named slow within 10 s. Separate machines were not tried again.
