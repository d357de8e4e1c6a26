# Faults wait over 50 ms

Found by reading the manual and journal of 0.4.0 against its promises.

**KP6, open.** On the fleet, 2,739 faults waited over 50 ms before their disk read, for up to 320 ms. A late loop, and a deadline of 45 ms for servers' files. Four are unexplained. It has no test yet. See [at-size](at-size.md).

**KP11, open.** With no failure, a night had waits of 52 to 156 ms. Untraced. It has no test yet. See [large-night-tuning](large-night-tuning.md), [daemons-cpu](daemons-cpu.md).
