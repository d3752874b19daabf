"""Submissions, second runs and reads on a running consortium."""

import fcntl
import re
import shutil
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from pathlib import Path

import pytest
from conftest import COMMAND, create_model, generate_rows, run_command, run_devnet, run_process
from zkpot import Bank, InputError, Model, WaitTimeoutError

EXAMPLE = Path(__file__).parents[2] / "examples" / "model_to_receipt.py"


def test_example_is_ranked_in_both_of_two_runs(fast_devnet, tmp_path):
    generate_rows(1000, seed=1).to_csv(tmp_path / "rows.csv", index=False)
    config = fast_devnet.allocate_config()
    for _ in range(2):
        arguments = [sys.executable, EXAMPLE, "rows.csv", "fraud", config]
        output = subprocess.check_output(arguments, cwd=tmp_path, text=True)
        assert re.search(rf"^ *1 +{config.parent.name} +0\.9", output, re.MULTILINE), output


def test_second_run_gets_the_same_receipts(devnet, benchmark):
    config = devnet.allocate_config()
    for operation in [Bank.submit, Bank.register]:
        first, second, other = (
            operation(Bank(config), create_model(benchmark, seed)) for seed in (1, 1, 2)
        )
        assert first.submission_id == second.submission_id != other.submission_id
    assert len(list(config.parent.glob("state/submissions/1/*.transaction"))) == 2


def test_second_run_ignores_a_submission_for_a_later_round(devnet, benchmark):
    config = devnet.allocate_config()
    (config.parent / "state/submissions/50").mkdir(parents=True)
    first, second = (Bank(config).submit(create_model(benchmark)) for _ in range(2))
    assert first == second


def test_unsent_copy_does_not_replace_the_seed_of_a_loaded_model(devnet, benchmark, tmp_path):
    config, path = devnet.allocate_config(), tmp_path / "model.zkm"
    create_model(benchmark).save(path)
    # A call that ends after its first step leaves a copy with another seed.
    Bank(config)._reuse_seed(create_model(benchmark))
    Bank(config).register(Model.load(path))
    (stored,) = config.parent.glob("state/models/[!u]*.zkm")
    assert stored.read_bytes() == path.read_bytes()


def test_negative_retry_seconds_is_an_input_error():
    with pytest.raises(InputError, match="retry_seconds is -1"):
        Bank("bank.toml", retry_seconds=-1)


