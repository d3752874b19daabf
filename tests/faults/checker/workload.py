"""Uneven traffic of agents, commands, direct senders and readers, under faults and changes."""

import asyncio
import copy
import dataclasses
import errno
import json
import os
import random
import re
import shutil
import signal
import sys
import time
import traceback
from contextlib import suppress
from pathlib import Path

from batches import BatchAttempt
from cluster import HttpClient, sleep_until, write_rows
from direct import Attempt
from formats import compute_fault_limit, compute_id, hash_value, read_file
from member_edits import replace_keys, send_competing_changes, send_forged_edit
from membership import hash_configuration

METRICS = [
    '"accuracy"', '"balanced_accuracy"', '"f1"', '"mcc"',
    "{ cost = { false_alarm_price = 5, miss_price = 17 } }",
    "{ recall_at_fpr = { max_false_positives_per_million = 100000 } }",
]  # fmt: skip
FAULT_KINDS = [
    "kill",
    "kill",
    "terminate",
    "pause",
    "pause",
    "wipe",
    "rollback",
    "partition",
    "cut_inbound",
    "cut_outbound",
    "isolate",
    "partial_cut",
    "small_skew",
    "large_skew",
    "suspend",
    "slow_disk",
    "hung_disk",
    "failed_sync",
    "damage",
]
OUTAGE_KINDS = "kill terminate pause partition cut_inbound cut_outbound suspend hung_disk failed_sync"
OUTAGE_KINDS = OUTAGE_KINDS.split()
DIRECT_KINDS = [
    "plain",
    "plain",
    "straddle",
    "straddle",
    "crash",
    "withhold",
    "partial",
    "over_limit",
    "late",
    "subset",
    "subset",
    "invalid",
    "invalid",
    "notice",
    "notice",
    "slow_notice",
]
BATCH_KINDS = ["plain", "plain", "plain", "headers_first", "straddle", "straddle", "partial", "withhold", "late"]
BATCH_KINDS += ["invalid_pieces", "invalid_pieces", "inconsistent_pieces"]
RELAY_KINDS = ["unrepaired", "unrepaired", "unrepaired", "relayed", "invalid_pieces", "inconsistent_pieces"]
FORGERY_KINDS = ["copied", "replayed", "inflated", "corrupt", "chain", "benchmark", "stranger", "signature"]


