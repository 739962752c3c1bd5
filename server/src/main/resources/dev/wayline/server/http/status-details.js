// The views of a queue's messages, a prefix's keys, and one key.

import {
  createElement, createHolder, createLink, createName, createSummary, createTable, createText, createWarning,
  encodeSegment, formatCount, formatDuration, formatTime,
} from "./status-elements.js";

const PAGE_SIZE = 50;
const MAX_EMPTY_PAGE_COUNT = 10;
const MAX_BODY_LENGTH = 4096;
const LABELS_BY_STATE = { ready: "Ready", blocked: "Blocked", in_flight: "In flight", delayed: "Delayed", dead: "Dead" };

/** Skips the pages whose list `field` is empty. */
export async function fetchPage(callApi, path, parameters, field) {
  let page = { next_page_token: parameters.page_token ?? "" };
  for (let count = 0; count < MAX_EMPTY_PAGE_COUNT; count++) {
    page = await callApi(path, { ...parameters, page_size: PAGE_SIZE, page_token: page.next_page_token });
    if (page[field].length > 0 || !page.next_page_token) break;
  }
  return page;
}

export function createPageLink(parameters, page) {
  const link = createLink("Next page", { ...parameters, page_token: page.next_page_token });
  return createElement("p", page.next_page_token ? link : [], { id: "next-page" });
}

function createBody({ body, error }) {
  if (error) return createWarning(error.message);
  const bytes = Uint8Array.from(atob(body), (character) => character.charCodeAt(0));
  try {
    const text = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true }).decode(bytes);
    const isLong = text.length > MAX_BODY_LENGTH;
    return createText(isLong ? `${text.slice(0, MAX_BODY_LENGTH)}… (${formatCount(bytes.length)} bytes)` : text);
  } catch {
    return `${formatCount(bytes.length)} bytes of binary data`;
  }
}

function describeAttempt({ attempt, owner, start_time_ms: startMillis, duration_ms: durationMillis }, outcome) {
  return `${attempt}. ${owner || "(unnamed)"}, ${formatTime(startMillis)}, ${formatDuration(durationMillis)}: ${outcome}`;
}

function createAttempts({ attempts, running_attempt: running }) {
  const lines = attempts.map((attempt) => describeAttempt(attempt, attempt.error.split("\n")[0] || "returned"));
  return createText([...(running ? [describeAttempt(running, "running")] : []), ...lines.reverse()].join("\n"));
}

/** Returns the columns of every table of messages, with `middleColumns` before the attempts. */
export function createMessageColumns(...middleColumns) {
  return [
    ["ID", (message) => message.message_id],
    ["Key", ({ key }) => (key ? createLink(createName(key), { key }) : ""), "text"],
    ...middleColumns,
    ["Attempts", (message) => formatCount(message.attempt)],
    ["Last attempts", createAttempts, "text"],
    ["Last error", (message) => createText(message.last_error), "text"],
  ];
}

function createMessageTable(messages, state) {
  const formatAttributes = ({ attributes }) => Object.entries(attributes).map((pair) => pair.join("=")).join("\n");
  return createTable("messages", messages, "No message is in this state.", createMessageColumns(
    ["Priority", (message) => message.priority],
    ["Group", ({ group }) => (group ? createLink(createName(group), { group }) : ""), "text"],
    state === "delayed"
      ? ["Ready in", (message) => formatDuration(message.delay_ms)]
      : ["Age", (message) => formatDuration(message.age_ms)],
    ["Body", createBody, "text"],
    ["Attributes", (message) => createText(formatAttributes(message)), "text"],
  ));
}

export async function loadQueue(callApi, { queue, group, state = "ready", page_token: pageToken }) {
  const path = `queues/${encodeSegment(queue)}`;
  const filter = group ? { group } : {};
  const [counts, page] = await Promise.all([
    callApi(path),
    fetchPage(callApi, `${path}/messages`, { ...filter, state, page_token: pageToken }, "messages"),
  ]);
  counts.ready_count -= counts.blocked_count;
  return [
    createElement("h2", ["Queue ", createName(queue)]),
    createElement("p", counts.pause_reason ? createWarning(["Paused: ", createName(counts.pause_reason)]) : []),
    createSummary([
      ...Object.entries(LABELS_BY_STATE).map(([name, label]) =>
        [label, createLink(formatCount(counts[`${name}_count`]), { queue, ...filter, state: name })]),
      ["Waiting consumers", formatCount(counts.consumer_count)],
      ["Partitions", formatCount(counts.partition_count)],
    ]),
    createElement("h2", [LABELS_BY_STATE[state], ...(group ? [" in ", createLink(createName(group), { group })] : [])]),
    createMessageTable(page.messages, state),
    createPageLink({ queue, ...filter, state }, page),
  ];
}

export async function loadKeys(callApi, { prefix, held, page_token: pageToken }) {
  const filter = held ? { prefix, held } : { prefix };
  const page = await fetchPage(callApi, "keys", { ...filter, page_token: pageToken }, "keys");
  const createKeyHolder = (entry) => {
    if (entry.error) return createWarning(entry.error.message);
    return entry.held ? createHolder(entry) : "";
  };
  return [
    createElement("h2", [held ? "Held keys" : "Keys", prefix ? " that start with " : "", createName(prefix)]),
    createElement("p", page.incomplete ? createWarning("Keys from before the upgrade are still being found.") : []),
    createTable("keys", page.keys, "No key was found.", [
      ["Key", ({ key }) => createLink(createName(key), { key }), "text"],
      ["Holder", createKeyHolder, "text"],
      ["Token", (entry) => entry.token],
      ["Version", (entry) => entry.version],
      ["Bytes", (entry) => formatCount(entry.size)],
    ]),
    createPageLink(filter, page),
  ];
}

export async function loadKey(callApi, { key }) {
  const [lease, { versions }] = await Promise.all([callApi("leases", { key }), callApi("state/versions", { key })]);
  return [
    createElement("h2", ["Key ", createName(key)]),
    createSummary([
      ["Holder", lease.held ? createHolder(lease) : "none"],
      ["Token", lease.token],
      ["Remaining", formatDuration(lease.remaining_ms)],
      ["Waiters", formatCount(lease.waiter_count)],
    ]),
    createElement("h2", "Versions"),
    createTable("versions", versions, "The key has no state.", [
      ["Version", (entry) => entry.version],
      ["Bytes", (entry) => formatCount(entry.size)],
      ["SHA-256", (entry) => createText(entry.sha256), "text"],
    ]),
  ];
}
