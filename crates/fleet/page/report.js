// The report's totals, the rollouts that are kept, and the latest rebalance.

import { clockOf, count, faint, make, row, show, table, time, word } from "./show.js";

const GOALS = { back: "Sending VMs back", spread: "Spreading VMs" };
const VERDICTS = { back: "cannot go back", spread: "did not move" };

export function showReport({ since_ms, until_ms, dropped_until_ms, time_zone, totals }) {
  const clock = clockOf(time_zone);
  const period = since_ms === null ? "So far" : `From ${clock(since_ms)} until ${until_ms ? clock(until_ms) : "now"}`;
  const mishaps = [
    ["cancelled", totals.cancelled, "cancelled"],
    ["blocked", totals.stayed, "failed and stayed"],
    ["blocked", totals.in_doubt, "in doubt"],
    ["failed", totals.lost, "lost"],
  ].flatMap(([tone, number, text]) => (number ? [", ", word(tone, `${number} ${text}`)] : []));
  const [median, p99, longest] = ["median", "p99", "longest"].map((it) => time(totals[`${it}_downtime_us`] / 1000));
  const bounds = totals.downtime_bounds ? `; ${totals.downtime_bounds} not measured, and counted at their upper bounds` : "";
  show(
    "report",
    make("p", {}, `${period}: ${count(totals.completed, "move")} completed (${totals.by_libvirt} by libvirt)`, ...mishaps, "."),
    totals.longest_downtime_us === null ? "" : make("p", {}, `Downtime: median ${median}, 99th percentile ${p99}, longest ${longest}${bounds}.`),
    dropped_until_ms === null ? "" : word("blocked", `The moves until ${clock(dropped_until_ms)} are no longer kept.`),
  );
}

export function showRollouts(rollouts) {
  document.getElementById("rollouts").parentElement.hidden = !rollouts.length;
  const toRow = ({ id, retry_of, state, started_ms, kernel, selector, patched, failed, left }) => {
    const labels = Object.entries(selector).map(([key, value]) => `${key}=${value}`);
    const terms = [kernel, ...labels, retry_of && `a retry of ${retry_of}`].filter(Boolean);
    const link = (name) => make("a", { href: `v2/report/${name}.csv?rollout=${id}`, download: `rollout-${id}-${name}.csv` }, name);
    const counts = `${patched} patched, ${failed} failed, ${left} left`;
    return row({}, `${id}`, clockOf()(started_ms), word(state), counts, terms.join(", "), link("hosts"), link("moves"));
  };
  show("rollouts", table(rollouts.toReversed(), toRow, "`decant rollout list`"));
}

export function showRebalance({ rebalance }) {
  document.getElementById("rebalance").parentElement.hidden = !rebalance;
  if (!rebalance) return;
  const { goal, state, started_ms, moves_left, stranded } = rebalance;
  const unnamed = stranded.count - stranded.blockers.length;
  show(
    "rebalance",
    make("p", {}, `${GOALS[goal]}, from ${clockOf()(started_ms)}: `, word(state), moves_left ? `, ${count(moves_left, "move")} left.` : "."),
    table(stranded.blockers, ({ vm, reason }) => row({}, vm, word("blocked", VERDICTS[goal]), reason)),
    unnamed ? faint(`${unnamed} more ${VERDICTS[goal]}.`) : "",
  );
}
