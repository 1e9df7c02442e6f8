# A load never times out in a program that takes signals

**Found by** a tester of the clients.

**Symptom.** With its agent paused, a load with a timeout of 2 s had not returned after 15 s, in a program with a timer signal each second.

**Cause.** `LoaderLink::await` took an interrupted `poll` for news, and its callers then began a whole new wait.

**Fix.** It waits again for what is left of the limit. No other call of `poll` in the product has a limit.

**Test.** `tests/cases/classifier/load-never-times-out-under-a-timer`.

**Cost.** None.
