# A rollback denied a confirmed load

**Found by** a tester, in a recorded history.

**Symptom.** Through a host that was behind, `rules rollback` said that there had been no load, or that another came first.

**Cause.** The agent judged from its own replica.

**Fix.** `Loader::roll_back` first logs an empty record and waits until this host has applied it. If that fails the rollback is still tried,
since it may be what mends a replica, but a refusal then says that the last load is unknown. An agent that a coordinator tells of a later
load waits for it.

**Test.** `tests/cases/classifier/rollback-denies-a-confirmed-load`.

**Cost.** One commit for each rollback. With no root it takes two timeouts to fail.
