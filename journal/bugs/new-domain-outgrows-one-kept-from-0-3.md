# A change through a host with a new domain overfilled one kept from 0.3.0

**Found by** a tester of the rule table.

**Symptom.** After an upgrade from 0.3.0, one member had kept its domain and another had not. A change through the second, within its room and the cap,
stopped the first with "the heap is full".

**Cause.** The index of 0.3.0 is a region of 23 MiB. Regions lie in the order of their making, so it stayed after the upgrade. The room is the writer's.

**Fix.** As it starts, the replica has the heap *annex* the spans that lie wholly in that index. They get the word of an emptied span, and every walk of
the heap covers them. The segment has no new field: any other span among the regions has no word, or is ceded. Packing counts those spans as the lowest.

The index alone gave ten spans, one too few. The eleventh also holds two small regions of 0.3.0, so their names are blanked first. A kept domain then has as many
spans as a new one. If the old agent died inside a record, one of those regions is still needed, and that span comes at the agent's next start.

**Test.** The case `classifier/new-domain-outgrows-one-kept-from-0-3`, and `AnnexedRegion.*`.

**Other ways.**

| Way | Why not |
|---|---|
| Members tell the root their room, and writers take the least | A member that has yet to start the new release has told nothing, and the wire would change |
| Every host of a cluster from 0.3.0 leaves out 24 MiB | It takes room for good from clusters whose domains are all new |
| The agent makes such a domain anew | The replica may be the last copy, which only a root can rule out |

**Cost.** An allocation that finds no hinted block reads one word for each 2 MiB of regions. A housekeeper of 0.4.0 that shares such a domain does not sweep the
annexed spans, so an old table may keep them until a later one is swept by this release. For that reason, changes through a host with a kept domain still
leave them out of the room.
