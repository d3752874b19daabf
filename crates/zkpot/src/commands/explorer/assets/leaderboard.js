// The ranked banks of one round.

import { createCell, createElement, getElement, setText } from "./dom.js";
import { describeMetric, describeRanking, formatAmount, formatCount, formatDuration, formatHash, formatScore, formatTime } from "./format.js";
import { renderRoundEdits } from "./governance.js";
import { Panel } from "./panel.js";
import { fetchRoundResult } from "./request.js";

/** The browser needs seconds to lay out a table of 12,000 rows. */
const PAGE_LENGTH = 200;
const MAX_FROZEN_NAME_COUNT = 3;

const panel = new Panel("round-summary", renderRecord, clearRecord);
const tableBody = getElement("entries");
let rankedEntries = [];
let pageIndex = 0;
let markedBanks = {};
/** Whether the user selected a bank whose row has not been scrolled into view yet. */
let isScrollPending = false;
let shownRound = null;
let lateRound = null;

/** An empty `roundText` follows `finalRound`. */
export function updateLeaderboard({ roundText, bankText, finalRound, selectedBankId, ownBankId }) {
  if (selectedBankId !== markedBanks.selectedBankId || ownBankId !== markedBanks.ownBankId) {
    markedBanks = { selectedBankId, ownBankId, isExplicit: bankText !== "" };
    isScrollPending = markedBanks.isExplicit;
    renderPage();
  }
  if (!roundText && !finalRound) {
    return panel.resetSelection(finalRound === 0 ? "No round is final yet." : "Waiting for the latest round…");
  }
  // A final record never changes, so later rounds are no new revision of it.
  const revision = Math.min(Number(roundText) || Infinity, finalRound);
  panel.loadSelection(roundText, revision, (signal) => fetchRoundResult(roundText || finalRound, "", { signal }));
}

/** Marks the record of `lateness.round` as `lateness.delayMs` late. `lateness` can be null. */
export function setLateRound(lateness) {
  lateRound = lateness;
  renderLateness();
}

function renderLateness() {
  setText(getElement("lateness"), lateRound?.round === shownRound ? `${formatDuration(lateRound.delayMs)} late` : "");
}

export function movePage(offset) {
  pageIndex += offset;
  isScrollPending = false;
  renderPage();
  tableBody.closest(".scroll").scrollTop = 0;
}

/** Moves the focus between the banks, because the whole table is one Tab stop. */
export function moveFocus(event) {
  if (event.altKey || event.ctrlKey || event.metaKey) return;
  const buttons = [...tableBody.querySelectorAll("button")];
  const index = buttons.indexOf(document.activeElement);
  const targetIndex = { ArrowDown: index + 1, ArrowUp: index - 1, Home: 0, End: buttons.length - 1 }[event.key];
  if (!buttons[targetIndex]) return;
  event.preventDefault();
  buttons[targetIndex].focus();
}

function clearRecord() {
  renderRoundEdits([]);
  shownRound = null;
  renderLateness();
  [rankedEntries, pageIndex, isScrollPending] = [[], 0, markedBanks.isExplicit];
  renderPage();
  setText(getElement("metric"), "Score");
  setText(getElement("record-details"), "");
}

function renderRecord(record) {
  const { round, deadline, metric, benchmark, upcoming, entries, record_hash, signature_count } = record;
  rankedEntries = entries.filter((entry) => entry.rank !== null);
  shownRound = round;
  renderRoundEdits(record.edit_summaries ?? []);
  renderLateness();
  renderPage();
  setText(getElement("metric"), describeMetric(metric).title);
  const signatures = `Record ${formatHash(record_hash)}, signed by ${formatCount(signature_count, "validator")}.`;
  setText(getElement("record-details"), signatures + describeNextHoldout(round, upcoming?.holdouts ?? []));
  const result = benchmark
    ? `${formatCount(rankedEntries.length, "bank")} ${describeRanking(record)}`
    : "no benchmark was in force, so it paid nothing";
  return `Round ${round}, closed ${formatTime(deadline)}: ${result}.${explainZeroRewards(record)}${describeFrozenBanks(entries)}`;
}

