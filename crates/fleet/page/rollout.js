// The rollout's progress, against its window.

import { clockOf, count, faint, make, row, show, table, time, word } from "./show.js";

// From done to not begun.
const STAGES = ["patched", "failed", "returning", "patching", "draining"];
const NAMED = 3;

export function showRollout({ rollout, now_ms }) {
  if (!rollout) return show("rollout", faint("None yet. `decant rollout start` begins one."));
  const { state, hosts } = rollout;
  const at = (...stages) => hosts.filter((host) => stages.includes(host.stage)).length;
  const [reason, clock] = [rollout.reason ?? rollout.waits_for, clockOf(rollout.policy.schedule?.time_zone)];
  const out = at("draining", "patching", "returning");
  const unchanged = hosts.filter((host) => host.is_kernel_unchanged).length;
  const back = `${at("patched") - unchanged} of ${hosts.length} patched${unchanged ? `, ${unchanged} back on the same kernel` : ""}`;
  show(
    "rollout",
    make("p", {}, word(state), reason ? `: ${reason}. ` : ". ", outlook(rollout, now_ms, clock)),
    ...exposure(rollout),
    meter(
      "hosts",
      STAGES.map((stage) => [stage, at(stage) / hosts.length]),
      `${back}, ${out} out, ${at("failed")} failed`,
    ),
    windowMeter(rollout, now_ms, clock),
    ...terms(rollout),
    ...[...Map.groupBy(hosts.filter((host) => host.waits_for), (host) => host.waits_for)].map(waiting),
    ...remarks(hosts),
  );
}

function exposure({ exposure }) {
  if (!exposure) return [];
  const { kernel, hosts, silent_hosts, vms } = exposure;
  const silent = silent_hosts ? `, counting ${count(silent_hosts, "silent host")}` : "";
  const exposed = `${count(vms, "VM")} on ${count(hosts, "host")} ${vms === 1 ? "is" : "are"} not on ${kernel}${silent}.`;
  return [make("p", { class: "exposure" }, hosts ? word("blocked", exposed) : word("patched", `Every host is on ${kernel}.`))];
}

// The hosts that have fallen back, or whose step or hook has printed something. Those that failed come first.
function remarks(hosts) {
  const notable = hosts.filter((host) => host.turn).sort((a, b) => (b.stage === "failed") - (a.stage === "failed"));
  const toRow = ({ name, stage, reason, turn: { stays_in_service, fallbacks = [], last_lines = [] } }) => {
    const isOver = stays_in_service && stage === "failed";
    const causes = isOver ? [`it runs on with its old kernel: ${reason}`] : [reason, ...fallbacks].filter(Boolean);
    const lines = last_lines.length ? make("pre", {}, last_lines.join("\n")) : "";
    return row({}, `host ${name}`, word(stage, isOver ? "not patched" : stage), make("div", {}, causes.join("; "), lines));
  };
  return notable.length ? [make("div", { class: "list remarks" }, table(notable, toRow, "`decant rollout status`"))] : [];
}

// One line for all the hosts that wait for the same thing.
function waiting([cause, hosts]) {
  const more = hosts.length > NAMED ? ` and ${hosts.length - NAMED} more` : "";
  return make("div", { class: "faint" }, `${hosts.slice(0, NAMED).map((host) => host.name).join(", ")}${more}: ${cause}`);
}

function outlook({ started_ms, expected_end_ms, policy: { window_ms } }, now_ms, clock) {
  if (!expected_end_ms) return "";
  const total = expected_end_ms - started_ms;
  const pace = `At the pace so far it needs ${time(Math.max(0, expected_end_ms - now_ms))} more, until ${clock(expected_end_ms)}`;
  if (!window_ms) return `${pace}.`;
  if (total > window_ms) return word("late", `${pace}, and overruns its window by ${time(total - window_ms)}.`);
  return `${pace}, with ${time(window_ms - total)} to spare.`;
}

function windowMeter({ window, started_ms, ended_ms, policy: { window_ms, schedule } }, now_ms, clock) {
  const elapsed = (ended_ms ?? now_ms) - started_ms;
  if (window) {
    const share = Math.max(0, now_ms - window.start_ms) / (window.end_ms - window.start_ms);
    return meter("window", [["elapsed", share]], `${clock(window.start_ms)} to ${clock(window.end_ms)}`);
  }
  if (!window_ms) return faint(`${time(elapsed)} since its start.${schedule ? "" : " It was given no window."}`);
  return meter("window", [[elapsed > window_ms ? "late" : "elapsed", elapsed / window_ms]], `${time(elapsed)} of ${time(window_ms)}`);
}

// What the rollout asks of its hosts beyond the defaults, and which it has left out.
function terms({ skipped = [], policy: { checks, unmovable, host_steps } }) {
  const blocked = skipped.filter((host) => host.blocked_by);
  const patched = skipped.length - blocked.length;
  const sentences = [
    host_steps && `Each host patches itself, and reboots by ${host_steps === "kexec" ? "kexec" : "a full boot"}.`,
    checks?.kernel && `A patched host must run kernel ${checks.kernel}.`,
    checks?.canaries && `Canaries: ${checks.canaries}, each healthy under guests for ${time(checks.min_ready_ms)}.`,
    unmovable && `VMs that cannot move: ${unmovable}.`,
    patched && `${count(patched, "host")} had the patch already.`,
  ].filter(Boolean);
  const toRow = (host) => row({}, `host ${host.name}`, word("blocked", "skipped"), host.blocked_by);
  return [
    ...(sentences.length ? [make("div", { class: "faint" }, sentences.join(" "))] : []),
    ...(blocked.length ? [table(blocked, toRow, "`decant rollout status`")] : []),
  ];
}

export function meter(name, shares, text) {
  const piece = ([tone, share]) => make("span", { class: tone, style: { width: `${100 * Math.min(1, share)}%` } });
  const bar = make("div", { class: "bar" }, ...shares.map(piece));
  return make("div", { class: "meter" }, make("span", { class: "faint" }, name), bar, make("span", {}, text));
}
