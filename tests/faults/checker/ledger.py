"""Recomputes the ledger by docs/ledger.md from the records that validators have served."""

from collections import Counter, defaultdict
from fractions import Fraction

from formats import (
    CLAIM_DOMAINS,
    UNVERIFIED_VOTE_DOMAIN,
    build_levels,
    build_merkle_levels,
    compute_batch_id,
    compute_fault_limit,
    compute_hash,
    compute_id,
    compute_path_root,
    compute_quorum_size,
    encode_value,
    has_member,
    hash_value,
    is_valid_signature,
    list_certified_ids,
)
from membership import (
    Proposals,
    apply_record,
    find_validator_names,
    get_operator_keys,
    hash_configuration,
    is_authorized,
    summarize_members,
)


def divide_exactly(numerator, denominator):
    return Fraction(numerator, denominator) if denominator else 0


def compute_merit(metric, score):
    """Returns a number that orders scores as `metric` does. Greater is better."""
    tp, tn, fp, fn = score
    if metric[0] == "cost":
        return -(fp * metric[1]["false_alarm_price"] + fn * metric[1]["miss_price"])
    if metric[0] == "recall_at_fpr":
        max_rate = Fraction(metric[1]["max_false_positives_per_million"], 10**6)
        return divide_exactly(tp, tp + fn) if divide_exactly(fp, fp + tn) <= max_rate else 0
    covariance = tp * tn - fp * fn
    return {
        "accuracy": divide_exactly(tp + tn, sum(score)),
        "balanced_accuracy": divide_exactly(tp, tp + fn) + divide_exactly(tn, tn + fp),
        "f1": divide_exactly(2 * tp, 2 * tp + fp + fn),
        "mcc": divide_exactly(covariance * abs(covariance), (tp + fp) * (tp + fn) * (tn + fp) * (tn + fn)),
    }[metric[0]]


