"""Look-ups of receipt files and transaction ids."""

from actions import find_entry, format_figures, submit_lookup
from network import MARKUP_NAME, ROWS
from playwright.sync_api import expect


def select_receipt(page, scenario, submission):
    page.set_input_files("#receipt", scenario.network.directory / submission["receipt_file"])


def test_accepts_an_id_as_each_report_prints_it(page, scenario):
    number, entry = scenario.record["round"], scenario.record["entries"][1]
    full_id, explanation = entry["submission_id"], page.locator("#explanation")
    for text in [full_id, full_id[:16], f" 0x{full_id.upper()} "]:
        submit_lookup(page, number, "0" * 64)
        expect(explanation).to_contain_text("does not contain")
        submit_lookup(page, number, text)
        expect(explanation).to_contain_text(f"It ranks {entry['rank']} of 2")
    expected = "Balanced accuracy {}, precision {}, recall {}.".format(*format_figures(entry))
    expect(page.locator("#lookup-score")).to_have_text(expected)
    submit_lookup(page, number, "../?x")
    expect(explanation).to_have_text("An id has 8 to 64 hexadecimal digits.")
    expect(page.locator("#lookup-score")).to_be_empty()


def test_names_the_bank_of_a_receipt_and_of_an_id(page, scenario):
    select_receipt(page, scenario, scenario.submission)
    expect(page.locator("#explanation")).to_contain_text("sent by Occasional Bank.")
    submit_lookup(page, scenario.record["round"], find_entry(scenario.record, 1)["submission_id"])
    expect(page.locator("#explanation")).to_contain_text(f"sent by {MARKUP_NAME}.")


def test_accepts_a_receipt_and_refuses_other_files(page, scenario):
    large_file = {"name": "large", "mimeType": "text/plain", "buffer": b"x" * 3_000_000}
    for file in [ROWS, large_file]:
        select_receipt(page, scenario, scenario.submission)
        expect(page.locator("#explanation")).to_contain_text("The final record contains it")
        expect(page.get_by_text("broke its promise")).to_have_count(0)
        page.set_input_files("#receipt", file)
        expect(page.locator("#explanation.error")).to_contain_text("not a zkpot receipt file")


def test_a_pending_receipt_is_updated_after_the_next_round(page, scenario):
    pending = {"status": "pending", "explanation": "The round is not final yet."}
    page.route("**/api/receipts", lambda route: route.fulfill(json=scenario.submission | pending))
    select_receipt(page, scenario, scenario.submission)
    expect(page.locator("#explanation")).to_contain_text("not final yet")
    page.unroute_all(behavior="wait")
    expect(page.locator("#explanation")).to_contain_text("The final record contains it")


def test_warns_of_a_receipt_that_is_absent_from_its_record(page, scenario):
    select_receipt(page, scenario, scenario.lost_submission)
    expect(page.locator("#explanation")).to_contain_text("The final record does not contain it")
    expect(page.get_by_role("alert").filter(has_text="a quorum broke its promise")).to_be_visible()


def test_a_receipt_before_the_checkpoint_is_not_called_invalid(page, scenario):
    network = scenario.network
    network.wait_for_record(scenario.submission["round"], lambda record: "cost" in record["metric"])
    network.run_command("ledger checkpoint --config=bank-2.toml --output=checkpoint.zkc")
    config = 'genesis = "checkpoint.zkc"\nkey = "bank-2.key"'
    (network.directory / "checkpoint.toml").write_text(config)
    with network.start_explorer("checkpoint") as (url, _):
        page.goto(url)
        select_receipt(page, scenario, scenario.submission)
        expect(page.locator("#explanation")).to_contain_text("trusted checkpoint")
        expect(page.locator("#explanation")).not_to_contain_text("invalid")
        expect(page.locator("#explanation")).to_contain_text("set `genesis` to the genesis file")
