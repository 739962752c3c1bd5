// Shows the view that the URL's fragment selects. The page only reads.

import { loadKey, loadKeys, loadQueue } from "./status-details.js";
import { loadGroup, loadGroups } from "./status-groups.js";
import { loadOverview } from "./status-overview.js";

const REFRESH_MILLIS = 2000;
const REQUEST_TIMEOUT_MILLIS = 15000;

const getElement = (selector) => document.querySelector(selector);
const main = getElement("main");

let bearerToken = "";
let refreshTimer;
let loadCount = 0;

async function callApi(path, parameters = {}) {
  const response = await fetch(`v1/${path}?${new URLSearchParams(parameters)}`, {
    headers: bearerToken ? { authorization: `Bearer ${bearerToken}` } : {},
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS),
  }).catch((error) => {
    throw new Error(`Cannot reach ${location.host}: ${error.message}`);
  });
  const body = await response.json();
  if (!response.ok) throw Object.assign(new Error(body.message), { status: response.status });
  return body;
}

function selectView(parameters) {
  if ("queue" in parameters) return loadQueue;
  if ("group" in parameters) return loadGroup;
  if ("groups" in parameters) return loadGroups;
  if ("key" in parameters) return loadKey;
  return "prefix" in parameters ? loadKeys : loadOverview;
}

/** Keeps the nodes that have not changed, so that a refresh ends no click, focus or selection. */
function updateChildren(parent, children) {
  children.forEach((child, index) => {
    const previous = parent.childNodes[index];
    if (!previous) {
      parent.append(child);
    } else if (previous.cloneNode().isEqualNode(child.cloneNode())) {
      updateChildren(previous, Array.from(child.childNodes));
    } else {
      previous.replaceWith(child);
    }
  });
  Array.from(parent.childNodes).slice(children.length).forEach((child) => child.remove());
}

function showError(error) {
  const needsToken = error?.status === 401;
  const text = needsToken && !bearerToken ? "" : error?.message ?? "";
  getElement("#login").hidden = !needsToken && error?.status !== 403;
  Object.assign(getElement("#error"), { textContent: text, hidden: !text });
  main.classList.toggle("stale", Boolean(error));
}

async function refreshView() {
  clearTimeout(refreshTimer);
  const loadNumber = ++loadCount;
  const parameters = Object.fromEntries(new URLSearchParams(location.hash.slice(1)));
  const loadView = selectView(parameters);
  const [result] = await Promise.allSettled([loadView(callApi, parameters)]);
  if (loadNumber !== loadCount) return;
  showError(result.reason);
  if (result.value) {
    updateChildren(main, result.value);
    getElement("#updated").textContent = `Updated at ${new Date().toLocaleTimeString()}`;
  }
  // The other views cost store writes, so they are loaded only on request.
  if (loadView === loadOverview) refreshTimer = setTimeout(refreshView, REFRESH_MILLIS);
}

getElement("#login").addEventListener("submit", (event) => {
  event.preventDefault();
  bearerToken = getElement("#token").value.trim();
  refreshView();
});
getElement("#key-search").addEventListener("submit", (event) => {
  event.preventDefault();
  location.hash = new URLSearchParams(new FormData(event.target));
});
getElement("#list-groups").addEventListener("click", () => {
  location.hash = new URLSearchParams({ groups: getElement("#prefix").value });
});
getElement("#refresh").addEventListener("click", refreshView);
window.addEventListener("hashchange", () => {
  main.replaceChildren();
  refreshView();
});
refreshView();
