"""Adds up the cases of JUnit files in one line, and then names all that failed, if anything did."""

import argparse
import os
import re
import sys
from collections import Counter
from xml.etree import ElementTree

OUTCOMES = ("passed", "failed", "skipped", "showed an open bug")
# The reasons for a skip that even root cannot remove by installing something.
BEYOND_INSTALLING = r"kernel|Linux \d|AF_XDP|cgroup v1|too busy|needs a hard limit"


def outcome(case: ElementTree.Element, has_everything: bool) -> str:
    if {child.tag for child in case} & {"failure", "error"}:
        return "failed"
    if (skipped := case.find("skipped")) is None:
        return "passed"
    if skipped.get("type") == "pytest.xfail":
        return "showed an open bug"
    is_needless = skipped.get("type") == "pytest.skip" and not re.search(
        BEYOND_INSTALLING, skipped.get("message", "")
    )
    return "failed" if has_everything and is_needless else "skipped"


def names(case: ElementTree.Element) -> list[str]:
    """CTest may take a whole GoogleTest program for one case. Its output then has the true ones."""
    name = "::".join(dict.fromkeys(case.get(key, "") for key in ("classname", "name")))
    output = case.findtext("system-out") or ""
    inner = dict.fromkeys(re.findall(r"^\[  FAILED  \] ([\w/]+\.[\w/]+)", output, re.MULTILINE))
    return [f"{name} {each}" for each in inner if each not in name] or [name]


def reason(case: ElementTree.Element) -> str:
    """The start of the failure's message, since the end of the log may be all that is kept."""
    messages = [child.get("message", "") for child in case if child.get("message")]
    text = " ".join(" ".join(messages).split())[:300]
    return f": {text}" if text else ""


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--failed-step", action="append", default=[], metavar="COMMAND")
    parser.add_argument("files", nargs="+")
    options = parser.parse_args()
    counts: Counter[str] = Counter()
    failures = [f"the step `{step}`" for step in options.failed_step]
    for path in options.files:
        try:
            cases = ElementTree.parse(path).iter("testcase")
        except (OSError, ElementTree.ParseError):
            failures.append(f"{path} has no results")
            continue
        for case in cases:
            counts[result := outcome(case, os.environ.get("CI") == "true")] += 1
            if result == "failed":
                failures += [f"{name} (in {path}){reason(case)}" for name in names(case)]
    print(", ".join(f"{counts[name]} {name}" for name in OUTCOMES))
    for failure in failures:
        print(f"FAILED: {failure}")
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
