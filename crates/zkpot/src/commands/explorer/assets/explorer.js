// Fills the page from the explorer's own endpoints. All text is inserted as text, never as markup.

import { drawChart } from "./chart.js";

const STATUS_INTERVAL_MS = 2000;
const COUNTDOWN_INTERVAL_MS = 250;

const state = { timing: null, clockOffsetMs: 0, finalRound: null };
/** The number of the latest request for each message element. Answers to earlier ones are dropped. */
const requestNumbers = new Map();

const getElement = (id) => document.getElementById(id);
const formatAccuracy = (accuracy) => `${(100 * accuracy).toFixed(3)}%`;
const formatAmount = (amount) => amount.toLocaleString("en");
const formatShare = (share) => (share === null ? "undefined" : `${(100 * share).toFixed(1)}%`);
const formatCoefficient = (coefficient) => coefficient.toFixed(5);

const METRICS = {
  accuracy: { title: "Accuracy", formatValue: formatAccuracy },
  balanced_accuracy: { title: "Balanced accuracy", formatValue: formatAccuracy },
  f1: { title: "F1", formatValue: formatCoefficient },
  mcc: { title: "MCC", formatValue: formatCoefficient },
  cost: { title: "Cost", formatValue: formatAmount },
};
const describeMetric = (metric) => METRICS[metric.cost ? "cost" : metric];

function createElement(name, properties, ...children) {
  const element = Object.assign(document.createElement(name), properties);
  element.append(...children);
  return element;
}

/** Keeps amounts beyond 2^53 exact. */
function parseExactly(key, value, context) {
  return Number.isInteger(value) && !Number.isSafeInteger(value) && context ? BigInt(context.source) : value;
}

/** Fetches `path`, and shows what `render` returns, or the error, in the element `messageId`. */
async function loadInto(messageId, path, render, options) {
  const requestNumber = (requestNumbers.get(messageId) ?? 0) + 1;
  requestNumbers.set(messageId, requestNumber);
  let data, errorText;
  try {
    const response = await fetch(`api/${path}`, options);
    const text = await response.text();
    if (response.ok) data = JSON.parse(text, parseExactly);
    else errorText = text;
  } catch {
    errorText = "The explorer process does not answer.";
  }
  if (requestNumbers.get(messageId) !== requestNumber) return;
  const message = getElement(messageId);
  message.textContent = errorText ?? render(data);
  message.classList.toggle("error", errorText !== undefined);
}

function renderConsortium({ chain_id, timing, time_ms, bank_names, own_bank_id }) {
  Object.assign(state, { timing, clockOffsetMs: time_ms - Date.now() });
  getElement("chain").textContent = `Chain ${chain_id.slice(0, 16)}, ${formatAmount(bank_names.length)} banks`;
  const select = getElement("bank");
  const selectedId = select.value || (own_bank_id ?? 0);
  select.replaceChildren(...bank_names.map((name, id) => new Option(name, id)));
  select.value = selectedId;
  return "";
}

function renderCountdown() {
  if (!state.timing) return;
  const { start_time_ms: startMs, round_duration_ms: durationMs } = state.timing;
  const nowMs = Date.now() + state.clockOffsetMs;
  const round = Math.max(0, Math.floor((nowMs - startMs) / durationMs) + 1);
  const seconds = Math.ceil((startMs + round * durationMs - nowMs) / 1000);
  getElement("open-round").textContent = round ? `Round ${round} closes in` : "Round 1 opens in";
  getElement("countdown").textContent = `${Math.floor(seconds / 60)}:${String(seconds % 60).padStart(2, "0")}`;
}

function renderStatus({ validators, ready_count, quorum_size, final_round, stalled_round }) {
  const items = validators.map(({ name, availability, error, stall_reason }) => {
    const isReady = availability === "ready";
    const properties = { className: isReady ? "ready" : "", title: error ?? stall_reason ?? "" };
    return createElement("li", properties, isReady ? name : `${name}: ${availability ?? "unreachable"}`);
  });
  getElement("validators").replaceChildren(...items);
  if (final_round !== null && (state.finalRound === null || final_round > state.finalRound)) {
    state.finalRound = final_round;
    loadInto("connection-error", "consortium", renderConsortium).then(loadHistory).then(loadLeaderboard);
  }
  const reason = validators.find((validator) => validator.stall_reason)?.stall_reason ?? "no reason given";
  const stall = stalled_round ? ` Round ${stalled_round} is overdue: ${reason}.` : "";
  return `${ready_count} of ${validators.length} are ready; a quorum is ${quorum_size}.${stall}`;
}

