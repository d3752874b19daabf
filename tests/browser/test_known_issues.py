"""The explorer's open bugs, which the README lists. Each test is expected to fail."""

from contextlib import ExitStack

import network as network_module
import pytest
from network import ROWS, Network
from playwright.sync_api import expect
from test_outages import pause_processes

pytestmark = pytest.mark.xfail(raises=AssertionError, strict=True)


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    """A ledger without any holdout, from which the bank with id 2 has been removed."""
    with ExitStack() as exit_stack, pytest.MonkeyPatch.context() as patch:
        network = Network(tmp_path_factory.mktemp("known-issues"), exit_stack)
        report = network.run_command(
            f"benchmark create {ROWS} --label-column=label --output=benchmark"
        )
        settings = f'round_seconds = 2\nschema_digest = "{report["schema_digest"]}"'
        patch.setattr(network_module, "SETTINGS", f"{settings}\nmax_benchmark_age_seconds = 2")
        network.create_genesis()
        network.start_validators()
        edit = '[[edits]]\nremove_bank = { name = "Occasional Bank" }'
        (network.directory / "edits.toml").write_text(edit)
        network.run_command("change propose edits.toml --config=operator-0.toml --output=change-0")
        for index in range(3):
            options = f"--key=operator-{index}.key --output=change-{index + 1}"
            network.run_command(f"change sign change-{index} {options}")
        sent = network.send_transaction("change submit change-3 --config=operator-0.toml")
        network.wait_for_record(sent["round"] + 2, lambda _: True)
        yield network


def test_the_header_counts_only_member_banks(browser, network):
    network.run_command("ledger show --config=bank-0.toml")
    with network.start_explorer("bank-0") as (url, _), browser.new_page() as page:
        page.goto(url)
        page.locator("#chain", has_text="banks").wait_for()
        assert "3 banks" in page.inner_text("#chain")


def test_the_history_stays_on_the_own_bank_after_its_removal(browser, network):
    network.run_command("status --config=bank-2.toml", check=False)
    with network.start_explorer("bank-2") as (url, _), browser.new_page() as page:
        page.goto(url)
        page.locator("#bank option").first.wait_for(state="attached")
        assert page.input_value("#bank") == "2"


def test_a_failed_read_is_not_reported_as_an_expired_holdout(network):
    with pause_processes(network.validators):
        status = network.run_command("status --config=bank-0.toml", check=False)
    assert not status["is_benchmark_expired"]


def test_silent_validators_are_shown_as_a_lost_quorum(browser, network):
    with network.start_explorer("bank-0") as (url, _), browser.new_page() as page:
        page.goto(url)
        page.locator("#health", has_text="are ready").wait_for()
        with pause_processes(network.validators):
            banner = page.get_by_role("alert").filter(has_text="Fewer than a quorum")
            expect(banner).to_be_visible(timeout=30_000)
