# A killed load went on if its caller had forked

**Found by** a tester of the clients. 0.4.0 has it too.

**Symptom.** A program forked a worker during a load, and was killed. An edit was then confirmed, and the dead program's load overwrote it.

**Cause.** The agent took a loader for alive until its socket hung up, and the child had a copy of the descriptor. The same kept a load going whose call had ended.

**Fix.** The agent also watches the process that connected, through a pidfd. A link that ends shuts its socket down before closing it.

**Test.** The case `classifier/killed-load-goes-on-if-caller-had-forked`.

**Cost.** A descriptor for each load. Before Linux 6.5 the agent cannot watch a loader outside its own pid namespace, and still goes by the socket there.
