"""The one way to mark the test of a bug that is still open.

    @pytest.mark.open_bug("name", symptom=r"regular expression", race=False)

The bug is that of journal/bugs/name.md. Only a failure whose message has the symptom is expected.
A test that passes has lost its bug and fails for that, unless the bug is a race.
"""

import re

import pytest


def pytest_configure(config):
    config.addinivalue_line("markers", "open_bug(name, symptom, race): the test of an open bug")


def judge(report, error, name, symptom, race=False):
    if report.passed and not race:
        report.outcome = "failed"
        report.longrepr = f"The open bug {name} did not show. If it is fixed, remove its mark."
    elif report.failed and re.search(symptom, error.exconly(), re.DOTALL):
        report.outcome = "skipped"
        report.wasxfail = f"journal/bugs/{name}.md"


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item, call):
    report = (yield).get_result()
    if call.when == "call" and not item.config.option.runxfail:
        for mark in item.iter_markers("open_bug"):
            judge(report, call.excinfo, *mark.args, **mark.kwargs)
