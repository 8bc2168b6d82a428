import { createElement, createTable } from "./dom.js";
import { formatInteger } from "./format.js";
import { updateContent } from "./update.js";

const INITIAL_ROW_COUNT = 8;
const ADDED_ROW_COUNT = 100;

/**
 * Fills `section` with a list that shows its first rows and can be filtered by `getSearchText`.
 * Returns the function that sets the rows, and the elements above them.
 */
export function createListPanel(section, { title, columns, getKey, getSearchText }) {
  const count = createElement("span", { class: "muted" });
  const filter = createElement("input", {
    type: "search",
    placeholder: "Filter",
    "aria-label": `Filter ${title.toLowerCase()}`,
  });
  const overview = createElement("div");
  const body = createElement("div", { class: "scroll" });
  const moreButton = createElement("button", { type: "button", hidden: "" });
  section.append(
    createElement("div", { class: "heading" }, createElement("h2", {}, title), count, filter),
    overview,
    body,
    moreButton,
  );
  let rows = [];
  let maxRowCount = INITIAL_ROW_COUNT;

  function renderRows() {
    const text = filter.value.toLowerCase();
    const matches = rows.filter((row) => getSearchText(row).toLowerCase().includes(text));
    const hiddenCount = matches.length - maxRowCount;
    count.textContent =
      (text ? `${formatInteger(matches.length)} of ` : "") + formatInteger(rows.length);
    moreButton.hidden = hiddenCount <= 0;
    updateContent(moreButton, `Show ${Math.min(hiddenCount, ADDED_ROW_COUNT)} more`);
    updateContent(
      body,
      matches.length > 0
        ? createTable(columns, matches.slice(0, maxRowCount), getKey)
        : createElement("p", { class: "muted" }, "None"),
    );
  }

  filter.addEventListener("input", renderRows);
  moreButton.addEventListener("click", () => {
    maxRowCount += ADDED_ROW_COUNT;
    renderRows();
  });
  return (latestRows, ...overviewElements) => {
    rows = latestRows;
    updateContent(overview, overviewElements);
    renderRows();
  };
}
