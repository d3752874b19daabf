"""Runs `zkpot explorer` as bank 0, and opens its page in Chromium."""

import shutil
from collections.abc import Iterator
from contextlib import ExitStack

import pytest
from network import Network
from playwright.sync_api import Browser, Error, Page, expect, sync_playwright
from scenario import Scenario


@pytest.fixture(scope="session")
def scenario(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Scenario]:
    with ExitStack() as exit_stack:
        yield Scenario(Network(tmp_path_factory.mktemp("explorer"), exit_stack))


@pytest.fixture(scope="session")
def url(scenario: Scenario) -> Iterator[str]:
    with scenario.network.start_explorer("bank-0") as (url, _):
        yield url


@pytest.fixture(scope="session")
def browser() -> Iterator[Browser]:
    expect.set_options(timeout=15_000)
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=shutil.which("chromium"))


@pytest.fixture
def page(browser: Browser, url: str) -> Iterator[Page]:
    script_errors: list[Error] = []
    with browser.new_page() as page:
        page.on("pageerror", lambda error: script_errors.append(error))
        page.goto(url)
        yield page
        page.unroute_all(behavior="ignoreErrors")
    assert script_errors == []
