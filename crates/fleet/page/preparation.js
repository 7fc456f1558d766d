// The disks that are copied ahead of a drain or a rollout.

import { meter } from "./rollout.js";
import { bytes, clockOf, count, faint, make, rate, row, show, table, word } from "./show.js";

const TONES = { copying: "running", ready: "finished", fresh: "finished", waiting: "blocked", refused: "failed" };
const toned = (name) => word(TONES[name] ?? name, name);

export function showPreparation({ preparation }) {
  const isLive = ["copying", "ready"].includes(preparation?.state);
  document.getElementById("preparation").parentElement.hidden = !isLive;
  if (!isLive) return;
  const { state, is_for_rollout, hosts, unplanned, counts, total_bytes, stale_bytes, bandwidth, expires_ms, seeds } = preparation;
  const goal = is_for_rollout ? `a rollout of ${count(hosts.length, "host")}` : `draining ${hosts.join(", ")}`;
  const total = Object.values(counts).reduce((sum, number) => sum + number);
  const toRow = ({ vm, source, destination, stage, stale_bytes, why }) =>
    row({}, vm, `${source} → ${destination}`, toned(stage), why ?? `${bytes(stale_bytes)} left`);
  show(
    "preparation",
    make("p", {}, toned(state), `, for ${goal}. Each host sends up to ${rate(bandwidth)}. Seeds are kept until ${clockOf()(expires_ms)}.`),
    meter("disks", [["patched", total_bytes ? 1 - stale_bytes / total_bytes : 1]], `${bytes(stale_bytes)} of ${bytes(total_bytes)} left, ${counts.fresh} of ${count(total, "seed")} fresh`),
    unplanned.length ? faint(`Some VMs have nowhere to go, on ${count(unplanned.length, "host")}: \`decant preparation status\` names those.`) : "",
    make("div", { class: "list" }, table(seeds, toRow, "`decant preparation status`")),
  );
}
