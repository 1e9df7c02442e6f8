# One bad change left a table refusing every change, for good

**Found by** a tester of the classifier. 0.4.0 has it too.

**Symptom.** In a table of your own, every change and every switch failed, from any process, after either of these:

- A change that inserted a rule larger than `retired_limit` was undone. All later ones gave `over_limit`.
- A change named a kind of free that the domain lacks. It answered `done`, and all later ones gave `invalid`.

**Cause.** Every turn first retires what the last change left in the journal, and those retirements could never succeed.

**Fix.** A change checks its kind before it does anything. A journal that already has an unknown kind is settled with plain heap frees.
A version that no lookup could return, and that exceeds the cap, is retired with `Change::moved`, and such a block counts as an extent does.

**Test.** `tests/cases/classifier/refused-change-wedges-table-for-good`.

**On the way.** Refusing the large insertion would break programs that make it today, and would mend no table that is stuck.
Leaving the block for the next switch would leak one for each refused change.

**Cost.** Under a cap of less than 1 MiB, up to four such blocks can wait for their free while each counts for a quarter of the cap.
An insertion with an unknown kind, which retires nothing, is now `invalid` too.
