# A change that is too large for the cap makes the replacement behind it fail

**Found by** a tester of [the fix for refused blocks](refused-large-edit-blocks-later-replacements.md).

**Symptom.** Under a cap of 1 MB, a replacement of 64 bytes was refused as too large while an insertion of 1 MiB awaited its own refusal.

**Cause.** A replacement counted for the largest block on its way, of any rule. Only a change of several edits then looked at the rules that it names.

**Fix.** Every change that would take over half the cap looks at them.

**Test.** `tests/cases/classifier/oversize-edit-on-its-way-fails-next-replacement`.

**Cost.** Where one block is over half the cap, each replacement takes a processor for a moment.
