// The text of amounts, times, hashes and scores.

export const formatAmount = (amount) => amount.toLocaleString("en");
export const formatCount = (count, noun) => `${formatAmount(count)} ${noun}${count === 1 ? "" : "s"}`;
export const formatDuration = (durationMs) => (durationMs < 10_000 ? `${durationMs} ms` : `${formatDecimal(durationMs / 1000, 1)} s`);
export const formatHash = (hash) => hash.slice(0, 16);
export const formatTime = (time) => `${new Date(time).toISOString().slice(0, 19).replace("T", " ")} UTC`;

const formatAccuracy = (accuracy) => `${formatDecimal(100 * accuracy, 3)}%`;
const formatCoefficient = (coefficient) => formatDecimal(coefficient, 5);
const formatShare = (share) => (share === null ? "undefined" : `${formatDecimal(100 * share, 1)}%`);

/** Rounds an exact tie to even, like the commands' reports. `toFixed` rounds it away from zero. */
function formatDecimal(value, digitCount) {
  if (!Number.isInteger(value * 2 ** (digitCount + 1))) return value.toFixed(digitCount);
  const digits = { minimumFractionDigits: digitCount, maximumFractionDigits: digitCount };
  return value.toLocaleString("en", { ...digits, roundingMode: "halfEven" });
}

const METRICS = {
  accuracy: { title: "Accuracy", name: "accuracy", formatValue: formatAccuracy },
  balanced_accuracy: { title: "Balanced accuracy", name: "balanced accuracy", formatValue: formatAccuracy },
  f1: { title: "F1", name: "F1", formatValue: formatCoefficient },
  mcc: { title: "MCC", name: "MCC", formatValue: formatCoefficient },
};

/** Returns the `title` and `name` of `metric`, a `suffix` with its parameters, and `formatValue`. */
export function describeMetric(metric) {
  if (metric.recall_at_fpr) {
    const percentage = metric.recall_at_fpr.max_false_positives_per_million / 10_000;
    const suffix = ` (0 above a false-positive rate of ${percentage}%)`;
    return { title: "Recall at FPR", name: "recall", suffix, formatValue: formatAccuracy };
  }
  if (!metric.cost) return { ...METRICS[metric], suffix: "" };
  const [falseAlarmPrice, missPrice] = [metric.cost.false_alarm_price, metric.cost.miss_price].map(formatAmount);
  const suffix = ` (${falseAlarmPrice} per false alarm, ${missPrice} per miss; lower is better)`;
  return { title: "Cost", name: "cost", suffix, formatValue: formatAmount };
}

export function describeRanking({ metric, benchmark: { digest, evaluation } }) {
  const { name, suffix } = describeMetric(metric);
  const benchmark = evaluation.holdout
    ? `holdout ${formatHash(digest)} with cut-off round ${evaluation.holdout.cutoff_round}`
    : `public benchmark ${formatHash(digest)}`;
  return `ranked by ${name}${suffix} on ${benchmark}`;
}

/** Returns the texts of the ranking score, the precision and the recall. */
export function formatScore({ metric, ranking_score, precision, recall }) {
  return [describeMetric(metric).formatValue(ranking_score), formatShare(precision), formatShare(recall)];
}
