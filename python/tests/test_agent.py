"""The agent, for a processor's banks and for one bank."""

import shutil
import socket
from http.client import HTTPConnection
from pathlib import Path
from typing import Any

import pytest
from conftest import Devnet, create_model
from zkpot import Agent, Benchmark, InputError


def find_event(agent: Agent, **fields: object) -> dict[str, Any]:
    return next(event for event in agent if fields.items() <= event.items())


def test_takes_part_for_each_subdirectory_and_repeats_an_unhandled_result(
    fast_devnet: Devnet, benchmark: Benchmark, tmp_path: Path
) -> None:
    def host_bank(name: str) -> None:
        (tmp_path / name).mkdir()
        shutil.copy(fast_devnet.allocate_config().with_name("bank.key"), tmp_path / name)
        create_model(benchmark).save(tmp_path / name / "model.zkm")

    config = fast_devnet.allocate_config()
    host_bank("north")
    with Agent(config, bank_directory=tmp_path) as agent:
        find_event(agent, bank="north", status="included")
        host_bank("south")
        unhandled = find_event(agent, bank="south", status="included")
    assert list(agent) == []
    (receipt,) = (tmp_path / "south").rglob(f"{unhandled['submission_id']}.receipt")
    bank = fast_devnet.open_bank()
    assert bank.verify_receipt(receipt)["submission_id"] == unhandled["submission_id"]
    assert bank.explain_receipt(receipt)["status"] == "included"

    events = Agent(config, bank_directory=tmp_path, last_round=unhandled["round"])
    ids = [event["submission_id"] for event in events if event["event"] == "result"]
    assert unhandled["submission_id"] in ids


def test_metrics_name_the_bank(devnet: Devnet, benchmark: Benchmark, tmp_path: Path) -> None:
    config, directory = devnet.allocate_config(), tmp_path / 'north "1"'
    directory.mkdir()
    shutil.copy(config.with_name("bank.key"), directory)
    create_model(benchmark).save(directory / "model.zkm")
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
    with Agent(config, bank_directory=tmp_path, metrics_address=address) as agent:
        find_event(agent, event="submission")
        connection = HTTPConnection(address)
        connection.request("GET", "/metrics")
        lines = connection.getresponse().read().decode().splitlines()
        connection.close()
    assert {
        "zkpot_agent_banks 1",
        r'zkpot_agent_submissions_total{bank="north \"1\"",outcome="saved"} 1',
        r'zkpot_agent_last_saved_round{bank="north \"1\""} 1',
        r'zkpot_agent_missed_rounds_total{bank="north \"1\""} 0',
    } <= set(lines)


def test_takes_part_for_the_configured_bank(
    devnet: Devnet, benchmark: Benchmark, tmp_path: Path
) -> None:
    create_model(benchmark).save(tmp_path / "model.zkm")
    with Agent(devnet.allocate_config(), model=tmp_path / "model.zkm") as agent:
        event = find_event(agent, event="submission")
    assert event["outcome"] == "saved"
    assert "bank" not in event


def test_refuses_a_metrics_port_that_is_in_use(devnet: Devnet, tmp_path: Path) -> None:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
        with pytest.raises(InputError, match="cannot listen"):
            Agent(devnet.allocate_config(), bank_directory=tmp_path, metrics_address=address)


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ({}, "exactly one"),
        ({"bank_directory": ".", "model": "model.zkm"}, "exactly one"),
        ({"bank_directory": "missing"}, "missing"),
        ({"bank_directory": ".", "metrics_address": "7002"}, "metrics_address"),
    ],
)
def test_refuses_invalid_arguments(devnet: Devnet, arguments: dict[str, Any], message: str) -> None:
    with pytest.raises(InputError, match=message):
        Agent(devnet.directory / "auditor/auditor.toml", **arguments)
