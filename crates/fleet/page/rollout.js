// The rollout's progress, against its window.

import { faint, make, show, time, word } from "./show.js";

// From done to not begun.
const STAGES = ["patched", "failed", "returning", "patching", "draining"];
const NAMED = 3;

export function showRollout({ rollout, now_ms }) {
  if (!rollout) return show("rollout", faint("None yet. `decant rollout start` begins one."));
  const { state, reason, hosts, started_ms, ended_ms, policy: { window_ms } } = rollout;
  const at = (...stages) => hosts.filter((host) => stages.includes(host.stage)).length;
  const elapsed = (ended_ms ?? now_ms) - started_ms;
  const out = at("draining", "patching", "returning");
  show(
    "rollout",
    make("p", {}, word(state), reason ? `: ${reason}. ` : ". ", outlook(rollout, elapsed, at("patched", "failed"))),
    meter(
      "hosts",
      STAGES.map((stage) => [stage, at(stage) / hosts.length]),
      `${at("patched")} of ${hosts.length} patched, ${out} out, ${at("failed")} failed`,
    ),
    window_ms
      ? meter("window", [[elapsed > window_ms ? "late" : "elapsed", elapsed / window_ms]], `${time(elapsed)} of ${time(window_ms)}`)
      : faint(`${time(elapsed)} since its start. It was given no --window.`),
    ...[...Map.groupBy(hosts.filter((host) => host.waits_for), (host) => host.waits_for)].map(waiting),
  );
}

// One line for all the hosts that wait for the same thing.
function waiting([cause, hosts]) {
  const more = hosts.length > NAMED ? ` and ${hosts.length - NAMED} more` : "";
  return make("div", { class: "faint" }, `${hosts.slice(0, NAMED).map((host) => host.name).join(", ")}${more}: ${cause}`);
}

function outlook({ state, hosts, policy: { window_ms } }, elapsed, done) {
  if (state !== "running" || !done) return "";
  const total = (elapsed * hosts.length) / done;
  const pace = `At the pace so far it needs ${time(total - elapsed)} more`;
  if (!window_ms) return `${pace}.`;
  if (total > window_ms) return word("late", `${pace}, and overruns its window by ${time(total - window_ms)}.`);
  return `${pace}, with ${time(window_ms - total)} to spare.`;
}

function meter(name, shares, text) {
  const piece = ([tone, share]) => make("span", { class: tone, style: { width: `${100 * Math.min(1, share)}%` } });
  const bar = make("div", { class: "bar" }, ...shares.map(piece));
  return make("div", { class: "meter" }, make("span", { class: "faint" }, name), bar, make("span", {}, text));
}
