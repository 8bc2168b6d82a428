import { createElement, createName, createTable } from "./dom.js";
import { formatBytes, MISSING_VALUE } from "./format.js";
import { createPartName, sumValues } from "./shares.js";
import { updateContent } from "./update.js";

const formatByteRate = (rate) => `${formatBytes(rate)}/s`;

/** Each `field` of a node's usage is an array that is indexed by class. */
export const RESOURCES = [
  { title: "CPU cores", field: "class_cpu_cores", formatValue: (cores) => cores.toFixed(2) },
  { title: "Sent", field: "sent_byte_rates", formatValue: formatByteRate },
  { title: "Received", field: "received_byte_rates", formatValue: formatByteRate },
  { title: "Written", field: "written_byte_rates", formatValue: formatByteRate },
];

function createUsageTable(title, classes, usages) {
  const rows = RESOURCES.map((resource) => ({
    ...resource,
    values: usages[0][resource.field].map((_, index) =>
      sumValues(usages.map((usage) => usage[resource.field][index])),
    ),
  }));
  const columns = [
    { title, label: "", renderCell: (row) => row.title },
    { title: "Total", isNumber: true, renderCell: (row) => row.formatValue(sumValues(row.values)) },
    ...classes.map((name, index) => ({
      title: createPartName(name, index),
      label: name,
      isNumber: true,
      renderCell: ({ values, formatValue }) =>
        index < values.length ? formatValue(values[index]) : "",
    })),
  ];
  return createTable(columns, rows, (row) => row.field);
}

/**
 * Fills `section` with the CPU and traffic by class. Returns the function that sets the activity
 * and a node's id, without which it shows the sums of all nodes.
 */
export function createUsagePanel(section) {
  const body = createElement("div", { class: "scroll" });
  section.append(body);
  return (activity, nodeId) => {
    const usages = Object.entries(activity.usage)
      .filter(([id]) => nodeId === undefined || id === nodeId)
      .map(([, usage]) => usage);
    const title = createElement("h2", {}, "Work by class: ", createName(nodeId ?? "all nodes"));
    updateContent(
      body,
      usages.length > 0
        ? createUsageTable(title, activity.classes, usages)
        : [title, MISSING_VALUE],
    );
  };
}
