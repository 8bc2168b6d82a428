import { createElement, createSvgElement } from "./dom.js";
import { formatCompact, formatLatency, formatTime, MISSING_VALUE } from "./format.js";

const HEIGHT = 132;
const AREA = { left: 50, top: 10, bottom: 112 };
const MIN_SPAN_MILLIS = 60_000;
const SERIES_CLASSES = ["first", "second"];

function describeLatencyPlot(title, field) {
  return {
    title,
    formatValue: formatLatency,
    series: { p50: (point) => point[field]?.p50_millis, p99: (point) => point[field]?.p99_millis },
  };
}

const PLOTS = [
  {
    title: "Changes a second",
    formatValue: formatCompact,
    series: {
      committed: (point) => point.committed_row_rate,
      "sent to readers": (point) => point.sent_change_rate,
    },
  },
  describeLatencyPlot("Commit latency", "commit_latency"),
  describeLatencyPlot("Delivery latency", "delivery_latency"),
  {
    title: "Requests a second",
    formatValue: formatCompact,
    series: {
      commits: (point) => point.commit_rate,
      "keys looked up": (point) => point.lookup_key_rate,
    },
  },
  describeLatencyPlot("Lookup latency", "lookup_latency"),
];

/** Returns a round axis maximum, whose half is also round. */
function roundUpAxis(maxValue) {
  const scale = 10 ** Math.floor(Math.log10(maxValue));
  return scale * [1, 2, 3, 4, 6, 8, 10].find((step) => step * scale >= maxValue);
}

/** Leaves a gap where a value or a whole interval is missing. */
function buildPath(activity, getValue, scaleX, scaleY) {
  let previousMillis = -Infinity;
  let path = "";
  for (const point of activity.points) {
    if (getValue(point) === undefined) {
      previousMillis = -Infinity;
      continue;
    }
    const position = `${scaleX(point.time_millis).toFixed(1)} ${scaleY(getValue(point)).toFixed(1)}`;
    path +=
      point.time_millis - previousMillis > 3 * activity.interval_millis
        ? `M${position}m-1 0h2`
        : `L${position}`;
    previousMillis = point.time_millis;
  }
  return path;
}

function createPlot({ title, formatValue, series }) {
  const legend = createElement("div", { class: "legend" });
  const svg = createSvgElement("svg", { height: HEIGHT, role: "img", "aria-label": title });
  const element = createElement(
    "div",
    { class: "card plot" },
    createElement("h3", {}, title),
    legend,
    svg,
  );
  let activity = { points: [] };
  let pointerX;

  function renderPlot() {
    const { points } = activity;
    const right = svg.clientWidth - 1;
    const endMillis = points.at(-1)?.time_millis ?? Date.now();
    const startMillis = Math.min(points[0]?.time_millis ?? endMillis, endMillis - MIN_SPAN_MILLIS);
    const getters = Object.values(series);
    const maxValue = roundUpAxis(
      Math.max(1, ...getters.flatMap((getValue) => points.map((point) => getValue(point) ?? 0))),
    );
    const scaleX = (millis) =>
      AREA.left + ((right - AREA.left) * (millis - startMillis)) / (endMillis - startMillis);
    const scaleY = (value) => AREA.bottom - ((AREA.bottom - AREA.top) * value) / maxValue;
    const hovered = points.find((point) => scaleX(point.time_millis) >= pointerX);
    const shown = hovered ?? points.at(-1);

    svg.replaceChildren(
      ...[0, maxValue / 2, maxValue].flatMap((value) => [
        createSvgElement("path", { class: "grid", d: `M${AREA.left} ${scaleY(value)}H${right}` }),
        createSvgElement(
          "text",
          { x: AREA.left - 6, y: scaleY(value) + 4, "text-anchor": "end" },
          formatValue(value),
        ),
      ]),
      createSvgElement("text", { x: AREA.left, y: HEIGHT - 3 }, formatTime(startMillis)),
      createSvgElement(
        "text",
        { x: right, y: HEIGHT - 3, "text-anchor": "end" },
        formatTime(shown?.time_millis ?? endMillis),
      ),
      ...getters.map((getValue, index) =>
        createSvgElement("path", {
          class: `line ${SERIES_CLASSES[index]}`,
          d: buildPath(activity, getValue, scaleX, scaleY),
        }),
      ),
    );
    if (hovered) {
      svg.append(
        createSvgElement("path", {
          class: "cursor",
          d: `M${scaleX(hovered.time_millis)} ${AREA.top}V${AREA.bottom}`,
        }),
      );
    }
    legend.replaceChildren(
      ...Object.entries(series).map(([name, getValue], index) => {
        const value = shown && getValue(shown);
        const text = value === undefined ? MISSING_VALUE : formatValue(value);
        return createElement(
          "span",
          { class: SERIES_CLASSES[index] },
          createElement("b", {}, text),
          ` ${name}`,
        );
      }),
    );
  }

  svg.addEventListener("pointermove", (event) => {
    pointerX = event.clientX - svg.getBoundingClientRect().left;
    renderPlot();
  });
  svg.addEventListener("pointerleave", () => {
    pointerX = undefined;
    renderPlot();
  });
  new ResizeObserver(renderPlot).observe(svg);
  return {
    element,
    setActivity(latestActivity) {
      activity = latestActivity;
      renderPlot();
    },
  };
}

/** Fills `container` with the plots, and returns the function that sets the cluster. */
export function createPlots(container) {
  const plots = PLOTS.map(createPlot);
  container.append(...plots.map((plot) => plot.element));
  return (cluster) => {
    const points = cluster.activity.points.map((point) => ({
      ...point,
      time_millis: point.time_millis + cluster.wall_clock_offset_millis,
    }));
    for (const plot of plots) {
      plot.setActivity({ ...cluster.activity, points });
    }
  };
}
