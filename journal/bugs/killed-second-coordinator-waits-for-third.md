# With one coordinator away, a killed second could not rejoin

**Found by** A reader of the manual.

**Symptom** Writers are refused until all three are back, though two disks are there and whole. Nothing is lost.

**Cause** A member votes from its old folder only with a proof that the folder is whole. A kill leaves no seal, and the
open files die with the agent. The survivor cannot vouch: a change may be on the other two disks alone.

**Fix** `gracetree coordinators vouch` gives the operator's word as a third kind of proof. It is kept in memory, for one reading of the disk, so no
copy of the disk carries it. It is not used while the member can join a quorum instead. It is refused for a folder that has agreed to a restart of all
three, since that restart may have gone on elsewhere. The first version refused any disk whose generation was ahead of its folder's; the simulator then
got stuck once in about 100 seeds, where such a restart had been called off. So the disk now records where its log ended, too, and such a generation is not passed on to a peer.

No fix can do without the operator. Let A survive, B be killed, and C be away. Compare two runs:

1. A is cut off for a moment. C dies, and B is killed and started again. Nothing was accepted meanwhile.
2. A is cut off for the same moment, in which B's disk is copied, and B and C then accept a change. C dies. B is killed, the copy is put
   back, and B is started again.

A has heard the same in both, and B reads the same bytes. So the two act alike in both. If they take changes in the first, they do so in
the second, and lose an accepted change with only one disk rolled back. No timeout helps, since a moment is enough. Whatever tells the runs apart must
outlive B's agent, lie outside its disk, and be written before each acknowledgement. After a power loss only A and C are such places, and to write
to A each time is to need all three for every change.

**Test** `tests/cases/store/killed-second-coordinator-waits-for-third`, and `restart-sim`, whose operator vouches for whole disks at random moments.

**On the way** Two narrower cases escape that argument, and were not built.

- B's machine stays up. A mark of the log's end in shared memory lags the last acknowledgements, since etcd makes them and not the agent, so
  a backup could pass it. The files' change times narrow that gap and do not close it. A helper process that holds the files would be a
  proof, but a service manager kills it with the agent.
- A knows that C stopped, and has been in a quorum since, as in the test. Then A has every change. But B may have forgotten a vote or a term
  in which it led, so it cannot resume. A would have to restart alone, in a generation that C has not recorded, and the order of the disks
  in a later restart of all three rests on each having recorded it. Removing C from etcd instead would put every change on both remaining disks;
  but if one of those then died and C returned, the two would no longer make a quorum, as they do today.

**Cost** None.
