// Builds the page's elements. Users' text becomes text nodes, and is never parsed as HTML.

const MAX_ROW_COUNT = 200;
const INVISIBLE_CHARACTER = String.raw`[\p{C}\p{Z}\p{Default_Ignorable_Code_Point}\u2800]`;
// In a name, a space is visible only between two other characters.
const INVISIBLE_IN_NAME = new RegExp(`((?!(?<=[^ ]) [^ ])${INVISIBLE_CHARACTER})`, "u");
const INVISIBLE_IN_TEXT = new RegExp(`((?![ \\t\\n])${INVISIBLE_CHARACTER})`, "u");

export const sumValues = (items, getValue) => items.reduce((sum, item) => sum + Number(getValue(item)), 0);
export const formatCount = (count) => Number(count).toLocaleString("en-US", { maximumFractionDigits: 1 });

export function formatDuration(millis) {
  const seconds = Math.floor(millis / 1000);
  if (seconds < 1) return `${formatCount(millis)} ms`;
  if (seconds < 60) return `${(millis / 1000).toFixed(1)} s`;
  if (seconds < 3600) return `${Math.floor(seconds / 60)} min ${seconds % 60} s`;
  return `${Math.floor(seconds / 3600)} h ${Math.floor(seconds / 60) % 60} min`;
}

export const formatTime = (epochMillis) => (epochMillis ? new Date(Number(epochMillis)).toLocaleString() : "");

/** Returns the name of a queue or a group as a segment of a path. */
export function encodeSegment(name) {
  if (name === "." || name === "..") throw new Error("A browser removes this name from a path. Use the command line.");
  return encodeURIComponent(name);
}

/** `content` is a string, a node, or an array of those. */
export function createElement(tagName, content = [], properties = {}) {
  const element = Object.assign(document.createElement(tagName), properties);
  element.append(...[content].flat());
  return element;
}

function revealCharacters(text, pattern) {
  return text.split(pattern).map((part, index) => {
    if (index % 2 === 0) return part;
    const codePoint = part.codePointAt(0).toString(16).toUpperCase().padStart(4, "0");
    return createElement("span", `U+${codePoint}`, { className: "invisible" });
  });
}

export const createName = (name) => createElement("bdi", revealCharacters(name, INVISIBLE_IN_NAME));
export const createText = (text) => createElement("pre", revealCharacters(text, INVISIBLE_IN_TEXT));
export const createWarning = (content) => createElement("span", content, { className: "warning" });
export const createDeadCount = (count) => (count > 0 ? createWarning(formatCount(count)) : "0");
export const createHolder = (lease) => [createName(lease.owner || "(unnamed)"), lease.revoked ? " (revoked)" : ""];

/** Links to the view that `parameters` select. */
export function createLink(content, parameters) {
  return createElement("a", content, { href: `#${new URLSearchParams(parameters)}` });
}

/** An entry is [label, content]. */
export function createSummary(entries) {
  return createElement("dl", entries.map(([label, content]) =>
    createElement("div", [createElement("dt", label), createElement("dd", content)])));
}

/** A column is [heading, getContent, className]. The class "text" aligns it to the left. */
export function createTable(id, rows, emptyText, columns) {
  if (rows.length === 0) return createElement("section", createElement("p", emptyText), { id });
  const table = createElement("table");
  table.createTHead().insertRow().append(
    ...columns.map(([heading, , className = ""]) => createElement("th", heading, { className })));
  const body = table.createTBody();
  for (const row of rows.slice(0, MAX_ROW_COUNT)) {
    body.insertRow().append(
      ...columns.map(([, getContent, className = ""]) => createElement("td", getContent(row), { className })));
  }
  const section = createElement("section", table, { id });
  if (rows.length > MAX_ROW_COUNT) {
    section.append(createElement("p", `The first ${MAX_ROW_COUNT} of ${formatCount(rows.length)}.`));
  }
  return section;
}
