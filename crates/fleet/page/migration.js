// The list of migrations, and the plot of one.

import { bytes, count, faint, make, rate, row, show, table, time, word } from "./show.js";

const [WIDTH, HEIGHT] = [520, 300];
const [LEFT, RIGHT] = [74, WIDTH - 8];
// The top and the bottom of each panel.
const [UPPER, LOWER] = [[38, 138], [176, 276]];
// A rate is taken over at least this long, since bytes are counted a frame at a time.
const RATE_MS = 250;

const PHASES = { setup: "setup", queued: "queued", active: "precopy", handover: "pause", "postcopy-active": "postcopy", "postcopy-paused": "cut off" };
const STALLS = { disks: " The guest's disk I/O does not finish.", vmm: " Its VMM does not answer." };
const pausedAdvice = (source) =>
  `The guest waits for its pages. Reboot neither host: mend the link between them, its MTU, or the agent that is down. ` +
  `If ${source} is off for good, "decant host remove ${source}" ends the wait, and the VM.`;
const VM_OUTCOMES = { stayed: "The VM stayed on its source.", "in-doubt": "It is not known where the VM is.", lost: "The VM is lost." };

const MISSES = {
  "dirty-rate": "the guest writes faster than the link can send",
  "no-progress": "further rounds no longer shortened it",
  forced: "an operator forced postcopy",
  "slow-postcopy": "postcopy itself was slow",
};
const isUnderWay = (phase) => phase in PHASES;
const isPrecopy = ({ phase }) => ["setup", "queued", "active"].includes(phase);

export function showMigrations(migrations, chosen) {
  const line = ({ migration, vm, source, destination, total_bytes, engine, phase }) => {
    const link = make("a", { href: `#${migration}` }, vm);
    const attributes = { class: migration === chosen ? "chosen" : "" };
    return row(attributes, link, `${source} → ${destination}`, bytes(total_bytes), `by ${engine}`, word(phase));
  };
  show("migrations", migrations.length ? table(migrations, line, "`decant migration list`") : faint("None."));
}

export function showMigration(migration, samples) {
  if (!migration) return show("migration", faint("None to show."));
  const { id, vm, source, destination, engine, phase, failure, resume_error, stalled_s, stall_cause, stats } = migration;
  const facts = [
    stats.sent_bytes && `${bytes(stats.sent_bytes)} sent`,
    stats.rounds.length && count(stats.rounds.length, "round"),
    stats.downtime_us && `downtime ${stats.is_downtime_bound ? "at most " : ""}${time(stats.downtime_us / 1000)}`,
    stats.remote_faults && `${count(stats.remote_faults, "page")} fetched on demand`,
    (stats.lacks_source_counts || stats.lacks_destination_counts) && "some counts missing or too low",
  ];
  show(
    "migration",
    make("p", {}, make("b", {}, vm), `, ${bytes(stats.total_bytes)}, ${source} → ${destination}, by ${engine}: `, word(phase)),
    samples.length > 1 ? plot(samples, stats) : faint("There are too few samples to plot."),
    make("p", {}, `${facts.filter(Boolean).join(", ")}.`),
    stats.switchover_reason ? make("p", {}, `Switched over: ${stats.switchover_reason}.`) : "",
    brownout(migration),
    resume_error ? make("p", {}, word("blocked", "The VM is paused."), ` Cause: ${resume_error}.`) : "",
    stalled_s ? make("p", {}, word("blocked", "Stalled."), ` No progress for ${stalled_s} s.${STALLS[stall_cause] ?? ""}`) : "",
    phase === "postcopy-paused" && !stall_cause ? make("p", {}, pausedAdvice(source)) : "",
    failure ? make("p", {}, word("failed", VM_OUTCOMES[failure.vm_outcome]), ` Cause: ${failure.message}.`) : "",
    throttle(stats),
    faint(`decant migration show ${id}`),
  );
}

// The API leaves out a parameter that is the default.
function brownout({ phase, parameters: { postcopy, max_brownout_ms = 100 }, stats }) {
  if (postcopy === "never") return "";
  const facts = [
    stats.postcopy_us && time(stats.postcopy_us / 1000),
    stats.brownout_forecast_us && `forecast ${time(stats.brownout_forecast_us / 1000)}`,
    max_brownout_ms ? `goal ${time(max_brownout_ms)}` : "no limit",
  ];
  const cause = phase === "completed" && MISSES[stats.brownout_miss];
  const miss = cause ? [" ", word("blocked", "Goal missed:"), ` ${cause}.`] : [];
  return make("p", {}, `Brownout: ${facts.filter(Boolean).join(", ")}.`, ...miss);
}

