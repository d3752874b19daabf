// Connects the controls, the URL and the polling loops to the panels.

import { getElement, setText } from "./dom.js";
import { formatTime } from "./format.js";
import { renderHeader } from "./header.js";
import { finalRound, resetHealth, updateHealth } from "./health.js";
import { updateHistory } from "./history.js";
import { moveFocus, updateLeaderboard } from "./leaderboard.js";
import { resetLookup, selectReceipt, selectTransaction, updateLookup } from "./lookup.js";
import { fetchResult } from "./request.js";

const POLL_INTERVAL_MS = 2000;
const HEARTBEAT_TIMEOUT_MS = 4000;

const [roundInput, bankSelect, receiptInput, lookupForm] = ["round", "bank", "receipt", "lookup"].map(getElement);
/** The selected `round` and `bank`. They are in the URL, so that they survive a reload. */
const parameters = new URLSearchParams(location.search);
let consortium = null;
let isConnected = false;

function setParameter(name, value) {
  if (value) parameters.set(name, value);
  else parameters.delete(name);
  history.replaceState(null, "", `?${parameters}`);
  updatePanels();
}

function updatePanels() {
  if (!consortium) return;
  const { bank_names: bankNames, own_bank_id: ownBankId } = consortium;
  const requestedBankId = Number.parseInt(parameters.get("bank"));
  const selectedBankId = requestedBankId in bankNames ? requestedBankId : (ownBankId ?? 0);
  // Banks are only ever appended. Changing the other options would disturb the open list.
  for (let id = bankSelect.length; id < bankNames.length; id++) bankSelect.add(new Option(bankNames[id], id));
  if (bankSelect.selectedIndex !== selectedBankId) bankSelect.selectedIndex = selectedBankId;
  const view = { roundText: parameters.get("round") ?? "", finalRound, selectedBankId, ownBankId };
  updateLeaderboard(view);
  updateHistory(view);
  updateLookup(view);
}

async function checkConnection() {
  const { data, error } = await fetchResult("consortium", { signal: AbortSignal.timeout(HEARTBEAT_TIMEOUT_MS) });
  isConnected = Boolean(data);
  const age = consortium ? ` Nothing was updated after ${formatTime(consortium.time_ms)}.` : "";
  setText(getElement("connection-error"), isConnected ? "" : error + age);
  if (!isConnected) return resetHealth();
  consortium = data;
  renderHeader(consortium);
  updatePanels();
}

async function checkHealth() {
  if (!isConnected || document.hidden) return resetHealth();
  await updateHealth();
  updatePanels();
}

async function repeatTask(runTask) {
  await runTask();
  setTimeout(repeatTask, POLL_INTERVAL_MS, runTask);
}

roundInput.value = parameters.get("round");
roundInput.onchange = () => setParameter("round", roundInput.value.trim());
bankSelect.onchange = () => setParameter("bank", bankSelect.value);
getElement("entries").onclick = ({ target }) => {
  if (target.matches("button")) setParameter("bank", target.value);
};
getElement("entries").closest(".scroll").onkeydown = moveFocus;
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
repeatTask(checkHealth);
