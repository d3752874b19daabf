"""Every figure is legible on a desktop and on a phone."""

import pytest
from actions import patch_responses, select_round
from network import LONG_NAME
from playwright.sync_api import expect

VIEWPORTS = [{"width": 1280, "height": 720}, {"width": 375, "height": 667}]
# Returns the texts that exceed their table's or chart's box, or whose line is under 11 px high.
FIND_ILLEGIBLE_TEXTS = """() => {
  const walker = document.createTreeWalker(document.querySelector("main"), NodeFilter.SHOW_TEXT);
  const [range, texts] = [document.createRange(), []];
  for (let node; (node = walker.nextNode()); ) {
    range.selectNode(node);
    const box = range.getBoundingClientRect();
    const limit = node.parentElement.closest("svg, .scroll, section, main").getBoundingClientRect();
    const isClipped = box.left < limit.left - 0.5 || box.right > limit.right + 0.5;
    if (box.width && (isClipped || box.height < 11)) texts.push(node.data);
  }
  return texts;
}"""


@pytest.mark.parametrize("viewport", VIEWPORTS)
def test_a_large_reward_and_a_long_name_are_legible(page, scenario, viewport):
    page.set_viewport_size(viewport)
    select_round(page, scenario.record["round"])
    expect(page.locator("#entries")).to_contain_text(LONG_NAME)
    for selector in ["#entries", "#charts"]:
        expect(page.locator(selector)).to_contain_text("125,000,000")
    assert page.evaluate(FIND_ILLEGIBLE_TEXTS) == []
    assert page.evaluate("document.documentElement.scrollWidth") <= viewport["width"]


def test_the_own_row_is_in_view_at_rank_55_of_60(page, scenario):
    template = scenario.record["entries"][0]
    entries = [
        template | {"rank": rank, "bank_id": (rank + 5) % 60, "bank": f"Bank {rank}"}
        for rank in range(1, 61)
    ]
    patch_responses(page, "rounds/*", lambda _: {"entries": entries})
    select_round(page, scenario.record["round"])
    for viewport in VIEWPORTS:
        page.set_viewport_size(viewport)
        expect(page.locator("#entries tr", has_text="Bank 55")).to_be_in_viewport(ratio=0.95)


def test_a_pinned_name_and_each_digit_group_take_one_line(page, scenario):
    entry = scenario.record["entries"][0] | {"bank_id": 0, "bank": "W" * 64, "reward": 10**19}
    patch_responses(page, "rounds/*", lambda _: {"entries": [entry]})
    page.set_viewport_size({"width": 320, "height": 400})
    select_round(page, scenario.record["round"])
    assert page.get_by_role("button", name="W" * 64).bounding_box()["height"] < 25
    line_counts = page.locator("#entries td").last.evaluate(r"""cell =>
      [...cell.childNodes].flatMap(node => [...node.textContent.matchAll(/\d+/g)].map(group => {
        const range = document.createRange();
        range.setStart(node, group.index);
        range.setEnd(node, group.index + group[0].length);
        return range.getClientRects().length;
      }))""")
    assert line_counts == [1] * 7


def test_a_cost_that_fits_takes_one_line_on_a_phone(page, scenario):
    metric = {"cost": {"false_alarm_price": 3, "miss_price": 40}}
    entry = scenario.record["entries"][0] | {"metric": metric, "ranking_score": 2225, "reward": 0}
    patch_responses(page, "rounds/*", lambda _: {"metric": metric, "entries": [entry]})
    page.set_viewport_size(VIEWPORTS[1])
    select_round(page, scenario.record["round"])
    assert page.locator("#entries td", has_text="2,225").bounding_box()["height"] < 25


def test_a_name_wraps_instead_of_an_amount_on_a_desktop(page, scenario):
    name = "First Northern Savings and Loan Association"
    entry = scenario.record["entries"][0] | {"bank": name, "reward": 500_000}
    patch_responses(page, "rounds/*", lambda _: {"entries": [entry]})
    page.set_viewport_size(VIEWPORTS[0])
    select_round(page, scenario.record["round"])
    line_count = page.locator("#entries td", has_text="500,000").evaluate("""cell => {
      const range = document.createRange();
      range.selectNodeContents(cell);
      return new Set([...range.getClientRects()].map(box => box.bottom)).size;
    }""")
    assert line_count == 1
