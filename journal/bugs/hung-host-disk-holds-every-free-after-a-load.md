# After a load, one host's hung disk holds every free (open)

**Found by** a tester of the cluster.

**Symptom.** The host never applies the load or anything later, and says that no member sends it the file. Writers stop at the cap.

**Cause.** By its symptoms, a fetch goes to memory only when a write fails, and a write may take any time.

**Fix.** None was tried.

**Test.** `tests/cases/store/hung-host-disk-holds-every-free-after-a-load`, which is expected to fail.

**Cost.** None.
