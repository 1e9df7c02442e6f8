# A silent host's run that waited at the cap blocked the healthy hosts

**Found by** A tester of the cluster's members.

**Symptom** Frees were held, two hosts raced for the last room under the cap, and the loser fell silent. A small change of a healthy host then
got no verdict though it fitted, and behind it `rules list`, `load` and `rollback` timed out.

**Cause** A run that does not fit closes the cap to those behind it until its origin withdraws it, which a silent one never does.

**Fix** A run closes a cap only for its first `link_timeout` at the root.

**Test** `ProtocolRoot.ARunThatIsNeverWithdrawnDoesNotKeepTheCapClosed`. The tester's script needs two hosts to send within one pause of the root, and was
run but not kept.

**On the way** Asking whether a claim covers the origin would miss a host that answers but gets no batches, and so never sees the cap.

**Cost** Small runs can overtake a large one after 550 ms. Its origin has mostly withdrawn it by then, and they could overtake it there already.
