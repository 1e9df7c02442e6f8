# A forked child hung as it let go of an inherited Compiler or TableBuilder

**Found by** a tester of the core. 0.4.0 has it too.

**Symptom.** In the child of a `fork()`, `~Compiler`, `~TableBuilder` and `Writer::switch_to` hung or aborted, and `compile` aborted. Other handles give `invalid`.

**Cause.** They waited for threads that the child does not have.

**Fix.** The child leaves that state allocated, as it does a domain's. `switch_to` and `compile` give `invalid`, `notify` does nothing, and a builder's `add` and
`finish` throw.

**Test.** The case `classifier/child-hangs-in-inherited-compiler-or-builder`.

**Cost.** None.
