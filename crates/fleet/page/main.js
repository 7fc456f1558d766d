// Asks the controller how things stand, again and again. The page only reads.

import { showDrain } from "./drain.js";
import { showFleet } from "./fleet.js";
import { showMigration, showMigrations } from "./migration.js";
import { showPreparation } from "./preparation.js";
import { showRebalance, showReport, showRollouts } from "./report.js";
import { showRollout } from "./rollout.js";
import { MAX_ROWS, faint, show } from "./show.js";
import { showVms } from "./vms.js";

const INTERVAL_MS = 500;
// A big fleet takes long to draw, so the page then rests this many times as long as a refresh took.
const REST_FACTOR = 4;
const PATIENCE_MS = 5000;
// The report and the list of VMs cost the controller a pass over every move or VM, so they come less often.
const LISTS_MS_PER_HOST = 5;

const search = document.getElementById("search");
let overview;
let clickedHost;
let listsDue = 0;
let searched;

async function get(path) {
  const response = await fetch(`v2/${path}`, { signal: AbortSignal.timeout(PATIENCE_MS) });
  const body = await response.json();
  if (!response.ok) throw Object.assign(new Error(body.message), { kind: body.kind });
  return body;
}

async function refresh() {
  overview = await get("overview");
  // The address names the migration to plot. Without one, it is the newest.
  const id = location.hash.slice(1) || overview.migrations[0]?.migration;
  showFleet(overview);
  showRollout(overview);
  showPreparation(overview);
  showRebalance(overview);
  showMigrations(overview.migrations, id);
  const path = `migrations/${encodeURIComponent(id)}`;
  showMigration(...(id ? await all(path, `${path}/samples`) : []));
}

async function refreshDetails() {
  if (!overview) return;
  const areListsDue = performance.now() >= listsDue;
  await Promise.all([
    refreshDrain(overview),
    (areListsDue || search.value !== searched) && refreshVms(search.value),
    areListsDue && get("report").then(showReport),
    areListsDue && get("rollouts").then(showRollouts),
  ]);
  if (areListsDue) listsDue = performance.now() + LISTS_MS_PER_HOST * overview.hosts.length;
}

// Until a host is clicked on, it is one that drains, or else the source of the newest move.
async function refreshDrain({ hosts, migrations, now_ms }) {
  const named = (name) => hosts.find((it) => it.host === name);
  const { host } = named(clickedHost) ?? hosts.find((it) => it.condition === "draining") ?? named(migrations[0]?.source) ?? {};
  const name = encodeURIComponent(host);
  const parts = host ? await all(`report?host=${name}`, `report/moves?host=${name}`, `hosts/${name}/migrations`) : [];
  if (parts.length) showDrain(host, ...parts, now_ms);
  else show("drain", faint("Click on a host to see its latest drain."));
}

async function refreshVms(text) {
  showVms(await get(`vms?${new URLSearchParams({ search: text.trim(), limit: MAX_ROWS + 1 })}`), text);
  searched = text;
}

// Gives nothing if what the paths name is not there.
async function all(...paths) {
  try {
    return await Promise.all(paths.map(get));
  } catch (error) {
    if (["not-found", "invalid"].includes(error.kind)) return [];
    throw error;
  }
}

const outage = document.getElementById("outage");
// The last error of each task that is failing.
const errors = new Map();

// Runs a task for ever. The function that is returned cuts its rest short.
function repeat(task) {
  let wake;
  (async () => {
    for (;;) {
      const started = performance.now();
      const woken = new Promise((resolve) => (wake = resolve));
      if (!document.hidden) await attempt(task);
      setTimeout(wake, Math.max(INTERVAL_MS, Math.min(REST_FACTOR * (performance.now() - started), PATIENCE_MS)));
      await woken;
    }
  })();
  return () => wake();
}

async function attempt(task) {
  try {
    await task();
    errors.delete(task);
  } catch (error) {
    errors.set(task, error);
    if (!error.kind) console.warn(error);
  }
  const [error] = errors.values();
  const cause = error?.kind ? error.message : "the controller does not answer";
  outage.textContent = `This page is out of date: ${cause}. Migrations under way are not affected.`;
  outage.hidden = !error;
}

repeat(refresh);
const hurryDetails = repeat(refreshDetails);
search.addEventListener("input", hurryDetails);
document.getElementById("grid").addEventListener("click", ({ target }) => {
  if (!target.dataset.host) return;
  clickedHost = target.dataset.host;
  document.getElementById("drain").scrollIntoView({ block: "nearest" });
  hurryDetails();
});
