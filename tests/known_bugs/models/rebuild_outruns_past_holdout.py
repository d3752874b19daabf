"""A rolling rebuild that follows docs/operator.md loses a holdout without a proof, if its download outlasts the backfill.

Usage: BASE_PORT=N python3 rebuild_outruns_past_holdout.py ZKPOT_BINARY [--control]

It runs in a network namespace of its own, in which each validator receives RATE_MBIT_S from its peers. The holdout has 4 MB.
Each validator is emptied once the previous one is ready and backfilled. With --control the script also waits for the file.
"""

import os
import signal
import subprocess
import sys
from functools import partial

from harness import PUBLIC_SCHEDULE, HarnessError, poll_until, run_scenario_script, wait_until
from holdout_files import add_input_file, create_curated_genesis, write_rows

ROW_COUNT, FEATURE_COUNT = 50_000, 40
RATE_MBIT_S = float(os.environ.get("RATE_MBIT_S", 10))
NAMESPACE_VARIABLE = "HAS_OWN_NAMESPACE"
# An empty validator replays a shorter ledger, and then fetches every benchmark.
MIN_REBUILD_ROUND = 17


def limit_links(ports):
    commands = ["qdisc add dev lo root handle 1: htb"]
    for number, port in enumerate(ports, 1):
        commands += [
            f"class add dev lo parent 1: classid 1:{number} htb rate {RATE_MBIT_S}mbit quantum 1500",
            f"qdisc add dev lo parent 1:{number} pfifo limit 100",
            f"filter add dev lo parent 1: protocol ip u32 match ip dport {port} 0xffff flowid 1:{number}",
        ]
    for command in commands:
        subprocess.run(["tc", *command.split()], check=True)


def is_exported(consortium, digest, output_directory):
    consortium.run_command(f"ledger export --config bank-0.toml --output {output_directory}")
    return (consortium.directory / output_directory / f"benchmark-{digest}.zkb").exists()


def release_scheduled_holdout(consortium):
    """Returns the digest of a holdout that has one round, in which no bank submits."""
    write_rows(consortium, "holdout.csv", 1, ROW_COUNT, FEATURE_COUNT)
    report = consortium.run_command(
        "benchmark create holdout.csv --schema-from public.zkb --holdout --output holdout.zkb"
    )
    cutoff_round = consortium.get_open_round() + 5
    consortium.submit_change(
        [],
        [0, 1, 2],
        tables=(
            f'[[benchmarks]]\nfirst_round = {cutoff_round + 6}\nevaluation = "holdout"\ncutoff_round = {cutoff_round}\n'
            f'curator = "{consortium.public_keys["curator"]}"\nfile = "holdout.zkb"\n'
            f'[[benchmarks]]\nfirst_round = {cutoff_round + 7}\nevaluation = "public"\nfile = "public.zkb"'
        ),
    )
    consortium.run_command("benchmark release holdout.zkb --config curator.toml --wait")
    consortium.wait_until_reported(max(MIN_REBUILD_ROUND, cutoff_round + 9))
    return report["digest"]


def has_backfilled(consortium, index, round_number):
    metrics = consortium.fetch_metrics(index)
    return metrics.get("first_stored_round") == 1 and metrics["backfilled_round"] >= round_number


def run_scenario(consortium, is_control):
    directory = consortium.directory
    create_curated_genesis(consortium, 4, 1, PUBLIC_SCHEDULE, start_delay_seconds=5, feature_count=FEATURE_COUNT)
    consortium.start_validators(range(4))
    consortium.run_command("benchmark release public.zkb --config operator-0.toml")
    consortium.wait_until_reported(1)
    digest = release_scheduled_holdout(consortium)
    if not is_exported(consortium, digest, "before"):
        raise HarnessError("a bank could not download the holdout")
    paths = [directory / f"validator-{index}/benchmarks" / digest for index in range(4)]
    limit_links(consortium.get_peer_port(index) for index in range(4))
    for index in range(4):
        consortium.stop_validator(index, signal.SIGTERM)
        consortium.delete_data(index)
        consortium.start_validator(index)
        consortium.wait_until_ready([index])
        round_number = int(consortium.fetch_metrics(index)["reported_round"])
        wait_until("the backfill is complete", partial(has_backfilled, consortium, index, round_number))
        if is_control:
            wait_until("the holdout is stored", paths[index].exists)
    poll_until(lambda: all(path.exists() for path in paths), 15)
    holder_count = sum(path.exists() for path in paths)
    add_input_file(consortium, "again.csv", 1, ROW_COUNT, FEATURE_COUNT)
    print(f"{holder_count} validators hold the holdout", flush=True)
    consortium.start_curator()
    consortium.start_agent(0, "bank.zkm")
    wait_until(
        "the curator decides",
        lambda: consortium.read_events("curator", "announced") or consortium.read_events("curator", "refused"),
        40,
    )
    is_reused = not consortium.read_events("curator", "refused")
    return (
        is_reused,
        f"{holder_count} validators hold the holdout; a new curator {'announced' if is_reused else 'refused'} its rows",
    )


if NAMESPACE_VARIABLE not in os.environ:
    if subprocess.run(["unshare", "--net", "tc", "qdisc", "add", "dev", "lo", "root", "htb"]).returncode:
        print("cannot limit a link in a network namespace")
        sys.exit(77)
    os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], {**os.environ, NAMESPACE_VARIABLE: "1"})
subprocess.run(["ip", "link", "set", "lo", "up", "mtu", "1500", "gso_max_size", "1500"], check=True)
run_scenario_script(run_scenario)
