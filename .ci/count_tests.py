"""Names the failed test cases of the given JUnit files, and then adds all cases up in one line."""

import sys
from collections import Counter
from xml.etree import ElementTree


def outcome(case: ElementTree.Element) -> str:
    tags = {child.tag for child in case}
    if tags & {"failure", "error"}:
        return "failed"
    return "skipped" if "skipped" in tags else "passed"


if __name__ == "__main__":
    counts: Counter[str] = Counter()
    for path in sys.argv[1:]:
        for case in ElementTree.parse(path).iter("testcase"):
            counts[outcome(case)] += 1
            if outcome(case) == "failed":
                print(f"FAILED in {path}: {case.get('classname')} {case.get('name')}")
    print(", ".join(f"{counts[name]} {name}" for name in ("passed", "failed", "skipped")))
