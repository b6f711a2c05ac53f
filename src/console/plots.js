import { el, svg } from "./dom.js";
import { label, real, time } from "./format.js";

// A bar as long as `share` of its track.
export function meter(share, style = "") {
  const bar = el("span", { class: share < 0 ? "negative" : style });
  bar.style.width = `${Math.min(1, Math.abs(share) || 0) * 100}%`;
  return el("span", { class: "meter" }, bar);
}

// The strongest labels of one mode.
export function loadingPlot(mode, loadings) {
  const peak = Math.abs(loadings[0]?.value);
  const rows = loadings.map((it) => [
    label(mode, it.label),
    meter(it.value / peak),
    el("span", { class: "number" }, it.value.toFixed(3)),
  ]);
  return el("div", { class: "loadings" }, rows);
}

// Gives each of these times a place, counted in bins. Long gaps are shortened, so that one old log
// does not squeeze the rest into a line.
export function timeAxis(times, binSeconds) {
  const sorted = [...new Set(times)].sort((a, b) => a - b);
  const places = new Map();
  let length = 0;
  sorted.forEach((hour, i) => {
    length += i ? Math.min((hour - sorted[i - 1]) / binSeconds, 24) : 1;
    places.set(hour, length - 1);
  });
  return { places, length };
}

export function activityStrip(hours, { places, length }, style) {
  const width = Math.max(1, length / 100);
  const mark = (hour) =>
    svg("rect", { x: Math.min(places.get(hour), length - width), width, height: 1 });
  const shape = {
    class: `strip ${style}`,
    viewBox: `0 0 ${length} 1`,
    preserveAspectRatio: "none",
  };
  const title = svg("title", {}, `${time(hours[0])} to ${time(hours.at(-1))}`);
  return svg("svg", shape, title, hours.map(mark));
}

// The same with a height for each bin.
export function smallTimePlot(points, { places, length }) {
  const width = Math.max(1, length / 100);
  const peak = Math.max(...points.map((it) => it.value));
  const column = ({ label: hour, value }) => {
    const height = Math.max(value / peak, 0.1);
    const box = { x: Math.min(places.get(hour), length - width), y: 1 - height, width, height };
    return svg("rect", box, svg("title", {}, time(hour)));
  };
  return svg("svg", { class: "strip tall", viewBox: `0 0 ${length} 1`, preserveAspectRatio: "none", role: "img" }, points.map(column));
}

// One column per bin. Bins without any flow are left out, and a dashed line stands for them.
export function timePlot(points, binSeconds, format = (value) => value.toFixed(2)) {
  const [width, height, left, top, bottom] = [1200, 190, 48, 10, 26];
  const high = points.reduce((most, it) => Math.max(most, it.value), 1e-9);
  const low = points.reduce((least, it) => Math.min(least, it.value), 0);
  const y = (value) => top + ((height - top - bottom) * (high - value)) / (high - low);
  const step = (width - left) / points.length;
  const thickness = Math.min(step * 0.8, 48);
  const column = ({ label: hour, value }, i) => {
    const box = {
      class: value < 0 ? "negative" : "",
      x: left + step * (i + 0.5) - thickness / 2,
      y: y(Math.max(value, 0)),
      width: thickness,
      height: Math.abs(y(value) - y(0)),
    };
    return svg("rect", box, svg("title", {}, `${time(hour)}: ${real(value)}`));
  };
  const level = (value) => [
    svg("line", { x1: left, x2: width, y1: y(value), y2: y(value) }),
    svg("text", { x: left - 8, y: y(value) + 4, "text-anchor": "end" }, format(value)),
  ];
  const every = Math.ceil(points.length / 6);
  const tick = ({ label: hour }, i) => {
    const x = left + step * (i + 0.5) - thickness / 2;
    return i % every === 0 && x < width - 110 && svg("text", { x, y: height - 6 }, time(hour));
  };
  const gap = ({ label: hour }, i) => {
    if (i === 0 || hour - points[i - 1].label <= binSeconds) return null;
    const x = left + step * i;
    const title = svg("title", {}, `No flows from ${time(points[i - 1].label + binSeconds)} to ${time(hour)}`);
    return svg("line", { class: "gap", x1: x, x2: x, y1: top, y2: height - bottom + 6 }, title);
  };
  const levels = [0, ...[high, low].filter((value) => Math.abs(y(value) - y(0)) > 14)];
  const shape = { class: "time-plot", viewBox: `0 0 ${width} ${height}`, role: "img" };
  return svg("svg", shape, levels.map(level), points.map(column), points.map(gap), points.map(tick));
}
