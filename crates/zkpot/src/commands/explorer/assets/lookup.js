// What became of one transaction, given its receipt file or its round and id.

import { getElement, setText } from "./dom.js";
import { describeMetric, formatHash, formatScore } from "./format.js";
import { Panel } from "./panel.js";
import { fetchResult, fetchRoundResult } from "./request.js";

/** Every receipt is shorter, so this prefix of a longer file is refused like the whole file. */
const MAX_UPLOAD_LENGTH = 1 << 20;

const panel = new Panel("explanation", renderExplanation, clearExplanation);
/** Sends the request of the selected look-up. */
let sendRequest = null;

export function selectReceipt(file) {
  const upload = file.slice(0, MAX_UPLOAD_LENGTH).arrayBuffer();
  sendRequest = (signal) =>
    upload.then(
      (body) => fetchResult("receipts", { method: "POST", body, signal }),
      () => ({ error: "The browser cannot read the file." }),
    );
}

export function selectTransaction(roundText, id) {
  sendRequest = (signal) => fetchRoundResult(roundText, `/entries?${new URLSearchParams({ id })}`, { signal });
}

export function resetLookup() {
  sendRequest = null;
  panel.resetSelection("");
}

export function updateLookup({ finalRound }) {
  if (sendRequest) panel.loadSelection(sendRequest, finalRound, sendRequest);
}

function clearExplanation() {
  setText(getElement("lookup-score"), "");
  setText(getElement("lookup-warning"), "");
}

function renderExplanation(report) {
  setText(getElement("lookup-score"), report.metric ? describeScore(report) : "");
  setText(getElement("lookup-warning"), report.warning ? `${report.warning} Keep the receipt file.` : "");
  const sender = report.bank ? `, sent by ${report.bank}` : "";
  return `Transaction ${formatHash(report.submission_id)} of round ${report.round}${sender}. ${report.explanation}`;
}

function describeScore(score) {
  const [rankingScore, precision, recall] = formatScore(score);
  return `${describeMetric(score.metric).title} ${rankingScore}, precision ${precision}, recall ${recall}.`;
}
