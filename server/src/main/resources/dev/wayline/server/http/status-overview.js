// The first view: servers, groups, queues and contended leases.

import { SAMPLE_INTERVAL_MILLIS, createCharts } from "./status-charts.js";
import {
  createDeadCount, createElement, createHolder, createLink, createName, createSummary, createTable, createWarning,
  formatCount, formatDuration, sumValues,
} from "./status-elements.js";
import { createGroupTable } from "./status-groups.js";

// The request prices of S3 Standard. StatusMetrics.java has the same two.
const DOLLARS_PER_WRITE = 5e-6;
const DOLLARS_PER_READ = 0.4e-6;
// A consumer can be between two calls, or on its way from another partition, for this long.
const MAX_CONSUMER_GAP_MILLIS = 2000;
// As in the alert WaylineTaskFailing.
const MIN_FAILURE_COUNT = 5;
const MAX_GROUP_COUNT = 20;

let previousServers = new Map();
let charts = null;
let chartsExpiryMillis = 0;

const getCounter = (server, name) => Number(server.counters[name] ?? 0);
const formatDollars = (dollars) => `$${dollars.toFixed(dollars < 1 ? 4 : 2)}`;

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
function mergeParts(name, parts) {
  const sumField = (field) => sumValues(parts, (part) => part[`${field}_count`]);
  const oldestAgeMillis = Math.max(...parts.map((part) => part.oldest_age_ms));
  const counts = Object.fromEntries(["blocked", "in_flight", "delayed", "dead"].map((state) => [state, sumField(state)]));
  counts.ready = sumField("ready") - counts.blocked;
  const lacksConsumer =
    counts.ready > 0 && sumField("consumer") + counts.in_flight === 0 && oldestAgeMillis > MAX_CONSUMER_GAP_MILLIS;
  const pauseReason = parts.find((part) => part.pause_reason)?.pause_reason;
  const failureCount = Math.max(...parts.map((part) => part.recent_failed_attempts ?? 0));
  const warnings = [
    pauseReason ? `paused: ${pauseReason}` : lacksConsumer && "no consumer",
    failureCount >= MIN_FAILURE_COUNT && `a message failed ${failureCount} times`,
  ].filter(Boolean);
  return { name, counts, oldestAgeMillis, warnings, needsAttention: warnings.length > 0 || counts.dead > 0 };
}

/** During a change of owner, two servers can report a group. */
function mergeGroups(servers) {
  const groupsByName = new Map(servers.flatMap((server) => server.groups ?? []).map((group) => [group.status.group, group]));
  return Array.from(groupsByName.values()).sort((left, right) =>
    (right.status.dead_count > 0) - (left.status.dead_count > 0)
    || (left.created_time_ms ?? 0) - (right.created_time_ms ?? 0)).slice(0, MAX_GROUP_COUNT);
}

/** The queues that need attention are first, because the table is limited. */
function mergeQueues(servers) {
  const partsByName = Map.groupBy(servers.flatMap((server) => server.queues), (part) => part.queue);
  return Array.from(partsByName, ([name, parts]) => mergeParts(name, parts)).sort((left, right) =>
    right.needsAttention - left.needsAttention
    || right.counts.ready - left.counts.ready
    || left.name.localeCompare(right.name));
}

function createClusterSummary({ servers, layout }, queues) {
  const hourlyCost = computeHourlyCost(servers);
  const sumState = (state) => sumValues(queues, (queue) => queue.counts[state]);
  return createSummary([
    ["Servers ready", `${sumValues(servers, (server) => server.owning)} of ${servers.length}`],
    ["Layout", layout],
    ["Ready messages", formatCount(sumState("ready"))],
    ["In flight", formatCount(sumState("in_flight"))],
    ["Dead letters", createDeadCount(sumState("dead"))],
    ["Store cost per hour", hourlyCost === null ? "…" : formatDollars(hourlyCost)],
    ["Store cost so far", formatDollars(sumValues(servers, computeCost))],
  ]);
}

function createServerTable(servers) {
  const ifReachable = (getText) => (server) => (server.reachable ? getText(server) : "");
  const formatCounter = (name) => ifReachable((server) => formatCount(getCounter(server, name)));
  const createState = (server) => (server.owning
    ? createElement("span", "ready", { className: "ok" })
    : createWarning(server.reachable ? "not ready" : "unreachable"));
  return createTable("servers", servers, "No server is known.", [
    ["Address", (server) => server.address, "text"],
    ["State", createState, "text"],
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

function createQueueTable(queues) {
  const linkCount = (state, createCount = formatCount) => ({ name, counts }) =>
    (counts[state] > 0 ? createLink(createCount(counts[state]), { queue: name, state }) : "0");
  return createTable("queues", queues, "Every queue is empty.", [
    ["Queue", ({ name }) => createLink(createName(name), { queue: name }), "text"],
    ["", (queue) => createWarning(createName(queue.warnings.join("; "))), "text"],
    ["Ready", linkCount("ready")],
    ["Blocked", linkCount("blocked")],
    ["In flight", linkCount("in_flight")],
    ["Delayed", linkCount("delayed")],
    ["Dead", linkCount("dead", createDeadCount)],
    ["Oldest message", (queue) => formatDuration(queue.oldestAgeMillis)],
  ]);
}

function createLeaseTable(servers) {
  const leases = servers.flatMap((server) => server.contended_leases)
    .sort((left, right) => right.lease.waiter_count - left.lease.waiter_count);
  return createTable("leases", leases, "No lease has waiters.", [
    ["Key", ({ key }) => createLink(createName(key), { key }), "text"],
    ["Holder", ({ lease }) => createHolder(lease), "text"],
    ["Token", ({ lease }) => lease.token],
    ["Remaining", ({ lease }) => formatDuration(lease.remaining_ms)],
    ["Waiters", ({ lease }) => formatCount(lease.waiter_count)],
  ]);
}

export async function loadOverview(callApi) {
  const needsHistory = performance.now() >= chartsExpiryMillis;
  const status = await callApi("cluster", { include_history: needsHistory });
  const servers = status.servers.toSorted((left, right) => left.address.localeCompare(right.address));
  if (needsHistory) {
    charts = createCharts(servers);
    chartsExpiryMillis = performance.now() + SAMPLE_INTERVAL_MILLIS;
  }
  const queues = mergeQueues(servers);
  const summary = createClusterSummary(status, queues);
  previousServers = new Map(servers.map((server) => [server.address, server]));
  return [
    summary,
    charts.cloneNode(true),
    createElement("h2", ["Runs ", createLink("(all groups)", { groups: "" })]),
    createGroupTable(mergeGroups(servers), "No group is open or closed."),
    createElement("h2", "Queues"),
    createQueueTable(queues),
    createElement("h2", "Servers"),
    createServerTable(servers),
    createElement("h2", "Contended leases"),
    createLeaseTable(servers),
    createElement("footer", "Read from the servers' memory every 2 seconds. A server's counts and its part of the plots "
      + "start when it starts. Cost is estimated from the request prices of S3 Standard."),
  ];
}
