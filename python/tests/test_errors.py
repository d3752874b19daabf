"""Each exception, from its real cause."""

import hashlib
import os
import pickle
import shutil
import signal
import time
from datetime import datetime

import numpy as np
import pandas as pd
import pytest
import zkpot
from conftest import (
    LONG_ROUND_SECONDS,
    create_model,
    generate_rows,
    run_command,
    run_devnet,
    run_process,
    split_labels,
)
from sklearn.linear_model import LogisticRegression
from sklearn.neural_network import MLPClassifier
from zkpot import Bank, Benchmark, Model


def test_input_errors_name_their_cause(benchmark, devnet, tmp_path):
    rows, bank = generate_rows(50, 1), devnet.open_bank()
    classifier = LogisticRegression().fit(*split_labels(rows))
    tanh = MLPClassifier([2], activation="tanh", tol=1e9).fit(*split_labels(rows))
    other_benchmark = Benchmark.from_rows(rows, "fraud")
    for call, expected in [
        (lambda: Bank(tmp_path / "absent.toml"), "absent.toml"),
        (lambda: Model.load(devnet.directory / "genesis.zkc"), "not a zkpot model"),
        (lambda: Benchmark.from_rows(rows), "label_column is required"),
        (lambda: Benchmark.from_rows(rows, "Class"), 'DataFrame: .*"Class"'),
        (lambda: Benchmark.from_rows(rows[:0], "fraud"), "DataFrame: .*no .*rows"),
        (lambda: Benchmark.from_rows(rows.to_numpy(), "fraud"), "found ndarray"),
        (lambda: Benchmark.from_rows(rows.assign(t=datetime.now()), "fraud"), "ignore_columns"),
        (lambda: Model.from_estimator("model", benchmark), "str cannot be exported"),
        (lambda: Model.from_estimator(LogisticRegression(), benchmark), "not fitted"),
        (lambda: Model.from_estimator(tanh, benchmark), "Tanh"),
        (lambda: Model.from_estimator(classifier, benchmark, threshold=2), "threshold is"),
        (lambda: Model.from_estimator(classifier, benchmark, metric="f1"), "requires validation"),
        (lambda: bank.submit(create_model(other_benchmark)), "schema"),
        (lambda: Model.from_estimator(classifier, rows), "DataFrame, expected zkpot.Benchmark"),
        (lambda: create_model(benchmark).predict(rows), "DataFrame, expected zkpot.Benchmark"),
        (lambda: create_model(benchmark).evaluate("rows.zkb"), "str, expected zkpot.Benchmark"),
        (lambda: bank.submit(classifier), "LogisticRegression, expected zkpot.Model"),
        (lambda: bank.register(classifier), "LogisticRegression, expected zkpot.Model"),
        (lambda: bank.fetch_leaderboard(0), "rounds start at 1"),
        (lambda: bank.fetch_statement(bank="nobody"), "no bank named"),
        (lambda: bank.fetch_statement(datetime.now()), "datetime.date"),
    ]:
        with pytest.raises(zkpot.InputError, match=expected):
            call()


def test_fidelity_error_if_rounding_erases_the_signal():
    first, difference = np.random.default_rng(0).normal(size=(2, 2000))
    rows = pd.DataFrame({"a": first, "b": first + 1e-6 * difference, "fraud": difference > 0})
    classifier = LogisticRegression().fit(*split_labels(rows))
    classifier.coef_, classifier.intercept_ = np.array([[-1e6, 1e6]]), np.zeros(1)
    with pytest.raises(zkpot.FidelityError):
        Model.from_estimator(classifier, Benchmark.from_rows(rows, "fraud"))


def test_refused_error_has_the_code(devnet, benchmark):
    bank = devnet.open_bank()
    for seed in range(8):
        bank.submit(create_model(benchmark, seed))
    with pytest.raises(zkpot.RefusedError) as caught:
        bank.submit(create_model(benchmark, 8))
    error = pickle.loads(pickle.dumps(caught.value))
    assert (error.round, error.code) == (1, "submission_limit")

    network = MLPClassifier([128] * 3, tol=1e9, learning_rate_init=0.01, random_state=0)
    network.fit(*split_labels(generate_rows(200, 1)))
    with pytest.raises(zkpot.RefusedError, match="too_large"):
        bank.submit(Model.from_estimator(network, benchmark))


