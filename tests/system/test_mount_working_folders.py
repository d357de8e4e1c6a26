"""The path of a program's working folder in a mount, when its release is replaced."""

import shutil
import subprocess

import pytest
import test_mount
import test_mount_changes as changes

pytestmark = test_mount.pytestmark
cluster, source, unsealed = test_mount.cluster, test_mount.source, changes.unsealed

BUG = pytest.mark.open_bug("mount-gives-a-wrong-working-folder", symptom="its path gave")


@pytest.mark.parametrize("is_looked_up", [False, True])
@pytest.mark.parametrize("is_mounted", [False, pytest.param(True, marks=BUG)])
def test_a_working_folders_path_leads_to_it(source, unsealed, is_mounted, is_looked_up):
    for folder, text in (("db", "old"), ("db.new", "new")):
        (source / folder).mkdir()
        (source / folder / "names").write_text(text)
    top = unsealed if is_mounted else source
    script = f"""
        mv {source}/db {source}/db.old && mv {source}/db.new {source}/db
        {f"test -d {top}/db" if is_looked_up else ""}
        cat names "$({shutil.which("realpath")} --no-symlinks --canonicalize-missing names)"
        """
    done = subprocess.run(
        ["sh", "-c", script], cwd=top / "db", capture_output=True, text=True, timeout=240
    )
    assert done.stdout.startswith("old"), done.stderr
    assert done.stdout == "oldold", f"its path gave {done.stdout[3:]!r}: {done.stderr}"
