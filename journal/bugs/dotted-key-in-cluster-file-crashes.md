# A key of very many dots crashed the program

**Found by** a tester of the operator's tools.

**Symptom.** A cluster file with a key of 200,000 parts gave SIGSEGV.

**Cause.** The TOML parser recurses over a dotted key's tables, and limits only the nesting of values.

**Fix.** A scan before parsing refuses a key of more than nine parts. It skips comments and strings.

**Test.** `tests/cases/operator/dotted-key-in-cluster-file-crashes` and
`ClusterFile.AKeyOfVeryManyPartsIsRefusedHoweverItIsQuoted`.

**Cost.** None expected.
