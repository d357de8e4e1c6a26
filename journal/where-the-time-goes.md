# Where the time goes

## The question for many machines

On one machine, 400 overflowing jobs would only wait for cores. When 400 of 800 real machines overflow at once, how long do half, 90% and all of them take, what do they wait for, and why are the last ones last?
