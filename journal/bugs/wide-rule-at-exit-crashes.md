# A wide rule that was parsed at exit crashed the program

**Found by** a tester of the classifier and its clients.

**Symptom.** An IPv6 rule that was parsed or packed in an `atexit` handler or a key's destructor gave SIGSEGV.

**Cause.** Its digest used a `thread_local` OpenSSL context, which is destroyed before those run, and an algorithm that ends with OpenSSL's own exit handler.

**Fix.** The digest uses a context on the stack, with no state of OpenSSL's. The digests are the same.

**Test.** tests/cases/classifier/wide-rule-at-exit-crashes.

**Cost.** None. The calls are deprecated in OpenSSL 3.
