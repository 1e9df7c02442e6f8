# A child that was forked inside a deleter could not wait

**Found by** a tester of the host library.

**Symptom.** The child's `rcu_synchronize` ended it with a message, and the waits of a domain that it had opened again gave `in_section`.

**Cause.** The child's thread kept the mark of a library thread, and those may not wait.

**Fix.** A fork handler clears the mark. That covers closures, handlers and report callbacks too.

**Test.** `tests/cases/api/child-of-a-deleter-cannot-wait`.

**On the way.** Such a child begins with every signal blocked, as its thread had them. It must end or call `exec`, and not return to the library.

**Cost.** None.
