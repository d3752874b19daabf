// The validators' health, the open round's metric and benchmark, and the warnings that apply to the whole page.

import { createElement, getElement, setText } from "./dom.js";
import { describeRanking } from "./format.js";
import { Panel } from "./panel.js";
import { fetchResult } from "./request.js";
import { advanceFinalRound, finalRound } from "./rounds.js";

/** The explorer process itself waits up to 8 s for a validator. */
const STATUS_TIMEOUT_MS = 20_000;
const STATUS_INTERVAL_MS = 10_000;
const AVAILABILITY_LABELS = {
  recovering: "recovering",
  no_quorum: "no quorum",
  not_member: "not a member",
  no_benchmark: "no benchmark",
};

const panel = new Panel("health", renderAvailability, clearAvailability);
const statusPanel = new Panel("round-terms", renderStatus, clearStatus);
let pollCount = 0;
/** The number of ready validators, or null while it is unknown. */
let readyCount = null;
/** The warnings of each of the two panels. */
const warnings = { availability: [], status: [] };

export function updateAvailability() {
  return panel.loadSelection("validators", ++pollCount, (signal) => fetchWithTimeout("validators", signal));
}

/** The status is large, so it is fetched only after a change or once in `STATUS_INTERVAL_MS`. */
export function updateStatus(closedRound) {
  const revision = [closedRound, finalRound, readyCount, Math.floor(Date.now() / STATUS_INTERVAL_MS)].join();
  return statusPanel.loadSelection("status", revision, (signal) => fetchWithTimeout("status", signal));
}

export function resetHealth() {
  panel.resetSelection("The validators' health is unknown.");
  statusPanel.resetSelection(describeTerms(null));
}

async function fetchWithTimeout(path, signal) {
  const timeoutSignal = AbortSignal.timeout(STATUS_TIMEOUT_MS);
  const result = await fetchResult(path, { signal: AbortSignal.any([signal, timeoutSignal]) });
  // The heartbeat reports a silent explorer process.
  return timeoutSignal.aborted ? { ...result, error: "The validators have not answered in time." } : result;
}

function setWarnings(source, texts) {
  warnings[source] = texts;
  setText(getElement("ledger-warning"), Object.values(warnings).flat().join(" "));
}

function clearAvailability() {
  readyCount = null;
  getElement("validators").replaceChildren();
  setWarnings("availability", []);
}

function renderAvailability({ validators, quorum_size: quorumSize }) {
  const items = validators.map(({ name, availability, error }) => {
    if (availability === "ready") return createElement("li", { className: "ready" }, name);
    return createElement("li", {}, `${name}: ${availability ? (AVAILABILITY_LABELS[availability] ?? availability) : `unreachable (${error})`}`);
  });
  getElement("validators").replaceChildren(...items);
  readyCount = validators.filter((validator) => validator.availability === "ready").length;
  setWarnings("availability", readyCount < quorumSize ? [`Fewer than a quorum of ${quorumSize} validators are reachable and ready.`] : []);
  return `${readyCount} of ${items.length} are ready; a quorum is ${quorumSize}.`;
}

function clearStatus() {
  setWarnings("status", []);
}

function renderStatus(status) {
  setWarnings("status", listWarnings(status));
  advanceFinalRound(status.final_round);
  return describeTerms(status.open_round_terms);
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
    status.is_key_refused && "The validators refuse the configured key, because it is not or no longer a member's.",
    read_error && !status.is_key_refused && `The latest round is unknown: ${readError}.`,
    is_provisional && "Too few validators answered to confirm the latest record.",
    stalled_round && `Round ${stalled_round} is overdue${stallReason ? ` (${stallReason})` : ""}.`,
    is_benchmark_expired && "No holdout is in force, so rounds pay nothing.",
    status.lacks_benchmark_source && "The consortium has neither a curator nor a scheduled benchmark, so later rounds pay nothing.",
    duplicates.length && `A validator reports that two processes use the key of ${duplicates.join(", ")}.`,
  ].filter(Boolean);
}
