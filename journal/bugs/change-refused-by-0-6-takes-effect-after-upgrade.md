# A change that 0.6.0's agents refused took effect after the upgrade

**Found by** a tester of the operator's tools. It was never released.

**Symptom.** With the new package installed and the old agents running, a change, load or rollback was refused as not valid. The replay after the upgrade applied it, which could empty the table.

**Cause.** As in [the release before](change-rejected-before-upgrade-takes-effect-after.md): the record gained bits that the old replica takes for malformed. That fix covered one release only.

**Fix.** An agent tells its clients the members' wire version, and a client sends no record to one that is earlier than its own. The loader uses that version too.

**Test.** The case of this name, which failed before.

**Cost.** Such a change is refused after its timeout, as if there were no root. Only the `rules` and `tables` commands name the cause.
