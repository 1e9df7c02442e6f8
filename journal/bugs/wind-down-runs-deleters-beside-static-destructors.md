# The library's own barrier let deleters run beside static destructors

**Found by** a tester of the host library.

**Symptom.** After `pthread_exit` in `main`, another thread called `exit`, and 40 to 60 deleters began while a global object was destroyed.

**Cause.** A barrier lets closures run during `exit`. The wind-down and the wait at the cap were barriers, and the request of a barrier outlived it.

**Fix.** Those two only watch the deleters, and a request lasts only while its barrier waits.

**Test.** `tests/cases/api/wind-down-runs-deleters-beside-static-destructors`.

**Cost.** A thread that retires past the cap during `exit` waits its full second, until the exit has lasted 2 s.
