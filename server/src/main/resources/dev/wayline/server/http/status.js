// Names come from users, so they reach the page only through textContent.

const REFRESH_MILLIS = 2000;
const REQUEST_TIMEOUT_MILLIS = 15000;
const MAX_ROW_COUNT = 200;
// The request prices of S3 Standard. StatusMetrics.java has the same two.
const DOLLARS_PER_WRITE = 5e-6;
const DOLLARS_PER_READ = 0.4e-6;

let bearerToken = "";
let previousServers = new Map();

const getElement = (selector) => document.querySelector(selector);
const sumValues = (items, getValue) => items.reduce((sum, item) => sum + Number(getValue(item)), 0);
const getCounter = (server, name) => Number(server.counters[name] ?? 0);
const formatCount = (count) => Number(count).toLocaleString("en-US");
const formatDollars = (dollars) => `$${dollars.toFixed(dollars < 1 ? 4 : 2)}`;

function formatDuration(millis) {
  const seconds = Math.floor(millis / 1000);
  if (seconds < 60) return `${(millis / 1000).toFixed(1)} s`;
  if (seconds < 3600) return `${Math.floor(seconds / 60)} min ${seconds % 60} s`;
  return `${Math.floor(seconds / 3600)} h ${Math.floor(seconds / 60) % 60} min`;
}

function computeCost(server) {
  const writeCount = getCounter(server, "store_writes") + getCounter(server, "store_lists");
  return writeCount * DOLLARS_PER_WRITE + getCounter(server, "store_reads") * DOLLARS_PER_READ;
}

/** Returns null until a server has been seen twice without a restart. */
function computeHourlyCost(servers) {
  const rates = servers.flatMap((server) => {
    const previous = previousServers.get(server.address);
    const elapsedMillis = previous?.reachable ? server.uptime_ms - previous.uptime_ms : 0;
    return elapsedMillis > 0 ? [(computeCost(server) - computeCost(previous)) / elapsedMillis] : [];
  });
  return rates.length === 0 ? null : sumValues(rates, (rate) => rate * 3_600_000);
}

/** Each server reports only the partitions that it owns. */
function mergeQueues(servers) {
  const groups = Map.groupBy(servers.flatMap((server) => server.queues), (part) => part.queue);
  return Array.from(groups, ([name, parts]) => ({
    name,
    ready: sumValues(parts, (part) => part.ready_count),
    inFlight: sumValues(parts, (part) => part.in_flight_count),
    delayed: sumValues(parts, (part) => part.delayed_count),
    dead: sumValues(parts, (part) => part.dead_count),
    oldestAgeMillis: Math.max(...parts.map((part) => part.oldest_age_ms)),
  })).sort((left, right) => right.ready - left.ready || left.name.localeCompare(right.name));
}

function createElement(tagName, textContent = "", className = "") {
  return Object.assign(document.createElement(tagName), { textContent, className });
}

/** A column is [heading, getText, getClass]. The first textColumnCount are left-aligned. */
function renderTable(selector, rows, emptyText, textColumnCount, columns) {
  const section = getElement(selector);
  if (rows.length === 0) {
    section.replaceChildren(createElement("p", emptyText));
    return;
  }
  const getAlignment = (index) => (index < textColumnCount ? "text" : "");
  const table = createElement("table");
  const headings = columns.map(([heading], index) => createElement("th", heading, getAlignment(index)));
  table.createTHead().insertRow().append(...headings);
  const body = table.createTBody();
  for (const row of rows.slice(0, MAX_ROW_COUNT)) {
    const cells = columns.map(([, getText, getClass], index) =>
      createElement("td", getText(row), `${getAlignment(index)} ${getClass?.(row) ?? ""}`));
    body.insertRow().append(...cells);
  }
  section.replaceChildren(table);
  if (rows.length > MAX_ROW_COUNT) {
    section.append(createElement("p", `The first ${MAX_ROW_COUNT} of ${formatCount(rows.length)}.`));
  }
}

