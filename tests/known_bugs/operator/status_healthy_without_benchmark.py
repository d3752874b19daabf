"""`zkpot status` says `Healthy` although no round has, or will have, a benchmark.

Usage: python3 status_healthy_without_benchmark.py ZKPOT_BINARY [--control]
Environment: BASE_PORT is the first of 8 ports.

The genesis has a public benchmark and one curator. The operators remove the curator, which also ends
the public benchmark. From then on no bank can submit. `status` still prints `Healthy` and exits with
0, `/ready` prints `ready`, and the agent reports nothing.

With --control the same change also schedules a public benchmark.
"""

from consortium import HarnessError, run_script


def run_scenario(consortium, is_control):
    consortium.create_genesis(bank_count=1, has_curator=True, start_delay_seconds=5)
    consortium.launch_validators(range(4))
    consortium.start_agent(0)
    consortium.wait_until_reported(1)
    first_round = consortium.get_open_round() + 4
    schedule = f'[[benchmarks]]\nfirst_round = {first_round}\nevaluation = "public"\nfile = "public.zkb"'
    try:
        consortium.submit_change(['remove_curator = { name = "c" }'], [0, 1, 2], tables=schedule if is_control else "")
    except HarnessError as error:
        if not is_control and "change propose" in str(error) and "benchmark" in str(error):
            return False, f"the change was refused: {error}"
        raise
    consortium.wait_until_reported(first_round + 2)

    submit_status, submit_report = consortium.try_command("submit --config b0.toml --model b0.zkm")
    health_status, health_text, _ = consortium.run_text_command("status --config o0.toml")
    event_count = sum(event["round"] >= first_round for event in consortium.read_events("b0"))
    return submit_status != 0 and health_status == 0, (
        f"`submit`: {submit_report.get('error') or submit_report['outcome']!r}; `status` exits with "
        f"{health_status} and ends with {health_text.splitlines()[-1]!r}; /ready is "
        f"{consortium.fetch_text(0, '/ready')}; the agent reported {event_count} events for the last 3 rounds"
    )


if __name__ == "__main__":
    run_script(run_scenario, 18000)
