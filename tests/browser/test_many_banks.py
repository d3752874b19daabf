"""The page of a ledger with 12,000 banks. Only the entries of its records are substituted."""

from contextlib import ExitStack

import pytest
from actions import patch_responses, select_bank, select_round
from nacl.signing import SigningKey
from network import BANK_NAMES, ROWS, Network
from playwright.sync_api import expect

BANK_COUNT = 12_000
ALL_BANK_NAMES = [*BANK_NAMES, *(f"bank-{index}" for index in range(len(BANK_NAMES), BANK_COUNT))]


@pytest.fixture(scope="module")
def large_ledger_url(tmp_path_factory):
    with ExitStack() as exit_stack:
        network = Network(tmp_path_factory.mktemp("many-banks"), exit_stack)
        network.run_command(f"benchmark create {ROWS} --label-column=label --output=benchmark")
        network.create_genesis(
            {
                name: bytes(SigningKey.generate().verify_key).hex()
                for name in ALL_BANK_NAMES[len(BANK_NAMES) :]
            }
        )
        network.start_validators()
        network.wait_for_record(1, lambda _: True)
        yield exit_stack.enter_context(network.start_explorer("bank-0"))[0]


@pytest.fixture
def page(page, large_ledger_url):
    page.goto(large_ledger_url)
    expect(page.locator("#chain")).to_contain_text("12,000 banks")
    return page


def test_finds_a_bank_by_its_whole_name_or_a_part(page):
    matches, count = page.locator("#bank-matches button"), page.locator("#bank-match-count")
    page.fill("#bank", "bank-909")
    expect(count).to_have_text("Found 11 banks; the closest 10 are shown.")
    page.press("#bank", "Enter")
    expect(page.locator("#bank-name")).to_have_text("bank-909")
    expect(matches).to_have_count(0)
    page.fill("#bank", "SIONAL b")
    expect(matches).to_have_text(["Occasional Bank"])
    page.fill("#bank", ".*")
    expect(count).to_have_text("Found 0 banks.")


def test_an_unknown_bank_in_the_url_gets_a_message(page, large_ledger_url):
    for text in ["12000", "-1", "7x", "length", "<b>"]:
        page.goto(f"{large_ledger_url}?bank={text}")
        expected = f"No bank has the id or name “{text}”."
        expect(page.locator("#history-summary.error")).to_have_text(expected)
        expect(page.locator("#bank-name")).to_be_empty()
    page.goto(f"{large_ledger_url}?bank=bank-11999")
    expect(page.locator("#bank-name")).to_have_text("bank-11999")


def test_an_open_tab_fetches_the_names_once(page):
    expect(page.locator("#bank-name")).to_have_text(BANK_NAMES[0])
    urls = []
    page.on("request", lambda request: urls.append(request.url))
    for _ in range(2):
        with page.expect_response("**/api/consortium") as response:
            pass
        assert len(response.value.body()) < 1000
    assert not any(url.endswith("/api/banks") for url in urls)


def test_scrolls_to_a_low_rank_and_back_restores_the_selection(page, scenario):
    entries = [
        scenario.record["entries"][0] | {"rank": bank_id + 1, "bank_id": bank_id, "bank": name}
        for bank_id, name in enumerate(ALL_BANK_NAMES)
    ]
    patch_responses(page, "rounds/1", lambda _: {"entries": entries})
    select_round(page, 1)
    page_range = page.locator("#page-range")
    expect(page_range).to_have_text("1 to 200 of 12,000")
    page.get_by_role("button", name="Next").click()
    expect(page_range).to_have_text("201 to 400 of 12,000")
    expect(page.locator("#entries button")).to_have_text([BANK_NAMES[0], *ALL_BANK_NAMES[200:400]])
    selected_row = page.locator("#entries .selected")
    for name in ["bank-11500", "bank-6000"]:
        select_bank(page, name)
        expect(selected_row).to_contain_text(name)
        expect(selected_row).to_be_in_viewport()
    page.go_back()
    expect(page.locator("#bank-name")).to_have_text("bank-11500")
    expect(selected_row).to_contain_text("bank-11500")
    expect(selected_row).to_be_in_viewport()
    page.go_back()
    expect(page.locator("#bank-name")).to_have_text(BANK_NAMES[0])
    page.go_back()
    expect(page.locator("#round")).to_have_value("")
