"""`benchmark release` refuses independently drawn frauds that empty an account.

The columns follow PaySim: a fraud's amount equals the old balance, and half of all amounts are round.
Usage: SCRIPT ZKPOT [--control]. The control omits `old` and `after`, which depend on the amount.
Environment: BASE_PORT, SEED and FRAUD_COUNT.
"""

import os

import numpy as np
import pandas as pd
from harness import run_scenario_script
from release_check import compute_lookup_recall, release_holdout


def run_scenario(consortium, is_control):
    generator = np.random.default_rng(int(os.environ.get("SEED", 1)))
    weights = np.arange(1, 201) ** -0.7

    def generate_rows(row_count, is_fraud):
        def draw_balances(log_mean, nonzero_fraction):
            return generator.lognormal(log_mean, 1, row_count).round(2) * (
                generator.random(row_count) < nonzero_fraction
            )

        round_amounts = 50 * generator.choice(200, row_count, p=weights / weights.sum())
        amount = np.where(generator.random(row_count) < 0.5, round_amounts, draw_balances(6, 1))
        old, destination = amount if is_fraud else draw_balances(7, 0.6), draw_balances(7, 0.4)
        rows = pd.DataFrame(
            {"kind": generator.integers(0, 2 if is_fraud else 5, row_count), "amount": amount, "old": old}
        )
        rows = rows.assign(new=np.maximum(old - amount, 0), destination=destination, after=destination + amount)
        return rows.drop(columns=["old", "after"] if is_control else [])

    frauds, fresh_frauds = generate_rows(int(os.environ.get("FRAUD_COUNT", 4000)), True), generate_rows(1500, True)
    public_tables = [generate_rows(12_000, False), frauds]
    refusal = release_holdout(consortium, public_tables, [generate_rows(3000, False), fresh_frauds])
    recall = compute_lookup_recall(frauds, fresh_frauds)
    return refusal is not None, f"{recall:.0%} of the frauds match by coincidence; {refusal or 'released'}"


run_scenario_script(run_scenario)