class Workload:
    def __init__(self, cluster, options):
        self.cluster, self.options, self.random = cluster, options, random.Random(options.seed)
        self.last_round = max(4, options.seconds // options.round_seconds)
        self.member_random, self.transitions = random.Random(f"members {options.seed}"), []
        self.key_random, self.relay_random = (random.Random(f"{name} {options.seed}") for name in ("keys", "relays"))
        self.has_version_4 = not options.old_binary
        self.has_holdouts = options.seed % 2 == 1
        self.tasks, self.daemons, self.errors = set(), set(), []
        self.transactions, self.recorded_paths, self.unknown_files = [], set(), []
        self.retired_keys, self.registered_models, self.next_jump_time = [], {}, 0

    def start_task(self, coroutine, is_daemon=False):
        async def run_task():
            try:
                await coroutine
            except Exception:
                self.errors.append(traceback.format_exc())

        tasks, task = self.daemons if is_daemon else self.tasks, asyncio.create_task(run_task())
        tasks.add(task)
        task.add_done_callback(tasks.discard)

    def draw_send_time(self, round_number):
        spans = [(-self.cluster.round_seconds, 0), (-2.5, -0.5), (-0.5, 0.05), (0, 2.5)]
        span = self.random.choices(spans, [3, 4, 2, 1])[0]
        return self.cluster.get_deadline(round_number) + self.random.uniform(*span)

    async def create_validator(self, name):
        settings = f"log_retention_seconds = {self.random.choice([0, 0, 20])}\n"
        settings += 'retention = "full"\n' if self.random.random() < 0.1 else ""
        settings += 'api_access = "public"\n' if self.options.public else ""
        if self.options.vary_parameters:
            choose = self.random.choice
            settings += f"""scrub_interval_seconds = {choose([1, 5, 86400])}
[parameters]
max_replay_round_count = 2
verdict_timeout = "{choose([0, 1, 10, 500])}ms"
heartbeat_interval = "{choose([100, 250, 400])}ms"
retry_interval = "{choose([20, 200, 500])}ms"
"""
        return await self.cluster.create_validator(name, settings)

    async def create_consortium(self):
        cluster, options = self.cluster, self.options
        if options.latency_ms:
            await cluster.start_latency_proxy(options.latency_ms)
        rows = cluster.create_path("csv")
        write_rows(rows, 300, 0)
        await cluster.require_command(f"benchmark create {rows} --label-column label --output {cluster.benchmark}")
        for index in range(options.validators):
            await self.create_validator(f"validator-{index}")
        names = [f"agent-{index}" for index in range(options.agents)]
        names += [f"command-{index}" for index in range(6)] + [f"direct-{i}" for i in range(3)]
        self.banks = [await cluster.create_bank(name, self.random) for name in names]
        await self.create_further_banks()
        self.auditor = await cluster.create_member("auditor")
        self.flooder = await cluster.create_member("flooder")
        self.curator = await cluster.create_member("curator")
        self.registrar = await cluster.create_member("registrar")
        self.stranger_key = await cluster.create_key()

        def format_members(members, get_suffix=lambda _: ""):
            items = (f'{{ name = "{m.name}", public_key = "{m.key.public_key}"{get_suffix(m)} }}' for m in members)
            return "[" + ", ".join(items) + "]\n"

        def draw_bank_fields(bank):
            group = self.member_random.choice(["", ', group = "first"', ', group = "second"'])
            delegate = f"validator-{self.random.randrange(options.validators)}"
            recovery_key = f', recovery_key = "{bank.recovery_key.public_key}"' if bank.recovery_key else ""
            return f', delegate = "{delegate}"' + f', registrar = "registrar"{group}{recovery_key}' * self.has_version_4

        settings = f"banks = {format_members(self.banks, draw_bank_fields)}"
        settings += f"auditors = {format_members([self.auditor, self.flooder])}"
        settings += f"registrars = {format_members([self.registrar])}" * self.has_version_4
        settings += f"curators = {format_members([self.curator])}" if self.has_holdouts else ""
        self.period = self.random.choice([1, 2, 3])
        settings += f"period_round_count = {self.period}\nreward_rule = {self.draw_reward_rule()}"
        founder = dataclasses.replace(self.auditor, binary=options.old_binary)
        await cluster.create_genesis(settings, 3 + options.validators // 3, founder)
        if options.public:
            cluster.record_event("public_access")
        if options.packet_loss:
            rule = f"add rule ip faults drop_input numgen random mod 1000 lt {options.packet_loss} drop"
            await (await asyncio.create_subprocess_exec("nft", rule)).wait()
        for index, validator in enumerate(cluster.validators[1 : 1 + options.faulty_peers]):
            validator.proxy_address, validator.is_faulty = f"127.0.0.{10 + index}", True
            cluster.record_event(
                "fault", fault="byzantine", validators=[validator.key.public_key], start=0, offset=0, time=2e9
            )  # fmt: skip
            self.start_task(self.restart_faulty_peer(validator), True)
        if options.faulty_peers:
            cluster.write_routes()
            arguments = Path(__file__).with_name("faulty_peer.py"), cluster.directory / "routes.json", options.seed
            cluster.processes.add(await asyncio.create_subprocess_exec(sys.executable, *map(str, arguments)))
        for validator in cluster.validators:
            validator.binary = options.old_binary if self.random.random() < 0.7 else None
            await self.launch_validator(validator)

    async def create_further_banks(self):
        """Creates the banks of a processor's agent, those that relay, and those that replace their keys."""
        cluster, options = self.cluster, self.options
        self.processor = await cluster.create_member("processor")
        (self.processor.directory / "client.toml").write_text('genesis = "../genesis.zkc"\nproxy = ""\n')
        (self.processor.directory / "banks").mkdir()
        if options.processor_mbit_s:
            cluster.limit_uplink(self.processor, options.processor_mbit_s)
        for role, count in ("hosted", options.hosted_banks), ("relay", options.relaying_banks), ("recovery", 2):
            for index in range(count):
                bank = await cluster.create_bank(f"{role}-{index}", self.key_random)
                self.banks.append(bank)
                if role != "relay" and index < 2 and self.has_version_4:
                    bank.recovery_key = await cluster.create_key()
                if role == "hosted":
                    (bank.directory / "bank.key").symlink_to("member.key")
                    (self.processor.directory / "banks" / bank.name).symlink_to(bank.directory)
                    self.processor.hosted_banks.append(bank)

    async def restart_faulty_peer(self, validator):
        """Makes it send the requests of a recovery, which faulty_peer.py then mutates."""
        while self.cluster.get_open_round() < self.last_round - 4:
            await asyncio.sleep(self.random.uniform(10, 25))
            await self.cluster.stop_process(validator)
            if self.random.random() < 0.5:
                await asyncio.to_thread(shutil.rmtree, validator.directory / "data", True)
            await self.cluster.start_validator(validator)

    async def launch_validator(self, validator):
        validator.base_offset_seconds = self.random.uniform(-1, 1) * self.options.clock_error
        validator.set_clock_offset(0)
        await self.cluster.start_validator(validator)
        self.start_task(self.poll_validator(validator), True)
        self.start_task(self.sample_reads(validator), True)

    def draw_reward_rule(self):
        weights = self.random.choice(["", ", rank_weights = [7, 7, 3, 2, 1]", ", rank_weights = [1]"])
        limit = self.member_random.choice(["", ", max_group_positions = 1", ", max_group_positions = 2"])
        pool = self.random.choice([1_000_000, 997, 2**62 + 1])
        metric = self.random.choice(METRICS if self.has_version_4 else METRICS[:5])
        return f"{{ metric = {metric}, reward_pool = {pool}{weights}{limit * self.has_version_4} }}"

    async def poll_validator(self, validator):
        cluster = self.cluster
        client = HttpClient(cluster, validator, self.auditor.key)
        while not validator.is_retired:
            await asyncio.sleep(0.02 * max(10, self.options.validators))
            gateway = await client.read_route("/v1/gateway", None, 2)
            if gateway and (latest := await client.read_route("/v1/records/latest/header", "FinalHeader", 2)):
                newest = cluster.configurations[-1]
                if gateway["newest_configuration_hash"] != hash_configuration(newest):
                    route = f"/v1/configurations?after_round={newest['activation_round']}"
                    for item in await client.read_route(route, "[Transition]") or []:
                        if item["configuration"] not in cluster.configurations:
                            cluster.configurations.append(item["configuration"])
                            self.transitions.append(item)
                cluster.final_round = max(cluster.final_round, latest["header"]["round"])

    async def sample_reads(self, validator):
        client, draw = HttpClient(self.cluster, validator, self.auditor.key), self.random
        while not validator.is_retired:
            await asyncio.sleep(draw.uniform(0, 0.08 * self.options.validators))
            last = self.cluster.final_round + 1
            number = draw.choice([last, max(1, last - 1), draw.randint(1, last), draw.randint(1, last)])
            prefix, bank_id = f"/v1/records/{number}", draw.randrange(len(self.banks))
            record = await client.read_route(prefix, "FinalRecord")
            ids = [compute_id(entry["header"]) for entry in record["entries"]] if record else []
            entry = f"{prefix}/entries/{draw.choice([*ids[:2], *ids[-1:], draw.randbytes(32).hex()])}"
            route, layout = draw.choice([
                (f"{prefix}/transactions", "[Transaction]"),
                (entry, "InclusionProof"),
                (f"{entry}/adjacent", "AdjacentEntries"),
                (f"/v1/records?first_round={number}&limit=4", "[FinalHeader]"),
                (f"/v1/banks/{bank_id}/results?first_round={number}&limit=4", "[BankResult]"),
                ("/v1/balances", "Balances"),
                (f"/v1/states/{max(1, number // self.period) * self.period}", "State"),
                (f"/v1/rounds/{last + draw.randrange(2)}/registrations/{bank_id}", "b32?"),
                (f"/v1/configurations?after_round={number - 1}", "[Transition]"),
                (f"/v1/changes?after_round={number - 1}", "[ChangeProof]"),
            ])  # fmt: skip
            await client.read_route(route, layout)
            if draw.random() < 0.1:
                key = draw.choice([self.stranger_key, *self.retired_keys])
                other = HttpClient(self.cluster, validator, key)
                await other.read_route(*draw.choice([(route, layout), (prefix, "FinalRecord")]))
                other.close_connection()

    def record_transaction(self, transaction, forgery=None):
        self.cluster.record_event(
            "transaction", id=compute_id(transaction["header"]), header=transaction["header"],
            forgery=forgery,
        )  # fmt: skip

    def record_state_directories(self):
        members = [
            *self.banks,
            self.curator,
            self.registrar,
            self.auditor,
            *(v.operator for v in self.cluster.validators),
        ]
        for member in members:
            patterns = "state/*/*/[0-9a-f]*", "state/banks/*/*/*/[0-9a-f]*"
            paths = {path.resolve() for pattern in patterns for path in member.directory.glob(pattern)}
            for path in paths - self.recorded_paths:
                self.recorded_paths.add(path)
                with suppress(FileNotFoundError):
                    if path.suffix == ".transaction":
                        self.record_transaction(read_file("Transaction", path))
                    elif path.suffix == ".receipt":
                        receipt = read_file("Receipt", path)
                        self.cluster.record_event("receipt", id=path.stem, member=member.name, receipt=receipt)

    async def prove_model(self, bank, round_number):
        path, model = self.cluster.create_path("submission"), self.draw_model(bank)
        arguments = f"prove {bank.config} --model {model} --round {round_number} --output {path}"
        if (await self.cluster.run_command(bank, arguments))[0]:
            return None, None
        transaction = read_file("Transaction", path)
        self.record_transaction(transaction)
        self.cluster.record_event("proof", model=str(model), body=transaction["header"]["body"][1])
        self.transactions.append(transaction)
        return path, transaction

    def draw_model(self, bank):
        if self.has_holdouts and self.random.random() < 0.85:
            return self.registered_models.get(bank, bank.models[0])
        return self.random.choice(bank.models)

    async def register_model(self, bank, send_time):
        await sleep_until(send_time)
        model = self.registered_models[bank] = self.random.choice(bank.models)
        await self.cluster.run_command(bank, f"model register {model} {bank.config}")

    async def submit_by_command(self, bank, round_number):
        cluster, draw, fields = self.cluster, self.random, {}
        if draw.random() < 0.3:
            arguments = f"submit {bank.config} --model {self.draw_model(bank)}"
        else:
            path, transaction = await self.prove_model(bank, round_number)
            if not path:
                return
            arguments = f"submit {bank.config} --submission {path}"
            fields = {"id": compute_id(transaction["header"])}
        await sleep_until(self.draw_send_time(round_number))
        if draw.random() < self.options.bank_fault_rate:
            await cluster.run_command(bank, arguments, draw.uniform(0.005, 0.06), **fields)
            await asyncio.sleep(draw.choice([0, 1, cluster.round_seconds]))
        elif draw.random() < 0.1:
            self.start_task(cluster.run_command(bank, arguments, **fields))
        _, report = await cluster.run_command(bank, arguments, key=bank.key.public_key, **fields)
        if report.get("outcome") == "unknown":
            self.unknown_files.append((bank, report["submission_file"]))
        if "submission_file" in report and draw.random() < 0.4:
            await asyncio.sleep(draw.uniform(0, 2 * cluster.round_seconds))
            arguments = f"submit {bank.config} --submission {report['submission_file']}"
            await cluster.run_command(bank, arguments, key=bank.key.public_key)
        if "receipt_file" in report and draw.random() < 0.3:
            await cluster.run_command(bank, f"receipt explain {report['receipt_file']} {bank.config}")

    def forge_transaction(self, bank, transaction):
        kind, key, forged = self.random.choice(FORGERY_KINDS), bank.key, copy.deepcopy(transaction)
        header = forged["header"]
        if kind in ("copied", "replayed"):
            pattern = (kind == "copied", kind == "replayed")
            sources = [
                other for other in self.transactions
                if tuple(other["header"][n] == header[n] for n in ("round", "sender")) == pattern
            ]  # fmt: skip
            if not sources:
                return None
            body = copy.deepcopy(sources[-1]["header"]["body"])
            for name in ("benchmark_digest", "cutoff_record_hash"):
                body[1][name] = header["body"][1][name]
            header["body"], forged["proof"] = body, sources[-1]["proof"]
        body = header["body"][1]
        if kind == "inflated":
            step = 1 if body["score"]["false_negatives"] else -1
            body["score"]["true_positives"] += step
            body["score"]["false_negatives"] -= step
        elif kind in ("corrupt", "signature"):
            proof = bytearray.fromhex(forged["proof"])
            proof[self.random.randrange(len(proof))] ^= 1
            forged["proof"], body["proof_hash"] = proof.hex(), hash_value(3, "bytes", proof.hex())
        elif kind == "chain":
            header["chain_id"] = "11" * 32
        elif kind == "benchmark":
            body["benchmark_digest"] = "11" * 32
        elif kind == "stranger":
            key = self.stranger_key
            header["sender"] = key.public_key
        if kind != "signature":
            forged["signature"] = key.sign_digest(compute_id(header))
        self.record_transaction(forged, kind)
        return key, forged

    async def submit_directly(self, bank, round_number):
        cluster, draw, key = self.cluster, self.random, bank.key
        kind, deadline = draw.choice(DIRECT_KINDS), cluster.get_deadline(round_number)
        if not self.options.bank_fault_rate:
            kind = draw.choice(["plain", "late", "invalid"])
        _, transaction = await self.prove_model(bank, round_number)
        if not transaction:
            return
        if kind == "invalid":
            key, transaction = self.forge_transaction(bank, transaction) or (key, transaction)
        send_times = {"straddle": deadline - 0.5, "late": deadline + draw.uniform(0.01, 4)}
        send_times |= {"notice": deadline - 0.8, "slow_notice": deadline - 2.5}
        await sleep_until(send_times.get(kind) or self.draw_send_time(round_number))

        def create_attempt(transaction=transaction, label=kind):
            return Attempt(cluster, key, transaction, draw.random() < 0.5, label)

        attempt = create_attempt()
        subset = draw.sample(attempt.committee, draw.randrange(1, len(attempt.committee)))
        if kind == "straddle":
            await attempt.submit_transaction(None, lambda: deadline + draw.uniform(-0.3, 0.25))
        elif kind in ("notice", "slow_notice"):
            attempt.is_stream, attempt.notice_delay = True, 1.2 if kind == "notice" else 2.8
            await attempt.submit_transaction()
        elif kind == "withhold":
            middle = deadline + draw.choice([0, 0.2, cluster.round_seconds / 2])
            await attempt.submit_transaction(None, int, lambda: middle + draw.uniform(-0.1, 0.05))
        elif kind in ("crash", "partial"):
            await attempt.submit_transaction(subset[: 2 if kind == "partial" else 0])
        elif kind == "subset":
            minority = [validator for validator in attempt.committee if validator.is_faulty]
            await asyncio.gather(*map(attempt.request_vote, minority or subset))
            first, second = draw.sample(attempt.committee, 2)
            await create_attempt(label="misaddressed").request_vote(first, named_validator=second)
        elif kind == "over_limit":
            commitment = transaction["header"]["body"][1]["commitment"]
            for _ in range(11):
                body = {"sequence_number": draw.randrange(1 << 40), "commitment": commitment}
                header = {**transaction["header"], "body": ["registration", body]}
                signature = key.sign_digest(compute_id(header))
                registration = {"header": header, "signature": signature, "proof": ""}
                self.record_transaction(registration)
                self.start_task(create_attempt(registration).submit_transaction())
                await asyncio.sleep(draw.uniform(0, 0.02 * len(attempt.committee)))
        else:
            await attempt.submit_transaction()
        if kind != "over_limit" and draw.random() < 0.5:
            await sleep_until(deadline + draw.uniform(-1, 1.5 * cluster.round_seconds))
            await create_attempt(label="repeat").submit_transaction()

    async def submit_batch(self, banks, round_number, kinds):
        """Sends a proof of each of `banks` as a processor does, some of them forged or unauthorized."""
        cluster, draw, members = self.cluster, self.random, []
        kind, deadline = draw.choice(kinds), cluster.get_deadline(round_number)
        for bank in banks:
            if transaction := (await self.prove_model(bank, round_number))[1]:
                forged = draw.random() < 0.3 and self.forge_transaction(bank, transaction)
                members.append(forged or (self.stranger_key if draw.random() < 0.1 else bank.key, transaction))
        if not members:
            return
        send_times = {"straddle": deadline - 0.5, "late": deadline + draw.uniform(0.01, 4)}
        await sleep_until(send_times.get(kind) or deadline - draw.uniform(1, cluster.round_seconds / 2))

        async def send_members(members, label):
            batch, start = BatchAttempt(cluster, banks[0].key, members, draw.random() < 0.7, label), time.time()
            if label == "straddle":
                await batch.submit_transaction(None, lambda: deadline + draw.uniform(-0.3, 0.25))
            elif label == "withhold":
                await batch.submit_transaction(None, int, lambda: deadline + draw.uniform(-0.1, 0.3))
            else:
                await batch.submit_transaction(draw.sample(batch.committee, 1) if label == "partial" else None)
            batch.record_receipts(start)

        await send_members(members, kind)
        await sleep_until(deadline + draw.uniform(-1, 1.5 * cluster.round_seconds))
        # A second processor, or one member's own bank, sends again.
        key, transaction = members[-1]
        if draw.random() < 0.5:
            await send_members(members[:0:-1] or members, "repeat")
        elif key is banks[-1].key:
            await Attempt(cluster, key, transaction, draw.random() < 0.5, "repeat").submit_transaction()

    async def start_daemon(self, member):
        if member is self.curator:
            arguments = f"curator {member.config} --directory {member.directory}/incoming"
            arguments += f" --schema-from {self.cluster.benchmark}"
        elif member is self.processor:
            arguments = f"agent {member.config} --bank-directory {member.directory}/banks"
        else:
            arguments = f"agent {member.config} --model {member.directory}/model.zkm"
        process = member.process = await self.cluster.start_process(member, arguments)

        async def record_lines():
            async for line in process.stdout:
                with suppress(ValueError):
                    report = json.loads(line)
                    name = report.get("bank", member.name) if member.hosted_banks else member.name
                    self.cluster.record_event("line", member=name, report=report)

        self.start_task(record_lines(), True)

    def deploy_model(self, bank):
        shutil.copy(self.random.choice(bank.models), bank.directory / "new.zkm")
        os.rename(bank.directory / "new.zkm", bank.directory / "model.zkm")
        self.cluster.record_event("deployment", member=bank.name)

    async def disturb_daemon(self, member, round_number):
        cluster, draw = self.cluster, self.random
        kind = draw.choice(["kill", "kill", "kill", "pause", "deploy", "deploy", "cut", "skew"])
        offset = draw.choice([draw.uniform(0, 0.4), draw.uniform(0, cluster.round_seconds)])
        await sleep_until(cluster.get_deadline(round_number - 1) + offset)
        if kind == "deploy":
            for bank in member.hosted_banks[::3] or [member] * bool(member.models):
                self.deploy_model(bank)
            return
        if member.is_faulty:
            return
        member.is_faulty, start_time = True, time.time()
        duration = draw.choice([0, 1, draw.uniform(0, 2.5 * cluster.round_seconds)])
        committee = cluster.get_committee(round_number)
        links = [(member, v.port) for v in draw.sample(committee, draw.randint(1, len(committee)))]
        if kind == "kill":
            await cluster.stop_process(member)
        elif kind == "pause":
            member.send_signal(signal.SIGSTOP)
        elif kind == "cut":
            cluster.update_cuts(links, 1)
        else:
            member.set_clock_offset(draw.uniform(-3, 3))
        await asyncio.sleep(duration)
        member.set_clock_offset(0)
        member.send_signal(signal.SIGCONT)
        if kind == "kill":
            await self.start_daemon(member)
        elif kind == "cut":
            cluster.update_cuts(links, -1)
        member.is_faulty = False
        for bank in member.hosted_banks or [member]:
            cluster.record_event("bank_fault", member=bank.name, fault=kind, start=start_time)

    def damage_files(self, validator):
        """Flips a bit in, truncates or deletes up to three files of a stopped validator."""
        data, draw = validator.directory / "data", self.random
        paths = sorted(p for p in data.rglob("*") if p.is_file() and p.name != "identity")
        logs = [path for path in paths if path.parent.name == "log"]
        for path in {draw.choice(draw.choice([paths, logs or paths])) for _ in range(3)}:
            kind = draw.choice(["flip", "flip", "flip", "truncate", "delete"])
            with path.open("r+b") as file:
                offset = draw.randrange(max(1, len(file.read(1 << 24).rstrip(b"\0"))))
                if kind == "truncate":
                    file.truncate(offset)
                elif kind == "flip" and (byte := os.pread(file.fileno(), 1, offset)):
                    os.pwrite(file.fileno(), bytes([byte[0] ^ 1 << draw.randrange(8)]), offset)
            if kind == "delete":
                path.unlink()
            self.cluster.record_event("damage", path=str(path), action=kind, offset=offset)

    async def inject_fault(self, kind, targets, duration):
        cluster, draw, start_time = self.cluster, self.random, time.time()
        others = [validator for validator in cluster.validators if validator not in targets]
        outbound = [(source, other.port + 1) for source in targets for other in others]
        inbound = [(other, target.port + 1) for target in targets for other in others]
        links = {
            "partition": inbound + outbound,
            "cut_inbound": inbound,
            "cut_outbound": outbound,
            "partial_cut": [link for link in inbound + outbound if draw.random() < 0.4],
            "isolate": inbound + outbound + [(b, t.port) for b in [*self.banks, self.processor] for t in targets],
        }.get(kind)
        limit = {"small_skew": 1.9, "large_skew": 30}.get(kind, 0)
        offset = draw.uniform(-limit, limit)
        if links:
            cluster.update_cuts(links, 1)
        for target in targets:
            target.set_clock_offset(offset)
            if kind in ("pause", "suspend"):
                target.send_signal(signal.SIGSTOP)
            elif kind in ("slow_disk", "hung_disk"):
                target.set_sync_fault(draw.choice([50, 400, 1500]) if kind == "slow_disk" else -1)
            elif kind == "failed_sync":
                target.set_sync_fault(0, draw.choice([errno.EIO, errno.ENOSPC]))
        if kind in ("kill", "terminate", "wipe", "rollback", "damage"):
            number = signal.SIGTERM if kind == "terminate" else signal.SIGKILL
            await asyncio.gather(*(cluster.stop_process(target, number) for target in targets))
            for target in targets:
                data, backup = target.directory / "data", target.directory / "backup"
                if kind in ("wipe", "rollback"):
                    await asyncio.to_thread(shutil.rmtree, data, True)
                if kind == "damage":
                    self.damage_files(target)
                elif kind == "rollback" and backup.exists():
                    backup.rename(data)
                elif data.exists() and not backup.exists():
                    await (await asyncio.create_subprocess_exec("cp", "-a", data, backup)).wait()
        await asyncio.sleep(duration)
        if links:
            cluster.update_cuts(links, -1)
        for target in targets:
            if kind == "failed_sync":
                await cluster.stop_process(target, has_failed_sync=True)
            elif kind == "suspend":
                target.add_suspended_time(max(0, duration - 0.05))
            if not target.process and draw.random() < 0.5:
                target.binary = None
            target.set_sync_fault()
            target.set_clock_offset(0)
            target.send_signal(signal.SIGCONT)
            if not target.process and not target.is_retired:
                await cluster.start_validator(target)
        keys = [target.key.public_key for target in targets]
        cluster.record_event("fault", fault=kind, validators=keys, start=start_time, offset=offset)
        if kind in ("wipe", "rollback", "damage"):
            # A lost disk counts as a fault until the rounds that were open are final.
            await self.wait_for_round(cluster.get_open_round(), 120)
        await asyncio.sleep(6 if kind in ("large_skew", "suspend") else draw.uniform(0, 3))
        for target in targets:
            target.is_faulty = False

    async def start_fault(self, round_number):
        cluster, draw = self.cluster, self.random
        spans = [(-0.3, 0.1), (0, 0.05), (-3, 0), (-cluster.round_seconds, 0)]
        await sleep_until(cluster.get_deadline(round_number) + draw.uniform(*draw.choice(spans)))
        committees = [cluster.get_committee(round_number + offset) for offset in range(3)]
        limit = compute_fault_limit(min(self.options.validators, *map(len, committees)))
        limit -= sum(validator.is_faulty for validator in cluster.validators)
        healthy = [validator for validator in committees[0] if not validator.is_faulty]
        is_outage = draw.random() < self.options.outage_rate
        if limit > 0 or is_outage and healthy:
            count = draw.randint(1, len(healthy)) if is_outage else draw.choice([limit, draw.randint(1, limit)])
            targets = draw.sample(healthy, count)
            for target in targets:
                target.is_faulty = True
            duration = draw.choice(
                [
                    0.1,
                    draw.uniform(0, 3),
                    *[draw.uniform(3, self.options.max_fault_rounds * cluster.round_seconds)]
                    * (1 + 2 * self.options.vary_parameters),
                ]
            )
            kinds = OUTAGE_KINDS if is_outage else self.options.faults or FAULT_KINDS
            await self.inject_fault(draw.choice(kinds), targets, duration)

    async def jump_clocks(self, round_number):
        """Steps all healthy clocks for less than `clock_jump_delay`, which counts as no fault."""
        await sleep_until(self.cluster.get_deadline(round_number) - self.random.uniform(0, 4))
        start_time, offset = (
            time.time(),
            self.random.choice([-1, 1]) * self.random.choice([3, 30, 3000]),
        )
        if start_time < self.next_jump_time:
            return
        self.next_jump_time = start_time + 10
        targets = [validator for validator in self.cluster.validators if not validator.is_faulty]
        for target in targets:
            target.set_clock_offset(offset)
        await asyncio.sleep(self.random.uniform(0.1, 4))
        for target in targets:
            if not target.is_faulty:
                target.set_clock_offset(0)
        self.cluster.record_event("jump", start=start_time, offset=offset)

    async def wait_for_round(self, round_number, timeout_seconds):
        end_time = max(time.time(), self.cluster.get_deadline(round_number)) + timeout_seconds
        while self.cluster.final_round < round_number and time.time() < end_time:
            await asyncio.sleep(0.05)

    async def submit_change(self, edits):
        """Collects the approvals of `edits` in files."""
        cluster = self.cluster
        description, path = cluster.create_path("toml"), cluster.create_path("change")
        description.write_text("".join(f"[[edits]]\n{edit}\n" for edit in edits))
        committee = cluster.get_committee(cluster.get_open_round() + 2)
        operator, paths = committee[0].operator, []
        arguments = f"change propose {description} {operator.config} --output {path}"
        if (await cluster.run_command(operator, arguments))[0]:
            return
        for validator in committee[compute_fault_limit(len(committee)) :]:
            paths.append(str(cluster.create_path("change")))
            key_path = validator.operator.key.path
            await cluster.require_command(f"change sign {path} --key {key_path} --output {paths[-1]}")
        arguments = f"change submit {' '.join(paths)} {operator.config} --wait"
        await cluster.run_command(operator, arguments)

    async def approve_proposal(self, edit):
        """Collects the approvals of `edit` on the ledger."""
        cluster, description = self.cluster, self.cluster.create_path("toml")
        description.write_text(f"[[edits]]\n{edit}\n")
        proposer, *others = [validator.operator for validator in cluster.get_committee(cluster.get_open_round())]
        status, report = await cluster.run_command(proposer, f"change propose {description} {proposer.config} --wait")
        for operator in others if status == 0 else []:
            await cluster.run_command(operator, f"change approve {report['change_hash']} {operator.config}")

    def find_activation_round(self, public_key):
        """Returns the first round of the configuration whose change or proposal has set `public_key`."""
        for item in self.transitions:
            if public_key in str(item):
                return item["configuration"]["activation_round"]
        return None

    async def edit_members(self):
        """Lets the registrar add banks that never submit, and freeze and unfreeze others."""
        cluster, draw, config = self.cluster, self.member_random, self.registrar.config
        while cluster.get_open_round() < self.last_round - 3:
            await asyncio.sleep(draw.uniform(0, cluster.round_seconds))
            key = (await cluster.create_key()).public_key
            await cluster.run_command(self.registrar, f"member add {config} --name {key[:8]} --public-key {key}")
            name = draw.choice([bank.name for bank in self.banks if bank.name.startswith("command")])
            for command in ("freeze", "unfreeze"):
                await cluster.run_command(self.registrar, f"member {command} {config} --name {name} --wait")

    async def change_configuration(self, change_number):
        cluster, draw = self.cluster, self.random
        committee = cluster.get_committee(cluster.get_open_round())
        edits = [f"set_reward_rule = {self.draw_reward_rule()}"]
        kind = draw.choice(["replace", "replace", "resize", "move", "move", "none"])
        target, new_validator = draw.choice([v for v in committee[1:] if not v.proxy_address] or committee), None
        if kind == "move":
            moved = dataclasses.replace(target, port=cluster.allocate_port())
            edits.append(f"replace_validator = {cluster.format_validator(moved)}")
        elif kind == "resize" and len(committee) > self.options.validators:
            edits.append(f'remove_validator = {{ name = "{target.name}" }}')
        elif kind != "none":
            name = target.name if kind == "replace" else f"added-{change_number}"
            new_validator = await self.create_validator(name)
            await self.launch_validator(new_validator)
            edit = "replace_validator" if kind == "replace" else "add_validator"
            edits.append(f"{edit} = {cluster.format_validator(new_validator)}")
        members = [
            b for b in self.banks if not (b.is_retired or b.recovery_key or b.name.startswith(("direct", "relay")))
        ]
        (rotated, removed), key = draw.sample(members, 2), await cluster.create_key()
        edits.append(f'rotate_bank_key = {{ name = "{rotated.name}", public_key = "{key.public_key}" }}')
        added = await cluster.create_bank(f"command-new-{change_number}", draw)
        edits.append(f'add_bank = {{ name = "{added.name}", public_key = "{added.key.public_key}" }}')
        if is_removal := removed.name.startswith("command"):
            edits.append(f'remove_bank = {{ name = "{removed.name}" }}')
        if draw.random() < 0.3:
            edit = f"set_reward_rule = {self.draw_reward_rule()}"
            self.start_task(self.approve_proposal(edit) if self.has_version_4 else self.submit_change([edit]))
        await self.submit_change(edits)
        await asyncio.sleep(1)
        if not self.find_activation_round(key.public_key):
            # After an unknown outcome, it can also wait for the other proposal.
            await self.wait_for_round(cluster.get_open_round() + 2, 60)
        activation_round = self.find_activation_round(key.public_key)
        first_round = activation_round or cluster.configurations[-1]["activation_round"]
        await sleep_until(cluster.get_deadline(first_round - 1))
        if activation_round:
            self.retired_keys += [rotated.key] + [removed.key] * is_removal
            cluster.install_key(rotated, key)
            cluster.record_event(
                "bank_fault", member=rotated.name, fault="rotation",
                start=cluster.get_deadline(first_round - 1),
            )  # fmt: skip
            removed.is_retired = is_removal
            self.banks.append(added)
            if kind == "move":
                await self.move_validator(target, moved.port, first_round)
        leaving = {*committee, new_validator} - {*cluster.get_committee(first_round), None}
        self.start_task(self.retire_validators(leaving, first_round))

    async def move_validator(self, validator, port, first_round):
        """Restarts `validator` on `port`. It counts as faulty from `first_round` until then."""
        cluster = self.cluster
        while validator.is_faulty:
            await asyncio.sleep(0.05)
        validator.is_faulty = True
        validator.set_clock_offset(0)
        await cluster.stop_process(validator, signal.SIGTERM)
        cluster.write_validator_config(validator, port)
        await cluster.start_validator(validator)
        await self.wait_for_round(first_round - 1, 60)
        cluster.record_event(
            "fault", fault="move", validators=[validator.key.public_key],
            start=cluster.get_deadline(first_round - 2), offset=0,
        )  # fmt: skip
        validator.is_faulty = False

    async def retire_validators(self, validators, first_round):
        """Stops `validators` once docs/governance.md allows it."""
        await self.wait_for_round(first_round + 1, 60)
        while validators:
            status, report = await self.cluster.run_command(None, f"status {self.auditor.config}")
            histories = [row["history"] for row in report.get("validators", []) if row.get("history")]
            if status == 0 and not any(each["needed_retired_validators"] for each in histories):
                break
            if self.cluster.get_open_round() > self.last_round:
                return
            await asyncio.sleep(2)
        for validator in validators:
            validator.is_retired = True
            await self.cluster.stop_process(validator)

    async def change_configurations(self):
        for change_number in range(self.last_round):
            await asyncio.sleep(self.random.uniform(0, 1.5 * self.cluster.round_seconds))
            if self.cluster.get_open_round() > self.last_round - 3:
                return
            await self.change_configuration(change_number)

    async def read_by_command(self, round_number):
        await sleep_until(self.draw_send_time(round_number))
        number = self.random.randint(1, max(1, self.cluster.final_round))
        commands = ["ledger show", f"ledger show --round {number}", "ledger balances"]
        commands.append(f"audit --first-round {number} --last-round {number}")
        await self.cluster.run_command(self.auditor, f"{self.random.choice(commands)} {self.auditor.config}")

    def schedule_version_4_traffic(self, banks, number):
        self.start_task(
            self.submit_batch(self.random.sample(banks["direct"], len(banks["direct"])), number, BATCH_KINDS)
        )
        remaining_banks = self.relay_random.sample(banks["relay"], len(banks["relay"]))
        while batch := remaining_banks[: self.relay_random.choice([1, 1, 2, 5])]:
            self.start_task(self.submit_batch(batch, number, RELAY_KINDS))
            del remaining_banks[: len(batch)]
        for bank in banks["recovery"]:
            self.start_task(self.submit_by_command(bank, number))
        self.start_task(send_forged_edit(self, number))

    def schedule_round(self, number):
        draw, options = self.random, self.options
        roles = "agent", "command", "direct", "relay", "recovery"
        banks = {role: [bank for bank in self.banks if bank.name.startswith(role)] for role in roles}
        banks["command"].sort(key=lambda bank: bank.is_retired)
        weights = [(0.2 if b.is_retired else 1) / (i + 1) for i, b in enumerate(banks["command"])]
        for bank in draw.choices(banks["command"], weights, k=draw.choice([3, 8, 12, 28])):
            self.start_task(self.submit_by_command(bank, number))
        for bank in draw.choices(banks["direct"], k=draw.choice([0, 2, max(2, 42 // options.validators)])):
            self.start_task(self.submit_directly(bank, number))
        if self.has_version_4:
            self.schedule_version_4_traffic(banks, number)
        if number % 5 == 4 and number < self.last_round - 1 and not options.no_changes:
            self.start_task(send_competing_changes(self, number))
        for member in banks["agent"] + [self.curator] * self.has_holdouts + [self.processor]:
            if draw.random() < 2 * options.bank_fault_rate and 1 < number < self.last_round - 1:
                self.start_task(self.disturb_daemon(member, number))
        if self.has_holdouts:
            write_rows(self.curator.directory / f"incoming/{number:04}.csv", 300, 100 + number)
            for bank in (bank for role in roles[1:] for bank in banks[role]):
                if bank not in self.registered_models or draw.random() < 0.1:
                    self.start_task(self.register_model(bank, self.draw_send_time(number)))
        if number > 2 and draw.random() < options.jump_rate:
            self.start_task(self.jump_clocks(number))
        for _ in range(2):
            self.start_task(self.read_by_command(number))
            if 1 < number < self.last_round and options.faults != ["none"]:
                self.start_task(self.start_fault(number))

    async def start_flood(self):
        cluster = self.cluster
        path = cluster.create_path("pem")
        await cluster.require_command(f"key export-pem {self.flooder.key.path} --output {path}")
        digest = cluster.configurations[0]["schedule"][0]["digest"]
        ports = [validator.port for validator in cluster.validators]
        arguments = map(str, (Path(__file__).with_name("flood.py"), path, digest, *ports))
        cluster.processes.add(await asyncio.create_subprocess_exec(sys.executable, *arguments))

    async def record_loop_stalls(self):
        while True:
            start_time = time.time()
            await asyncio.sleep(0.02)
            if time.time() - start_time > 0.25:
                self.cluster.record_event("stall", start=start_time)

    async def read_whole_ledger(self, validator, last_round):
        client, end_time = HttpClient(self.cluster, validator, self.auditor.key), time.time() + 60
        for number in range(1, last_round + 1):
            for suffix, layout in ("", "FinalRecord"), ("/transactions", "[Transaction]"):
                route = f"/v1/records/{number}{suffix}"
                while await client.read_route(route, layout) is None:
                    if time.time() > end_time:
                        key = validator.key.public_key
                        return self.cluster.record_event("unreadable", validator=key, route=route)
                    await asyncio.sleep(0.5)

    async def finish_run(self):
        cluster, auditor = self.cluster, self.auditor
        last_round = cluster.get_open_round()
        await self.wait_for_round(last_round, 60)
        committee = [v for v in cluster.get_committee(last_round + 1) if not v.proxy_address]
        await asyncio.gather(*(self.read_whole_ledger(v, last_round) for v in committee))
        await asyncio.gather(*(
            cluster.run_command(
                bank, f"submit {bank.config} --submission {path}", key=bank.key.public_key,
                is_resolution=True,
            )
            for bank, path in self.unknown_files
        ))  # fmt: skip
        await asyncio.sleep(3)
        for member in [*self.banks, self.curator, self.processor]:
            await cluster.stop_process(member)
        self.record_state_directories()
        cluster.record_event("end", last_round=last_round)
        for validator in committee:
            _, metrics = await HttpClient(cluster, validator, auditor.key).send_request("/metrics")
            counts = re.findall(r'^zkpot_relays_total\{outcome="(\w+)"\} (\d+)', metrics.decode(), re.MULTILINE)
            cluster.record_event("relay_counts", counts={outcome: int(count) for outcome, count in counts})
        scope = f"{auditor.config} --last-round {last_round}"
        await cluster.run_command(auditor, f"audit {scope} --from-genesis", is_final=True)
        names = self.random.sample([bank.name for bank in self.banks], 3)
        for command in ["payouts", "statement", *(f"statement --bank {name}" for name in names)]:
            path = cluster.create_path("csv")
            await cluster.run_command(auditor, f"ledger {command} {scope} --output {path}", is_final=True)
            if path.exists():
                cluster.record_event("table", command=command, text=path.read_text())
        for bank in [bank for bank in self.banks if bank.is_retired][:3]:
            path = cluster.create_path("csv")
            await cluster.run_command(bank, f"ledger statement {bank.config} --output {path}", is_final=True)
            if path.exists():
                command = f"statement --bank {bank.name}"
                cluster.record_event("table", command=command, text=path.read_text())
        # A poll may have seen a round after `last_round`.
        for task in self.daemons:
            task.cancel()
        client = HttpClient(cluster, committee[0], auditor.key)
        for number in range(1, cluster.final_round + 2):
            await client.read_route(f"/v1/records/{number}", "FinalRecord")
            await client.read_route(f"/v1/records/{number}", None)

    async def run_workload(self):
        cluster = self.cluster
        await self.create_consortium()
        if self.options.flood:
            await self.start_flood()
        self.start_task(self.record_loop_stalls(), True)
        (self.curator.directory / "incoming").mkdir()
        for bank in self.banks[: self.options.agents]:
            self.deploy_model(bank)
            await self.start_daemon(bank)
        for bank in self.processor.hosted_banks:
            self.deploy_model(bank)
        await self.start_daemon(self.processor)
        if self.has_holdouts:
            await self.start_daemon(self.curator)
        for number in range(1, self.last_round + 1):
            await sleep_until(cluster.get_deadline(number - 1) - 1)
            self.schedule_round(number)
            if number == 2 and not self.options.no_changes:
                self.start_task(self.change_configurations())
                if self.has_version_4:
                    self.start_task(self.edit_members())
                for bank in (bank for bank in self.banks if bank.recovery_key):
                    self.start_task(replace_keys(self, bank))
            if number % 4 == 0:
                await asyncio.sleep(1 + cluster.round_seconds / 3)
                self.record_state_directories()
        async with asyncio.timeout(240):
            while self.tasks:
                await asyncio.wait(self.tasks)
        await self.finish_run()
        for validator in cluster.validators:
            await cluster.stop_process(validator)
