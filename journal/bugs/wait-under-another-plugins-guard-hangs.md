# A wait under another plugin's guard waited for itself

**Found by** a tester of the host library.

**Symptom.** Two plugins linked the static library and opened one domain. `synchronize` through one, under a guard of the other, hung in place of
giving `in_section`. Release 0.4.0 has it too.

**Cause.** Each copy of the library knew only its own processors.

**Fix.** The copies form a list, which they find by an ELF note, and a wait asks each.

**Test.** `tests/cases/api/wait-under-another-plugins-guard-hangs`.

**On the way.** A busy reader may still pause for its turn under another copy's guard. That delays frees by up to a round, and frees nothing early.

**Cost.** One call for each other copy in a wait. A plugin of 0.4.0 is not asked.
