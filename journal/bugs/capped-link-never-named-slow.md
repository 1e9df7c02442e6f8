# A host on a capped link was named silent, and never slow

**Found by** [Runs on separate machines](../fleet-on-500-machines.md#hosts-away), with `reclaim = "host"`.

**Cause** Only the host that set the pace could be named slow. A host that is first silent is behind, and sets no pace.

**Fix** A parent looks each second at how far such a child is from the head. If that has grown twice while the link was full, and not shrunk since, the root reports `slow-host`. A host that returns on a good link gains, and is not named.

On real processes, a host was cut off for 2.5 s and came back on a 2 Mbit/s link. It had only been named silent. It is now named slow 2.2 s after its return, in both of two runs.

**The first silence** can still be reported, and is then true: nothing was heard for 1.35 s. Capping a local link with a queue of 4 s did not show it, in five runs after the fix or in four before.
One of those four had a later silence. A parent now also [bounds that queue sooner](../pace-of-the-lead.md).

**Test** `ProtocolAway.OfTwoSilentHostsOnlyTheOneThatReturnsOnASlowLinkIsNamedSlow`.

**Still open on real links.** With 0dbd8b96, [two later runs](../fleet-beside-0-5.md#hosts-away) capped a relay at 2 Mbit/s, and it got no report of any kind. The cause is not known, and 61f3ed86 was not tried there.