function renderSummary({ servers, layout }, queues) {
  const hourlyCost = computeHourlyCost(servers);
  const entries = [
    ["Servers ready", `${sumValues(servers, (server) => server.owning)} of ${servers.length}`],
    ["Layout", layout],
    ["Ready messages", formatCount(sumValues(queues, (queue) => queue.ready))],
    ["In flight", formatCount(sumValues(queues, (queue) => queue.inFlight))],
    ["Store cost per hour", hourlyCost === null ? "…" : formatDollars(hourlyCost)],
    ["Store cost so far", formatDollars(sumValues(servers, computeCost))],
  ];
  getElement("#summary").replaceChildren(...entries.map(([label, value]) => {
    const entry = createElement("div");
    entry.append(createElement("dt", label), createElement("dd", value));
    return entry;
  }));
}

function renderServers(servers) {
  const ifReachable = (getText) => (server) => (server.reachable ? getText(server) : "");
  const formatCounter = (name) => ifReachable((server) => formatCount(getCounter(server, name)));
  const formatState = (server) => (server.owning ? "ready" : server.reachable ? "not ready" : "unreachable");
  renderTable("#servers", servers, "No server is known.", 3, [
    ["Address", (server) => server.address],
    ["State", formatState, (server) => (server.owning ? "ok" : "warning")],
    ["Version", (server) => server.version],
    ["Uptime", ifReachable((server) => formatDuration(server.uptime_ms))],
    ["Cached roots", ifReachable((server) => formatCount(server.cached_root_count))],
    ["Store reads", formatCounter("store_reads")],
    ["Store writes", formatCounter("store_writes")],
    ["Store failures", formatCounter("store_failures")],
    ["Conflicts", formatCounter("cas_conflicts")],
    ["Stale reads", formatCounter("stale_reads")],
    ["Cost", ifReachable((server) => formatDollars(computeCost(server)))],
  ]);
}

function renderStatus(status) {
  const servers = status.servers.toSorted((left, right) => left.address.localeCompare(right.address));
  const queues = mergeQueues(servers);
  const leases = servers.flatMap((server) => server.contended_leases)
    .sort((left, right) => right.lease.waiter_count - left.lease.waiter_count);
  renderSummary(status, queues);
  renderServers(servers);
  renderTable("#queues", queues, "Every queue is empty.", 1, [
    ["Queue", (queue) => queue.name],
    ["Ready", (queue) => formatCount(queue.ready)],
    ["In flight", (queue) => formatCount(queue.inFlight)],
    ["Delayed", (queue) => formatCount(queue.delayed)],
    ["Dead", (queue) => formatCount(queue.dead), (queue) => (queue.dead > 0 ? "warning" : "")],
    ["Oldest message", (queue) => formatDuration(queue.oldestAgeMillis)],
  ]);
  renderTable("#leases", leases, "No lease has waiters.", 2, [
    ["Key", ({ key }) => key],
    ["Holder", ({ lease }) => (lease.owner || "(unnamed)") + (lease.revoked ? " (revoked)" : "")],
    ["Token", ({ lease }) => lease.token],
    ["Remaining", ({ lease }) => formatDuration(lease.remaining_ms)],
    ["Waiters", ({ lease }) => formatCount(lease.waiter_count)],
  ]);
  previousServers = new Map(servers.map((server) => [server.address, server]));
}

async function refreshStatus() {
  let errorText = "";
  try {
    const response = await fetch("v1/cluster", {
      headers: bearerToken ? { authorization: `Bearer ${bearerToken}` } : {},
      signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS),
    });
    const body = await response.json();
    getElement("#login").hidden = response.status !== 401;
    if (response.ok) {
      renderStatus(body);
      getElement("main").hidden = false;
      getElement("#updated").textContent = `Updated at ${new Date().toLocaleTimeString()}`;
    } else if (response.status !== 401 || bearerToken) {
      errorText = body.message;
    }
  } catch (error) {
    errorText = `Cannot get the status from ${location.host}: ${error.message}`;
  }
  Object.assign(getElement("#error"), { textContent: errorText, hidden: !errorText });
  getElement("main").classList.toggle("stale", Boolean(errorText));
}

async function pollStatus() {
  await refreshStatus();
  setTimeout(pollStatus, REFRESH_MILLIS);
}

getElement("#login").addEventListener("submit", (event) => {
  event.preventDefault();
  bearerToken = getElement("#token").value.trim();
  refreshStatus();
});
pollStatus();