function renderLeaderboard(record) {
  const metric = describeMetric(record.metric);
  getElement("metric").textContent = metric.title;
  const rankedEntries = record.entries.filter((entry) => entry.rank !== null);
  const rows = rankedEntries.map((entry) => {
    const selectBank = () => {
      getElement("bank").value = entry.bank_id;
      loadHistory();
    };
    const cells = [
      entry.rank,
      createElement("button", { onclick: selectBank }, entry.bank),
      metric.formatValue(entry.ranking_score),
      formatShare(entry.precision),
      formatShare(entry.recall),
      formatAmount(entry.reward),
    ];
    const row = createElement("tr", {}, ...cells.map((cell) => createElement("td", {}, cell)));
    row.dataset.bankId = entry.bank_id;
    return row;
  });
  getElement("entries").replaceChildren(...rows);
  highlightSelectedBank();
  const evaluation = record.benchmark?.evaluation;
  const benchmark = evaluation ? (evaluation === "public" ? "a public benchmark" : "a holdout benchmark") : "no benchmark";
  return (
    `Round ${record.round}: ${formatAmount(rows.length)} banks ranked by ${metric.title.toLowerCase()} on ${benchmark}. ` +
    `Record ${record.record_hash.slice(0, 16)}, signed by ${record.signature_count} validators.`
  );
}

function highlightSelectedBank() {
  const selectedId = getElement("bank").value;
  for (const row of getElement("entries").rows) row.classList.toggle("selected", row.dataset.bankId === selectedId);
}

function renderHistory({ first_round: firstRound, last_round: lastRound, standings }) {
  const charts = getElement("charts");
  if (standings.length === 0) {
    charts.replaceChildren();
    return "This bank has no ranked submission in the recent rounds.";
  }
  const drawField = (selection, field, options) => {
    const points = selection.map((standing) => ({ round: standing.round, value: Number(standing[field]) }));
    return drawChart({ points, firstRound, lastRound, ...options });
  };
  const standingsByMetric = Map.groupBy(standings, (standing) => describeMetric(standing.metric));
  charts.replaceChildren(
    ...Array.from(standingsByMetric, ([metric, selection]) => drawField(selection, "ranking_score", metric)),
    drawField(standings, "reward", { title: "Reward", formatValue: formatAmount, hasBars: true }),
  );
  const total = standings.reduce((sum, standing) => sum + BigInt(standing.reward), 0n);
  return `Ranked in ${standings.length} of rounds ${firstRound} to ${lastRound}, with total rewards of ${formatAmount(total)}.`;
}

function renderExplanation({ round, submission_id, explanation }) {
  return `Transaction ${submission_id.slice(0, 16)} of round ${round}. ${explanation}`;
}

async function loadLeaderboard() {
  const round = getElement("round").value || state.finalRound;
  if (round) await loadInto("round-summary", `rounds/${round}`, renderLeaderboard);
  else getElement("round-summary").textContent = "No round is final yet.";
}

function loadHistory() {
  highlightSelectedBank();
  const bankId = getElement("bank").value;
  if (bankId) loadInto("history-summary", `banks/${bankId}`, renderHistory);
}

async function pollStatus() {
  if (!document.hidden) await loadInto("health", "status", renderStatus);
  setTimeout(pollStatus, STATUS_INTERVAL_MS);
}

getElement("round").onchange = () => {
  getElement("entries").replaceChildren();
  loadLeaderboard();
};
getElement("bank").onchange = loadHistory;
getElement("receipt").onchange = ({ target: { files } }) => {
  if (files.length) loadInto("explanation", "receipts", renderExplanation, { method: "POST", body: files[0] });
};
getElement("lookup").onsubmit = (event) => {
  event.preventDefault();
  const { round, submission } = event.target.elements;
  loadInto("explanation", `rounds/${round.value}/entries/${submission.value.trim()}`, renderExplanation);
};

await loadInto("connection-error", "consortium", renderConsortium);
renderCountdown();
setInterval(renderCountdown, COUNTDOWN_INTERVAL_MS);
pollStatus();
