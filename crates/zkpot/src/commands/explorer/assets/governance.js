// The registrars, the open proposals, and the edits of the shown round.

import { createElement, getElement } from "./dom.js";
import { formatAmount, formatCount, formatHash } from "./format.js";
import { Panel } from "./panel.js";
import { fetchResult } from "./request.js";

const panel = new Panel("governance-summary", renderGovernance, clearGovernance);

export function updateGovernance({ finalRound, isFormerMember }) {
  if (isFormerMember) return panel.resetSelection("Only current members can read the open proposals.");
  if (finalRound !== null) panel.loadSelection("", finalRound, (signal) => fetchResult("governance", { signal }));
}

export function renderRoundEdits(transactions) {
  getElement("round-edits").replaceChildren(...transactions.map((edits) => createEditItem(edits.title, edits)));
}

/** Returns the status, keys, registrar and group of `bank`, as sentences. */
export function describeBank({ public_key: key, is_frozen: isFrozen, recovery_key: recoveryKey, registrar, group, departure }) {
  const end = departure ? `, whose last round is ${departure.last_round}` : "";
  const status = key ? `${isFrozen ? "Frozen key" : "Key"} ${formatHash(key)}.` : `A former member${end}.`;
  const details = [recoveryKey && `Recovery key ${formatHash(recoveryKey)}.`, registrar && `Registrar: ${registrar}.`, group && `Group: ${group}.`];
  return [status, ...details.filter(Boolean)].join(" ");
}

function clearGovernance() {
  getElement("registrars").replaceChildren();
  getElement("proposals").replaceChildren();
}

function renderGovernance({ registrars, proposals, required_approval_count: requiredCount }) {
  getElement("registrars").replaceChildren(...registrars.map(createRegistrarItem));
  const items = proposals.map(({ edits, approvers, expiry_round: expiryRound }) => {
    const approvals = `${approvers.length} of ${requiredCount} approvals (${approvers.join(", ")})`;
    return createEditItem(`Proposal ${formatHash(edits.title)} has ${approvals}, and is open until round ${expiryRound}`, edits);
  });
  getElement("proposals").replaceChildren(...items);
  return `${formatCount(registrars.length, "registrar")} and ${formatCount(proposals.length, "open proposal")}.`;
}

function createRegistrarItem({ name, member_count: memberCount, frozen_count: frozenCount, max_bank_count: maxCount, group, is_frozen: isFrozen }) {
  const details = [
    formatCount(memberCount, "bank"),
    frozenCount > 0 && `${formatAmount(frozenCount)} frozen`,
    maxCount !== undefined && `limit ${formatAmount(maxCount)}`,
    group && `group ${group}`,
    isFrozen && "its own key is frozen",
  ];
  return createElement("li", { className: isFrozen ? "error" : "" }, `${name}: ${details.filter(Boolean).join(", ")}`);
}

function createEditItem(title, { edit_count: editCount, descriptions }) {
  const omittedCount = editCount - descriptions.length;
  const lines = omittedCount ? [...descriptions, `and ${formatAmount(omittedCount)} more`] : descriptions;
  return createElement("li", {}, title, createElement("ul", { className: "note" }, ...lines.map((line) => createElement("li", {}, line))));
}
