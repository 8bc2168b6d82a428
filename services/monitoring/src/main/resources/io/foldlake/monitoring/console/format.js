export const MISSING_VALUE = "–";

const INTEGER_FORMAT = new Intl.NumberFormat("en");
const COMPACT_FORMAT = new Intl.NumberFormat("en", {
  notation: "compact",
  maximumSignificantDigits: 3,
});
const SHORT_FORMAT = new Intl.NumberFormat("en", { maximumSignificantDigits: 3 });
const BYTE_UNITS = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];
const TIME_UNITS = [
  ["d", 86_400_000],
  ["h", 3_600_000],
  ["m", 60_000],
  ["s", 1000],
];

export const formatInteger = INTEGER_FORMAT.format;
export const formatCompact = COMPACT_FORMAT.format;

export function formatCount(count, noun) {
  return `${formatInteger(count)} ${noun}${count === 1 ? "" : "s"}`;
}

export function formatBytes(byteCount) {
  const exponent = Math.floor(Math.log2(Math.max(1, byteCount)) / 10);
  return `${(byteCount / 1024 ** exponent).toFixed(exponent === 0 ? 0 : 1)} ${BYTE_UNITS[exponent]}`;
}

export function formatLatency(millis) {
  return millis < 1000
    ? `${SHORT_FORMAT.format(millis)} ms`
    : `${SHORT_FORMAT.format(millis / 1000)} s`;
}

/** Returns the two largest units, such as `3h 20m`, rounded down. */
export function formatDuration(millis) {
  const index = TIME_UNITS.findIndex(([, size]) => millis >= size);
  if (index < 0) {
    return `${Math.max(0, millis)}ms`;
  }
  return TIME_UNITS.slice(index, index + 2)
    .map(
      ([unit, size], offset) =>
        Math.floor((offset === 0 ? millis : millis % TIME_UNITS[index][1]) / size) + unit,
    )
    .join(" ");
}

export function formatTime(timeMillis, fractionalSecondDigits) {
  return new Date(timeMillis).toLocaleTimeString("en-GB", {
    hour: "2-digit",
    minute: "2-digit",
    second: "2-digit",
    fractionalSecondDigits,
  });
}
