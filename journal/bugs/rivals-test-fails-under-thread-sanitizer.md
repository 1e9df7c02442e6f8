# A test of rival operators failed once under ThreadSanitizer

**Found by** CI: `Rivals.EachLookupSeesOneWholeTableAndNoEditIsLost` took 87 s in place of 6, and some of its edits were not accepted. The reason that each was given was cut from the output.

**Cause.** Inferred, since about 125 further runs under the sanitizer passed, many of them on crowded cores. The editor offers up to 5,000 changes a second whatever becomes of them, and did
not wait for room. A cluster that falls behind it, or has no root for 2 s, is right to refuse. Pausing the etcds for 4 s gives the same failure. Pauses of 1.5 s, and one host's of 5 s, do not.
The test also claimed two cores for three coordinators, two hosts and their readers, so sixteen of its kind could run at once.

**Fix.** In builds with a sanitizer the test's clients wait for room. Every edit must still be accepted and none lost, and the test passes with the pause. In the other builds it is unchanged.
It claims four cores, as other tests of whole clusters do. `.ci/run` repeats enough of a failure to show its reason.

**Cost.** With a sanitizer, a stall of under a minute no longer fails this test.
