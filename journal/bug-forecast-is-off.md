# Forecast is off

Found by reading the manual and journal of 0.4.0 against its promises.

**KP85, open.** The report's forecast is off by up to four times. It takes a miss's cost as constant. It has no test yet. See [forecast](forecast.md).
