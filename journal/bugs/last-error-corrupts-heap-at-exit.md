# A failing C call at exit wrote into freed memory

**Found by** a tester of the clients and connectors.

**Symptom.** In an `atexit` handler or a key's destructor, the message was another allocation's bytes.

**Cause.** It was a `thread_local std::string`, which is destroyed before those run. The buffer for reading rule files was one too.

**Fix.** The message is an array of 1,024 bytes with no destructor, and the buffer belongs to the file's reader.

**Test.** `tests/cases/api/last-error-corrupts-heap-at-exit`.

**Cost.** A longer message is cut.
