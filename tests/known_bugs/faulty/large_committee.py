"""A consortium of 31 validators, of which the first 10 are mocks and 21 are correct processes."""

from consortium import PUBLIC_SCHEDULE, generate_rows
from faulty_api import DelayRelay, FaultyApi, Response, build_error

VALIDATOR_COUNT, FAULTY_COUNT, BANK_COUNT = 31, 10, 8
HOLDOUT_FIRST_ROUND = 100


def start_consortium(consortium, handle_benchmark_request, first_round=HOLDOUT_FIRST_ROUND, cutoff_round=1):
    """Schedules holdout.zkb with rounds of 30 s, and returns once round 1 is final.

    A mock answers `/v1/gateway` correctly, passes the requests for a benchmark file to
    `handle_benchmark_request(request)`, and answers `recovering` to all others.
    """
    consortium.create_benchmark("public", generate_rows(300, seed=0))
    options = "--schema-from public.zkb --holdout --approve"
    digest = consortium.create_benchmark("holdout", generate_rows(300, seed=1), options)["digest"]
    schedule = (
        f'[[benchmarks]]\nfirst_round = {first_round}\nevaluation = "holdout"\n'
        f'cutoff_round = {cutoff_round}\ncurator = "{consortium.create_client("curator")}"\n'
        f'digest = "{digest}"'
    )
    consortium.create_genesis(
        PUBLIC_SCHEDULE + schedule, 30, VALIDATOR_COUNT, BANK_COUNT, proxied_count=VALIDATOR_COUNT
    )
    apis = [FaultyApi(consortium, index, upstream_index=FAULTY_COUNT) for index in range(FAULTY_COUNT)]
    for api in apis:
        api.handle_request = lambda *_: build_error(503, "recovering")
    for index in range(FAULTY_COUNT, VALIDATOR_COUNT):
        DelayRelay(consortium, index, round_trip_seconds=0.08)
    consortium.start_validators(first_index=FAULTY_COUNT)
    consortium.fetch_record(1)

    def get_key(index):
        return bytes.fromhex(consortium.public_keys[f"validator-{index}"])

    def create_handler(gateway_status):
        def handle_request(request, _):
            if request.path == "/v1/gateway":
                return Response(200, {}, gateway_status)
            if request.path == f"/v1/benchmarks/{digest}":
                return handle_benchmark_request(request)
            return build_error(503, "recovering")

        return handle_request

    gateway_status = apis[0].fetch_borsh("/v1/gateway").body
    for index, api in enumerate(apis):
        api.handle_request = create_handler(gateway_status.replace(get_key(FAULTY_COUNT), get_key(index)))
