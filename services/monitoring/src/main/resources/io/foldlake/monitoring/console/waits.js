import { createElement, createName } from "./dom.js";
import { formatLatency } from "./format.js";
import { createListPanel } from "./list-panel.js";

const COLUMNS = [
  { title: "Node", renderCell: (wait) => createName(wait.node_id) },
  {
    title: "Stages",
    renderCell: (wait) =>
      createElement(
        "span",
        { class: "sentence" },
        wait.stages
          .map(
            ({ stage, role, wait_millis }) => `${stage} as ${role} ${formatLatency(wait_millis)}`,
          )
          .join(", "),
      ),
  },
  { title: "Total", isNumber: true, renderCell: (wait) => formatLatency(wait.wait_millis) },
  {
    title: "Process paused",
    isNumber: true,
    renderCell: (wait) => formatLatency(wait.paused_millis),
  },
];

/** Fills `section` with the nodes that delayed commits, and returns the function that sets the cluster. */
export function createWaitPanel(section) {
  const setRows = createListPanel(section, {
    title: "Nodes that commits waited for in the last 30 s",
    columns: COLUMNS,
    getKey: (wait) => wait.node_id,
  });
  return ({ activity }) => {
    section.hidden = activity.commit_waits.length === 0;
    setRows(activity.commit_waits);
  };
}
