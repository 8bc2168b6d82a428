// The rounds of the selected table, as its committer reports them.
import { createElement, createName, createTable } from "./dom.js";
import { formatCount, formatLatency, formatTime } from "./format.js";
import { createPartName, createShareBar, sumValues } from "./shares.js";

const formatMicros = (micros) => formatLatency(micros / 1000);
const createNote = (text) => createElement("p", { class: "muted" }, text);
const describeAbsence = (isIdle) =>
  isIdle ? "Idle: the next commit starts a committer" : "The committer does not answer";

function createStageBar(microsByStage, roundCount = 1) {
  return createShareBar(Object.keys(microsByStage), Object.values(microsByStage), (micros) =>
    formatMicros(micros / roundCount),
  );
}

const SLOW_ROUND_COLUMNS = [
  { title: "Snapshot", renderCell: (round) => String(round.snapshot_id) },
  { title: "Time", renderCell: (round) => formatTime(round.time_millis) },
  { title: "Last owner to answer", renderCell: (round) => createName(round.slowest_owner) },
  {
    title: "Slowest stage",
    renderCell: ({ slowest_stage: stage, micros_by_stage: micros }) =>
      createPartName(`${stage} ${formatMicros(micros[stage])}`, Object.keys(micros).indexOf(stage)),
  },
  {
    title: "Round",
    isNumber: true,
    renderCell: (round) => [
      formatMicros(round.total_micros),
      createStageBar(round.micros_by_stage),
    ],
  },
];

export function createRoundStages({ rounds, is_idle: isIdle }) {
  if (!rounds?.round_count) {
    return createNote(rounds ? "None since this committer began" : describeAbsence(isIdle));
  }
  const { round_count: roundCount, micros_by_stage: microsByStage } = rounds;
  const totalMicros = sumValues(Object.values(microsByStage));
  const stages = Object.entries(microsByStage).map(([stage, micros], index) =>
    createElement(
      "span",
      {},
      createPartName(`${stage} ${formatMicros(micros / roundCount)}`, index),
    ),
  );
  return [
    createElement(
      "p",
      {},
      createElement("b", {}, formatMicros(totalMicros / roundCount)),
      ` on average over the latest ${formatCount(roundCount, "round")}`,
    ),
    createStageBar(microsByStage, roundCount),
    createElement("div", { class: "legend" }, stages),
  ];
}

export function createSlowRounds({ rounds, is_idle: isIdle }) {
  return rounds?.slow_rounds.length > 0
    ? createTable(SLOW_ROUND_COLUMNS, rounds.slow_rounds, (round) => round.snapshot_id)
    : createNote(rounds ? "None" : describeAbsence(isIdle));
}
