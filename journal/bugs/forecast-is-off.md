# Forecast is off

Found by reading the manual and journal of 0.4.0 against its promises.

**KP85, open.** The report's forecast is off by up to four times. It takes a miss's cost as constant. Expected to fail: `test_a_job_that_almost_fits_foretells_its_time_in_half_the_memory`. See [forecast](../decisions/forecast.md).