class LedgerCheck:
    def __init__(self, genesis, records):
        self.configurations, self.records = [genesis], records
        self.case_counts, self.violations = Counter(), defaultdict(list)
        self.hashes = {0: hash_configuration(genesis)}
        self.configuration_hashes = {genesis["activation_round"]: self.hashes[0]}
        self.round_configurations, self.proposals = {1: genesis, 2: genesis}, Proposals()
        self.frozen_ids = {0: set()}
        self.balances, self.registrations = {0: []}, {0: {}}
        self.entries, self.ids, self.trees, self.last_round = {}, {}, {}, 0
        while self.last_round + 1 in records:
            self.last_round += 1
            self.check_record(self.last_round, records[self.last_round])
        self.require("BR-3 no_gaps", self.last_round == max(records, default=1), sorted(records))

    def require(self, check, condition, *evidence):
        self.case_counts[check] += 1
        if not condition:
            self.violations[check].append(evidence)
        return condition

    def get_configuration(self, number):
        return self.round_configurations[min(max(1, number), len(self.round_configurations))]

    def get_configuration_hash(self, number):
        return self.configuration_hashes[self.get_configuration(number)["activation_round"]]

    def list_validator_keys(self, number):
        return [item["public_key"] for item in self.get_configuration(number)["validators"]]

    def get_deadline(self, number):
        genesis = self.configurations[0]
        return (genesis["start_time_ms"] + number * genesis["round_duration_ms"]) / 1000

    def get_round_at(self, time):
        return int((time - self.get_deadline(0)) // (self.get_deadline(1) - self.get_deadline(0))) + 1

    def find_bank_id(self, number, key):
        keys = [not bank["is_frozen"] and bank["public_key"] for bank in self.get_configuration(number)["banks"]]
        return keys.index(key) if key in keys else None

    def is_signed(self, claim_layout, statement, signature):
        number, keys = statement["round"], self.list_validator_keys(statement["round"])
        data = bytes.fromhex(statement["configuration_hash"]) + encode_value("u64", number)
        data += encode_value(claim_layout, statement["claim"])
        is_unverified = signature.get("is_unverified")
        digest = compute_hash(UNVERIFIED_VOTE_DOMAIN if is_unverified else CLAIM_DOMAINS[claim_layout], data)
        return (
            statement["configuration_hash"] == self.get_configuration_hash(number)
            and signature["signer"] < len(keys)
            and is_valid_signature(keys[signature["signer"]], digest, signature["signature"])
        )

    def is_certified(self, claim_layout, certificate):
        signatures = certificate["signatures"]
        signers = [signature["signer"] for signature in signatures]
        count = len(self.list_validator_keys(certificate["round"]))
        return (
            signers == sorted(set(signers))
            and len(signers) >= compute_quorum_size(count)
            and sum(not item.get("is_unverified") for item in signatures) > compute_fault_limit(count)
            and all(self.is_signed(claim_layout, certificate, item) for item in signatures)
        )

    def is_member_certified(self, certificate, transaction_id):
        batch, votes = certificate["batch"], certificate["votes"]
        ids, count = batch["member_ids"], len(self.list_validator_keys(certificate["round"]))
        if transaction_id not in list_certified_ids(certificate, count):
            return False
        if batch["is_single"]:
            claim = {"transaction_id": transaction_id, "attempt_id": batch["attempt_id"]}
            signatures = [{**vote, "is_unverified": not vote["verified"]} for vote in votes]
            return self.is_certified("Vote", {**certificate, "claim": claim, "signatures": signatures})
        batch_id = compute_batch_id(batch["attempt_id"], len(ids), build_levels(ids)[-1][0])
        return all(
            self.is_signed("MemberVotes", {**certificate, "claim": {**vote, "batch_id": batch_id}}, vote)
            for vote in votes
        )

    def is_batch_receipt_valid(self, receipt):
        number, index, count = receipt["header"]["round"], receipt["member_index"], receipt["member_count"]
        if not (root := compute_path_root(compute_id(receipt["header"]), index, count, receipt["path"])):
            return False
        batch_id = compute_batch_id(receipt["attempt_id"], count, root)
        signers = {
            ack["signer"]
            for ack in receipt["acks"]
            if has_member(ack["members"], index)
            and self.is_signed("MemberAcks", {**receipt, "round": number, "claim": {**ack, "batch_id": batch_id}}, ack)
        }
        return len(signers) >= compute_quorum_size(len(self.list_validator_keys(number)))

    def list_header_errors(self, header):
        """Returns the error codes that the admission rules give for a bank's `header`."""
        number, (kind, body) = header["round"], header["body"]
        bank_id = self.find_bank_id(number, header["sender"])
        errors = {"unknown_bank", "unauthorized"} if bank_id is None else set()
        if header["chain_id"] != self.configurations[0]["chain_id"]:
            errors.add("wrong_chain")
        if kind == "submission":
            benchmark = self.records[number]["header"]["benchmark"]
            holdout = benchmark and benchmark["evaluation"][1]
            expected = benchmark and (
                benchmark["digest"],
                holdout and self.hashes[holdout["cutoff_round"]],
            )
            if (body["benchmark_digest"], body["cutoff_record_hash"]) != expected:
                errors.add("wrong_benchmark")
            if holdout and self.find_admitted_commitment(number, bank_id) != body["commitment"]:
                errors.add("unregistered_commitment")
        return errors

    def find_admitted_commitment(self, number, bank_id):
        benchmark = self.records[number]["header"]["benchmark"]
        holdout = benchmark and benchmark["evaluation"][1]
        row = holdout and self.registrations[holdout["cutoff_round"]].get(bank_id)
        return row["registration"]["commitment"] if row else None

    def check_record(self, number, record):
        header, entries = record["header"], record["entries"]
        self.hashes[number] = hash_value(5, "RecordHeader", header)
        ids = self.ids[number] = [compute_id(entry["header"]) for entry in entries]
        self.trees[number] = build_merkle_levels(entries)
        self.entries.update(zip(ids, entries, strict=False))
        expected = {
            "round": number,
            "previous_hash": self.hashes[number - 1],
            "configuration_hash": self.get_configuration_hash(number),
            "entry_count": len(entries),
            "entries_root": self.trees[number][-1][0],
        }
        is_linked = expected.items() <= header.items() and ids == sorted(set(ids))
        self.require("BR-3,BR-7 hash_chain", is_linked, number)
        groups = defaultdict(list)
        for transaction_id, entry in zip(ids, entries, strict=False):
            kind, body = entry["header"]["body"]
            groups[kind].append((transaction_id, body, entry))
            if kind in ("submission", "registration"):
                errors = self.list_header_errors(entry["header"])
                is_admissible = not errors and entry["header"]["round"] == number
                self.require("AD-12,LG-11 admissible_entries", is_admissible, transaction_id, errors)
        self.check_edits(number, header, groups)
        for kind in ("submission", "registration"):
            groups[kind] = self.remove_frozen_entries(number, groups[kind])
        self.check_rewards(number, header, groups["submission"])
        self.check_registrations(number, groups["registration"])
        self.check_benchmark(number, header["benchmark"])

    def check_edits(self, number, header, groups):
        current = self.get_configuration(number)
        kinds = "member_edits", "recovery", "proposal", "approvals", "change"
        entries = {i: entry for kind in kinds for i, _, entry in groups[kind]}
        for transaction_id, _, entry in groups["member_edits"] + groups["recovery"]:
            self.require("LG-5 authorized_edits", is_authorized(current, entry["header"]), transaction_id)
        for _, body, entry in groups["change"]:
            digest, operators = hash_value(1, "Change", body["change"]), get_operator_keys(current)
            keys = {
                a["operator_key"]
                for a in body["approvals"]
                if is_valid_signature(a["operator_key"], digest, a["signature"])
            }
            is_approved = len(keys & operators) >= compute_quorum_size(len(operators))
            is_approved &= body["change"]["parent_hash"] == self.get_configuration_hash(number)
            self.require("LG-5 approved_changes", is_approved and entry["header"]["sender"] in operators, number)
        for _, body, entry in groups["proposal"] + groups["approvals"]:
            digest = body.get("proposal_hash") or hash_value(11, "Proposal", body["proposal"])
            keys = {item["operator_key"] for item in body["approvals"]}
            are_valid = all(is_valid_signature(a["operator_key"], digest, a["signature"]) for a in body["approvals"])
            are_valid &= bool(find_validator_names(current, entry["header"]["sender"]))
            self.require("LG-5 approved_changes", are_valid and keys <= get_operator_keys(current), number)
        headers = {i: entry["header"] for i, entry in sorted(entries.items())}
        draft, outcomes, applied = apply_record(self.get_configuration(number + 1), self.proposals, number, headers)
        for transaction_id, expected in outcomes.items():
            check = "LG-5 member_edits" if expected[0] == "edited" else "LG-6 competing_changes"
            self.require(check, entries[transaction_id]["outcome"] == expected, number, expected)
        scheduled = self.round_configurations[number + 2] = draft.configuration
        self.frozen_ids[number], scheduled_hash = draft.frozen_ids, None
        if scheduled["activation_round"] == number + 2:
            self.configurations.append(scheduled)
            scheduled_hash = self.configuration_hashes[number + 2] = hash_configuration(scheduled)
        membership = scheduled["committee_round"] and {
            "current": summarize_members(current),
            "scheduled": summarize_members(scheduled),
            "applied_proposal": applied,
        }
        is_scheduled = (header["scheduled_configuration_hash"], header["membership"]) == (scheduled_hash, membership)
        self.require("LG-5,LG-7 scheduled_configuration", is_scheduled, number, scheduled_hash, membership)

    def remove_frozen_entries(self, number, entries):
        """Returns the `entries` that count, and checks the outcomes of the others."""
        counted = []
        for transaction_id, body, entry in entries:
            bank_id = self.find_bank_id(number, entry["header"]["sender"])
            if bank_id in self.frozen_ids[number] | self.frozen_ids[number - 1]:
                self.require("LG-2 frozen_entries", entry["outcome"] == ["frozen", {"bank": bank_id}], transaction_id)
            else:
                counted.append((transaction_id, body, entry))
        return counted

    def check_rewards(self, number, header, submissions):
        configuration, best = self.get_configuration(number), {}
        rule, banks = configuration["reward_rule"], configuration["banks"]
        for transaction_id, body, entry in submissions:
            bank_id = self.find_bank_id(number, entry["header"]["sender"]) or 0
            merit = compute_merit(rule["metric"], list(body["score"].values()))
            if bank_id not in best or merit > best[bank_id][0]:
                best[bank_id] = merit, transaction_id
        position_count = max(3, -(-sum(bool(bank["public_key"]) for bank in banks) // 10))
        weights = rule["rank_weights"] or list(range(position_count, 0, -1))
        balances = self.balances[number] = (self.balances[number - 1] + [0] * len(banks))[: len(banks)]
        merits, unallocated = [merit for merit, _ in best.values()], rule["reward_pool"]
        # Without a limit, each bank is a party of its own.
        limit, parties = rule["max_group_positions"], defaultdict(list)
        party_names = {i: limit and banks[i]["group"] or i for i in best}
        for bank_id, (merit, _) in best.items():
            parties[party_names[bank_id]].append(merit)
        holders = {name: sorted(values, reverse=True)[:limit] for name, values in parties.items()}
        positions = [merit for values in holders.values() for merit in values]
        for transaction_id, body, entry in submissions:
            bank_id = self.find_bank_id(number, entry["header"]["sender"]) or 0
            (merit, best_id), rank, reward = best[bank_id], None, 0
            if transaction_id == best_id:
                rank, tie_count = 1 + sum(other > merit for other in merits), positions.count(merit)
                tp, tn, fp, fn = body["score"].values()
                constants = [tp + fn, 0, tn + fp, 0], [0, tn + fp, 0, tp + fn]
                if all(merit > compute_merit(rule["metric"], score) for score in constants):
                    weight = sum(weights[sum(other > merit for other in positions) :][:tie_count])
                    name = party_names[bank_id]
                    share = divide_exactly(holders[name].count(merit), parties[name].count(merit) * tie_count)
                    reward = rule["reward_pool"] * weight * share // sum(weights)
            expected = ["scored", {"bank": bank_id, "rank": rank, "reward": reward}]
            self.require("LG-1,LG-2,LG-3 rewards", entry["outcome"] == expected, number, expected)
            balances[bank_id] += reward
            unallocated -= reward
        bitmap = sum(1 << bank_id for bank_id in best).to_bytes(-(-len(banks) // 8), "little")
        expected = {
            "metric": rule["metric"],
            "reward_pool": rule["reward_pool"],
            "unallocated": unallocated,
            "balances_hash": hash_value(8, "[u128]", balances),
            "ranked_banks_hash": hash_value(22, "bytes", bitmap.hex()),
        }
        self.require("LG-3,LG-7 balances", expected.items() <= header.items(), number, expected)
        following = self.get_configuration(number + 1)
        names = [validator["name"] for validator in following["validators"]]

        def get_sort_key(index):
            delegated = [m for i, (m, _) in best.items() if following["banks"][i]["delegate"] == names[index]]
            return not delegated, -max(delegated, default=0), (index - number) % len(names)

        order = sorted(range(len(names)), key=get_sort_key)
        self.require("LG-4 proposer_order", header["proposer_order"] == order, number, order)

    def check_registrations(self, number, registrations):
        table = self.registrations[number] = dict(self.registrations[number - 1])
        for transaction_id, body, entry in sorted(registrations[::-1], key=lambda r: r[1]["sequence_number"]):
            bank_id = self.find_bank_id(number, entry["header"]["sender"]) or 0
            table[bank_id] = {
                "bank": bank_id,
                "transaction_id": transaction_id,
                "registration": body,
            }
        for transaction_id, _, entry in registrations:
            bank_id = self.find_bank_id(number, entry["header"]["sender"]) or 0
            expected = {
                "bank": bank_id,
                "is_current": table[bank_id]["transaction_id"] == transaction_id,
            }
            self.require("LG-11 registrations", entry["outcome"] == ["registered", expected], transaction_id)

    def check_benchmark(self, number, benchmark):
        for offset, name in (1, "next_round"), (2, "round_after_next"):
            # A record cannot know the configuration that its successor schedules.
            if number > offset:
                announced = self.records[number - offset]["header"][name]
                is_announced = benchmark == (announced and announced["scheduled"])
                self.require("LG-13 announced_benchmark", is_announced, number, name)
        if benchmark and (holdout := benchmark["evaluation"][1]):
            rounds = {
                entry["header"]["body"][0]: entry["header"]["round"]
                for entry in self.entries.values()
                if entry["outcome"] == ["curated", 1]
                and entry["header"]["body"][1]["digest"] == benchmark["digest"]
                and entry["header"]["round"] < benchmark["first_round"]
            }
            is_ordered = rounds.get("announcement") == holdout["cutoff_round"]
            is_ordered &= holdout["cutoff_round"] + 2 <= rounds.get("release", 0) <= benchmark["first_round"] - 2
            is_ordered &= "withdrawal" not in rounds
            self.require("LG-12,LG-14 holdout_sequence", is_ordered, number, rounds)
