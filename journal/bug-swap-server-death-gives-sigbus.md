# A job can die of SIGBUS before it is told that its swap server has died (open)

`test_the_death_of_the_server_ends_jobs_and_swap` in `tests/kernel/test_swap.py` found it in one guest of Debian's 6.12, and passed in another. The job was ended, and read no wrong byte. But its
status was signal 7, where the manual promises 125 and a message. Presumably it needed a page before the swap service had seen the death. That has not been traced, and no fix has been tried. The test stands as it is.
