# Edges of the room: a small cap, and tables of 0.4.0

**Found by** a tester of the fixes to the room.

**Symptom.** Under a cap of 1 MiB, a load of one rule over a full table was refused. A rollback to a table of very large rules that 0.4.0 had
accepted was refused for room. By reading, a replica could call a load ready without building it.

**Cause.** A small load was taken to fit in the cap. Such a table is past the room when it is counted in spans. A load for another revision
was not built, even if that revision was yet to come.

**Fix.** At least 8 MiB are set aside, in a heap of 32 MiB or more. A rollback may take half of the cap too, and the judge no longer grants a
table that is past the room a whole cap on top. A load for a later revision is built.

**Test.** `tests/cases/classifier/small-load-does-not-always-fit`,
`Room.LeavesSpansForASmallLoadUnderAnyCap`, `Room.OfATableThatAnEarlierReleaseLeftPastItStillBoundsAChange` and
`Load.ForARevisionThatIsYetToComeIsBuiltBeforeItIsCalledReady`. The rollback's extra room has no test.

**On the way.** A heap under 32 MiB cannot spare the spans, and [borrows them](least-heap-refuses-a-load-that-has-room.md). A load that has no room when it is staged,
and gets it before its switch, is still built only at the switch.

**Cost.** Up to 7 MiB less room under a cap below 8 MiB.
