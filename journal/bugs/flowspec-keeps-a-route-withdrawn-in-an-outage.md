# The FlowSpec example kept a route that was withdrawn during an outage

**Found by** a tester of the clients and connectors.

**Symptom.** The rule went on discarding for the rest of `--life` once the cluster was back. 0.6.0 was right.

**Cause.** An earlier fix forgot the rules before it deleted them, so a failed deletion was never repeated.

**Fix.** They are forgotten only once they are deleted.

**Test.** The case of this name, which failed before.

**Cost.** None.
