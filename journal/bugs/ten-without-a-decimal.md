# The summary printed "10. ms"

**How it showed.** A tester of the operator's tools saw it for times from 9.951 to 9.999 ms.

**Cause.** A division by `1.0ms` gives a `long double`, and fmt 9.1 drops the decimal of one that it rounds up to ten.

**Fix.** The time is printed as a `double`, at no cost. `Units.ATimeThatRoundsUpKeepsItsDecimal` fails without that.
