# A handler's barrier through another plugin waited for itself

**Found by** a tester of the host library.

**Symptom.** Two plugins linked the static library and opened one domain. A closure, a handler or `on_free` of one called `barrier` through the other,
which hung in place of giving `in_section`.

**Cause.** A copy of the library told the others only of the thread's sections.

**Fix.** It also tells them which domain's frees the thread runs, and a barrier of that domain is refused.

**Test.** `tests/cases/api/barrier-through-another-plugin-waits-for-itself`.

**On the way.** Other waits through another copy do end, so they stay allowed: refusing them [was a bug](wait-refused-on-another-plugins-deleter-thread.md).

**Cost.** One more call for each other copy in a barrier. A plugin of 0.4.0 is not asked.

A tester of the core found the same bug independently.
