"""Every relative link of the Markdown leads to a file, and to a heading if it names one."""

import re
import shutil
from collections import Counter
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
FOLDERS = ("bench", "docs", "journal", "packaging", "src", "tests")
FENCED = re.compile(r"^```.*?^```", re.MULTILINE | re.DOTALL)


def anchors(page):
    seen, found = Counter(), set()
    for heading in re.findall(r"^#+ (.*)", FENCED.sub("", page.read_text()), re.MULTILINE):
        words = re.sub(r"\]\([^)]*\)", "", heading.lower())
        name = re.sub(r"[^\w -]", "", words).replace(" ", "-")
        found.add(f"{name}-{seen[name]}" if seen[name] else name)
        seen[name] += 1
    return found


def dead_links(pages):
    dead = []
    for page in pages:
        prose = re.sub(r"`[^`\n]*`", "", FENCED.sub("", page.read_text()))
        for link in re.findall(r"\]\(([^):\s]+)\)", prose):
            path, _, anchor = link.partition("#")
            target = page.parent / path if path else page
            if not target.exists() or (anchor and anchor not in anchors(target)):
                dead.append(f"{page}: {link}")
    return dead


def test_no_link_is_dead():
    pages = [*ROOT.glob("*.md"), *(p for name in FOLDERS for p in (ROOT / name).rglob("*.md"))]
    assert ROOT / "docs/known-issues.md" in pages
    dead = dead_links(pages)
    assert not dead, "\n".join(dead)


def test_no_link_leads_out_of_what_is_installed(tmp_path):
    rules = (ROOT / "packaging/CMakeLists.txt").read_text()
    for rule in re.findall(r"^install\((.*)CMAKE_INSTALL_DOCDIR", rules, re.MULTILINE):
        for name in re.findall(r"\.\./(\S+)", rule):
            copy = shutil.copytree if (ROOT / name).is_dir() else shutil.copy
            copy(ROOT / name, tmp_path / name)
    assert (tmp_path / "docs/known-issues.md").exists()
    dead = dead_links(tmp_path.rglob("*.md"))
    assert not dead, "\n".join(dead)


def test_a_missing_file_or_heading_is_found(tmp_path):
    page = tmp_path / "page.md"
    page.write_text("# A `b`, c\n[1](#a-b-c) [2](page.md#d) [3](gone.md) `x[4](y)` [5](http://z)\n")
    assert dead_links([page]) == [f"{page}: page.md#d", f"{page}: gone.md"]
