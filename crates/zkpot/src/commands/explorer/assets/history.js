// One bank's scores, ranks and rewards in the recent rounds, as charts and as a table.

import { bankNames } from "./banks.js";
import { drawChart } from "./chart.js";
import { createCell, createElement, getElement, setText } from "./dom.js";
import { describeMetric, formatAmount, formatScore, formatTime } from "./format.js";
import { describeBank } from "./governance.js";
import { Panel } from "./panel.js";
import { fetchResult } from "./request.js";

const panel = new Panel("history-summary", renderHistory, clearHistory);

export function updateHistory({ bankText, selectedBankId, finalRound }) {
  setText(getElement("bank-name"), bankNames[selectedBankId] ?? "");
  if (selectedBankId === null) return panel.resetSelection(`No bank has the id or name “${bankText}”.`, true);
  panel.loadSelection(selectedBankId, finalRound, (signal) => fetchResult(`banks/${selectedBankId}`, { signal }));
}

function clearHistory() {
  setText(getElement("bank-status"), "");
  getElement("charts").replaceChildren();
  getElement("standings").replaceChildren();
  setText(getElement("history-metric"), "Score");
}

function renderHistory({ bank, ...history }) {
  const summary = renderStandings(history);
  setText(getElement("bank-status"), bank ? describeBank(bank) : "");
  return summary;
}

function renderStandings({ first_round: firstRound, last_round: lastRound, standings }) {
  const rounds = `rounds ${firstRound} to ${lastRound}`;
  if (standings.length === 0) {
    clearHistory();
    return lastRound < firstRound ? `Round ${firstRound} is not final yet.` : `This bank has no ranked submission in ${rounds}.`;
  }
  const drawField = (selection, field, options) => {
    const points = selection.map((standing) => ({ round: standing.round, value: standing[field] }));
    return drawChart({ points, firstRound, lastRound, formatValue: formatAmount, ...options });
  };
  // Scores of different metrics, or of different prices, share no axis.
  const standingsByMetric = Map.groupBy(standings, ({ metric }) => {
    const { title, suffix } = describeMetric(metric);
    return title + suffix;
  });
  const scoreCharts = Array.from(standingsByMetric, ([title, selection]) =>
    drawField(selection, "ranking_score", { title, formatValue: describeMetric(selection[0].metric).formatValue }),
  );
  getElement("charts").replaceChildren(
    ...scoreCharts,
    drawField(standings, "rank", { title: "Rank", isInverted: true }),
    drawField(standings, "reward", { title: "Reward", hasBars: true }),
  );
  const hasOneMetric = standingsByMetric.size === 1;
  setText(getElement("history-metric"), hasOneMetric ? describeMetric(standings[0].metric).title : "Score");
  getElement("standings").replaceChildren(...standings.map((standing) => createRow(standing, hasOneMetric)).reverse());
  const total = standings.reduce((sum, standing) => sum + BigInt(standing.reward), 0n);
  return `Ranked in ${standings.length} of ${rounds}, with total rewards of ${formatAmount(total)}.`;
}

function createRow(standing, hasOneMetric) {
  const deadline = createElement("small", {}, formatTime(standing.deadline_ms));
  const round = createElement("td", { className: "subject" }, `${standing.round} `, deadline);
  const rank = createCell(`${standing.rank} of ${standing.ranked_bank_count}`);
  const scores = formatScore(standing).map(createCell);
  if (!hasOneMetric) scores[0].append(" ", createElement("small", {}, describeMetric(standing.metric).name));
  return createElement("tr", {}, round, rank, ...scores, createCell(formatAmount(standing.reward)));
}