function explainZeroRewards({ entries, reward_pool: pool, first_ineligible_rank: rank }) {
  if (rank === 1) return " No bank earns a reward, because a constant prediction scores at least as well.";
  if (entries[0]?.reward === 0) return ` A leader's share of the pool of ${formatAmount(pool)} rounds down to 0.`;
  return rank ? ` Banks from rank ${rank} on earn no reward, because a constant prediction scores at least as well.` : "";
}

function describeFrozenBanks(entries) {
  const names = [...new Set(entries.filter((entry) => entry.is_frozen).map((entry) => entry.bank))];
  const omitted = names.length > MAX_FROZEN_NAME_COUNT ? ` and ${formatAmount(names.length - MAX_FROZEN_NAME_COUNT)} more` : "";
  return names.length ? ` Not ranked, because of a frozen key: ${names.slice(0, MAX_FROZEN_NAME_COUNT).join(", ")}${omitted}.` : "";
}

function describeNextHoldout(round, holdouts) {
  const firstRounds = holdouts.map((holdout) => holdout.first_round).filter((firstRound) => firstRound > round);
  return firstRounds.length ? ` The next holdout starts in round ${Math.min(...firstRounds)}.` : "";
}

function createRow(entry) {
  const button = createElement("button", { value: entry.bank_id, title: entry.bank, tabIndex: -1 }, entry.bank);
  const bank = createElement("td", { className: "subject" }, button);
  if (entry.group) bank.append(" ", createElement("small", {}, `group ${entry.group}`));
  const figures = [...formatScore(entry), formatAmount(entry.reward)];
  return createElement("tr", {}, createCell(entry.rank), bank, ...figures.map(createCell));
}

/** Shows the banks of one page, and the own bank. A pending scroll selects the page of its bank. */
function renderPage() {
  const selectedIndex = rankedEntries.findIndex((entry) => entry.bank_id === markedBanks.selectedBankId);
  if (isScrollPending && selectedIndex >= 0) pageIndex = Math.floor(selectedIndex / PAGE_LENGTH);
  const pageCount = Math.ceil(rankedEntries.length / PAGE_LENGTH);
  pageIndex = Math.max(0, Math.min(pageIndex, pageCount - 1));
  const [start, end] = [pageIndex * PAGE_LENGTH, Math.min((pageIndex + 1) * PAGE_LENGTH, rankedEntries.length)];
  const isShown = (entry, index) => (index >= start && index < end) || entry.bank_id === markedBanks.ownBankId;
  replaceRows(rankedEntries.filter(isShown).map(createRow));
  getElement("pager").hidden = pageCount < 2;
  getElement("previous-page").disabled = pageIndex === 0;
  getElement("next-page").disabled = pageIndex >= pageCount - 1;
  setText(getElement("page-range"), `${formatAmount(start + 1)} to ${formatAmount(end)} of ${formatAmount(rankedEntries.length)}`);
}

/** Keeps the keyboard focus on its bank, or in the table if `rows` lack that bank. */
function replaceRows(rows) {
  const focusedButton = tableBody.contains(document.activeElement) && document.activeElement;
  tableBody.replaceChildren(...rows);
  markRows();
  if (!focusedButton) return;
  const target = findButton(focusedButton.value) ?? tableBody.closest(".scroll");
  target.focus({ preventScroll: true });
}

function markRows() {
  const [selectedRow, ownRow] = [markedBanks.selectedBankId, markedBanks.ownBankId].map((id) => findButton(id)?.closest("tr"));
  selectedRow?.classList.add("selected");
  // The own row is sticky, so it must be measured before it is marked.
  if (selectedRow && isScrollPending) scrollToRow(selectedRow);
  ownRow?.classList.add("own");
}

function findButton(bankId) {
  return tableBody.querySelector(`button[value="${bankId}"]`);
}

/** Centers `row` in the table unless it is in view. The page itself does not scroll. */
function scrollToRow(row) {
  isScrollPending = false;
  const container = row.closest(".scroll");
  const [rowBox, box] = [row, container].map((element) => element.getBoundingClientRect());
  // The header and the own row cover the edges.
  const margin = rowBox.height;
  if (rowBox.top >= box.top + margin && rowBox.bottom <= box.bottom - margin) return;
  container.scrollTop += (rowBox.top + rowBox.bottom - box.top - box.bottom) / 2;
}
