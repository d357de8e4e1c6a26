# Licences are overcounted

Found by reading the manual and journal of 0.4.0 against its promises.

**KP74, open.** Jobs on one index each take licences for it. `--borrow` carries over to later components. The filter knows only the request. Expected to fail: `test_jobs_on_one_index_take_licences_for_it_once` and `test_borrow_holds_only_for_its_own_component`. See [scheduler](../decisions/scheduler.md).
