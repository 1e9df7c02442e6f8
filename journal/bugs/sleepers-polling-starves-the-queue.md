# Sleepers' polling starved the queue of turns

**Found by** a test: the case `crowded-readers-collapse-beside-other-programs`, which had passed on another machine.

**Symptom.** With 1,024 readers and two spinning programs a core, about 1,000 readers a core were runnable, grace periods took up to 5.7 s, and healthy
readers were named, in 10 of 10 runs.

**Cause.** A queue that has a third of a core falls behind its sleepers' timers. A sleeper that woke after a rival's slice found that no reader had been
seen for 1 ms, and looked again every millisecond. A trace of the core's switches showed hundreds doing so, at 15 µs a look, with the reader whose turn it was
waiting behind them. So the queue went on looking deserted, and more joined.

**Fix.** A sleeper takes the queue for deserted only after a silence of half its own distance from the head, between 1 and 100 ms. The next in line is as
quick as before. The longest grace period was then 38 to 73 ms in three runs, and 201 ms in one beside four programs.

**Test.** That case, unchanged.

**On the way.** Beside eight programs a core, healthy readers are still named: **that is open**, as `crowded-readers-named-beside-eight-programs`. Allowing a
silence of 600 ms shortened the grace periods there but still named readers in two of three runs, and would delay the queue after a death.
[Short turns and lookouts](../contended-cores.md) have since made it rare.

**Cost.** If the readers ahead of a sleeper die just before its timer fires, it sleeps once more before it moves the queue on.
