"""One bank's history."""

import re

from actions import find_entry, format_figures, select_bank
from network import MARKUP_NAME
from playwright.sync_api import expect


def test_lists_and_charts_the_rank_score_and_reward(page, scenario):
    number, entry = scenario.record["round"], find_entry(scenario.record, 1)
    select_bank(page, MARKUP_NAME)
    figures = format_figures(entry)
    deadline = scenario.record["deadline"][:19].replace("T", " ")
    expect(page.locator("#standings tr", has_text=deadline).locator("td")).to_contain_text(
        [f"{number} {deadline}", f"{entry['rank']} of 2", *figures]
    )
    points = page.locator("#charts title", has_text=f"Round {number}:")
    values = [figures[0], entry["rank"], figures[3]]
    expect(points).to_have_text([f"Round {number}: {value}" for value in values])


def test_the_line_skips_rounds_without_a_submission(page):
    lines, summary = (
        page.locator("#charts :is(polyline, .segment)"),
        page.locator("#history-summary"),
    )
    expect(lines).not_to_have_count(0)
    select_bank(page, "Occasional Bank")
    expect(summary).to_have_text(re.compile("^Ranked in 2 of"))
    expect(lines).to_have_count(0)
    select_bank(page, "Idle Bank")
    expect(summary).to_contain_text("no ranked submission")
    expect(page.locator("#charts svg, #standings tr")).to_have_count(0)
