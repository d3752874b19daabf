// When one round was reported, where its time went, and what delayed it.

import { createElement, getElement, setText } from "./dom.js";
import { formatDuration } from "./format.js";
import { setLateRound } from "./leaderboard.js";
import { Panel } from "./panel.js";
import { fetchRoundResult } from "./request.js";

/** How long an incomplete timeline is shown before it is fetched again. */
const RETRY_INTERVAL_MS = 10_000;

const panel = new Panel("timeline-summary", renderTimeline, clearTimeline);
let retryTimeMs = Infinity;
let retryCount = 0;

/** An empty `roundText` follows `finalRound`. */
export function updateTimeline({ roundText, finalRound, closedRound, isFormerMember }) {
  if (isFormerMember) return panel.resetSelection("Only current members can read timelines.");
  if (!roundText && !finalRound) return panel.resetSelection("");
  if (Date.now() >= retryTimeMs) [retryTimeMs, retryCount] = [Infinity, retryCount + 1];
  const round = Number(roundText) || finalRound;
  const revision = [round, round <= closedRound, round <= finalRound, retryCount].join();
  panel.loadSelection(roundText, revision, (signal) => fetchRoundResult(roundText || finalRound, "/timeline", { signal }));
}

function clearTimeline() {
  getElement("causes").replaceChildren();
  getElement("phases").replaceChildren();
  setText(getElement("timeline-warning"), "");
  setText(getElement("timeline-details"), "");
  setLateRound(null);
}

function renderTimeline(timeline) {
  const { round, report_delay_ms: delayMs, causes, cause_descriptions: descriptions, phases } = timeline;
  clearTimeline();
  retryTimeMs = timeline.is_confirmed && delayMs !== null ? Infinity : Date.now() + RETRY_INTERVAL_MS;
  if (timeline.timeline_count === 0) return `No validator supplied a timeline of round ${round}, so its delay is unknown.`;
  const items = causes.map((cause, index) => createElement("li", {}, `Up to ${formatDuration(cause.delay_ms)}: ${descriptions[index]}`));
  getElement("causes").append(...items);
  const maxTimeMs = Math.max(1, ...phases.map((phase) => phase.median_ms));
  getElement("phases").append(...phases.map((phase) => createPhaseRow(phase, maxTimeMs)));
  setText(getElement("timeline-details"), listDetails(timeline).join(" "));
  if (timeline.is_late) {
    const cause = descriptions.length ? `Main cause: ${descriptions[0]}.` : "The timelines show no single cause.";
    setText(getElement("timeline-warning"), `Round ${round} was late. ${cause}`);
    setLateRound({ round, delayMs });
  }
  return delayMs === null
    ? `Most timelines do not show round ${round} as reported.`
    : `Round ${round} was reported ${formatDuration(delayMs)} after its deadline.`;
}

/** The bar shows the median, because liars can choose the other figures. */
function createPhaseRow({ phase, median_ms, p90_ms, max_ms }, maxTimeMs) {
  const bar = createElement("div", { className: "bar" });
  bar.style.width = `${(100 * median_ms) / maxTimeMs}%`;
  const times = [median_ms, p90_ms, max_ms].map((timeMs) => createElement("td", {}, formatDuration(timeMs)));
  return createElement("tr", {}, createElement("td", { className: "subject" }, phase, bar), ...times);
}

function listDetails({ late_validators, missing_timelines, conflicts, is_confirmed, timeline_count, validators }) {
  const missingNames = Object.keys(missing_timelines);
  return [
    `Late validators: ${late_validators.join(", ") || "none"}.`,
    missingNames.length && `No timeline from ${missingNames.join(", ")}.`,
    !is_confirmed && `Only ${timeline_count} of ${validators.length} validators supplied a timeline, so liars could hide their lateness.`,
    conflicts.length && `Conflicting signatures of ${conflicts.map((conflict) => conflict.validator).join(", ")}.`,
  ].filter(Boolean);
}
