"""The metrics, and rolling holdouts."""

from actions import find_entry, format_figures, select_round, submit_lookup
from playwright.sync_api import expect


def test_every_view_shows_the_cost_on_a_rolling_holdout(page, scenario):
    record = scenario.holdout_record
    entry, benchmark = find_entry(record, 0), record["benchmark"]
    figures = format_figures(entry)
    select_round(page, record["round"])
    expect(page.locator("#round-summary")).to_contain_text(
        "ranked by cost (50 per false alarm, 2,000 per miss; lower is better) "
        f"on holdout {benchmark['digest'][:16]} "
        f"with cut-off round {benchmark['evaluation']['holdout']['cutoff_round']}."
    )
    expect(page.locator("#entries .own td:nth-child(n+3)")).to_have_text(figures)
    row = page.locator("#standings tr", has_text=record["deadline"][:19].replace("T", " "))
    expect(row.locator("td:nth-child(n+3)")).to_have_text([f"{figures[0]} cost", *figures[1:]])
    titles = ["Balanced accuracy", "Cost", "Rank", "Reward"]
    expect(page.locator("#charts figcaption")).to_contain_text(titles)
    submit_lookup(page, record["round"], entry["submission_id"])
    expected = "Cost {}, precision {}, recall {}.".format(*figures)
    expect(page.locator("#lookup-score")).to_have_text(expected)
    select_round(page, benchmark["first_round"] - 1)
    expected = f"The next holdout starts in round {benchmark['first_round']}."
    expect(page.locator("#record-details")).to_contain_text(expected)


def test_formats_each_metric_and_extreme_values(page, scenario):
    cases = [
        ("accuracy", 0.99942, "Accuracy", "99.942%"),
        ("f1", 0.8, "F1", "0.80000"),
        ("mcc", -0.25, "MCC", "-0.25000"),
        ({"recall_at_fpr": {"max_false_positives_per_million": 9}}, 1, "Recall at FPR", "100.000%"),
        ({"cost": {"false_alarm_price": 1, "miss_price": 10**15}}, 1e17, "Cost", f"{10**17:,}"),
    ]
    record = dict(scenario.record)
    page.route("**/api/rounds/*", lambda route: route.fulfill(json=record))
    template = record["entries"][0] | {"precision": None, "recall": 0.0625, "reward": 2**53 + 1}
    for number, (metric, score, title, text) in enumerate(cases, start=1):
        entry = template | {"metric": metric, "ranking_score": score}
        record.update(metric=metric, entries=[entry])
        select_round(page, number)
        expect(page.locator("#metric")).to_have_text(title)
        expected = [text, "undefined", "6.2%", f"{2**53 + 1:,}"]
        expect(page.locator("#entries td:nth-child(n+3)")).to_have_text(expected)


def test_names_the_metric_and_benchmark_of_the_open_round(page, scenario):
    digest = scenario.holdout_record["benchmark"]["digest"][:16]
    expect(page.locator("#round-terms")).to_contain_text(f"lower is better) on holdout {digest}")
