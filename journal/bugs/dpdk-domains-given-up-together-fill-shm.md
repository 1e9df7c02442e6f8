# A DPDK domain that two processes gave up at nearly the same time stayed in `/dev/shm`

**Found by** a developer, when `dpdk-other-process-keeps-the-domain` failed in about 1 run of 5 on a busy machine.

**Symptom.** Segments that no process had open piled up, until a registration failed for lack of room.

**Cause.** Each process tried to remove the name before it closed the domain, and a thread in the background did the closing. So each could find the other still there.
By reading, the domain's patrol could also use the freed `Variable` until that thread had run.

**Fix.** The call that gives a domain up closes it, and then tries again to remove the name.

**Test.** That case, and `Dpdk.ADomainIsClosedByTheEndOfTheCallThatGivesItUp`.

**Cost.** Such a call waits some milliseconds for the domain's threads to end.
