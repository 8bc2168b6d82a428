// Shows how a total divides into parts. A part's index selects its color.
import { createElement } from "./dom.js";

export function sumValues(values) {
  return values.reduce((sum, value) => sum + value, 0);
}

/** Returns the name of a part after a sample of its color. */
export function createPartName(name, index) {
  return [createElement("i", { class: `swatch part-${index}` }), name];
}

/** Returns a bar with a segment for each value. The tooltip lists those that are not 0. */
export function createShareBar(names, values, formatValue) {
  const segments = values.map((value, index) => {
    const segment = createElement("i", { class: `part-${index}` });
    segment.style.setProperty("--share", value / (sumValues(values) || 1));
    return segment;
  });
  const title = values
    .flatMap((value, index) => (value > 0 ? [`${names[index]}: ${formatValue(value)}`] : []))
    .join("\n");
  return createElement("span", { class: "shares", title }, segments);
}