def test_open_round_is_not_final(devnet):
    bank = devnet.open_bank()
    for call in [bank.fetch_leaderboard, lambda: bank.fetch_statement(1, 1)]:
        with pytest.raises(zkpot.NotFinalError, match="round 1"):
            call()
    with pytest.raises(zkpot.WaitTimeoutError):
        bank.fetch_leaderboard(wait=True, timeout=0.1)


def test_no_benchmark_before_the_first_scheduled_holdout(benchmark, benchmark_rows, tmp_path):
    Benchmark.from_rows(benchmark_rows, schema_from=benchmark, holdout=True).save(tmp_path / "rows")
    options = "--directory", tmp_path / "devnet", "--validators", 1, "--banks", 1
    with run_process("devnet", *options, "--holdout", f"3={tmp_path / 'rows'}") as process:
        process.stdout.readline()
        bank = Bank(tmp_path / "devnet/bank-0/bank.toml")
        with pytest.raises(zkpot.NoBenchmarkError, match="round 1"):
            bank.fetch_benchmark(1)
        with pytest.raises(zkpot.NoBenchmarkError, match="no change of the feature schema"):
            bank.fetch_next_schema_benchmark()


def test_outcome_is_unknown_until_paused_validators_resume(benchmark, tmp_path):
    with run_devnet(tmp_path, benchmark, LONG_ROUND_SECONDS) as devnet:
        config, submission = devnet.allocate_config(), tmp_path / "submission"
        create_model(benchmark).save(tmp_path / "model")
        run_command(
            "prove", "--config", config, "--model", tmp_path / "model", "--output", submission
        )
        bank = Bank(config, retry_seconds=0)
        # This opens the connections, into which the next submission is then written.
        bank.submit(create_model(benchmark, seed=2))
        for process_id in devnet.process_ids:
            os.kill(process_id, signal.SIGSTOP)
        # This call has disclosed no vote, so it knows that nothing can be recorded.
        with pytest.raises(zkpot.RefusedError, match="no_quorum"):
            bank.resend(submission)
        # Nobody knows how far a killed process came.
        with run_process("submit", "--config", config, "--submission", submission) as process:
            while not any(config.parent.rglob("*.unanswered")):
                assert process.poll() is None
                time.sleep(0.01)
            process.kill()
        with pytest.raises(zkpot.OutcomeUnknownError) as caught:
            bank.resend(submission)
        for process_id in devnet.process_ids:
            os.kill(process_id, signal.SIGCONT)
        assert bank.resend(caught.value.submission_file).round == caught.value.round
    with pytest.raises(zkpot.UnavailableError):
        bank.fetch_leaderboard()


def test_receipt_with_a_changed_signature_is_invalid(devnet, benchmark, tmp_path):
    bank = devnet.open_bank()
    content = bytearray(bank.submit(create_model(benchmark)).path.read_bytes()[:-32])
    content[-10] ^= 1
    (tmp_path / "receipt").write_bytes(content + hashlib.sha256(content).digest())
    with pytest.raises(zkpot.VerificationError, match="invalid"):
        bank.explain_receipt(tmp_path / "receipt")


def test_promise_is_broken_if_all_validators_lose_the_submission(benchmark, tmp_path):
    with run_devnet(tmp_path / "first", benchmark, 3) as devnet:
        config = devnet.allocate_config()
    shutil.copytree(tmp_path / "first", tmp_path / "backup")
    with run_devnet(tmp_path / "first", benchmark, 3):
        receipt = Bank(config).submit(create_model(benchmark))
    for validator_config in tmp_path.glob("backup/devnet/validator-*/validator.toml"):
        run_command("validator", "confirm", "--config", validator_config, "--last-round", 0)
    with (
        run_devnet(tmp_path / "backup", benchmark, 3) as devnet,
        pytest.raises(zkpot.BrokenPromiseError, match="broke its promise"),
    ):
        devnet.open_bank().explain_receipt(receipt, wait=True, timeout=60)
