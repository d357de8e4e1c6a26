"""Turns a night's record into its figures."""

from collections import defaultdict
from statistics import mean, median
from typing import Any

from harness import time_use
from harness.running import Outcome, page_waits_us

from . import mix
from .shift import Record

SOURCES = ("local", "remote", "disk")


def program_figures(jobs: list[Outcome]) -> dict[str, float]:
    return {
        "jobs": len(jobs),
        "wall_s": mean(done.wall_s for done in jobs),
        "plain_s": mean(done.job.plain().wall_s for done in jobs),
        "cpu_s": mean(done.cpu_s for done in jobs),
        "waits_s": mean(done.report["wait_us"]["total"] for done in jobs) / 1e6,
        **{source: mean(done.report["faults"][source] for done in jobs) for source in SOURCES},
        "ahead": mean(done.report["prefetched"] for done in jobs),
        "p50_us": median(done.report["wait_us"]["p50"] for done in jobs),
    }


def figures(record: Record, site: mix.Site) -> dict[str, Any]:
    """An entry of the queue counts as one job, however many it has."""
    entries = record.entries
    jobs = [done for entry in entries for done in entry]
    entry_s = mean(max(done.wall_s for done in entry) for entry in entries)
    own_jobs = [mix.OWN_JOB] * 2 * len(record.lender_slowdowns)  # Each had a twin.
    plain_cpu_s = sum(job.plain().cpu_s for job in [*own_jobs, *(done.job for done in jobs)])
    last_finish_s = max(done.ended for done in jobs) - record.began
    worst = max(jobs, key=lambda done: done.slowdown)
    programs: dict[str, list[Outcome]] = defaultdict(list)
    for entry in entries:
        programs[entry[0].job.program + (f" x{len(entry)}" if entry[1:] else "")] += entry
    slowdowns = record.lender_slowdowns or [float("nan")]
    return {
        "jobs": len(entries),
        "jobs_an_hour": 3600 * len(entries) / last_finish_s,
        "jobs_an_hour_while_busy": 3600 * len(site.workers) / entry_s,
        "last_finish_s": last_finish_s,
        "worst_slowdown": worst.slowdown,
        "worst_program": worst.job.program,
        "wait_us": page_waits_us(jobs),
        "lender_jobs": len(record.lender_slowdowns),
        "lender_slowdown": {
            "median": median(slowdowns),
            "worst": max(slowdowns),
            "best": min(slowdowns),
        },
        "deaths": record.deaths,
        "daemon_cpu_s": {"workers": record.worker_cpu_s, "lenders": record.lender_cpu_s},
        "machine_cpu_s": record.machine_cpu_s,
        "plain_cpu_s": plain_cpu_s,
        "programs": {name: program_figures(group) for name, group in sorted(programs.items())},
    }


def time_table(record: Record) -> str:
    """A row for each entry of the queue, in the order in which they ended."""
    rows: dict[str, dict[str, float]] = {}
    for entry in sorted(record.entries, key=lambda entry: max(done.ended for done in entry)):
        job = entry[0].job
        rows[f"{len(rows) + 1} {job.program}" + (f" x{len(entry)}" if entry[1:] else "")] = {
            "ended": max(done.ended for done in entry) - record.began,
            "s": max(done.wall_s for done in entry),
            "s in RAM": job.plain().wall_s,
            **time_use.shares(time_use.used_until(record.looks[job.name])),
        }
    return time_use.table(rows)


def text(night: dict[str, Any]) -> str:
    columns = next(iter(night["programs"].values()))
    lines = [f"{'mean of a job':18}" + "".join(f"{column:>9}" for column in columns)]
    for name, row in night["programs"].items():
        cells = (f"{value:9.{int(column.endswith('_s'))}f}" for column, value in row.items())
        lines.append(f"{name:18}" + "".join(cells))
    if night["lender_jobs"]:
        own_jobs = "lenders' slowdown: median {median:+.1%}, worst {worst:+.1%}, best {best:+.1%}"
        lines.append(
            own_jobs.format(**night["lender_slowdown"]) + f" ({night['lender_jobs']} jobs)"
        )
    closing = (
        "daemons' CPU:      {daemon_cpu_s[workers]:.0f} s on workers, "
        "{daemon_cpu_s[lenders]:.0f} s on lenders\n"
        "machine's CPU:     {machine_cpu_s:.0f} s, of which the programs need "
        "{plain_cpu_s:.0f} s in RAM\n"
        "page waits:        p99 {wait_us[p99]} us, p99.9 {wait_us[p999]} us, "
        "maximum {wait_us[max]} us\n"
        "worst slowdown:    {worst_slowdown:.0f}x a plain run ({worst_program})\n"
        "last finish:       {last_finish_s:.1f} s ({jobs} jobs, {deaths} deaths, "
        "every answer right)\n"
        "while all busy:    {jobs_an_hour_while_busy:.0f} an hour\n"
        "jobs an hour:      {jobs_an_hour:.1f}"
    )
    return "\n".join([*lines, closing.format(**night)])
