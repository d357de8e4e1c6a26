"""Adds up the cases of JUnit files in one line, and then names all that failed, if anything did."""

import argparse
import re
import sys
from collections import Counter
from xml.etree import ElementTree


def outcome(case: ElementTree.Element) -> str:
    tags = {child.tag for child in case}
    if tags & {"failure", "error"}:
        return "failed"
    return "skipped" if "skipped" in tags else "passed"


def names(case: ElementTree.Element) -> list[str]:
    """CTest may take a whole GoogleTest program for one case. Its output then has the true ones."""
    name = "::".join(dict.fromkeys(case.get(key, "") for key in ("classname", "name")))
    output = case.findtext("system-out") or ""
    inner = dict.fromkeys(re.findall(r"^\[  FAILED  \] ([\w/]+\.[\w/]+)", output, re.MULTILINE))
    return [f"{name} {each}" for each in inner if each not in name] or [name]


def reason(case: ElementTree.Element) -> str:
    """The start of the failure's message, since the end of the log may be all that is kept."""
    messages = [child.get("message", "") for child in case if child.tag in ("failure", "error")]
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
            counts[outcome(case)] += 1
            if outcome(case) == "failed":
                failures += [f"{name} (in {path}){reason(case)}" for name in names(case)]
    print(", ".join(f"{counts[name]} {name}" for name in ("passed", "failed", "skipped")))
    for failure in failures:
        print(f"FAILED: {failure}")
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
