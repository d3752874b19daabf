"""Steps that several tests take on the page."""

from collections.abc import Callable

from network import Report
from playwright.sync_api import Page, Route


def select_round(page: Page, number: int | str) -> None:
    page.fill("#round", str(number))
    page.press("#round", "Enter")


def select_bank(page: Page, name: str) -> None:
    page.fill("#bank", name)
    page.locator("#bank-matches").get_by_role("button", name=name, exact=True).click()


def submit_lookup(page: Page, number: int, submission_id: str) -> None:
    page.fill("#lookup [name=round]", str(number))
    page.fill("#lookup [name=submission]", submission_id)
    page.press("#lookup [name=submission]", "Enter")


def patch_responses(page: Page, path: str, get_fields: Callable[[Report], Report]) -> None:
    """Overrides fields of the explorer's JSON responses for `path`."""

    def patch_response(route: Route) -> None:
        report = route.fetch().json()
        route.fulfill(json=report | get_fields(report))

    page.route(f"**/api/{path}", patch_response)


def format_figures(entry: Report) -> list[str]:
    """Returns the expected score, precision, recall and reward of an entry of `ledger show`."""
    score = format(entry["ranking_score"], ",.0f" if "cost" in entry["metric"] else ".3%")
    return [score, f"{entry['precision']:.1%}", f"{entry['recall']:.1%}", f"{entry['reward']:,}"]


def find_entry(record: Report, bank_id: int) -> Report:
    entries: list[Report] = record["entries"]
    return next(entry for entry in entries if entry["bank_id"] == bank_id)
