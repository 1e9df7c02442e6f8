# Replacements in flight behind a load of larger blocks filled every heap

**Found by** a tester of the room.

**Symptom.** Each had declared 64 bytes and took 64 KiB, and the batch could never be applied.

**Cause.** The writer declared what its host knew when it sent the change, and nobody checked.

**Fix.** A record says which block it counted. The judge takes larger ones out of a leeway that each switch sets, and past it rejects them
as `kOutgrown`; see [room.md](../room.md). Writers count a staged table's blocks, and those that they have sent themselves. A client that has
outlived its domain learns the size from its first such rejection.

**Test.** `tests/cases/classifier/replacements-behind-larger-blocks-stop-cluster`, and
`Room.ReplacementsThatFindLargerBlocksAreTakenOnlyWithinAnAllowance`.

**On the way.** Rejecting every such replacement would have failed the streams that run across an ordinary load.

**Cost.** One byte more in a record, and a new rejection.
