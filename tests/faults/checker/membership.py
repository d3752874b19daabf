"""Derives each round's configuration and members from the records, by docs/ledger.md.

It supports the edits and transactions of workload.py.
"""

import copy
from collections import defaultdict

from formats import EMPTY_BANK, compute_hash, compute_quorum_size, encode_value, hash_value, is_valid_signature

MAX_OPEN_PROPOSAL_COUNT = 4
RULE_EDITS = ("add_validator", "replace_validator", "remove_validator", "set_reward_rule", "add_auditor")
FREEZES = ("freeze_bank",)
RECOVERY_EDITS = (*FREEZES, "unfreeze_bank", "rotate_bank_key", "set_recovery_key")
ROLE_EDITS = {
    "bank": FREEZES,
    "recovery": RECOVERY_EDITS,
    "registrar": (*RECOVERY_EDITS, "add_bank", "enroll_bank", "remove_bank"),
}


def remove_members(configuration):
    """Returns what the hash of `configuration` covers."""
    if configuration["committee_round"] is None:
        return configuration
    return {**configuration, "banks": [], "registrars": None}


def hash_configuration(configuration):
    if configuration["committee_round"] is None:
        return hash_value(0, "Configuration", configuration)
    return compute_hash(12, encode_value("Configuration", remove_members(configuration)) + b"\0")


def summarize_members(configuration):
    def split_list(items):
        return [items[index : index + 16] for index in range(0, len(items), 16)]

    banks = configuration["banks"]
    nodes = [hash_value(13, "[Bank]", leaf) for leaf in split_list(banks)]
    for _ in range(3):
        nodes = [hash_value(14, "[b32]", children) for children in split_list(nodes)]
    data = encode_value("u32", len(banks)) + bytes.fromhex(nodes[0])
    return {
        "hash": compute_hash(16, data + encode_value("[Registrar]", configuration["registrars"] or [])),
        "bank_count": len(banks),
        "member_count": sum(bool(bank["public_key"]) for bank in banks),
    }


def get_operator_keys(configuration):
    return {validator["operator_key"] for validator in configuration["validators"]}


def find_validator_names(configuration, key):
    """Returns a set with the name of the validator that has `key` as its own or as its operator's."""
    return {item["name"] for item in configuration["validators"] if key in (item["public_key"], item["operator_key"])}


def edits_validators(proposal):
    return any(kind.endswith("_validator") for kind, _ in proposal["edits"])


def get_bank_name(edit):
    return edit[1] if isinstance(edit[1], str) else edit[1]["name"]


def get_bank_keys(configuration, name):
    return [(bank["public_key"], bank["recovery_key"]) for bank in configuration["banks"] if bank["name"] == name]


def list_edits(header):
    kind, body = header["body"]
    return body["request"]["edits"] if kind == "recovery" else body


def find_role(configuration, header):
    """Returns the role of the key that has signed the edits of `header`, and its registrar's or bank's name."""
    kind, body = header["body"]
    key = body["recovery_key"] if kind == "recovery" else header["sender"]
    for bank in configuration["banks"]:
        if bank["public_key"] and bank["recovery_key"] == key:
            return "recovery", bank["name"]
        if bank["public_key"] == key and not bank["is_frozen"]:
            return "bank", bank["name"]
    registrars = configuration["registrars"] or []
    return next((("registrar", item["name"]) for item in registrars if item["public_key"] == key), (None, None))


def is_authorized(configuration, header):
    """Returns whether `configuration` allows the signer of the edits in `header` to make all of them."""
    (role, name), (kind, body) = find_role(configuration, header), header["body"]
    if kind == "recovery":
        request = body["request"]
        banks = [(bank["name"], bank["public_key"], bank["recovery_count"]) for bank in configuration["banks"]]
        digest = hash_value(18, "RecoveryRequest", request)
        is_signed = is_valid_signature(body["recovery_key"], digest, body["signature"])
        if not (is_signed and role == "recovery" and (name, request["bank_key"], request["recovery_count"]) in banks):
            return False
    return all(
        edit[0] in ROLE_EDITS.get(role, ()) and (role == "registrar" or get_bank_name(edit) == name)
        for edit in list_edits(header)
    )


class InvalidEditError(Exception):
    pass


