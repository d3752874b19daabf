"""Evaluates the rules at ALERT_RULES on given series with promtool, or with PROMTOOL if that is set."""

import json
import os
import subprocess
from pathlib import Path

from consortium import HarnessError


def has_alert_fired(consortium, alert_name, job_name, phases):
    """Returns whether `alert_name` fires at any time during `phases`.

    Each phase is a duration in minutes and the metrics of each 15 s scrape, or `None` if it fails.
    """
    names = {name for _, metrics in phases for name in metrics or () if "{" not in name}

    def format_values(name):
        return " ".join(
            f"{metrics[name]:f}" if metrics and name in metrics else "_" if index else "stale"
            for minutes, metrics in phases
            for index in range(4 * minutes)
        )

    series = [{"series": f'zkpot_{name}{{job="{job_name}"}}', "values": format_values(name)} for name in names]
    duration = f"{sum(minutes for minutes, _ in phases)}m"
    selector = f'ALERTS{{alertname="{alert_name}",alertstate="firing"}}'
    expectation = {
        "expr": f"max(max_over_time({selector}[{duration}]))",
        "eval_time": duration,
        "exp_samples": [{"labels": "{}", "value": 1}],
    }
    consortium.write_file(
        "alert-test.yml",
        json.dumps(
            {
                "rule_files": [str(Path(os.environ["ALERT_RULES"]).resolve())],
                "evaluation_interval": "15s",
                "tests": [{"interval": "15s", "input_series": series, "promql_expr_test": [expectation]}],
            }
        ),
    )
    result = subprocess.run(
        [os.environ.get("PROMTOOL", "promtool"), "test", "rules", "alert-test.yml"],
        cwd=consortium.directory,
        capture_output=True,
        text=True,
        timeout=120,
    )
    if result.returncode != 0 and "got: nil" not in result.stdout + result.stderr:
        raise HarnessError(f"promtool failed: {result.stdout}{result.stderr}")
    return result.returncode == 0
