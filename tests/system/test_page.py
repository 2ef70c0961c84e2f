"""The status page, in Chromium."""

import os
import shutil
from collections.abc import Iterator

import pytest
from selenium.webdriver import ChromeOptions
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.chrome.webdriver import WebDriver

from faults.cluster import Cluster, wait_for
from monitoring import HOSTILE, issue, pages, release_only
from support import ABORTED, KiB, drain_held, put, start_put, start_rank

pytestmark = release_only
HUGE_ID = 2**64 - 3


@pytest.fixture
def browser() -> Iterator[WebDriver]:
    options = ChromeOptions()
    options.binary_location = shutil.which("chromium") or "chromium"
    for flag in ("--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--no-proxy-server",
                 "--disable-background-networking", "--disable-component-update", "--disable-sync",
                 "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "--window-size=1280,1000",
                 *(["--no-sandbox"] if os.geteuid() == 0 else [])):
        options.add_argument(flag)  # type: ignore[no-untyped-call]
    service = Service(shutil.which("chromedriver") or "chromedriver")
    with WebDriver(options=options, service=service) as driver:
        yield driver


def evaluate(browser: WebDriver, expression: str) -> object:
    return browser.execute_script(f"return {expression}")  # type: ignore[no-untyped-call]


def wait_text(browser: WebDriver, element: str, text: str) -> None:
    wait_for(f"{text!r} in {element}",
             lambda: text in str(evaluate(browser, f"document.querySelector('{element}')?.innerText")))


def count(browser: WebDriver, selector: str) -> object:
    return evaluate(browser, f"document.querySelectorAll('{selector}').length")


def test_the_page_follows_versions_and_shows_users_text_as_text(cluster: Cluster, browser: WebDriver) -> None:
    put(cluster, HOSTILE, 1, KiB, "--attr", f"<b>note</b>={HOSTILE}", "--job", "<u>job</u>")
    cluster.run("persist", HOSTILE, 1)
    cluster.run("quota", HOSTILE, "--archive", "3GiB")
    for rank in [start_put(cluster, "clash", 1, KiB, "--rank", rank, "--ranks", 2, "--job", "job",
                           key="<script>alert(1)</script>") for rank in (0, 1)]:
        rank.finish(ABORTED)

    host = (cluster.coordinator() + 1) % 6
    browser.get(pages(cluster)[host].replace("://", f"://me:{issue(cluster, 'viewer', '--all-runs')}@"))
    wait_text(browser, "#cards", "6 of 6 serving")
    wait_text(browser, "#runs", HOSTILE)
    for text in HOSTILE, "KiB of 3 GiB":
        wait_text(browser, "#prefixes", text)
    evaluate(browser, "document.querySelectorAll('summary').forEach((lane) => lane.click())")
    for text in (f"<b>note</b> = {HOSTILE}", "<u>job</u>", "<script>alert(1)</script>"):
        wait_text(browser, "#timeline", text)
    assert count(browser, "main img, main script, main u, dd b") == 0 and browser.title.startswith("Cairn: ")
    assert count(browser, ".track .archived") == count(browser, ".track .failed") == 1

    with drain_held(cluster):
        first = start_rank(cluster, "live", HUGE_ID, 0, 2)
        wait_text(browser, "#open", "rank 1 (not arrived)")
        wait_text(browser, "#open", str(HUGE_ID))
        start_rank(cluster, "live", HUGE_ID, 1, 2).finish()
        first.finish()
        wait_text(browser, "#timeline details:last-child", "committed")
        cluster.kill((host + 1) % 6)
        wait_text(browser, "#health", "not healthy")
        wait_text(browser, "#exposed", "live")
    wait_text(browser, "#timeline details:last-child", "persisted")
    assert count(browser, "details[open]") == 2
    wait_text(browser, "#cards", "A further loss may stop the cluster")
    assert not browser.get_log("browser")  # type: ignore[no-untyped-call]

    cluster.kill(host)
    wait_text(browser, "#health", "no answer from this node")
