# Processors' names reached logs as C1 codes, and gave one series twice

**Found by** a reader of the code.

**Symptom.** A name could carry a terminal's C1 control code into a report's line. Two stalled processors with one name and
thread id gave the same series twice.

**Cause.** Only C0 codes were escaped, and nothing made the labels unique.

**Fix.** C1 codes are escaped too. The longest holder stands for its namesakes. A label keeps the name's own characters, as
Prometheus's format allows.

**Test.** `Observe.AReportEscapesC1CodesAndKeepsOtherLetters` and `Observe.TwoProcessorsOfOneNameAndThreadAreOneSeries`.

**Cost.** None expected.
