// Plots the servers' histories.

import { createElement, formatCount, formatDuration, sumValues } from "./status-elements.js";

export const SAMPLE_INTERVAL_MILLIS = 15_000;
const STEP_COUNT = 240;
const PLOT_HEIGHT = 100;

const sumAll = (values) => sumValues(values, (value) => value);
const findMax = (values) => Math.max(...values);

/** A measure combines one value for each server, which comes from two consecutive samples. */
const measureRate = (field) => ({
  combine: sumAll,
  getValue: (sample, previous) =>
    (1000 * (sample[field] - (previous?.[field] ?? 0))) / (sample.uptime_ms - (previous?.uptime_ms ?? 0)),
});
const measureMax = (field, divisor) => ({ combine: findMax, getValue: (sample) => sample[field] / divisor });

/** Returns a value for each step of the last hour, or NaN where no server has one. */
function computeValues(servers, { combine, getValue }) {
  return Array.from({ length: STEP_COUNT + 1 }, (_, step) => {
    // The servers share no clock, so their samples are aligned by their ages.
    const ageMillis = (STEP_COUNT - step) * SAMPLE_INTERVAL_MILLIS;
    const values = servers
      .filter((server) => server.history.length > 0 && server.uptime_ms >= ageMillis)
      .map(({ history, uptime_ms: uptimeMillis }) => {
        const index = history.findIndex((sample) =>
          sample.uptime_ms >= uptimeMillis - ageMillis || sample === history.at(-1));
        return getValue(history[index], history[index - 1]);
      })
      .filter(Number.isFinite);
    return values.length === 0 ? NaN : combine(values);
  });
}

function createSvgElement(tagName, attributes) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tagName);
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  return element;
}

function createLine(values, maxValue, className) {
  const commands = values.map((value, step) => {
    if (Number.isNaN(value)) return "";
    const point = `${step} ${(PLOT_HEIGHT * (1 - value / maxValue)).toFixed(1)}`;
    // The empty segment shows a value that has no neighbour as a dot.
    return Number.isFinite(values[step - 1]) ? `L${point}` : `M${point}h0`;
  });
  return createSvgElement("path", { d: commands.join(""), class: className });
}

function createChart(id, title, formatValue, servers, measuresByLabel) {
  const series = Object.entries(measuresByLabel).map(([label, measure], index) =>
    ({ label, values: computeValues(servers, measure), className: `series-${index}` }));
  const maxValue = findMax([0, ...series.flatMap(({ values }) => values).filter(Number.isFinite)]);
  const plot = createSvgElement("svg", {
    viewBox: `0 0 ${STEP_COUNT} ${PLOT_HEIGHT}`, preserveAspectRatio: "none", role: "img", "aria-label": title,
  });
  plot.append(...series.map(({ values, className }) => createLine(values, maxValue || 1, className)));
  const legend = series.map(({ label, values, className }) =>
    createElement("span", `${label} ${Number.isNaN(values.at(-1)) ? "–" : formatValue(values.at(-1))}`, { className }));
  const axisLabels = ["1 h ago", `peak ${formatValue(maxValue)}`, "now"].map((text) => createElement("span", text));
  return createElement(
    "figure",
    [createElement("figcaption", title), createElement("p", legend), plot, createElement("p", axisLabels)],
    { id });
}

export function createCharts(servers) {
  return createElement("div", [
    createChart("call-rate", "Calls a second", formatCount, servers,
      { All: measureRate("call_count"), Failed: measureRate("failed_call_count") }),
    createChart("message-rate", "Messages a second", formatCount, servers,
      { Enqueued: measureRate("enqueued_count"), Delivered: measureRate("delivered_count") }),
    createChart("backlog-age", "Backlog age", formatDuration, servers, { Oldest: measureMax("oldest_age_ms", 1) }),
    createChart("latency", "Latency of the slowest server", formatDuration, servers,
      { Median: measureMax("median_latency_us", 1000), p99: measureMax("p99_latency_us", 1000) }),
  ], { className: "charts" });
}
