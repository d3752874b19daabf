"""The GIL, signals, memory limits and forks, with a proof that takes seconds."""

import multiprocessing
import os
import resource
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import COMMAND, LONG_ROUND_SECONDS, generate_rows, run_devnet, split_labels
from sklearn.neural_network import MLPClassifier
from zkpot import Benchmark, Model, WaitTimeoutError

# Prints when the proof starts. After an interruption, it waits until no thread uses the processor.
SUBMIT_PROGRAM = """
import logging, sys, time, zkpot
logging.basicConfig(level=logging.INFO, stream=sys.stdout)
try:
    zkpot.Bank(sys.argv[1]).submit(zkpot.Model.load(sys.argv[2]))
except KeyboardInterrupt:
    print("interrupted", flush=True)
    previous = -1
    while time.process_time() - previous > 0.01:
        previous = time.process_time()
        time.sleep(0.3)
print(time.process_time())
"""


@pytest.fixture(scope="module")
def large_round(tmp_path_factory):
    directory = tmp_path_factory.mktemp("large")
    benchmark = Benchmark.from_rows(generate_rows(100_000, seed=0), "fraud")
    network = MLPClassifier([64, 32], tol=1e9, learning_rate_init=0.01, random_state=0)
    network.fit(*split_labels(generate_rows(1000, seed=1)))
    Model.from_estimator(network, benchmark).save(directory / "model.zkm")
    with run_devnet(directory, benchmark, LONG_ROUND_SECONDS) as devnet:
        yield devnet, directory / "model.zkm"


def start_submission(config, model_path, **options):
    arguments = [sys.executable, "-c", SUBMIT_PROGRAM, config, model_path]
    environment = os.environ | {"RAYON_NUM_THREADS": "2"}
    return subprocess.Popen(
        arguments, stdout=subprocess.PIPE, text=True, env=environment, **options
    )


def test_ctrl_c_stops_the_proof_and_a_second_run_succeeds(large_round):
    devnet, model_path = large_round
    config = devnet.allocate_config()
    with start_submission(config, model_path) as process:
        assert "Proving" in process.stdout.readline()
        process.send_signal(signal.SIGINT)
        assert process.stdout.readline() == "interrupted\n"
        interrupted_cpu_seconds = float(process.stdout.read())
    assert not list(config.parent.glob("state/submissions/*/*"))

    with start_submission(config, model_path) as process:
        complete_cpu_seconds = float(process.stdout.readlines()[-1])
    assert len(list(config.parent.glob("state/submissions/*/*.receipt"))) == 1
    assert interrupted_cpu_seconds < complete_cpu_seconds / 2


def test_proof_error_if_the_proof_exceeds_the_memory_limit(large_round):
    def limit_memory():
        resource.setrlimit(resource.RLIMIT_AS, (1 << 30, 1 << 30))

    devnet, model_path = large_round
    options = {"preexec_fn": limit_memory, "stderr": subprocess.STDOUT}
    with start_submission(devnet.allocate_config(), model_path, **options) as process:
        assert "zkpot.errors.ProofError: a proof of this model" in process.stdout.read()


def test_other_threads_run_during_a_call(devnet):
    bank = devnet.open_bank()
    with ThreadPoolExecutor() as executor:
        call = executor.submit(bank.fetch_leaderboard, wait=True, timeout=1)
        iteration_count = 0
        while not call.done():
            time.sleep(0.001)
            iteration_count += 1
    assert isinstance(call.exception(), WaitTimeoutError)
    # If the GIL were released only to check for signals, the loop would run 20 times.
    assert iteration_count > 100


def test_forked_child_gets_an_error_instead_of_a_deadlock(benchmark):
    with (
        multiprocessing.get_context("fork").Pool(1) as pool,
        pytest.raises(RuntimeError, match="spawn"),
    ):
        pool.apply_async(Benchmark.load, ["benchmark.zkb"]).get(timeout=30)


def test_forked_child_exits_although_its_parent_has_a_token_key(devnet, tmp_path):
    module = "/usr/lib/softhsm/libsofthsm2.so"
    (tmp_path / "tokens").mkdir()
    (tmp_path / "softhsm.conf").write_text("directories.tokendir = tokens")
    uri = f"pkcs11:token=zkpot;object=bank?module-path={module}&pin-value=123456"
    genesis = devnet.directory / "genesis.zkc"
    (tmp_path / "bank.toml").write_text(f'genesis = "{genesis}"\nkey = "{uri}"')
    program = """
import os, signal, sys, zkpot
bank = zkpot.Bank("bank.toml")
if os.fork() == 0:
    signal.alarm(60)
    sys.exit(0)
sys.exit(os.waitstatus_to_exitcode(os.wait()[1]))
"""
    login = f"--module {module} --token-label zkpot --login --pin 123456"
    environment = os.environ | {"SOFTHSM2_CONF": "softhsm.conf"}
    for command in [
        "softhsm2-util --init-token --free --label zkpot --pin 123456 --so-pin 654321",
        f"pkcs11-tool {login} --keypairgen --key-type EC:edwards25519 --label bank --id 01",
    ]:
        subprocess.run(command.split(), cwd=tmp_path, env=environment, check=True)
    subprocess.run([sys.executable, "-c", program], cwd=tmp_path, env=environment, check=True)


def test_command_has_the_exit_statuses_of_the_executable(devnet):
    for arguments, expected in [(["--version"], 0), (["key", "show", "absent"], 1), (["key"], 2)]:
        for program in [COMMAND], [sys.executable, "-m", "zkpot"]:
            assert subprocess.call([*program, *arguments]) == expected
    arguments = [COMMAND, "ledger", "show", "--config", devnet.allocate_config(), "--wait"]
    with subprocess.Popen(arguments, stderr=subprocess.PIPE, text=True) as process:
        assert "Waiting" in process.stderr.readline()
        process.send_signal(signal.SIGINT)
        assert process.wait(timeout=10) == -signal.SIGINT
