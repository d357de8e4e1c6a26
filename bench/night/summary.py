"""Turns a night's record into its figures."""

from collections import Counter, defaultdict
from statistics import mean, median
from typing import Any

from harness.histogram import quantile
from harness.running import Outcome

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


def figures(record: Record) -> dict[str, Any]:
    jobs = record.jobs
    last_finish_s = max(done.ended for done in jobs) - record.began
    worst = max(jobs, key=lambda done: done.slowdown)
    programs = defaultdict(list)
    for done in jobs:
        programs[done.job.program].append(done)
    waits: Counter[int] = Counter()
    for done in jobs:
        waits.update(dict(done.report["wait_histogram_us"]))
    slowdowns = record.lender_slowdowns or [float("nan")]
    return {
        "jobs": len(jobs),
        "jobs_an_hour": 3600 * len(jobs) / last_finish_s,
        "jobs_an_hour_while_busy": 3600 * len(mix.WORKERS) / mean(done.wall_s for done in jobs),
        "last_finish_s": last_finish_s,
        "worst_slowdown": worst.slowdown,
        "worst_program": worst.job.program,
        "wait_us": {
            "p99": quantile(waits, 0.99),
            "p999": quantile(waits, 0.999),
            "max": max(done.report["wait_us"]["max"] for done in jobs),
        },
        "lender_jobs": len(record.lender_slowdowns),
        "lender_slowdown": {
            "median": median(slowdowns),
            "worst": max(slowdowns),
            "best": min(slowdowns),
        },
        "deaths": record.deaths,
        "daemon_cpu_s": {"workers": record.worker_cpu_s, "lenders": record.lender_cpu_s},
        "programs": {name: program_figures(group) for name, group in sorted(programs.items())},
    }


def text(night: dict[str, Any]) -> str:
    columns = next(iter(night["programs"].values()))
    lines = [f"{'mean of a job':15}" + "".join(f"{column:>9}" for column in columns)]
    for name, row in night["programs"].items():
        cells = (f"{value:9.{int(column.endswith('_s'))}f}" for column, value in row.items())
        lines.append(f"{name:15}" + "".join(cells))
    closing = (
        "daemons' CPU:      {daemon_cpu_s[workers]:.0f} s on workers, "
        "{daemon_cpu_s[lenders]:.0f} s on lenders\n"
        "page waits:        p99 {wait_us[p99]} us, p99.9 {wait_us[p999]} us, "
        "maximum {wait_us[max]} us\n"
        "lenders' slowdown: median {lender_slowdown[median]:+.1%}, "
        "worst {lender_slowdown[worst]:+.1%}, best {lender_slowdown[best]:+.1%} "
        "({lender_jobs} jobs, {deaths} deaths)\n"
        "worst slowdown:    {worst_slowdown:.0f}x a plain run ({worst_program})\n"
        "last finish:       {last_finish_s:.1f} s ({jobs} jobs, every answer right)\n"
        "while all busy:    {jobs_an_hour_while_busy:.0f} an hour\n"
        "jobs an hour:      {jobs_an_hour:.1f}"
    )
    return "\n".join([*lines, closing.format(**night)])
