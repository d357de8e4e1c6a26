"""The folders of src are layers. CONTRIBUTING.md describes them."""

import re
from pathlib import Path

import pytest

SRC = Path(__file__).resolve().parents[1] / "src"

# A folder may use only those before it.
LAYERS = [
    *("abi", "core", "os", "wire", "store", "seal", "heap", "files", "ahead"),
    *("config", "admin", "jobs", "volume", "restart", "swap", "cluster", "status", "launch"),
    *("doctor", "node", "sim", "cli", "monitor"),
]
# The agent is loaded into other people's programs, and nothing else may use it.
ALLOWED = {name: set(LAYERS[: at + 1]) for at, name in enumerate(LAYERS)} | {
    "agent": {"abi", "agent"}
}

INCLUDE = re.compile(r'^\s*#\s*include\s*["<]([^">]+)[">]', re.MULTILINE)
LIBRARY = re.compile(r"\bpagelend_([a-z]+)")


def folders_used(root, file):
    """Those whose headers a source includes, or whose libraries or sources a CMake file names."""
    text = file.read_text()
    if file.name == "CMakeLists.txt":
        text = re.sub(r"#.*", "", text)
        yield from LIBRARY.findall(text)
        paths = [file.parent / path for path in re.findall(r"\.\./[\w./*]+", text)]
    else:
        names = INCLUDE.findall(text)
        paths = [base / name for name in names for base in (root, file.parent)]
        paths = [path for path in paths if path.is_file()]
    for path in paths:
        yield path.resolve().relative_to(root).parts[0]


def violations(root):
    files = [
        file
        for pattern in ("*.h", "*.cc", "CMakeLists.txt")
        for file in root.glob(f"*/**/{pattern}")
    ]
    return sorted(
        {
            f"{file.relative_to(root)} uses {used}"
            for file in files
            for used in folders_used(root, file)
            if used in ALLOWED and used not in ALLOWED[file.relative_to(root).parts[0]]
        }
    )


def test_every_folder_is_a_layer():
    assert {folder.name for folder in SRC.iterdir()} == set(ALLOWED)


def test_no_folder_uses_a_later_one():
    assert violations(SRC) == []


@pytest.mark.parametrize(
    "file, text, used",
    [
        ("core/a.cc", '#include "os/b.h"', "os"),
        ("core/deep/a.h", "#include <os/b.h>", "os"),
        ("core/a.cc", '#include "../os/b.h"', "os"),
        ("agent/a.cc", '#include "os/b.h"', "os"),
        ("cli/a.cc", '#include "agent/b.h"', "agent"),
        ("core/CMakeLists.txt", "pagelend_library(pagelend_core pagelend_os)", "os"),
        ("core/CMakeLists.txt", "target_sources(pagelend_core PRIVATE ../os/b.cc)", "os"),
    ],
)
def test_a_use_against_the_layers_is_found(tmp_path, file, text, used):
    for name, content in {"os/b.h": "", "agent/b.h": "", file: text}.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(content)
    assert violations(tmp_path) == [f"{file} uses {used}"]
