// The validators' health, the open round's metric and benchmark, and the warnings that apply to the whole page.

import { createElement, getElement, setText } from "./dom.js";
import { describeRanking } from "./format.js";
import { Panel } from "./panel.js";
import { fetchResult } from "./request.js";

/** The explorer process itself waits up to 8 s for a validator. */
const STATUS_TIMEOUT_MS = 20_000;
const AVAILABILITY_LABELS = {
  recovering: "recovering",
  no_quorum: "no quorum",
  not_member: "not a member",
  no_benchmark: "no benchmark",
};

const panel = new Panel("health", renderStatus, clearStatus);
let pollCount = 0;
/** The latest final round, 0 before round 1 is final, or null while it is unknown. */
export let finalRound = null;

export function updateHealth() {
  return panel.loadSelection("status", ++pollCount, async (signal) => {
    const timeoutSignal = AbortSignal.timeout(STATUS_TIMEOUT_MS);
    const result = await fetchResult("status", { signal: AbortSignal.any([signal, timeoutSignal]) });
    // The heartbeat reports a silent explorer process.
    return timeoutSignal.aborted ? { ...result, error: "The validators have not answered in time." } : result;
  });
}

export function resetHealth() {
  panel.resetSelection("The validators' health is unknown.");
}

function clearStatus() {
  getElement("validators").replaceChildren();
  setText(getElement("ledger-warning"), "");
  setText(getElement("round-terms"), describeTerms(null));
}

function renderStatus(status) {
  const items = status.validators.map(({ name, availability, error }) => {
    if (availability === "ready") return createElement("li", { className: "ready" }, name);
    return createElement("li", {}, `${name}: ${availability ? (AVAILABILITY_LABELS[availability] ?? availability) : `unreachable (${error})`}`);
  });
  getElement("validators").replaceChildren(...items);
  setText(getElement("ledger-warning"), listWarnings(status).join(" "));
  setText(getElement("round-terms"), describeTerms(status.open_round_terms));
  if (status.final_round !== null) finalRound = Math.max(finalRound, status.final_round);
  return `${status.ready_count} of ${items.length} are ready; a quorum is ${status.quorum_size}.`;
}

function describeTerms(terms) {
  if (!terms) return "The open round's metric and benchmark are unknown.";
  return `Round ${terms.round} ${terms.benchmark ? `is ${describeRanking(terms)}` : "has no benchmark, so banks cannot submit"}.`;
}

function listWarnings(status) {
  const { validators, read_error, is_provisional, stalled_round, conflicting_round, is_benchmark_expired } = status;
  const readError = validators.every((validator) => !validator.availability) ? "no validator answers" : read_error;
  const stallReason = validators.find((validator) => validator.stall_reason)?.stall_reason;
  const duplicates = [...new Set(validators.flatMap((validator) => validator.duplicated_peers))];
  return [
    conflicting_round !== null && `Round ${conflicting_round} has two conflicting records. Operators must stop all validators.`,
    status.ready_count < status.quorum_size && `Fewer than a quorum of ${status.quorum_size} validators are reachable and ready.`,
    status.is_key_refused && "The validators refuse the configured key, because it is not or no longer a member's.",
    read_error && !status.is_key_refused && `The latest round is unknown: ${readError}.`,
    is_provisional && "Too few validators answered to confirm the latest record.",
    stalled_round && `Round ${stalled_round} is overdue${stallReason ? ` (${stallReason})` : ""}.`,
    is_benchmark_expired && "No holdout is in force, so rounds pay nothing.",
    status.lacks_benchmark_source && "The consortium has neither a curator nor a scheduled benchmark, so later rounds pay nothing.",
    duplicates.length && `A validator reports that two processes use the key of ${duplicates.join(", ")}.`,
  ].filter(Boolean);
}
