# A test of the Unix link failed now and then

**Found by** a repeated run of the unit tests on a crowded machine.

**Symptom.** `LoneLinks.CarryTheFirstMessageOverAUnixSocketAndReportALoss` waited in vain for a loss, in one run of three.

**Cause.** The test was wrong. A reset rightly spares a new link for as long as its handshake took, and the test reset it within that time.

**Fix.** The test lets the longest such time pass, checks that nothing was lost, and then resets once.

**Test.** The same.

**Cost.** None.
