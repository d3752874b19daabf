// The ranked banks of one round.

import { createCell, createElement, getElement, setText } from "./dom.js";
import { describeMetric, formatAmount, formatCount, formatHash, formatScore, formatTime } from "./format.js";
import { Panel } from "./panel.js";
import { fetchRoundResult } from "./request.js";

const panel = new Panel("round-summary", renderRecord, clearRecord);
const tableBody = getElement("entries");
let markedBanks = {};

/** An empty `roundText` follows `finalRound`. */
export function updateLeaderboard({ roundText, finalRound, selectedBankId, ownBankId }) {
  markedBanks = { selectedBankId, ownBankId };
  markRows();
  if (!roundText && !finalRound) {
    return panel.resetSelection(finalRound === 0 ? "No round is final yet." : "Waiting for the latest round…");
  }
  // A final record never changes, so later rounds are no new revision of it.
  const revision = Math.min(Number(roundText) || Infinity, finalRound);
  panel.loadSelection(roundText, revision, (signal) => fetchRoundResult(roundText || finalRound, "", { signal }));
}

function clearRecord() {
  replaceRows([]);
  setText(getElement("metric"), "Score");
  setText(getElement("record-details"), "");
}

function renderRecord({ round, deadline, metric, benchmark, upcoming, entries, record_hash, signature_count }) {
  const { title, name, suffix } = describeMetric(metric);
  const rows = entries.filter((entry) => entry.rank !== null).map(createRow);
  replaceRows(rows);
  setText(getElement("metric"), title);
  const signatures = `Record ${formatHash(record_hash)}, signed by ${formatCount(signature_count, "validator")}.`;
  setText(getElement("record-details"), signatures + describeNextHoldout(round, upcoming?.holdouts ?? []));
  const result = benchmark
    ? `${formatCount(rows.length, "bank")} ranked by ${name}${suffix} on ${describeBenchmark(benchmark)}`
    : "no benchmark was in force, so it paid nothing";
  return `Round ${round}, closed ${formatTime(deadline)}: ${result}.`;
}

function describeBenchmark({ digest, evaluation: { holdout } }) {
  return holdout ? `holdout ${formatHash(digest)} with cut-off round ${holdout.cutoff_round}` : "a public benchmark";
}

function describeNextHoldout(round, holdouts) {
  const firstRounds = holdouts.map((holdout) => holdout.first_round).filter((firstRound) => firstRound > round);
  return firstRounds.length ? ` The next holdout starts in round ${Math.min(...firstRounds)}.` : "";
}

function createRow(entry) {
  const bank = createElement("td", { className: "subject" }, createElement("button", { value: entry.bank_id }, entry.bank));
  const figures = [...formatScore(entry), formatAmount(entry.reward)];
  return createElement("tr", {}, createCell(entry.rank), bank, ...figures.map(createCell));
}

/** Keeps the keyboard focus on its bank, or in the table if `rows` lack that bank. */
function replaceRows(rows) {
  const focusedButton = tableBody.contains(document.activeElement) && document.activeElement;
  tableBody.replaceChildren(...rows);
  markRows();
  if (!focusedButton) return;
  const target = tableBody.querySelector(`button[value="${focusedButton.value}"]`) ?? tableBody.closest(".scroll");
  target.focus({ preventScroll: true });
}

function markRows() {
  for (const row of tableBody.rows) {
    const bankId = Number(row.querySelector("button").value);
    row.classList.toggle("selected", bankId === markedBanks.selectedBankId);
    row.classList.toggle("own", bankId === markedBanks.ownBankId);
  }
}
