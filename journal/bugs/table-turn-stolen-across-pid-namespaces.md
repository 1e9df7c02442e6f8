# A killed table writer gave away the turn of a live writer in another pid namespace

**Found by** a tester of the one-host library and own tables. 0.4.0 has it too.

**Symptom.** Writers ran in containers and had equal thread ids. After one was killed while it waited for the turn, confirmed changes
were lost, erased rules answered, and other writers died of SIGSEGV.

**Cause.** The turn and the lanes were robust mutexes, which waiters polled. If a thread dies inside a lock or an unlock, the kernel marks
the mutex if its holder has that thread's id. Two writers then worked at one desk.

**Fix.** Every lock of a table is a `host::ProcessorLock`: a word that names the holder's life in the roster, which proves deaths in any namespace.
The word lies where the mutex's did, so stored tables open as they are, and a writer of 0.4.0 and a new one still keep each other out.
The other robust mutexes are safe: the roster's are behind the turnstile, and only the thread that has claimed a witness's twin touches it.

**Not used.** The turnstile would have cost system calls for every change. Reading the word before each try only narrows the window.

**Test.** `tests/cases/classifier/table-turn-stolen-across-pid-namespaces`, and `WriterLocks.AMutexThatADeadThreadOfAnEarlierReleaseLeftIsFree`.

**Cost.** An opener that waits for another's upgrade of a table from before format 3 takes a processor's place meanwhile. Speed was not measured.
