import { createBadge, createElement } from "./dom.js";
import { formatBytes, formatCompact, formatCount, formatInteger, MISSING_VALUE } from "./format.js";
import { createListPanel } from "./list-panel.js";
import { sumValues } from "./shares.js";
import { updateContent } from "./update.js";

const NO_LEADER_NOTE = "unknown without a leader";
const PROBLEM_COLUMNS = [
  { title: "Severity", renderCell: ({ severity }) => createBadge(severity, severity) },
  {
    title: "Problem",
    renderCell: ({ message, action, command }) => [
      createElement("p", {}, message),
      createElement(
        "p",
        { class: "muted" },
        action,
        " ",
        command ? createElement("code", {}, command) : "",
      ),
    ],
  },
];

function computeSum(items, getValue) {
  return sumValues(items.map((item) => getValue(item) ?? 0));
}

function createCard(title, value, note, severity = "") {
  return createElement(
    "div",
    { class: "card" },
    createElement("h3", {}, title),
    createElement("strong", { class: severity }, value),
    createElement("span", { class: "muted" }, note),
  );
}

export function renderSummary(container, cluster) {
  const liveNodes = cluster.nodes.filter((node) => node.is_alive);
  const storageNodes = liveNodes.filter((node) => node.roles.includes("storage"));
  const usages = Object.values(cluster.activity.usage);
  const createAvailabilityCard = (title, nodes, note) => {
    if (nodes.length === 0) {
      return createCard(title, MISSING_VALUE, NO_LEADER_NOTE);
    }
    const liveCount = nodes.filter((node) => node.is_alive).length;
    const severity = liveCount < nodes.length ? "warning" : "";
    return createCard(
      title,
      `${formatInteger(liveCount)} of ${formatInteger(nodes.length)} up`,
      note,
      cluster.leader ? severity : "critical",
    );
  };
  const createLeaderCard = (title, ...content) =>
    cluster.leader
      ? createCard(title, ...content)
      : createCard(title, MISSING_VALUE, NO_LEADER_NOTE);
  const describeReplication = () => {
    const lostCount = computeSum(cluster.tables, (table) => table.missing_objects.count);
    if (lostCount > 0) {
      return [`${formatCompact(lostCount)} missing`, "critical"];
    }
    if (cluster.file_state === "missing") {
      return ["Files missing", "critical"];
    }
    if (cluster.under_replicated_count > 0) {
      return [`${formatCompact(cluster.under_replicated_count)} under-replicated`, "warning"];
    }
    const isCounting = storageNodes.some(({ storage }) => storage?.is_count_outdated ?? true);
    return isCounting || cluster.file_state === "unchecked"
      ? ["Checking", "warning"]
      : ["Complete", ""];
  };
  const [replicationState, replicationSeverity] = describeReplication();
  updateContent(
    container,
    createAvailabilityCard(
      "Nodes",
      cluster.nodes,
      usages.length > 0
        ? `${computeSum(usages, (usage) => usage.cpu_cores).toFixed(1)} CPU cores in use`
        : "CPU use not sampled yet",
    ),
    createAvailabilityCard(
      "Coordinators",
      cluster.nodes.filter((node) =>
        cluster.leader ? node.member : node.roles.includes("coordinator"),
      ),
      cluster.leader ? `leader ${cluster.leader}` : "no leader",
    ),
    cluster.replica_count !== 0
      ? [
          createLeaderCard(
            "Replication",
            replicationState,
            `${formatCount(cluster.replica_count, "replica")}${cluster.is_rebalancing ? ", rebalancing" : ""}`,
            replicationSeverity,
          ),
          storageNodes.some((node) => !node.storage)
            ? createLeaderCard("Stored", MISSING_VALUE, "not all nodes have reported")
            : createLeaderCard(
                "Stored",
                formatBytes(computeSum(liveNodes, (node) => node.storage?.used_bytes)),
                `in ${formatCount(
                  computeSum(liveNodes, (node) => node.storage?.object_count),
                  "object",
                )}, with replicas`,
              ),
        ]
      : createCard("Storage", "Object store", "replicated by its provider"),
    createLeaderCard(
      "Rows",
      formatCompact(computeSum(cluster.tables, (table) => table.content?.row_count)),
      `in ${formatCount(cluster.tables.length, "table")}`,
    ),
  );
}

/** Fills `section` with the problems, and returns the function that sets them and the `verdict`. */
export function createProblemPanel(section, verdict) {
  const setRows = createListPanel(section, {
    title: "Problems",
    columns: PROBLEM_COLUMNS,
    getKey: (problem) => `${problem.code} ${problem.command}`,
  });
  return (problems) => {
    const count = problems.filter((problem) => problem.severity !== "info").length;
    updateContent(
      verdict,
      count > 0
        ? createBadge(formatCount(count, "problem"), problems[0].severity)
        : createBadge("Healthy", "ok"),
    );
    section.hidden = problems.length === 0;
    setRows(problems);
  };
}
