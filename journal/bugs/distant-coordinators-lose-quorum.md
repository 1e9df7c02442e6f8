# Distant coordinators took each other for absent

**Found by** A review of the manual's caveats.

**Symptom** With one coordinator 450 ms away, the cluster never started: each waited for the others.

**Cause** A question to a peer had 400 ms, and an answer that came later taught nothing.

**Fix** A late answer still shows the round trip, which is added to the next wait. A round trip of over 100 ms also counts as [a flush of that length](slow-flushes-depose-the-root.md), so every other wait grows with it.

**Test** `tests/cases/store/distant-coordinators-lose-quorum`.

**Cost** Such a cluster replaces etcd's dead leader up to 1.6 s later. A connection is still given up if it is not made within 700 ms, which limits the distance.
