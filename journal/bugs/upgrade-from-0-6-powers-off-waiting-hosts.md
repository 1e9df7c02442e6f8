# An upgrade from 0.6.0 powered off the hosts that awaited their turn

**Found by** the author of the upgrade steps.

**Symptom.** `fence_program` ran for a healthy host of 0.6.0 once the coordinators were upgraded.

**Cause.** A fix raised the version of the links, so such a host is silent. The fencer knew an earlier release only by a field that 0.5.0 lacks.

**Fix.** A host's identity has the version of its links, and the program is run only for the root's own version.

**Test.** `tests/cases/operator/upgrade-from-0-6-0-in-turn`, which failed before.

**Cost.** A host of 0.6.0 that is lost in mid-upgrade needs a fence by hand.
