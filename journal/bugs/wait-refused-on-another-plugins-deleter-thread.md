# A plugin's wait was refused on another plugin's deleter thread

**Found by** a tester of [the fix](wait-under-another-plugins-guard-hangs.md) that caused it, before any release had the fault.

**Symptom.** One plugin's deleter called another plugin, whose `synchronize` on a domain of its own gave `in_section` and did not wait.

**Cause.** A copy of the library barred its own threads from the waits of every other copy, for any domain.

**Fix.** It tells other copies only of the thread's sections.

**Test.** `tests/cases/api/wait-refused-on-another-plugins-deleter-thread`.

**Cost.** As in 0.4.0, a handler's barrier of its own domain through another copy waited for itself. That was [fixed later](barrier-through-another-plugin-waits-for-itself.md).
