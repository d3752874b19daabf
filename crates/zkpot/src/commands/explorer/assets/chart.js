// Line and bar charts of one value per round. The labels are HTML, so they neither shrink nor clip.

import { createElement } from "./dom.js";

const MAX_BAR_WIDTH_PERCENT = 5;

/** Numbers in `attributes` are percentages of the plot. */
function createShape(name, attributes, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", name);
  for (const [key, value] of Object.entries(attributes)) {
    shape.setAttribute(key, typeof value === "number" ? `${value}%` : value);
  }
  shape.append(...children);
  return shape;
}

function createAxis(className, labels) {
  return createElement("div", { className }, ...labels.map((label) => createElement("span", {}, label)));
}

/**
 * Draws `points`, a non-empty list of `{ round, value }` in the order of rounds. Bars start at zero.
 * A line joins only consecutive rounds. `isInverted` puts the lowest value at the top.
 */
export function drawChart({ title, points, firstRound, lastRound, hasBars, isInverted, formatValue }) {
  const values = points.map((point) => point.value).sort((left, right) => (left > right) - (left < right));
  const range = [hasBars ? 0 : values[0], values.at(-1)];
  const [top, bottom] = isInverted ? range : range.toReversed();
  const span = Number(bottom) - Number(top);
  const step = 100 / (lastRound - firstRound + 1);
  const getX = (round) => (round - firstRound + 0.5) * step;
  const getY = (value) => (span ? 100 * ((Number(value) - Number(top)) / span) : hasBars ? 100 : 50);

  const ticks = span ? [top, bottom] : [top];
  const plot = createShape("svg", { role: "img", "aria-label": title });
  plot.append(...ticks.map(getY).map((y) => createShape("line", { x1: 0, x2: 100, y1: y, y2: y })));
  for (const [index, { round, value }] of points.entries()) {
    const [x, y, previous] = [getX(round), getY(value), points[index - 1]];
    const tooltip = createShape("title", {}, `Round ${round}: ${formatValue(value)}`);
    if (hasBars) {
      const width = Math.min(step * 0.7, MAX_BAR_WIDTH_PERCENT);
      plot.append(createShape("rect", { x: x - width / 2, y, width, height: 100 - y }, tooltip));
      continue;
    }
    if (previous?.round === round - 1) {
      plot.append(createShape("line", { class: "segment", x1: x - step, y1: getY(previous.value), x2: x, y2: y }));
    }
    plot.append(createShape("circle", { cx: x, cy: y, r: "2.5" }, tooltip));
  }
  const roundLabels = Array.from(new Set([firstRound, lastRound]), (round) => `round ${round}`);
  const parts = [createAxis("value-axis", ticks.map(formatValue)), plot, createAxis("round-axis", roundLabels)];
  return createElement("figure", { className: hasBars ? "bars" : "" }, createElement("figcaption", {}, title), ...parts);
}