function throttle({ throttle_percent: now, peak_throttle_percent: peak }) {
  return peak ? make("p", {}, `Throttled by ${now ? `${now}% now, and ` : ""}${peak}% at most.`) : "";
}

function plot(samples, stats) {
  const end = Math.max(1, samples.at(-1).at_ms);
  const x = (ms) => LEFT + ((RIGHT - LEFT) * ms) / end;
  // Before the first measurement, these stats read 0.
  const measured = samples.slice(Math.max(0, samples.findIndex((it) => it.remaining_bytes)));
  const remaining = measured.map((it) => [it.at_ms, it.remaining_bytes]);
  const dirty = measured.filter(isPrecopy).map((it) => [it.at_ms, it.dirty_rate]);
  const tick = (share) =>
    make("text", { x: x(share * end), y: HEIGHT - 8, "text-anchor": share === 1 ? "end" : "middle" }, share ? time(share * end) : "0");
  return make(
    "svg",
    { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": "Bytes remaining and rates, over time" },
    ...bands(samples, x),
    ...panel(UPPER, x, bytes, [["remaining", "bytes remaining", remaining]]),
    ...panel(LOWER, x, rate, [["transfer", "transfer rate", transferRates(samples)], ["dirty", "dirty rate", dirty]]),
    ...pause(samples, x, stats),
    ...[0, 0.25, 0.5, 0.75, 1].map(tick),
  );
}

function transferRates(samples) {
  return samples.slice(1).map((now) => {
    const before = samples.findLast((it) => it.at_ms <= now.at_ms - RATE_MS) ?? samples[0];
    // A restarted agent may have forgotten its latest bytes.
    return [now.at_ms, (1000 * Math.max(0, now.sent_bytes - before.sent_bytes)) / Math.max(1, now.at_ms - before.at_ms)];
  });
}

function panel([top, bottom], x, unit, curves) {
  const most = Math.max(1, ...curves.flatMap(([, , points]) => points.map(([, value]) => value)));
  const y = (value) => bottom - ((bottom - top) * value) / most;
  const rule = (value) => [
    make("line", { x1: LEFT, x2: RIGHT, y1: y(value), y2: y(value) }),
    make("text", { x: LEFT - 6, y: y(value) + 4, "text-anchor": "end" }, value ? unit(value) : "0"),
  ];
  const curve = ([tone, name, points], index) => [
    make("polyline", { class: tone, points: points.map(([ms, value]) => `${x(ms)},${y(value)}`).join(" ") }),
    make("text", { class: tone, x: LEFT + 4 + 96 * index, y: top - 7 }, name),
  ];
  return [...[0, most / 2, most].flatMap(rule), ...curves.flatMap(curve)];
}

// A shaded stretch for each phase, named if there is room, or if it is the latest.
function bands(samples, x) {
  const starts = samples.filter((it, index) => it.phase !== samples[index - 1]?.phase);
  return starts.flatMap(({ at_ms, phase }, index) => {
    if (!isUnderWay(phase)) return [];
    const width = x((starts[index + 1] ?? samples.at(-1)).at_ms) - x(at_ms);
    const isLast = !isUnderWay(starts[index + 1]?.phase);
    const place = x(at_ms) > RIGHT - 56 ? { x: x(at_ms) + width, "text-anchor": "end" } : { x: x(at_ms) + 4 };
    return [
      make("rect", { class: phase, x: x(at_ms), y: 0, width, height: LOWER[1] }),
      make("text", { class: phase, y: 13, ...place }, width > 56 || isLast ? PHASES[phase] : ""),
    ];
  });
}

// A pause is shorter than the time between samples, so it is a line at the first sample after precopy.
function pause(samples, x, { downtime_us, is_downtime_bound }) {
  const after = samples.find((it) => !isPrecopy(it));
  if (!after || !downtime_us) return [];
  const [at, isLeft] = [x(after.at_ms), x(after.at_ms) < WIDTH / 2];
  const place = { x: at + (isLeft ? 4 : -4), y: UPPER[1] + 15, "text-anchor": isLeft ? "start" : "end" };
  return [
    make("line", { class: "handover", x1: at, x2: at, y1: 18, y2: LOWER[1] }),
    make("text", { class: "handover", ...place }, `downtime, ${is_downtime_bound ? "at most " : ""}${time(downtime_us / 1000)}`),
  ];
}
