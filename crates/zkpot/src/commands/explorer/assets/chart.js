// Line and bar charts of one value per round, as SVG.

const WIDTH = 560;
const HEIGHT = 130;
const PLOT = { left: 72, right: WIDTH - 8, top: 26, bottom: HEIGHT - 22 };

function createShape(name, attributes, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", name);
  for (const [key, value] of Object.entries(attributes)) shape.setAttribute(key, value);
  shape.append(...children);
  return shape;
}

/** Draws `points`, a non-empty list of `{ round, value }`. Bars start at zero; a line does not. */
export function drawChart({ title, points, firstRound, lastRound, hasBars, formatValue }) {
  const values = points.map((point) => point.value);
  const [low, high] = [hasBars ? 0 : Math.min(...values), Math.max(...values)];
  const step = (PLOT.right - PLOT.left) / (lastRound - firstRound + 1);
  const getX = (round) => PLOT.left + (round - firstRound + 0.5) * step;
  const getShare = (value) => (high > low ? (value - low) / (high - low) : hasBars ? 0 : 0.5);
  const getY = (value) => PLOT.bottom - getShare(value) * (PLOT.bottom - PLOT.top);

  const chart = createShape("svg", { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": title });
  chart.append(createShape("text", { x: PLOT.left, y: 14 }, title));
  for (const value of new Set([low, high])) {
    const y = getY(value);
    chart.append(
      createShape("line", { x1: PLOT.left, x2: PLOT.right, y1: y, y2: y }),
      createShape("text", { x: PLOT.left - 6, y: y + 4, "text-anchor": "end" }, formatValue(value)),
    );
  }
  for (const round of new Set([firstRound, lastRound])) {
    const anchor = round === firstRound ? "middle" : "end";
    chart.append(createShape("text", { x: getX(round), y: HEIGHT - 4, "text-anchor": anchor }, `round ${round}`));
  }
  if (!hasBars) {
    const path = points.map(({ round, value }) => `${getX(round)},${getY(value)}`);
    chart.append(createShape("polyline", { points: path.join(" ") }));
  }
  for (const { round, value } of points) {
    const [x, y, width] = [getX(round), getY(value), Math.min(step * 0.7, 24)];
    const tooltip = createShape("title", {}, `Round ${round}: ${formatValue(value)}`);
    chart.append(
      hasBars
        ? createShape("rect", { x: x - width / 2, y, width, height: PLOT.bottom - y }, tooltip)
        : createShape("circle", { cx: x, cy: y, r: Math.min(3, step / 2) }, tooltip),
    );
  }
  return chart;
}
