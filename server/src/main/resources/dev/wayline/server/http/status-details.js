// The views of a queue's messages, a prefix's keys, and one key.

import {
  createElement, createHolder, createLink, createName, createSummary, createTable, createText, createWarning,
  formatCount, formatDuration,
} from "./status-elements.js";

const PAGE_SIZE = 50;
const MAX_EMPTY_PAGE_COUNT = 10;
const MAX_BODY_LENGTH = 4096;
const LABELS_BY_STATE = { ready: "Ready", blocked: "Blocked", in_flight: "In flight", delayed: "Delayed", dead: "Dead" };

/** Skips the pages whose list `field` is empty. */
async function fetchPage(callApi, path, parameters, field) {
  let page = { next_page_token: parameters.page_token ?? "" };
  for (let count = 0; count < MAX_EMPTY_PAGE_COUNT; count++) {
    page = await callApi(path, { ...parameters, page_size: PAGE_SIZE, page_token: page.next_page_token });
    if (page[field].length > 0 || !page.next_page_token) break;
  }
  return page;
}

function createPageLink(parameters, page) {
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

function createMessageTable(messages, state) {
  const formatAttributes = ({ attributes }) => Object.entries(attributes).map((pair) => pair.join("=")).join("\n");
  return createTable("messages", messages, "No message is in this state.", [
    ["ID", (message) => message.message_id],
    ["Key", ({ key }) => (key ? createLink(createName(key), { key }) : ""), "text"],
    ["Priority", (message) => message.priority],
    ["Group", (message) => createName(message.group), "text"],
    ["Attempts", (message) => formatCount(message.attempt)],
    state === "delayed"
      ? ["Ready in", (message) => formatDuration(message.delay_ms)]
      : ["Age", (message) => formatDuration(message.age_ms)],
    ["Body", createBody, "text"],
    ["Attributes", (message) => createText(formatAttributes(message)), "text"],
    ["Last error", (message) => createText(message.last_error), "text"],
  ]);
}

export async function loadQueue(callApi, { queue, state = "ready", page_token: pageToken }) {
  if (queue === "." || queue === "..") {
    throw new Error("A browser removes this queue's name from a path. Use `wayline queue messages`.");
  }
  const path = `queues/${encodeURIComponent(queue)}`;
  const [counts, page] = await Promise.all([
    callApi(path),
    fetchPage(callApi, `${path}/messages`, { state, page_token: pageToken }, "messages"),
  ]);
  counts.ready_count -= counts.blocked_count;
  return [
    createElement("h2", ["Queue ", createName(queue)]),
    createSummary([
      ...Object.entries(LABELS_BY_STATE).map(([name, label]) =>
        [label, createLink(formatCount(counts[`${name}_count`]), { queue, state: name })]),
      ["Waiting consumers", formatCount(counts.consumer_count)],
      ["Partitions", formatCount(counts.partition_count)],
    ]),
    createElement("h2", LABELS_BY_STATE[state]),
    createMessageTable(page.messages, state),
    createPageLink({ queue, state }, page),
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
