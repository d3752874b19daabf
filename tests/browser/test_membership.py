"""The page after a bank's removal or key rotation, and while the validators are silent."""

from contextlib import ExitStack

import network as network_module
import pytest
from actions import select_round
from network import ROWS, Network
from playwright.sync_api import expect
from test_outages import pause_processes


def record_change(network, edit, name):
    """Returns once `edit` is in force."""
    (network.directory / "edits.toml").write_text(f"[[edits]]\n{edit}")
    network.run_command(f"change propose edits.toml --config=operator-0.toml --output={name}-0")
    for index in range(3):
        options = f"--key=operator-{index}.key --output={name}-{index + 1}"
        network.run_command(f"change sign {name}-{index} {options}")
    sent = network.send_transaction(f"change submit {name}-3 --config=operator-0.toml")
    network.wait_for_record(sent["round"] + 2, lambda _: True)


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    """A ledger without any holdout, from which the bank with id 2 has been removed."""
    with ExitStack() as exit_stack, pytest.MonkeyPatch.context() as patch:
        network = Network(tmp_path_factory.mktemp("membership"), exit_stack)
        report = network.run_command(
            f"benchmark create {ROWS} --label-column=label --output=benchmark"
        )
        settings = f'round_seconds = 2\nschema_digest = "{report["schema_digest"]}"'
        patch.setattr(network_module, "SETTINGS", f"{settings}\nmax_benchmark_age_seconds = 2")
        network.create_genesis()
        network.start_validators()
        record_change(network, 'remove_bank = { name = "Occasional Bank" }', "removal")
        yield network


def test_the_header_counts_only_member_banks(browser, network):
    with network.start_explorer("bank-0") as (url, _), browser.new_page() as page:
        page.goto(url)
        expect(page.locator("#chain")).to_contain_text("3 banks")


def test_a_removed_bank_sees_its_own_history_and_the_refusal_of_its_key(browser, network):
    with network.start_explorer("bank-2") as (url, _), browser.new_page() as page:
        page.goto(url)
        expect(page.locator("#bank-name")).to_have_text("Occasional Bank")
        expect(page.locator("#history-summary")).to_contain_text("no ranked submission")
        expect(page.locator("#ledger-warning")).to_contain_text("refuse the configured key")
        expect(page.locator("#health")).to_contain_text("4 of 4 are ready")


def test_a_removed_bank_sees_its_last_round(browser, network):
    with network.start_explorer("bank-2") as (url, _), browser.new_page() as page:
        last_round = page.request.get(f"{url}api/consortium").json()["last_readable_round"]
        network.wait_for_record(last_round + 1, lambda _: True)
        page.goto(url)
        summary = page.locator("#round-summary")
        expect(summary).to_contain_text(f"Round {last_round}, closed")
        expect(page.locator("#timeline-summary")).to_contain_text("Only current members")
        select_round(page, last_round + 1)
        expect(summary).to_contain_text(f"only up to its last round, {last_round}.")


def test_continues_with_a_rotated_key_once_that_replaces_the_key_file(browser, network):
    edit = f'name = "Idle Bank", public_key = "{network.generate_key("rotated")}"'
    with network.start_explorer("bank-3") as (url, _), browser.new_page() as page:
        page.goto(url)
        record_change(network, f"rotate_bank_key = {{ {edit} }}", "rotation")
        warning = page.locator("#ledger-warning")
        expect(warning).to_contain_text("refuse the configured key")
        expect(warning).not_to_contain_text("Fewer than a quorum")
        page.reload()
        expect(page.locator("#bank-name")).to_have_text("Idle Bank")
        (network.directory / "rotated.key").replace(network.directory / "bank-3.key")
        expect(warning).to_have_text("No holdout is in force, so rounds pay nothing.")
        expect(page.locator("#history-summary")).to_contain_text("no ranked submission")
        expect(page.locator("#bank-name")).to_have_text("Idle Bank")


def test_silent_validators_are_named_and_leave_the_holdout_unknown(browser, network):
    with network.start_explorer("bank-0") as (url, _), browser.new_page() as page:
        page.goto(url)
        warning = page.locator("#ledger-warning")
        expect(warning).to_contain_text("No holdout is in force")
        with pause_processes(network.validators[1:]):
            expect(warning).to_contain_text("Fewer than a quorum", timeout=60_000)
            expect(page.locator("#validators li", has_text="unreachable")).to_have_count(3)
            with pause_processes(network.validators[:1]):
                expect(warning).to_contain_text("no validator answers", timeout=60_000)
                expect(warning).not_to_contain_text("No holdout")
                status = network.run_command("status --config=bank-0.toml", check=False)
    assert (status["lacks_holdout"], status["is_benchmark_expired"]) == (None, None)
