// The views of groups: a table of them, a prefix's groups, and what one group waits for.

import { createMessageColumns, createPageLink, fetchPage } from "./status-details.js";
import {
  createDeadCount, createElement, createLink, createName, createSummary, createTable, createWarning, encodeSegment,
  formatCount, formatDuration, formatTime, sumValues,
} from "./status-elements.js";

const FILTERS_BY_LABEL = {
  All: "", Running: "open,closed", Finished: "finished", Failed: "failed", Cancelled: "cancelled",
};

function createProgress(status) {
  const sumCounts = (names) => sumValues(names, (name) => status[`${name}_count`]);
  const value = sumCounts(["done", "skipped"]);
  const total = value + sumCounts(["pending", "dead", "removed"]);
  const bar = createElement("progress", [], { max: Math.max(total, 1), value });
  return [bar, ` ${formatCount(value)} of ${formatCount(total)}`];
}

const formatAge = (group) => ("age_ms" in group ? formatDuration(group.age_ms) : "");

export function createGroupTable(groups, emptyText) {
  return createTable("groups", groups, emptyText, [
    ["Group", ({ status }) => createLink(createName(status.group), { group: status.group }), "text"],
    ["State", ({ status }) => (status.reason ? createWarning(status.state) : status.state)],
    ["Progress", ({ status }) => createProgress(status), "progress"],
    ["Pending", ({ status }) => formatCount(status.pending_count)],
    ["Dead", ({ status }) => createDeadCount(status.dead_count)],
    ["Age", formatAge],
  ]);
}

export async function loadGroups(callApi, { groups: prefix, state = "", page_token: pageToken }) {
  const page = await fetchPage(callApi, "groups", { prefix, state, page_token: pageToken }, "groups");
  return [
    createElement("h2", ["Groups", prefix ? " that start with " : "", createName(prefix)]),
    createElement("nav", Object.entries(FILTERS_BY_LABEL).map(([label, filter]) =>
      (filter === state ? createElement("b", label) : createLink(label, { groups: prefix, state: filter })))),
    createGroupTable(page.groups, "No group was found."),
    createPageLink({ groups: prefix, state }, page),
  ];
}

export async function loadGroup(callApi, { group }) {
  const description = await callApi(`groups/${encodeSegment(group)}/description`);
  const { status } = description;
  const linkMessages = (content, queue, state) => createLink(content, { queue, state, group });
  const createStageItem = (name) => createElement("li", createLink(createName(name), { group: name }));
  return [
    createElement("h2", ["Group ", createName(group)]),
    createElement("p", status.reason ? createWarning(createName(status.reason)) : []),
    createSummary([
      ["State", status.state],
      ["Progress", createProgress(status)],
      ["Dead letters", createDeadCount(status.dead_count)],
      ["Age", formatAge(description)],
      ...["Created", "Closed", "Ended"].map((label) => [label, formatTime(description[`${label.toLowerCase()}_time_ms`])]),
    ]),
    createElement("h2", "Queues"),
    createTable("queues", description.queues, "No queue has had a message of the group.", [
      ["Queue", ({ queue }) => linkMessages(createName(queue), queue, "ready"), "text"],
      ["Pending", (counts) => formatCount(counts.pending_count)],
      ["Done", (counts) => formatCount(counts.done_count)],
      ["Dead", ({ queue, dead_count: count }) => (count > 0 ? linkMessages(createDeadCount(count), queue, "dead") : "0")],
      ["Removed", (counts) => formatCount(counts.removed_count)],
      ["Skipped", (counts) => formatCount(counts.skipped_count)],
    ]),
    createElement("h2", "Waiting for"),
    createElement("ul", description.awaited_groups.map(createStageItem), { id: "stages" }),
    createTable("messages", description.awaited_messages, "No message.", [
      ["Queue", ({ queue, state }) => linkMessages(createName(queue), queue, state), "text"],
      ["State", ({ state }) => (state === "dead" ? createWarning(state) : state.replace("_", " "))],
      ...createMessageColumns(),
    ]),
  ];
}
