// The timeline of one host's latest drain: its turn in the rollout, and each move that left it.

import { clockOf, count, faint, make, row, show, table, time, word } from "./show.js";

const STEPS = [
  ["draining", "drain", "out_ms", "drained_ms"],
  ["patching", "patch", "handed_over_ms", "patched_ms"],
  ["returning", "reboot, checks", "patched_ms", "back_ms"],
];
const ENDS = ["completed", "failed", "cancelled"];

// `remembered` are the migrations that the host's agent has, which include those under way.
export function showDrain(name, report, ended, remembered, now_ms) {
  const host = report.hosts[0];
  const underWay = remembered.filter((it) => it.source === name && !ENDS.includes(it.phase) && !ended.some((end) => end.migration === it.id));
  const moves = [...ended.map(endedSpan), ...underWay.map((it) => openSpan(it, now_ms))].sort((a, b) => a.from - b.from);
  const turn = steps(host, now_ms);
  if (!turn.length && !moves.length) return show("drain", faint(`No VM has left ${name} lately. Click on another host.`));

  const { kernel_before, kernel_after, installed_ms, is_canary } = host?.turn ?? {};
  const clock = clockOf(report.time_zone);
  const facts = [
    `: ${count(moves.length, "move")}, from ${clock((turn[0] ?? moves[0]).from)}.`,
    is_canary && "It is a canary.",
    installed_ms && `Patch installed ${clock(installed_ms)}.`,
    kernel_after && `Kernel ${kernel_before ?? "unknown"} → ${kernel_after}.`,
    host?.shut_off.length && `Shut off: ${host.shut_off.join(", ")}.`,
    host?.stage === "failed" && `It has failed: ${host.reason}.`,
  ];
  show(
    "drain",
    make("p", {}, make("b", {}, name), facts.filter(Boolean).join(" ")),
    ...chart("Its turn", turn),
    ...chart("Its moves", moves),
  );
}

// Each chart has its own scale, since a patch takes many times as long as a move.
function chart(title, spans) {
  if (!spans.length) return [];
  const start = spans.reduce((ms, it) => Math.min(ms, it.from), Infinity);
  const length = spans.reduce((ms, it) => Math.max(ms, it.to - start), 1);
  const percent = (ms) => `${(100 * Math.max(0, ms)) / length}%`;
  const line = ({ label, destination, tone, from, to, note }) => {
    const piece = make("span", { class: tone, style: { "margin-left": percent(from - start), width: percent(to - from) } });
    return row({}, label, destination ? `→ ${destination}` : "", make("div", { class: "bar" }, piece), time(Math.max(0, to - from)), note);
  };
  return [faint(`${title}, over ${time(length)}:`), make("div", { class: "list" }, table(spans, line, "`decant report`"))];
}

function steps(host, now_ms) {
  return STEPS.flatMap(([tone, label, first, last]) => {
    const [from, to] = [host?.turn[first], host?.turn[last] ?? (host?.stage === tone ? now_ms : null)];
    return from != null && to != null ? [{ label: word(tone, label), tone, from, to, note: "" }] : [];
  });
}

const link = (id, vm) => make("a", { href: `#${id}`, title: vm }, vm);

function endedSpan({ migration, vm, destination, phase, failure, engine, started_ms, ended_ms, downtime_us, is_downtime_bound }) {
  const downtime = downtime_us ? `, downtime ${is_downtime_bound ? "at most " : ""}${time(downtime_us / 1000)}` : "";
  const note = failure ? make("span", { title: failure.message }, word(phase), `: ${failure.message}`) : `by ${engine}${downtime}`;
  return { label: link(migration, vm), destination, tone: phase, from: started_ms, to: ended_ms, note };
}

function openSpan({ id, vm, destination, phase, timeline }, now_ms) {
  const from = timeline.length ? timeline[0].at_us / 1000 : now_ms;
  return { label: link(id, vm), destination, tone: phase, from, to: now_ms, note: word(phase) };
}
