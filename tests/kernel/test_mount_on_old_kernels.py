"""The mount needs nothing of a new kernel, so all its tests run in both guests too."""

from pathlib import Path

import pytest
from test_mount import *  # noqa: F401, F403
from test_mount_changes import *  # noqa: F401, F403


@pytest.fixture
def built_program():
    return Path(__file__).parents[2] / "build/pagelend"
