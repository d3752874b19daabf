"""The page of a ledger whose registrar edits the members, beside an open proposal."""

from contextlib import ExitStack

import network as network_module
import pytest
from actions import select_bank, select_round
from network import MARKUP_NAME, ROWS, Network
from playwright.sync_api import expect
from test_layout import FIND_ILLEGIBLE_TEXTS, VIEWPORTS


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    with ExitStack() as exit_stack, pytest.MonkeyPatch.context() as patch:
        network = Network(tmp_path_factory.mktemp("governance"), exit_stack)
        network.run_command(f"benchmark create {ROWS} --label-column=label --output=benchmark")
        network.run_command(f"model train {ROWS} --benchmark=benchmark --output=model")
        key = network.create_participant("registrar")
        registrar = f'name = "{MARKUP_NAME}", public_key = "{key}", max_bank_count = 50'
        settings = network_module.SETTINGS.replace("round_seconds = 2", "round_seconds = 4")
        patch.setattr(network_module, "SETTINGS", f"{settings}\nregistrars = [{{ {registrar} }}]")
        network.create_genesis()
        network.start_validators()
        yield network


@pytest.fixture(scope="module")
def url(network):
    with network.start_explorer("bank-0") as (url, _):
        yield url


def edit_members(network, arguments):
    """Returns once the registrar's edit is in force."""
    network.run_command(f"member {arguments} --config=registrar.toml --wait")
    network.run_command("ledger show --config=bank-0.toml --wait")


def add_bank(network, name):
    key = network.create_participant(name)
    edit_members(network, f"add --name={name} --public-key={key} --group=north")
    return key


def test_an_open_page_follows_a_new_bank_and_its_keys(page, network):
    expect(page.locator("#bank-name")).not_to_be_empty()
    with page.expect_response("**/api/banks?known_hash=*", timeout=60_000) as response:
        key = add_bank(network, "joined")
    assert list(response.value.json()["names"].values()) == ["joined"]
    select_bank(page, "joined")
    status, registrar = page.locator("#bank-status"), page.locator("#registrars li")
    expect(status).to_have_text(f"Key {key[:16]}. Registrar: {MARKUP_NAME}. Group: north.")
    edit_members(network, "freeze --name=joined")
    expect(status).to_contain_text(f"Frozen key {key[:16]}.")
    expect(registrar).to_have_text(f"{MARKUP_NAME}: 1 bank, 1 frozen, limit 50")
    new_key = network.generate_key("replacement")
    edit_members(network, f"replace-key --name=joined --public-key={new_key}")
    expect(status).to_contain_text(f"Key {new_key[:16]}.")
    edit_members(network, "remove --name=joined")
    expect(status).to_contain_text("A former member, whose last round is")


def test_a_round_shows_its_groups_edits_and_frozen_submissions(page, network):
    add_bank(network, "stolen")
    ranked = network.send_transaction("submit --config=stolen.toml --model=model")
    network.wait_for_record(ranked["round"], lambda _: True)
    network.start_process("agent --config=stolen.toml --model=model")
    network.wait_for_record(ranked["round"] + 1, lambda record: record["entries"])
    network.run_command("member freeze --name=stolen --config=registrar.toml")
    record = network.wait_for_record(ranked["round"], lambda record: record["member_edits"])
    select_round(page, ranked["round"])
    expect(page.locator("#entries .subject")).to_have_text("stolen group north")
    select_round(page, record["round"])
    expect(page.locator("#round-summary")).to_contain_text("because of a frozen key: stolen.")
    expect(page.locator("#entries tr")).to_have_count(0)
    edits = page.locator("#round-edits")
    expect(edits).to_contain_text("(registrar): 1 applied, 0 skipped")
    expect(edits).to_contain_text('Freeze the key of bank "stolen"')


def test_a_proposal_is_listed_until_a_quorum_approves_it(page, network):
    (network.directory / "edits.toml").write_text("[[edits]]\nset_max_verification_cost = 99")
    report = network.run_command("change propose edits.toml --config=operator-0.toml --wait")
    proposals, change_hash = page.locator("#proposals"), report["change_hash"]
    expect(proposals).to_contain_text(f"{change_hash[:16]} has 1 of 3 approvals (validator-0)")
    expect(proposals).to_contain_text("Limit models to a verification cost of 99")
    for viewport in VIEWPORTS:
        page.set_viewport_size(viewport)
        assert page.evaluate(FIND_ILLEGIBLE_TEXTS) == []
    for index in [1, 2]:
        network.run_command(f"change approve {change_hash} --config=operator-{index}.toml --wait")
    expect(page.locator("#governance-summary")).to_have_text("1 registrar and 0 open proposals.")
