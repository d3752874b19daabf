"""Checks AD-19 and AD-1 with agents that keep running: in each round, a validator that the quorum needs stalls across
the deadline, while lone agents, a processor and commands submit in the last seconds.

Usage: python3 check_pauses.py ZKPOT_BINARY [--control]. SEED, ROUND_COUNT, LATENCY_MS and SKEW_MS, the offset of the
stalling validator's clock, are environment variables.
`--control` plants a violation: it ignores one recorded submission of each round.
"""

import os
import random
import shutil
import signal
import struct
import subprocess
import sys
import time
from pathlib import Path

import formats
from harness import AUDITOR, run_scenario_script
from tcp_proxy import TcpProxy

ROUND_SECONDS, LONE_COUNT, HOSTED_COUNT, COMMAND_COUNT, STALLED_INDEX, UNREACHABLE_INDEX = 30, 8, 12, 3, 2, 3
LEAD_SECONDS = 0.7


def run_scenario(consortium, is_planted):
    draw, round_count = random.Random(os.environ.get("SEED", "1")), int(os.environ.get("ROUND_COUNT", 6))
    directory, get_addresses = consortium.directory, consortium.get_public_addresses
    closed_url = f"https://{consortium.host}:{consortium.base_port + 50}"
    latency_ms, skew_ms = int(os.environ.get("LATENCY_MS", 0)), int(os.environ.get("SKEW_MS", 0))
    api_ports = [consortium.get_api_port(index) + 20 * bool(latency_ms) for index in range(4)]
    if latency_ms:
        TcpProxy(consortium.host, {port: port - 20 for port in api_ports}, latency_ms / 1000)
    urls = [closed_url if i == UNREACHABLE_INDEX else f"https://{consortium.host}:{api_ports[i]}" for i in range(4)]
    consortium.get_public_addresses = lambda index: (get_addresses(index)[0], urls[index])
    consortium.create_public_benchmark(200, 4)
    for number in range(2 * round_count):
        consortium.run_command(f"model train public.csv --benchmark public.zkb --output {number}.zkm")
    agent_count = LONE_COUNT + HOSTED_COUNT
    consortium.create_genesis(4, agent_count + COMMAND_COUNT, ROUND_SECONDS, start_delay_seconds=-15)
    source = Path(formats.__file__).with_name("clock_offset.c")
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", directory / "clock.so", source], check=True)
    (directory / "faults").write_bytes(struct.pack("<4q", skew_ms, 0, 0, 0))
    environment = {"LD_PRELOAD": str(directory / "clock.so"), "CLOCK_OFFSET_FILE": str(directory / "faults")}
    for index in range(4):
        consortium.start_validator(index, environment=environment if index == STALLED_INDEX else None)
    consortium.wait_until_ready(range(4))

    def deploy_model(index, name):
        path = directory / (f"bank-{index}.zkm" if index < LONE_COUNT else f"hosted/bank-{index}/model.zkm")
        shutil.copy(directory / name, path.with_name(".new"))
        path.with_name(".new").rename(path)

    def restart_agent(index):
        consortium.stop_process(f"bank-{index}", signal.SIGKILL)
        consortium.start_agent(index, f"bank-{index}.zkm")

    def set_stall(kind, is_stalled):
        if kind == "pause":
            consortium.signal_validator(STALLED_INDEX, signal.SIGSTOP if is_stalled else signal.SIGCONT)
        else:
            with (directory / "faults").open("r+b") as file:
                file.write(struct.pack("<3q", skew_ms, 0, {"hung_disk": -1, "slow_disk": 1500}[kind] * is_stalled))

    for index in range(agent_count):
        if index >= LONE_COUNT:
            (directory / f"hosted/bank-{index}").mkdir(parents=True)
            shutil.copy(directory / f"bank-{index}.key", directory / f"hosted/bank-{index}/bank.key")
        deploy_model(index, "model.zkm")
        if index < LONE_COUNT:
            consortium.start_agent(index, f"bank-{index}.zkm")
    consortium.start_process("processor", f"agent --config bank-{LONE_COUNT}.toml --bank-directory hosted")
    lost_count = case_count = 0
    for number in range(2, round_count + 2):
        deadline, kind = (
            consortium.start_time + number * ROUND_SECONDS,
            draw.choice(["pause", "pause", "pause", "hung_disk", "slow_disk"]),
        )
        start = -draw.uniform(0.5, 9.5)
        end = draw.choice([start + 9.9, draw.uniform(0, start + 9.9)])
        steps = [(start, set_stall, (kind, True)), (end, set_stall, (kind, False))]
        for index in range(agent_count):
            for variant in range(draw.choice([1, 1, 2])):
                steps.append((draw.uniform(start - 1.5, -1), deploy_model, (index, f"{2 * number - 4 + variant}.zkm")))
        steps.append((draw.uniform(-12, start - 2), restart_agent, (0,)))
        for index in range(agent_count, agent_count + COMMAND_COUNT):
            arguments = f"submit --config bank-{index}.toml --submission {index}-{number}.submission"
            consortium.run_command(
                f"prove --config bank-{index}.toml --model model.zkm --round {number} --output {index}-{number}.submission"
            )
            steps.append((draw.uniform(start - 0.5, -0.8), consortium.start_process, (f"bank-{index}", arguments)))
        for offset, run_step, arguments in sorted(steps, key=lambda step: step[0]):
            time.sleep(max(0, deadline + offset - time.time()))
            run_step(*arguments)
        entries = consortium.run_command(f"ledger show {AUDITOR} --round {number} --wait")["entries"]
        report_delay, ids = time.time() - deadline, {entry["submission_id"] for entry in entries[is_planted:]}
        time.sleep(1)
        paths = [
            path
            for path in directory.glob(f"**/banks/*/submissions/{number}/*.transaction")
            if path.stat().st_mtime < deadline - LEAD_SECONDS
        ]
        case_count += len(paths)
        print(
            f"round {number}: {kind} from {start:.1f} to {end:.1f}, {len(paths)} on time, {len(ids)} recorded, report {report_delay:.1f}",
            flush=True,
        )
        for path in paths:
            if path.stem not in ids:
                lost_count += 1
                events = [
                    e
                    for out in directory.glob("*.out")
                    for e in consortium.read_events(out.stem)
                    if e.get("submission_id") == path.stem
                ]
                outcomes = [(e.get("outcome"), e.get("error_code"), e.get("message") or e.get("error")) for e in events]
                print(
                    "  lost:",
                    path.relative_to(directory).parts[:2],
                    f"{path.stat().st_mtime - deadline:.2f}",
                    outcomes,
                    flush=True,
                )
    return lost_count > 0, f"{lost_count} of {case_count} on-time submissions are not recorded"


if __name__ == "__main__":
    sys.dont_write_bytecode = True
    run_scenario_script(run_scenario)
