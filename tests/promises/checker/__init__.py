"""Judges a record against docs/promises.md. It sees nothing but the record."""

from ..record import lines
from .cluster import check_cluster
from .indexes import check_indexes
from .jobs import check_job
from .listings import check_listings
from .verdict import CLEAR_END, EVIDENCE, Excuses, Verdict
from .volumes import VolumeModel


def check(record):
    verdict = Verdict()
    faults = record.events("fault")
    verdict.counts["faults"] = len(faults)
    excuses = Excuses(faults + record.events("part"))
    jobs = record.events("job")
    for job in jobs:
        check_job(record, job, excuses, verdict, [each for each in jobs if each is not job])
    verdict.require(not jobs or verdict.counts["jobs finished"], EVIDENCE, "no job finished")
    for path in sorted(record.volumes.iterdir()):
        model = VolumeModel(int(path.name), excuses, verdict)
        reads_before = verdict.counts["volume reads"]
        for line in lines(path):
            model.take(line)
        was_read = verdict.counts["volume reads"] > reads_before
        verdict.require(was_read, EVIDENCE, f"volume {path.name} was never read")
    check_indexes(record, excuses, verdict)
    check_listings(record.events("listing"), jobs, excuses, verdict)
    check_cluster(record, excuses, verdict)
    for event in record.events("hang"):
        verdict.violation(CLEAR_END, f"{event['what']} hung")
    for event in record.events("error"):
        verdict.violation(EVIDENCE, event["what"])
    return verdict
