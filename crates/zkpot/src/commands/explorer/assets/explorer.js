// Connects the controls, the URL and the polling loops to the panels.

import { bankNames, connectBankSearch, findBankId, loadBankNames } from "./banks.js";
import { getElement, setText } from "./dom.js";
import { formatTime } from "./format.js";
import { updateGovernance } from "./governance.js";
import { getTimeMs, renderHeader } from "./header.js";
import { resetHealth, updateAvailability, updateStatus } from "./health.js";
import { updateHistory } from "./history.js";
import { moveFocus, movePage, updateLeaderboard } from "./leaderboard.js";
import { resetLookup, selectReceipt, selectTransaction, updateLookup } from "./lookup.js";
import { fetchResult } from "./request.js";
import { finalRound, getClosedRound, updateFinalRound } from "./rounds.js";
import { updateTimeline } from "./timeline.js";

const POLL_INTERVAL_MS = 2000;
const FINAL_ROUND_POLL_INTERVAL_MS = 500;
const HEARTBEAT_TIMEOUT_MS = 4000;

const [roundInput, receiptInput, lookupForm] = ["round", "receipt", "lookup"].map(getElement);
let consortium = null;
let isConnected = false;

/** The selected `round` and `bank` are in the URL, so that a reload and the Back button work. */
function getParameter(name) {
  return new URLSearchParams(location.search).get(name) ?? "";
}

function setParameter(name, value) {
  if (value === getParameter(name)) return;
  const parameters = new URLSearchParams(location.search);
  if (value) parameters.set(name, value);
  else parameters.delete(name);
  history.pushState(null, "", `?${parameters}`);
  updatePanels();
}

function restoreSelection() {
  roundInput.value = getParameter("round");
  updatePanels();
}

const getCurrentClosedRound = () => getClosedRound(consortium.timing, getTimeMs());

function updatePanels() {
  if (!consortium || !bankNames) return;
  const { own_bank_id: ownBankId, last_readable_round: lastReadableRound } = consortium;
  const bankText = getParameter("bank");
  const view = {
    roundText: getParameter("round"),
    bankText,
    closedRound: getCurrentClosedRound(),
    finalRound: finalRound && Math.min(finalRound, lastReadableRound ?? Infinity),
    isFormerMember: lastReadableRound !== null && finalRound > lastReadableRound,
    selectedBankId: bankText ? findBankId(bankText) : (ownBankId ?? 0),
    ownBankId,
  };
  updateLeaderboard(view);
  updateTimeline(view);
  updateHistory(view);
  updateLookup(view);
  updateGovernance(view);
}

async function checkConnection() {
  const { data, error } = await fetchResult("consortium", { signal: AbortSignal.timeout(HEARTBEAT_TIMEOUT_MS) });
  isConnected = Boolean(data);
  const age = consortium ? ` Nothing was updated after ${formatTime(consortium.time_ms)}.` : "";
  setText(getElement("connection-error"), isConnected ? "" : error + age);
  if (!isConnected) return resetHealth();
  consortium = data;
  renderHeader(consortium);
  loadBankNames(consortium.members_hash).then(updatePanels);
}

async function checkFinalRound() {
  const previousRound = finalRound;
  await updateFinalRound(getCurrentClosedRound());
  if (finalRound !== previousRound) updatePanels();
}

async function checkStatus() {
  await updateStatus(getCurrentClosedRound());
  updatePanels();
}

async function repeatTask(runTask, intervalMs = POLL_INTERVAL_MS) {
  await runTask();
  setTimeout(repeatTask, intervalMs, runTask, intervalMs);
}

/** Repeats `runTask` only while the page is visible and the explorer process answers. */
function pollValidators(runTask, intervalMs) {
  repeatTask(() => (isConnected && !document.hidden ? runTask() : resetHealth()), intervalMs);
}

restoreSelection();
window.onpopstate = restoreSelection;
roundInput.onchange = () => setParameter("round", roundInput.value.trim());
connectBankSearch((bankId) => setParameter("bank", bankId));
getElement("entries").onclick = ({ target }) => {
  if (target.matches("button")) setParameter("bank", target.value);
};
getElement("entries").closest(".scroll").onkeydown = moveFocus;
getElement("previous-page").onclick = () => movePage(-1);
getElement("next-page").onclick = () => movePage(1);
receiptInput.onchange = () => {
  lookupForm.reset();
  if (receiptInput.files.length) selectReceipt(receiptInput.files[0]);
  else resetLookup();
  updatePanels();
};
lookupForm.onsubmit = (event) => {
  event.preventDefault();
  receiptInput.value = "";
  selectTransaction(lookupForm.elements.round.value.trim(), lookupForm.elements.submission.value);
  updatePanels();
};

await repeatTask(checkConnection);
// Each has its own loop, so that a silent validator delays only the answers that need it.
pollValidators(checkFinalRound, FINAL_ROUND_POLL_INTERVAL_MS);
pollValidators(updateAvailability);
pollValidators(checkStatus);
