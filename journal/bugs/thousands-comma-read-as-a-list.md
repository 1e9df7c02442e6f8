# `dport 8,080` loaded as ports 8 and 80, and `020MB` was set as 16 MB

**Found by** a tester of input and examples.

**Symptom.** Both exited with 0.

**Cause.** An item of a list could have leading zeros. `settings set` gave a size to CLI11, which reads a leading zero as octal, without the transform that every option has.

**Fix.** A leading zero after a comma is refused. A setting's size goes through the same transform as an option's.
`1,400` is still a list: it is written exactly as `80,443` is, and `rules list` prints lists so.

**Test.** `tests/cases/classifier/thousands-comma-read-as-a-list`, which fails on 0.6.0.

**Cost.** A list whose items are padded with zeros must lose them.
