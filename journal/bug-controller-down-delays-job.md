# Controller down delays job

Found by reading the manual and journal of 0.4.0 against its promises.

**KP75, open.** With the controller down, a job starts 20 s late, and its figures may reach only the log. Try a short timeout, and sending them later. It has no test yet.
