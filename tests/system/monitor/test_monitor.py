"""The metrics, the alert rules and the live page."""

import contextlib
import os
import re
import shutil
import subprocess
import urllib.request
from pathlib import Path

import pytest
from heap_job import heap_command, heap_job
from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By

from pagelend.cluster import wait_for

ALERTS = Path(__file__).parents[3] / "packaging/prometheus/alerts.yml"

needs_promtool = pytest.mark.skipif(
    not shutil.which("promtool"), reason="needs scripts/install-packages.sh services"
)


@contextlib.contextmanager
def monitor(cluster):
    command = [cluster.program, "monitor", "--dir", cluster.dir, "--port", "0"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process.stdout.readline().strip()
        finally:
            process.terminate()


def scrape(url):
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    return direct.open(url + "metrics", timeout=10).read().decode()


@pytest.fixture
def browser():
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    quiet = ["background-networking", "component-update", "sync", "gpu", "quic"]
    for argument in ["--headless", "--no-first-run", *(f"--disable-{part}" for part in quiet)]:
        options.add_argument(argument)
    if os.geteuid() == 0:
        options.add_argument("--no-sandbox")
    with webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options) as driver:
        yield driver


@needs_promtool
def test_the_metrics_are_well_formed_and_true(start_cluster):
    cluster = start_cluster(4, memory="32M", disk="none")
    cluster.kill(3)
    with heap_job(cluster.job(0, heap_command(48)), env={"SLURM_JOB_ID": "7"}) as job:
        job.check()
    with monitor(cluster) as url:
        assert url.startswith("http://127.0.0.1:")
        text = scrape(url)
    subprocess.run(["promtool", "check", "metrics"], input=text, text=True, check=True)

    values = {
        name: float(value) for name, value in re.findall(r"^pagelend_(\S+) (\S+)$", text, re.M)
    }
    faults = cluster.nodes()[0]["faults"]
    assert values['faults_total{node="node0",source="remote"}'] == faults["remote"] > 0
    assert values['page_wait_seconds_count{node="node0"}'] > 0
    assert values['guest_pages_total{node="node1",event="accepted"}'] > 0
    assert (values['node_up{node="node0"}'], values['node_up{node="node3"}']) == (1, 0)
    labels = f'{{node="node0",slurm_id="7",uid="{os.geteuid()}"}}'
    peak, borrowed = (int(values[f"job_{name}_bytes{labels}"]) for name in ("peak", "borrowed"))
    assert peak > 48 << 20 and borrowed > 8 << 20 and f"job_lost_seconds{labels}" in values
    assert values['store_free_bytes{node="node0"}'] > 0
    logged = f"peak_bytes={peak} borrowed_bytes="
    wait_for(lambda: logged in cluster.log(0), "the log's line")
    for name in re.findall(r"pagelend_\w+", ALERTS.read_text()):
        assert f"# TYPE {name} " in text


@needs_promtool
def test_each_alert_fires_for_its_failure_only():
    subprocess.run(
        ["promtool", "test", "rules", Path(__file__).parents[1] / "alerts_test.yml"], check=True
    )


def test_the_live_page_lists_jobs_and_their_commands_stay_text(start_cluster, browser, work):
    cluster = start_cluster(3, memory="32M", disk="none")
    (work / "<img><b>").symlink_to("/usr/bin/env")
    marked = [work / "<img><b>", "PATIENT=17", *heap_command(48)]
    with heap_job(cluster.job(1, marked)) as job, monitor(cluster) as url:
        browser.get(url)
        jobs = browser.find_element(By.ID, "job-list")
        wait_for(lambda: "<img><b>" in jobs.text, "the job's row")
        assert "PATIENT" not in jobs.text
        assert "MiB" in jobs.text and not jobs.find_elements(By.CSS_SELECTOR, "img, b")
        borrowers = browser.find_element(By.ID, "borrowers")
        row = r"node1 [\d.]+ MiB [12] node[02] [\d.]+ MiB"
        wait_for(lambda: job.check() or re.match(row, borrowers.text), "the borrower's row")
        series = f'pagelend_user_borrowed_bytes{{node="node1",uid="{os.geteuid()}"}} '
        wait_for(lambda: re.search(re.escape(series) + "[1-9]", scrape(url)), "the user's series")


def test_the_live_page_follows_the_cluster(start_cluster, browser):
    cluster = start_cluster(6, memory="32M", disk="none")

    def find(selector):
        return browser.find_elements(By.CSS_SELECTOR, selector)

    with monitor(cluster) as url, heap_job(cluster.job(0, heap_command(64))) as job:
        browser.get(url)
        wait_for(lambda: find("#up")[0].text == "6 of 6", "the first figures")
        assert len(find("#memory div")) == len(find("#weights div")) == 6

        def draws_waits():
            job.check()
            return browser.execute_script(
                "return document.querySelector('#waits .p99').getTotalLength()"
            )

        wait_for(draws_waits, "a line of page waits")

        def describes_the_owner():  # One sample may come just after a batch of evictions.
            job.check()
            for node in (1, 0):
                webdriver.ActionChains(browser).move_to_element(find("#memory div")[node]).perform()
            return re.match(r"node0: 3\d\.\d MiB own, .* jobs: 1", find("#detail")[0].text)

        wait_for(describes_the_owner, "the details of a full node")

        dead = cluster.status()["coordinator"] or 5
        cluster.kill(dead)
        wait_for(lambda: find("#memory .down") == [find("#memory div")[dead]], "the dead node")
        wait_for(lambda: find("#memory .leader:not(.down)"), "a live coordinator")
        assert find("#moves li") and browser.get_log("browser") == []
        loaded = browser.execute_script("return performance.getEntriesByType('resource')")
        assert {resource["name"] for resource in loaded} == {url + "live.json"}
    wait_for(lambda: "out of date" in find("#trouble")[0].text, "the page to notice")