class Draft:
    """The configuration of round `number` + 2 while the record of round `number` edits it."""

    def __init__(self, parent, number):
        self.parent, self.number, self.frozen_ids = parent, number, set()
        self.configuration, self.is_edited = copy.deepcopy(parent), False
        self.has_version_4 = parent["rules_version"] >= 4
        self.has_version_5 = parent["rules_version"] >= 5

    def has_pending_successor(self):
        return self.configuration["activation_round"] > self.number

    def begin_successor(self):
        self.configuration.update(parent_hash=hash_configuration(self.parent), activation_round=self.number + 2)
        if self.has_version_4:
            self.configuration["committee_round"] = self.parent["committee_round"] or self.parent["activation_round"]

    def apply_edit(self, edit, registrar=None):
        (kind, value), result = edit, self.configuration
        banks, validators = result["banks"], result["validators"]
        if kind in RULE_EDITS:
            self.apply_rule_edit(kind, value, validators)
        elif kind == "require_validators":
            if value != hash_value(19, "[Validator]", self.parent["validators"]):
                raise InvalidEditError
        elif kind in ("add_bank", "enroll_bank"):
            if get_bank_keys(result, value["name"]):
                raise InvalidEditError
            banks.append({**EMPTY_BANK, **value, "registrar": registrar})
        else:
            bank_id = next((i for i, bank in enumerate(banks) if bank["name"] == get_bank_name(edit)), None)
            if bank_id is None or registrar not in (None, banks[bank_id]["registrar"]):
                raise InvalidEditError
            self.apply_bank_edit(kind, value, bank_id)
        self.is_edited = True

    def apply_rule_edit(self, kind, value, validators):
        names, old_validators = [validator["name"] for validator in validators], list(validators)
        if kind == "set_reward_rule":
            self.configuration["reward_rule"] = value
        elif kind in ("add_validator", "add_auditor"):
            self.configuration[kind.removeprefix("add_") + "s"].append(value)
        elif kind == "replace_validator":
            validators[names.index(value["name"])] = value
        else:
            del validators[names.index(value)]
            for bank in self.configuration["banks"]:
                bank["delegate"] = None if bank["delegate"] == value else bank["delegate"]
        if validators != old_validators and self.has_version_4:
            self.configuration["committee_round"] = self.number + 2

    def apply_bank_edit(self, kind, value, bank_id):
        bank = self.configuration["banks"][bank_id]
        if kind == "remove_bank":
            last_key = None if bank["is_frozen"] else bank["public_key"]
            departure = bank["departure"] or {"last_round": self.number + 1, "last_key": last_key}
            bank.update(public_key=None, recovery_key=None, registrar=None)
            bank["departure"] = departure if self.has_version_4 else None
        elif kind == "rotate_bank_key":
            bank.update(value, is_frozen=0, departure=None)
        elif kind == "set_recovery_key":
            bank.update(value)
        else:
            bank["is_frozen"] = {"freeze_bank": 1, "unfreeze_bank": 0}[kind]
            self.frozen_ids |= {bank_id} if bank["is_frozen"] else set()

    def apply_member_edit(self, edit, registrar, prior):
        """Returns whether `edit` applies. `prior` is the configuration after the record's earlier steps."""
        name = get_bank_name(edit)
        is_refrozen = edit[0] == "unfreeze_bank" and any(prior["banks"][i]["name"] == name for i in self.frozen_ids)
        if is_refrozen or get_bank_keys(self.parent, name) != get_bank_keys(prior, name):
            return False
        try:
            self.apply_edit(edit, registrar)
        except InvalidEditError:
            return False
        return True


