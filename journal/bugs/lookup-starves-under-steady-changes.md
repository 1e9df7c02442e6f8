# A slow burst never returned beside a busy writer

**Found by** a tester of the rule table.

**Symptom.** A burst of 5 ms beside 50,000 changes a second ran for as long as the writer did.

**Cause.** A burst started again whenever 64 versions were unlinked during it.

**Fix.** The second try follows a trail of 32,768 versions between its packets; see [bursts.md](../bursts.md). The longest call in the case
fell from 8 s to 35 ms.

**Test.** `tests/cases/classifier/lookup-starves-under-steady-changes`, and `Bursts.ThatTakeLongEndBesideAWriterThatNeverRests`.

**Cost.** One compare-and-swap for each unlinked version, and a region of 320 KiB. A table of 0.4.0 whose heap has no room for it goes
without.