def test_timeout_covers_the_lock_of_another_process(devnet, benchmark):
    config = devnet.allocate_config()
    directory = config.parent / "state/banks" / config.parent.name.removeprefix("bank-")
    directory.mkdir(mode=0o700, parents=True)
    with ThreadPoolExecutor(1) as pool, (directory / "seeds.lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        call = pool.submit(Bank(config).submit, create_model(benchmark), timeout=0.1)
        with pytest.raises(WaitTimeoutError, match=r"timeout=0\.1 s"):
            call.result(timeout=60)


def test_second_run_saves_the_registered_model(devnet, benchmark, tmp_path):
    config, model = devnet.allocate_config(), create_model(benchmark)
    Bank(config).register(create_model(benchmark))
    Bank(config).register(model)
    model.save(tmp_path / "model.zkm")
    (stored,) = config.parent.glob("state/models/*.zkm")
    assert (tmp_path / "model.zkm").read_bytes() == stored.read_bytes()


@pytest.mark.parametrize("passphrase", [None, "a long passphrase for a model"])
def test_file_saved_before_a_second_registration_is_the_registered_model(
    passphrase, devnet, benchmark, tmp_path
):
    config, model = devnet.allocate_config(), create_model(benchmark)
    first = create_model(benchmark)
    Bank(config).register(first)
    path, replaced_path = tmp_path / "model.zkm", tmp_path / "replaced.zkm"
    model.save(replaced_path)
    replaced_path.write_text("another file")
    model.save(path, passphrase=passphrase)
    original = Model.load(path, passphrase=passphrase)
    Bank(config).register(model)
    backup_path = tmp_path / "model.zkm.replaced-1"
    assert backup_path.read_bytes().startswith(b"ZKPOTMOD") == (passphrase is None)
    original.save(backup_path, passphrase=passphrase)
    assert replaced_path.read_text() == "another file"
    assert path.read_bytes().startswith(b"ZKPOTMOD") == (passphrase is None)
    first.save(tmp_path / "first.zkm")
    # A loaded model accepts only a file with its own seed.
    Model.load(tmp_path / "first.zkm").save(path, passphrase=passphrase)


def test_registered_file_keeps_its_seed_in_a_call_on_another_bank(devnet, benchmark, tmp_path):
    first_bank, second_bank = devnet.open_bank(), devnet.open_bank()
    model, paths = create_model(benchmark), [tmp_path / "before.zkm", tmp_path / "after.zkm"]
    second_bank.register(create_model(benchmark))
    model.save(paths[0])
    first_bank.register(model)
    model.save(paths[1])
    expected = paths[0].read_bytes()
    second_bank.register(model)
    assert [path.read_bytes() for path in paths] == [expected, expected]


def test_threads_share_a_saved_model_whose_seed_is_replaced(devnet, benchmark, tmp_path):
    bank, first = devnet.open_bank(), create_model(benchmark)
    bank.register(first)
    first.save(tmp_path / "first.zkm")
    for index in range(5):
        model, path = create_model(benchmark), tmp_path / f"model-{index}.zkm"
        model.save(path)
        with ThreadPoolExecutor(4) as executor:
            list(executor.map(bank.register, [model] * 4))
        assert path.read_bytes() == (tmp_path / "first.zkm").read_bytes()


@pytest.mark.parametrize("operation", [Bank.submit, Bank.register])
def test_threads_send_one_transaction_for_one_model(devnet, benchmark, operation):
    bank, models = devnet.open_bank(), [create_model(benchmark) for _ in range(8)]
    with ThreadPoolExecutor(len(models)) as executor:
        receipts = list(executor.map(lambda model: operation(bank, model), models))
    assert len({receipt.submission_id for receipt in receipts}) == 1


def test_command_and_package_share_model_and_submission_files(devnet, benchmark, tmp_path):
    config, path = devnet.allocate_config(), tmp_path / "model.zkm"
    create_model(benchmark).save(path)
    expected = run_command("submit", "--config", config, "--model", path)
    bank = Bank(config)
    assert bank.submit(Model.load(path)).submission_id == expected["submission_id"]
    assert bank.resend(expected["submission_file"]).path == Path(expected["receipt_file"])
    assert bank.fetch_metric() == bank.explain_receipt(expected["receipt_file"])["metric"]


def test_leaderboard_and_statement_agree_with_the_command(fast_devnet, benchmark):
    config = fast_devnet.allocate_config()
    bank = Bank(config)
    receipt = bank.submit(create_model(benchmark))
    leaderboard = bank.fetch_leaderboard(receipt.round, wait=True)
    entries = run_command("ledger", "show", "--config", config, "--round", receipt.round)["entries"]
    assert leaderboard.to_dict("records") == [
        {name: entry[name] for name in leaderboard.columns} for entry in entries
    ]
    reward = bank.explain_receipt(receipt, wait=True)["reward"]
    statement = bank.fetch_statement(bank=config.parent.name)
    columns = ["round", "bank", "submission_id", "reward"]
    expected = [receipt.round, config.parent.name, receipt.submission_id, reward]
    assert statement[columns].to_numpy().tolist() == [expected] and reward > 0

    day = statement["deadline"][0].date()
    assert bank.fetch_statement(day, receipt.round, bank=config.parent.name).equals(statement)
    assert receipt.round in set(bank.fetch_statement(day - timedelta(days=1))["round"])

    empty = bank.fetch_leaderboard(receipt.round + 1, wait=True)
    assert empty.empty and empty.dtypes.equals(leaderboard.dtypes)
    empty = bank.fetch_statement(receipt.round + 1, receipt.round + 1)
    assert empty.empty and empty.dtypes.equals(statement.dtypes)


def test_rolling_holdout_needs_no_separate_registration(benchmark, tmp_path, caplog):
    (incoming := tmp_path / "incoming").mkdir()
    for seed in range(100, 200):
        generate_rows(300, seed).to_csv(incoming / f"{seed}.csv", index=False)
    with run_devnet(tmp_path, benchmark, 1, "--curator") as devnet:
        curator = "--config", devnet.directory / "curator" / "curator.toml"
        inputs = "--directory", incoming, "--schema-from", tmp_path / "benchmark.zkb"
        with run_process("curator", *curator, *inputs):
            config = devnet.allocate_config()
            bank = Bank(config)
            # The curator waits until a bank has used the public benchmark.
            Bank(devnet.allocate_config()).submit(create_model(benchmark))
            while (holdout := bank.fetch_benchmark()).digest == benchmark.digest:
                bank.fetch_leaderboard(wait=True)
            with pytest.raises(WaitTimeoutError):
                bank.submit(create_model(holdout), timeout=1)
            assert "waiting" in caplog.text

            # Each run imports the model again.
            first = Bank(config).submit(create_model(holdout), timeout=60)
            caplog.clear()
            second = Bank(config).submit(create_model(holdout), timeout=60)
            assert "waiting" not in caplog.text
            assert len(list(config.parent.glob("state/registrations/*/*.receipt"))) == 1
            for receipt in first, second:
                assert bank.explain_receipt(receipt, wait=True)["rank"] == 1


def test_interrupted_export_needs_no_cleanup(benchmark, tmp_path):
    with run_devnet(tmp_path, benchmark, 1) as devnet:
        config, export = devnet.allocate_config(), tmp_path / "export"
        bank = Bank(config)
        bank.explain_receipt(bank.submit(create_model(benchmark)), wait=True)
        arguments = ["ledger", "export", "--config", config, "--output", export]
        for interruption in signal.SIGINT, signal.SIGKILL:
            # A fast export can end before the signal.
            while True:
                shutil.rmtree(export, ignore_errors=True)
                with subprocess.Popen([COMMAND, *arguments]) as process:
                    while process.poll() is None and not list(export.glob("benchmark-*")):
                        pass
                    process.send_signal(interruption)
                if not (export / "manifest.zkm").exists():
                    break
            assert process.returncode == -interruption
            run_command(*arguments)
            run_command("audit", "--config", config, "--export", export)
