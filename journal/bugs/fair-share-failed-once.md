# Fair share failed once

Found by reading the manual and journal of 0.4.0 against its promises.

**KP49, open.** A user's fair share once failed under load. Untraced. No record was kept. It does not show in the simulator: `TwoUsersEachGetOneOfTwoTurnsAndKeepIt` passed with 20 seeds, so there is no test that fails. See [scheduler](../decisions/scheduler.md).
