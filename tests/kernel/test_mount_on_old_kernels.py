"""The mount needs nothing of a new kernel, so all its tests run in both guests too."""

from test_mount import *  # noqa: F401, F403
