"""What a mount caches, and the order in which a killed one lets go, depend on the kernel."""

from test_mount_versions import *  # noqa: F401, F403
from test_mounted_jobs import *  # noqa: F401, F403
