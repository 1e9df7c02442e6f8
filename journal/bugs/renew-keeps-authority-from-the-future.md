# `certificates renew` kept an authority that was not yet valid

**Cause.** Only the end of a certificate's validity was compared with the clock.

**Fix.** One test covers both ends, for the authority and for members. Prolonging only ever widens an authority's dates, so a machine whose clock is
behind cannot make it expire.

**Test.** `tests/cases/operator/renew-keeps-authority-from-the-future`.
