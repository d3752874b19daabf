"""RD-7: one validator that reports a round first, and withholds the rest, fails a bank's reads.

The peer links into the three correct validators take 150 ms, so validator 0 reports each round first. It
answers `not_found` for balances and results. The bank reads as soon as validator 0 has reported a round.
With --control, validator 0 is not faulty.
"""

from types import SimpleNamespace

from faulty_api import DelayRelay, FaultyApi, build_error
from proxied_consortium import UPSTREAM_PORT_OFFSET, generate_rows, run_scenario

ROUND_COUNT = 12


def withhold_amounts(request, forward_request):
    if request.path.startswith(("/v1/balances", "/v1/banks")):
        return build_error(404, "not_found")
    return forward_request(request)


def check_scenario(consortium, is_control):
    consortium.create_benchmark("public", generate_rows(300, seed=0))
    consortium.create_genesis(round_seconds=3, proxied_count=4)
    api = FaultyApi(consortium)
    for index in (1, 2, 3):
        path, port = consortium.directory / f"validator-{index}.toml", consortium.base_port + 2 * index + 1
        path.write_text(path.read_text().replace(f":{port}", f":{port + UPSTREAM_PORT_OFFSET}"))
        DelayRelay(SimpleNamespace(base_port=consortium.base_port + 1), index, round_trip_seconds=0.3)
        DelayRelay(consortium, index, round_trip_seconds=0.01)
    consortium.start_validators()
    api.handle_request = None if is_control else withhold_amounts
    errors, first_round = [], consortium.get_open_round() + 2
    for round_number in range(first_round, first_round + ROUND_COUNT):
        api.fetch_borsh(f"/v1/records/{round_number}/header?wait_ms=60000")
        command = "balances" if round_number % 2 else f"statement --bank bank-0 --output {round_number}.csv"
        exit_status, report = consortium.try_command(f"ledger {command} --config bank-0.toml")
        if exit_status:
            errors.append(report["error"])
    return bool(errors), f"{len(errors)} of {ROUND_COUNT} reads failed: {errors[:2]}"


if __name__ == "__main__":
    run_scenario(check_scenario, 21000)
