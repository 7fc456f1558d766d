// Asks the controller how things stand, again and again. The page only reads.

import { showFleet } from "./fleet.js";
import { showMigration, showMigrations } from "./migration.js";
import { showRollout } from "./rollout.js";

const INTERVAL_MS = 500;
// A big fleet takes long to draw, so the page then rests this many times as long as a refresh took.
const REST_FACTOR = 4;
const PATIENCE_MS = 5000;

async function get(path) {
  const response = await fetch(`v2/${path}`, { signal: AbortSignal.timeout(PATIENCE_MS) });
  const body = await response.json();
  if (!response.ok) throw Object.assign(new Error(body.message), { kind: body.kind });
  return body;
}

async function refresh() {
  const overview = await get("overview");
  // The address names the migration to plot. Without one, it is the newest.
  const id = location.hash.slice(1) || overview.migrations[0]?.migration;
  showFleet(overview);
  showRollout(overview);
  showMigrations(overview.migrations, id);
  showMigration(...(id ? await story(`migrations/${encodeURIComponent(id)}`) : []));
}

async function story(path) {
  try {
    return await Promise.all([get(path), get(`${path}/samples`)]);
  } catch (error) {
    if (["not-found", "invalid"].includes(error.kind)) return [];
    throw error;
  }
}

const outage = document.getElementById("outage");
for (;;) {
  const started = performance.now();
  try {
    if (!document.hidden) await refresh();
    outage.hidden = true;
  } catch (error) {
    const cause = error.kind ? error.message : "the controller does not answer";
    outage.textContent = `This page is out of date: ${cause}. Migrations under way are not affected.`;
    outage.hidden = false;
    if (!error.kind) console.warn(error);
  }
  const rest = Math.min(REST_FACTOR * (performance.now() - started), PATIENCE_MS);
  await new Promise((resolve) => setTimeout(resolve, Math.max(INTERVAL_MS, rest)));
}
