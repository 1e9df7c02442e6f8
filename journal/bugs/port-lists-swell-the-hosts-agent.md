# Lists of ports made an agent take 7.5 KB of private memory a rule

**Found by** a tester of the classifier.

**Symptom.** 300,000 IPv6 rules with lists of ports took a ninth of the room of a 1 GiB heap, and 2.2 GiB of each host's private memory. That came again every minute.

**Cause.** A rule gives up to 16 entries for each family, and the guess before a plan counted one. So the whole plan was made, refused, and repeated for good.

**Fix.** Entries are counted as they are copied, and the draft ends once its forest cannot fit. All the large arrays of a process's plans come from one allocator,
which has a limit. A table that is too large is tried three times, and then only after a change. A load's pieces end at 2 MiB as well as at 32,768 rules.

**Test.** `tests/cases/classifier/port-lists-swell-the-hosts-agent` and `LargePlan.IsGivenUpAtItsLimit`.

**Cost.** A table whose plan passes the limit gets no compiled form. A million ClassBench rules need 315 to 434 MiB, and the least heap that compiles them allows 768.
