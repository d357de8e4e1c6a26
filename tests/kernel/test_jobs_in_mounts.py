"""What a mount caches, and the order in which a killed one lets go, depend on the kernel."""

from guest import needs_the_agent
from test_mount_versions import *  # noqa: F401, F403
from test_mounted_jobs import *  # noqa: F401, F403

pytestmark = needs_the_agent
