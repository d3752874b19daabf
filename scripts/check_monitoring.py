"""Runs the alert rules and the dashboard's queries in a Prometheus that scrapes a consortium.

promtool tests each rule's threshold and duration on synthetic series. This script shows that the
real series have those names and values, so it counts a pending alert as active.
"""

import json
import re
import shutil
import signal
import sys
import tempfile
from http.client import HTTPConnection, HTTPException
from pathlib import Path
from typing import Any
from urllib.parse import urlencode

from harness import PUBLIC_SCHEDULE, Consortium, wait_until

DEPLOY_DIRECTORY = Path(__file__).parent.parent / "deploy"
VALIDATOR_COUNT = 4
AGENT_PORT = 9464
PROMETHEUS_PORT = 9465
CURATOR_PORT = 9466
TIMEOUT_SECONDS = 60
# These depend on the machine that runs the check.
IGNORED_ALERTS = {"ZkpotDiskLow", "ZkpotPeerLate", "ZkpotSlowApi", "ZkpotSlowVotes"}


def start_consortium(consortium: Consortium) -> None:
    consortium.create_public_benchmark(row_count=500, feature_count=4)
    tables = consortium.create_member("curators", "curator") + PUBLIC_SCHEDULE
    consortium.create_genesis(VALIDATOR_COUNT, 1, round_seconds=3, tables=tables)
    consortium.configure_validator(0, "scrub_interval_seconds = 1")
    # With a curator the agent registers at once, and a failure would raise an alert.
    consortium.start_validators(range(VALIDATOR_COUNT))
    consortium.start_agent(0, options=f"--metrics-address {consortium.host}:{AGENT_PORT}")
    consortium.start_curator(f"--metrics-address {consortium.host}:{CURATOR_PORT}")


def start_prometheus(consortium: Consortium) -> None:
    """Uses the shipped configuration, with this consortium's targets and shorter intervals."""
    host, directory = consortium.host, consortium.directory
    targets = [f"{host}:{consortium.get_api_port(index)}" for index in range(VALIDATOR_COUNT)]
    configuration = (
        (DEPLOY_DIRECTORY / "prometheus/prometheus.yml")
        .read_text()
        .replace('["127.0.0.1:7001"]', json.dumps(targets))
        .replace("127.0.0.1:7002", f"{host}:{AGENT_PORT}")
        .replace("127.0.0.1:7003", f"{host}:{CURATOR_PORT}")
        .replace("15s", "1s")
    )
    consortium.write_file("prometheus.yml", configuration)
    shutil.copy(DEPLOY_DIRECTORY / "prometheus/alerts.yml", directory)
    options = ["--config.file=prometheus.yml", "--storage.tsdb.path=prometheus"]
    address_option = f"--web.listen-address={host}:{PROMETHEUS_PORT}"
    consortium.start_program("prometheus", ["prometheus", *options, address_option])


def fetch_data(consortium: Consortium, path: str, **parameters: str) -> Any:
    connection = HTTPConnection(consortium.host, PROMETHEUS_PORT, timeout=10)
    try:
        connection.request("GET", f"/api/v1/{path}?{urlencode(parameters)}")
        response = connection.getresponse()
        if response.status != 200:
            raise HTTPException(f"{path} {parameters}: {response.read()!r}")
        return json.load(response)["data"]
    finally:
        connection.close()


def run_query(consortium: Consortium, query: str) -> list[Any]:
    return list(fetch_data(consortium, "query", query=query)["result"])


def wait_for_series(consortium: Consortium, query: str) -> None:
    def has_series() -> bool:
        try:
            return bool(run_query(consortium, query))
        except (OSError, HTTPException):
            # Prometheus is starting.
            return False

    wait_until(f"`{query}` has a result", has_series, TIMEOUT_SECONDS)


def wait_for_alerts(consortium: Consortium, expected: set[str]) -> None:
    """Waits until exactly the `expected` alerts are pending or firing."""

    def list_alerts() -> set[str]:
        alerts = fetch_data(consortium, "alerts")["alerts"]
        return {alert["labels"]["alertname"] for alert in alerts} - IGNORED_ALERTS

    try:
        wait_until("the alerts match", lambda: list_alerts() == expected, TIMEOUT_SECONDS)
    except TimeoutError:
        raise AssertionError(f"the alerts are {list_alerts()}, expected {expected}") from None
    print("active alerts:", sorted(expected))


def check_rules(consortium: Consortium) -> None:
    names = set(fetch_data(consortium, "label/__name__/values"))
    rules = [rule for group in fetch_data(consortium, "rules")["groups"] for rule in group["rules"]]
    tests = (DEPLOY_DIRECTORY / "prometheus/alerts-test.yml").read_text()
    for rule in rules:
        missing_names = set(re.findall(r"zkpot_\w+", rule["query"])) - names
        assert rule["health"] == "ok" and not missing_names, (rule, missing_names)
        assert f"alertname: {rule['name']}\n" in tests, f"{rule['name']} has no promtool test"
    print(len(rules), "rules use only metrics that exist")


def check_dashboard(consortium: Consortium) -> None:
    dashboard = json.loads((DEPLOY_DIRECTORY / "grafana/dashboard.json").read_text())
    queries = [target["expr"] for panel in dashboard["panels"] for target in panel["targets"]]
    for query in queries:
        expression = query.replace("$validator", ".*").replace("$__rate_interval", "1m")
        assert run_query(consortium, expression), f"`{query}` has no result"
    print(len(queries), "dashboard queries have a result")


def check_monitoring(consortium: Consortium) -> None:
    start_prometheus(consortium)
    start_consortium(consortium)
    wait_for_series(consortium, "count(count_over_time(zkpot_ready[1m]) > 2) == 4")
    wait_for_series(consortium, "increase(zkpot_agent_submissions_total[1m])")
    wait_for_series(consortium, "zkpot_peer_late")
    wait_for_alerts(consortium, set())
    (consortium.directory / "model.zkm").unlink()
    alerts = {"ZkpotAgentErrors"}
    wait_for_alerts(consortium, alerts)
    check_rules(consortium)
    check_dashboard(consortium)

    (consortium.directory / "validator-0/log/000000.log").write_bytes(b"")
    consortium.stop_process("validator-3", signal.SIGKILL)
    shutil.copy(consortium.directory / "public.csv", consortium.directory / "incoming")
    alerts |= {"ZkpotCuratorRefusedFile", "ZkpotDamageFound", "ZkpotValidatorDown"}
    wait_for_series(consortium, "zkpot_repairs_total > 0")
    wait_for_alerts(consortium, alerts | {"ZkpotQuorumAtRisk"})
    wait_for_series(consortium, 'ALERTS{alertname="ZkpotPeerLate", peer="validator-3"}')

    consortium.stop_process("validator-2", signal.SIGKILL)
    alerts |= {"ZkpotQuorumLost", "ZkpotRoundStalled", "ZkpotAgentMissedRound"}
    wait_for_alerts(consortium, alerts)


def main() -> None:
    with (
        tempfile.TemporaryDirectory() as directory,
        Consortium(sys.argv[1], directory, base_port=8000) as consortium,
    ):
        check_monitoring(consortium)


if __name__ == "__main__":
    main()
