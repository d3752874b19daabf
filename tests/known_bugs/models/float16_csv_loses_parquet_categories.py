"""A schema from float16 Parquet names 5912. The same rows as CSV have 5910, which is read as unseen.

Usage: SCRIPT ZKPOT [--control]. The control stores the column as float32.
"""

import lightgbm
import numpy as np
import pandas as pd
from common import compare_predictions, read_predictions, run_command, run_script

CATEGORY_RISKS = {742: 1.5, 4512: -2, 5312: -1, 5812: 0, 5912: 2, 6012: -2, 7996: 2}


def check_behaviour(is_control):
    generator = np.random.default_rng(0)
    rows = pd.DataFrame(
        {"velocity": generator.normal(size=6000).round(2), "mcc": generator.choice(list(CATEGORY_RISKS), 6000)}
    )
    labels = (2 * rows["velocity"] + rows["mcc"].map(CATEGORY_RISKS) > 2.5).astype(int)
    stored_rows = rows.astype({"mcc": "float32" if is_control else "float16"}).assign(fraud=labels)
    stored_rows.to_parquet("public.parquet", index=False)
    stored_rows.to_csv("later.csv", index=False)
    run_command(
        *[
            "benchmark",
            "create",
            "public.parquet",
            "--label-column",
            "fraud",
            "--categorical-column",
            "mcc",
            "--output",
            "public.zkb",
        ]
    )
    report = run_command(*["benchmark", "create", "later.csv", "--schema-from", "public.zkb", "--output", "later.zkb"])
    classifier = lightgbm.LGBMClassifier(n_jobs=1, verbose=-1).fit(rows.astype({"mcc": "category"}), labels)
    classifier.booster_.save_model("model.txt")
    run_command(*["model", "import", "model.txt", "--benchmark", "public.zkb", "--output", "model.zkm"])
    expected = classifier.predict(rows.astype({"mcc": "category"}))
    changed_count, flagged_count, has_bug = compare_predictions(read_predictions("model.zkm", "later.zkb"), expected)
    return has_bug, f"{changed_count} of {flagged_count} flagged rows differ; the CSV's report is {report}"


run_script(check_behaviour)
