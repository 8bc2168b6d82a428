// Polls the gateway that served the page, while the page is visible.
import { formatTime } from "./format.js";
import { createNodePanel } from "./nodes.js";
import { createProblemPanel, renderSummary } from "./overview.js";
import { createPlots } from "./plots.js";
import { createQueryPanel } from "./queries.js";
import { createDetailPanel } from "./table-detail.js";
import { createConsumerPanel, createTablePanel, sortTables } from "./tables.js";
import { createUsagePanel } from "./usage.js";
import { getViewValue, restoreFocus, trackViewState } from "./view-state.js";
import { createWaitPanel } from "./waits.js";

const POLL_INTERVAL_MILLIS = 2000;
const CLUSTER_TIMEOUT_MILLIS = 30_000;

/** Figures that no answer has confirmed for this long are withdrawn or marked. */
const MAX_AGE_MILLIS = 5000;

const getElement = (id) => document.getElementById(id);
const setProblems = createProblemPanel(getElement("problems"), getElement("verdict"));
const setTables = createTablePanel(getElement("tables"));
const setDetail = createDetailPanel(getElement("detail"));
const setQueries = createQueryPanel(getElement("queries"));
const clusterViews = [
  createPlots(getElement("plots")),
  createWaitPanel(getElement("waits")),
  createConsumerPanel(getElement("consumers")),
  createNodePanel(getElement("nodes"), createUsagePanel(getElement("usage"))),
];
let latestCluster;
let shownName;
let pendingDetail;
let staleTimer;

async function fetchJson(path, timeoutMillis) {
  // Unlike the document's URL, the origin has no credentials, which fetch refuses.
  const url = new URL(path, location.origin + location.pathname);
  const response = await fetch(url, { signal: AbortSignal.timeout(timeoutMillis) });
  if (!response.ok) {
    throw new Error(`${response.status} ${await response.text()}`, { cause: response });
  }
  return response.json();
}

async function showSelectedTable() {
  const name = getViewValue("table");
  const findTable = (tableName) => latestCluster.tables.find((table) => table.name === tableName);
  // The order changes with each compaction, which must not change the table that is shown.
  const table =
    name === null ? (findTable(shownName) ?? sortTables(latestCluster.tables)[0]) : findTable(name);
  shownName = table?.name;
  setTables(latestCluster, table?.name);
  if (!table) {
    pendingDetail = undefined;
    const isUnknown = name !== null && latestCluster.leader && !latestCluster.catalog_problem;
    setDetail(isUnknown ? { name } : undefined, {
      error: "No table has this name, or the token has no right on it",
    });
    return;
  }
  if (pendingDetail?.name === table.name) {
    return;
  }
  const request = { name: table.name };
  pendingDetail = request;
  const detail = await fetchJson(`api/table?${new URLSearchParams(request)}`, MAX_AGE_MILLIS).catch(
    (error) => ({ error: error.message }),
  );
  if (request === pendingDetail) {
    pendingDetail = undefined;
    setDetail(table, detail);
  }
}

async function refreshPage() {
  const { cluster, problems } = await fetchJson("api/cluster", CLUSTER_TIMEOUT_MILLIS);
  if (!cluster.leader) {
    // The gateway has probed the coordinators. Of other nodes it has only the last leader's word.
    for (const node of cluster.nodes) {
      if (node.id !== cluster.served_by && !node.roles.includes("coordinator")) {
        node.is_alive = null;
      }
    }
  }
  const isFirstReply = !latestCluster;
  latestCluster = cluster;
  getElement("updated").textContent =
    `Gateway ${cluster.served_by} · ${formatTime(cluster.time_millis + cluster.wall_clock_offset_millis)}`;
  renderSummary(getElement("summary"), cluster);
  setProblems(problems);
  // Without a leader, the tables are unknown rather than absent.
  getElement("tables").hidden = !cluster.leader;
  getElement("consumers").hidden = !cluster.leader;
  getElement("first-steps").hidden =
    !cluster.leader ||
    cluster.tables.length > 0 ||
    Boolean(cluster.catalog_problem) ||
    cluster.has_lost_cluster;
  for (const setCluster of clusterViews) {
    setCluster(cluster);
  }
  setConnectionError(undefined);
  clearTimeout(staleTimer);
  staleTimer = setTimeout(
    () => setConnectionError(new Error(`for ${MAX_AGE_MILLIS / 1000} s`)),
    MAX_AGE_MILLIS,
  );
  // The next poll does not wait for the table.
  void showSelectedTable();
  if (isFirstReply) {
    restoreFocus();
  }
}

function setConnectionError(error) {
  getElement("connection").hidden = !error;
  document.querySelector("main").classList.toggle("stale", Boolean(error));
  if (error) {
    clearTimeout(staleTimer);
    const reason =
      error.cause instanceof Response
        ? "This gateway refused the request"
        : "No answer from this gateway";
    getElement("connection").textContent = document.hidden
      ? "The page was hidden, so the figures below are out of date."
      : `${reason} (${error.message}). The figures below are out of date. Every gateway serves the console.`;
    getElement("verdict").replaceChildren();
  }
}

async function pollCluster() {
  if (!document.hidden) {
    await refreshPage().catch(setConnectionError);
  }
  setTimeout(pollCluster, POLL_INTERVAL_MILLIS);
}

async function pollQueries() {
  if (!document.hidden) {
    // A gateway that does not answer is shown by the poll of the cluster.
    const reply = await fetchJson("api/queries", MAX_AGE_MILLIS).catch(() => ({ queries: [] }));
    setQueries(reply.queries);
  }
  setTimeout(pollQueries, POLL_INTERVAL_MILLIS);
}

window.addEventListener("hashchange", async () => {
  if (latestCluster) {
    await showSelectedTable();
    getElement("detail").scrollIntoView({ block: "nearest" });
  }
});
trackViewState();
pollCluster();
pollQueries();
