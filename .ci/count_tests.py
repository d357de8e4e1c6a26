"""Prints one line that adds up the test cases of the given JUnit files."""

import sys
from collections import Counter
from xml.etree import ElementTree


def outcome(case: ElementTree.Element) -> str:
    tags = {child.tag for child in case}
    if tags & {"failure", "error"}:
        return "failed"
    return "skipped" if "skipped" in tags else "passed"


if __name__ == "__main__":
    cases = (case for path in sys.argv[1:] for case in ElementTree.parse(path).iter("testcase"))
    counts = Counter(map(outcome, cases))
    print(", ".join(f"{counts[name]} {name}" for name in ("passed", "failed", "skipped")))
