# Expiries that were proposed during a switch could be dropped

**Found by** letting 20,000 rules expire every 0.4 s while 8 million were reloaded, with three coordinators on four cores.

**Symptom.** About one wave for each reload stayed in force for 1.2 to 5.4 s past its deadline, until the root had made the switch.

**Cause.** The root queues 128 KiB of its own records for a commit, and dropped the rest. Five expiry records fill that, so a commit of over 10 ms lost some.
The replica proposes a rule again after 0.5 s, but the lookout proposes each deadline once.

**Fix.** The root says whether it has queued a record. The lookout's post offers a refused one again, and asks for no other meanwhile.
The latest wave was then 0.7 and 0.8 s late in two runs, beside compilers.

**Left.** What a root has queued is lost if it steps down. Should it become the root again within the same switch, those expiries wait for the switch's end.

**Test.** `Checkpoints.NoProposalIsLostWhileTheRootStoresTheStateFromBeforeALoad`.
