"""Prints how long each start of a validator takes to backfill round 1, until it is interrupted.

Usage: measure_backfill.py API_URL
"""

import sys
import time

from validator_metrics import fetch_metrics

start_time = None
while True:
    metrics = fetch_metrics(sys.argv[1])
    if not metrics:
        start_time = time.time()
    elif start_time and metrics["backfilled_round"] == 1:
        seconds, start_time = time.time() - start_time, None
        proof_count = metrics["verification_seconds_count"]
        cpu_seconds = metrics['verifier_cpu_seconds_total{class="admitted"}']
        megabytes = metrics["peer_received_bytes_total"] / 1e6
        print(
            f"{proof_count:.0f} proofs and {megabytes:.0f} MB in {seconds:.1f} s;"
            f" the verifiers took {cpu_seconds:.1f} CPU-s",
            flush=True,
        )
    time.sleep(0.1)
