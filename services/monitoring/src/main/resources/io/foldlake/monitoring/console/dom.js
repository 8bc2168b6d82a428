// Builds elements. Strings only ever become text nodes or attribute values, never markup.

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    element.setAttribute(name, value);
  }
  element.append(...children.flat());
  return element;
}

export function createElement(tag, attributes = {}, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

export function createSvgElement(tag, attributes = {}, ...children) {
  return fillElement(
    document.createElementNS("http://www.w3.org/2000/svg", tag),
    attributes,
    children,
  );
}

/** Wraps a user's name to fit its column. */
export function createName(name) {
  return createElement("span", { class: "name" }, name);
}

export function createBadge(text, severity) {
  return createElement("span", { class: `badge ${severity}` }, text);
}

export function createMeter(fraction, severity) {
  const meter = createElement("span", { class: `meter ${severity}` });
  meter.style.setProperty("--fill", `${100 * fraction}%`);
  return meter;
}

/**
 * Each column has a `title`, a `renderCell` function of the row and optionally `isNumber`. One
 * whose title is not a string also has a `label`, which narrow windows show in each cell.
 * `getKey` identifies a row across updates.
 */
export function createTable(columns, rows, getKey) {
  const createRow = (tag, key, getContent) =>
    createElement(
      "tr",
      { "data-key": key },
      columns.map((column) =>
        createElement(
          tag,
          { class: column.isNumber ? "number" : "", "data-label": column.label ?? column.title },
          getContent(column),
        ),
      ),
    );
  return createElement(
    "table",
    {},
    createElement(
      "thead",
      {},
      createRow("th", "", (column) => column.title),
    ),
    createElement(
      "tbody",
      {},
      rows.map((row) => createRow("td", getKey(row), (column) => column.renderCell(row))),
    ),
  );
}
