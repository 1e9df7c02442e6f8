# Control bytes in a processor's name passed into the metrics

**Found by** a tester of the operator's tools.

**Symptom.** A name with ESC in it could drive the terminal that showed the metrics.

**Cause.** Prometheus's format escapes only the line end.

**Fix.** Other ASCII control bytes become U+FFFD, as broken UTF-8 does.

**Test.** `Observe.NamesStayText`.

**Cost.** Names that differ only in such bytes share a series.
