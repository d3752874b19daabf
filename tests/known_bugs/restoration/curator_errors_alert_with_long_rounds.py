"""With rounds of an hour, `ZkpotCuratorErrors` stays silent although every step of the curator fails.

Usage: python3 curator_errors_alert_with_long_rounds.py ZKPOT_BINARY [--control]
Environment: BASE_PORT is the first of 9 ports. ALERT_RULES is the path of deploy/prometheus/alerts.yml.

The curator's input directory disappears. It counts a repeated error once per round. The script measures
the counter for 20 s, and feeds that rate, but at least one error per round, to the rules for 3 hours.
Expected (OP-9): the alert "The curator's steps keep failing" fires.

With --control a round has 600 s.
"""

import shutil
import time
import urllib.request

from alerts import has_alert_fired
from consortium import run_script, wait_until

MEASUREMENT_SECONDS = 20


def run_scenario(consortium, is_control):
    address, round_seconds = f"127.0.0.1:{consortium.base_port + 8}", 600 if is_control else 3600

    def fetch_curator_metrics():
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        lines = opener.open(f"http://{address}/metrics", timeout=5).read().decode().splitlines()
        samples = (line.rsplit(" ", 1) for line in lines if not line.startswith("#"))
        return {name.removeprefix("zkpot_"): float(value) for name, value in samples}

    consortium.create_genesis(bank_count=1, round_seconds=round_seconds, has_curator=True)
    consortium.launch_validators(range(4))
    consortium.start_curator(options=f"--metrics-address {address}")
    wait_until("the curator has started", (consortium.directory / "incoming/withdrawn").exists)
    time.sleep(1)
    shutil.rmtree(consortium.directory / "incoming")
    wait_until("the curator counts an error", lambda: fetch_curator_metrics()["curator_errors_total"])
    first_count = fetch_curator_metrics()["curator_errors_total"]
    time.sleep(MEASUREMENT_SECONDS)
    metrics = fetch_curator_metrics()
    added_count = metrics["curator_errors_total"] - first_count
    phases = [
        (
            1,
            {
                **metrics,
                "curator_errors_total": first_count
                + max(seconds // round_seconds, seconds * added_count / MEASUREMENT_SECONDS),
            },
        )
        for seconds in range(0, 3 * 3600, 60)
    ]
    has_fired = has_alert_fired(consortium, "ZkpotCuratorErrors", "zkpot-curator", phases)
    return not has_fired, (
        f"the counter is {first_count:.0f}, and rose by {added_count:.0f} in "
        f"{MEASUREMENT_SECONDS} s; ZkpotCuratorErrors fired: {has_fired}"
    )


if __name__ == "__main__":
    run_script(run_scenario, 28960)
