"""Drives `zkpot explorer` in Chromium, against a devnet of real validator processes."""

import json
import os
import re
import shutil
import signal
import subprocess
import urllib.error
import urllib.parse
import urllib.request
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

import pytest
from playwright.sync_api import expect, sync_playwright

REPOSITORY = Path(__file__).resolve().parents[2]
ZKPOT = REPOSITORY / "target/release/zkpot"
ROWS = REPOSITORY / "crates/zkpot-train/tests/fixtures/rows.csv"
MARKUP_NAME = "<img src=x onerror=alert(1)>"


def run_zkpot(directory, *arguments):
    command = [ZKPOT, "--json", *map(str, arguments)]
    return json.loads(subprocess.check_output(command, cwd=directory, timeout=120))


@contextmanager
def start_zkpot(directory, *arguments):
    """Yields the first report of a command that keeps running."""
    command = [ZKPOT, "--json", *map(str, arguments)]
    with subprocess.Popen(command, cwd=directory, stdout=subprocess.PIPE) as process:
        try:
            yield json.loads(process.stdout.readline())
        finally:
            process.terminate()


@dataclass
class Network:
    directory: Path
    url: str
    submissions: list
    record: dict
    process_ids: list


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    directory = tmp_path_factory.mktemp("explorer")
    run_zkpot(directory, "benchmark", "create", ROWS, "--label-column=label", "--output=benchmark")
    for bank, hidden in enumerate(["16", "2"]):
        options = ["--benchmark=benchmark", f"--hidden={hidden}", f"--output=model-{bank}"]
        run_zkpot(directory, "model", "train", ROWS, *options)
    options = ["--benchmark=benchmark", "--validators=4", "--banks=3", "--round-seconds=6"]
    with start_zkpot(directory, "devnet", "--directory=devnet", *options) as devnet:
        config = "--config=devnet/bank-0/bank.toml"
        run_zkpot(directory, "ledger", "show", config, "--wait")
        submissions = [
            run_zkpot(
                directory,
                "submit",
                f"--config=devnet/bank-{bank}/bank.toml",
                f"--model=model-{bank}",
            )
            for bank in range(2)
        ]
        round_option = f"--round={submissions[0]['round']}"
        record = run_zkpot(directory, "ledger", "show", config, round_option, "--wait")
        with start_zkpot(directory, "explorer", config, "--port=0") as explorer:
            process_ids = [validator["process_id"] for validator in devnet["validators"]]
            yield Network(directory, explorer["url"], submissions, record, process_ids)


@pytest.fixture
def page(network):
    with sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=shutil.which("chromium")).new_page()
        script_errors = []
        page.on("pageerror", lambda error: script_errors.append(error))
        expect.set_options(timeout=15_000)
        page.goto(network.url)
        yield page
        assert script_errors == []


def select_round(page, number):
    page.fill("#round", str(number))
    page.press("#round", "Enter")


def test_counts_down_to_the_deadline(page):
    countdown = page.locator("#countdown")
    expect(countdown).to_have_text(re.compile(r"^0:0[1-6]$"))
    expect(countdown).not_to_have_text(countdown.inner_text())


def test_leaderboard_equals_the_verified_record(page, network):
    select_round(page, network.record["round"])
    expect(page.locator("#round-summary")).to_contain_text(network.record["record_hash"][:16])
    for column, field in [(1, "rank"), (2, "bank"), (6, "reward")]:
        cells = page.locator(f"#entries td:nth-child({column})").all_inner_texts()
        expected = [str(entry[field]) for entry in network.record["entries"]]
        assert [cell.replace(",", "") for cell in cells] == expected
    expect(page.locator("#metric")).to_have_text("Accuracy")
    expect(page.locator("#entries td:nth-child(5)")).to_have_text(
        [f"{entry['recall']:.1%}" for entry in network.record["entries"]]
    )


def test_a_future_round_shows_an_error(page):
    select_round(page, 1_000_000)
    expect(page.locator("#round-summary.error")).to_contain_text("1000000")
    expect(page.locator("#entries tr")).to_have_count(0)


def test_history_charts_the_selected_bank(page, network):
    entry = next(entry for entry in network.record["entries"] if entry["bank_id"] == 0)
    expect(page.locator("#charts rect")).to_have_text(
        f"Round {network.record['round']}: {entry['reward']:,}"
    )
    expect(page.locator("#charts circle")).to_contain_text(f"{entry['accuracy']:.3%}")
    page.select_option("#bank", label="bank-2")
    expect(page.locator("#history-summary")).to_contain_text("no ranked submission")


def test_looks_up_a_receipt_file_and_rejects_another_file(page, network):
    page.set_input_files("#receipt", network.directory / network.submissions[0]["receipt_file"])
    expect(page.locator("#explanation")).to_contain_text("The final record contains it")
    page.set_input_files("#receipt", ROWS)
    expect(page.locator("#explanation.error")).to_contain_text("not a zkpot receipt file")


def test_looks_up_a_submission_id(page, network):
    submission = network.submissions[1]
    page.fill("#lookup [name=round]", str(submission["round"]))
    for submission_id, expected in [
        (submission["submission_id"], "It ranks"),
        ("0" * 64, "does not contain"),
    ]:
        page.fill("#lookup [name=submission]", submission_id)
        page.click("#lookup button")
        expect(page.locator("#explanation")).to_contain_text(expected)


def test_names_stay_text(page, network):
    def rename_bank(route):
        response = route.fetch()
        route.fulfill(response=response, body=response.text().replace("bank-0", MARKUP_NAME))

    page.route("**/api/**", rename_bank)
    page.reload()
    select_round(page, network.record["round"])
    expect(page.locator("#entries")).to_contain_text(MARKUP_NAME)
    expect(page.locator("#bank")).to_contain_text(MARKUP_NAME)
    expect(page.locator("img")).to_have_count(0)
    page.unroute_all(behavior="ignoreErrors")


def test_refuses_another_host_name(network):
    request = urllib.request.Request(f"{network.url}api/status", headers={"Host": "other.invalid"})
    with pytest.raises(urllib.error.HTTPError, match="403"):
        urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request)


@pytest.mark.parametrize("path", ["/", "/api/status", f"/{'0' * 32}/api/status"])
def test_refuses_a_request_without_the_token(network, path):
    url = urllib.parse.urljoin(network.url, path)
    with pytest.raises(urllib.error.HTTPError, match="404"):
        urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url)


def test_shows_a_killed_validator(page, network):
    expect(page.locator("#health")).to_contain_text("4 of 4 are ready")
    os.kill(network.process_ids[3], signal.SIGKILL)
    expect(page.locator("#validators")).to_contain_text("validator-3: unreachable")
    expect(page.locator("#health")).to_contain_text("3 of 4 are ready")
