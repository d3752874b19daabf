"""A registrar's and a recovery key's edits."""

from collections.abc import Iterator
from pathlib import Path

import pandas as pd
import pytest
from conftest import Devnet, create_model, run_command, run_devnet
from zkpot import Bank, Benchmark, InputError, Membership


@pytest.fixture(scope="module")
def network(tmp_path_factory: pytest.TempPathFactory, benchmark: Benchmark) -> Iterator[Devnet]:
    options = "--registrar", "--recovery-keys", "--group-size", "20", "--max-group-positions", "1"
    with run_devnet(tmp_path_factory.mktemp("members"), benchmark, 3, *options) as devnet:
        yield devnet


@pytest.fixture
def registrar(network: Devnet) -> Membership:
    return Membership(network.directory / "registrar/registrar.toml")


def generate_key(path: Path) -> str:
    return run_command("key", "generate", "--output", path)["public_key"]


def test_a_registrar_adds_freezes_and_removes_banks(registrar, tmp_path):
    names = ["Zürich, AG", "007"]
    keys = [generate_key(tmp_path / f"{index}.key") for index in range(2)]
    rows = pd.DataFrame({"name": names, "public_key": keys, "group": ["alps", None]})
    assert registrar.add_banks(rows, wait=True)["result"] == "applied"
    rows.to_csv(tmp_path / "banks.csv")
    assert registrar.add_banks(tmp_path / "banks.csv")["outcome"] == "unchanged"
    registrar.freeze_banks(names[0])
    registrar.remove_banks(rows["name"][1:], wait=True)
    banks = registrar.fetch_banks().set_index("name").loc[names]
    assert list(banks["status"]) == ["frozen", "former"]
    assert list(banks["group"].fillna("")) == ["alps", ""]


@pytest.mark.parametrize(
    ("row", "expected"),
    [
        ({"name": "new", "public_key": "12"}, 'bank "new": `public_key` is "12"'),
        ({"name": "new"}, "`public_key` is missing"),
        ({"name": 7}, "row 0: name is 7"),
        ({"name": "new", "key": "12"}, "the column 'key'"),
        ("new", "expected a dict"),
    ],
)
def test_an_invalid_row_is_named(registrar, row, expected):
    with pytest.raises(InputError, match=expected):
        registrar.add_banks([row])


def test_the_leaderboard_shows_groups_and_a_recovery_keys_freeze(network, benchmark):
    config = network.allocate_config()
    bank, model = Bank(config), create_model(benchmark)
    recovery = Membership(config, key=config.with_name("recovery.key"))
    reader = network.open_bank()
    reader.fetch_leaderboard(wait=True)
    frozen_round = recovery.freeze_banks()["round"]
    receipt = bank.submit(model)
    assert receipt.round - frozen_round in (0, 1)
    row = reader.fetch_leaderboard(receipt.round, wait=True).iloc[0]
    assert (row["group"], row["is_frozen"], row["reward"]) == ("group-0", True, 0)
    assert pd.isna(row["rank"])