class Proposals:
    def __init__(self):
        self.open, self.closed = {}, {}

    def apply_entries(self, draft, entries):
        """Returns the status of each proposal that `entries` name, and the one that made a successor."""
        named, new_hashes, applied, confirmers = set(), [], None, defaultdict(set)
        for sender, kind, body in sorted(entries, key=lambda entry: entry[1] != "proposal"):
            digest = hash_value(11, "Proposal", body["proposal"]) if kind == "proposal" else body["proposal_hash"]
            named.add(digest)
            if kind == "approvals":
                confirmers[digest] |= find_validator_names(draft.parent, sender)
            if kind == "proposal" and digest not in self.open and digest not in self.closed:
                self.open[digest] = {"proposal": body["proposal"], "proposer": sender, "signatures": {}, "waits": False}
                new_hashes.append(digest)
            for item in body["approvals"] if digest in self.open else []:
                if is_valid_signature(item["operator_key"], digest, item["signature"]):
                    self.open[digest]["signatures"].setdefault(item["operator_key"], item["signature"])
        # From rules version 5 on, proposals are evaluated in the order of the records that completed their quorums.
        queue_round = draft.number if draft.has_version_5 else 0
        for item in self.open.values():
            item["queue_round"] = item["queue_round"] if item["waits"] else queue_round
        for digest, item in sorted(self.open.items(), key=lambda entry: (entry[1]["queue_round"], entry[0])):
            if digest in named or item["waits"]:
                applied = self.evaluate_proposal(draft, digest, len(confirmers[digest])) or applied
        self.close_stale_proposals(draft)
        statuses = {digest: "waiting" if item["waits"] else "open" for digest, item in self.open.items()}
        for digest in reversed(new_hashes):
            proposers = [item["proposer"] for item in self.open.values()]
            if (
                statuses.get(digest) == "open"
                and proposers.count(self.open[digest]["proposer"]) > MAX_OPEN_PROPOSAL_COUNT
            ):
                del self.open[digest]
                statuses[digest] = "over_limit"
        for digest, (number, status) in self.closed.items():
            statuses[digest] = status if number == draft.number else "already_closed"
        return statuses, applied

    @staticmethod
    def is_stale(proposal, configuration):
        committee_round = configuration["committee_round"] or configuration["activation_round"]
        return edits_validators(proposal) and proposal["committee_round"] != committee_round

    def evaluate_proposal(self, draft, digest, confirmer_count):
        item, operators = self.open[digest], get_operator_keys(draft.configuration)
        proposal, signatures = item["proposal"], item["signatures"]
        approvals = [{"operator_key": key, "signature": signatures[key]} for key in sorted(operators & {*signatures})]
        changes_rules = any(kind in RULE_EDITS for kind, _ in proposal["edits"])
        has_quorum = len(approvals) >= compute_quorum_size(len(operators))
        is_unconfirmed = edits_validators(proposal) and confirmer_count <= (len(operators) - 1) // 3
        item["waits"] = has_quorum and changes_rules and (draft.has_pending_successor() or is_unconfirmed)
        if not has_quorum or item["waits"] or self.is_stale(proposal, draft.configuration):
            return None
        if changes_rules:
            draft.begin_successor()
        for edit in proposal["edits"]:
            draft.apply_edit(edit)
        self.close_proposal(digest, draft.number, "applied")
        return {"proposal": proposal, "approvals": approvals} if changes_rules else None

    def close_stale_proposals(self, draft):
        for digest, item in list(self.open.items()):
            if self.is_stale(item["proposal"], draft.configuration):
                self.close_proposal(digest, draft.number, "failed")

    def close_proposal(self, digest, number, status):
        del self.open[digest]
        self.closed[digest] = number, status


def apply_changes(draft, proposals, headers):
    """Applies the change with the lowest hash unless there is a successor, and returns the outcomes by id."""
    changes, outcomes = {i: header["body"][1]["change"] for i, header in headers.items()}, {}
    for transaction_id in sorted(changes, key=lambda i: (hash_value(1, "Change", changes[i]), i)):
        outcomes[transaction_id] = ["change", draft.has_pending_successor()]
        if not draft.has_pending_successor():
            draft.begin_successor()
            for edit in changes[transaction_id]["edits"]:
                draft.apply_edit(edit)
            proposals.close_stale_proposals(draft)
    return outcomes


def apply_record(parent, proposals, number, entries):
    """Returns the draft, the outcome of each of `entries` by id, and the proposal that made a successor.

    `entries` maps ids, in ascending order, to the headers of members' edits, proposals, approvals and changes.
    """
    draft, applied_counts = Draft(parent, number), dict.fromkeys(entries, 0)

    def select_headers(*kinds):
        return {i: header for i, header in entries.items() if header["body"][0] in kinds}

    edit_lists = {i: list_edits(header) for i, header in select_headers("member_edits", "recovery").items()}

    def apply_member_edits(step_role):
        """Applies the freezes, or with `step_role` that role's other edits."""
        prior = copy.deepcopy(draft.configuration)
        for transaction_id, edits in edit_lists.items():
            role, name = find_role(parent, header := entries[transaction_id])
            has_role = not step_role or (step_role, name) == find_role(draft.configuration, header)
            for edit in edits if has_role and is_authorized(parent, header) else []:
                if (edit[0] in FREEZES) == (step_role is None):
                    registrar = name if role == "registrar" else None
                    applied_counts[transaction_id] += draft.apply_member_edit(edit, registrar, prior)

    apply_member_edits(None)
    others = {i: (header["sender"], *header["body"]) for i, header in select_headers("proposal", "approvals").items()}
    statuses, applied = proposals.apply_entries(draft, others.values())
    apply_member_edits("registrar")
    apply_member_edits("recovery")
    recovered_names = {find_role(parent, h)[1] for i, h in select_headers("recovery").items() if applied_counts[i]}
    for bank in draft.configuration["banks"]:
        bank["recovery_count"] += bank["name"] in recovered_names
    outcomes = apply_changes(draft, proposals, select_headers("change"))
    if draft.is_edited and draft.configuration["committee_round"] is None:
        draft.begin_successor()
    outcomes |= {
        i: ["edited", {"applied_count": applied_counts[i], "skipped_count": len(edits) - applied_counts[i]}]
        for i, edits in edit_lists.items()
    }
    for transaction_id, (_, kind, body) in others.items():
        digest = hash_value(11, "Proposal", body["proposal"]) if kind == "proposal" else body["proposal_hash"]
        outcomes[transaction_id] = ["proposal", [statuses.get(digest, "unknown"), None]]
    return draft, outcomes, applied
