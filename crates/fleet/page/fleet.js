// The grid of hosts, and the list of what needs an operator.

import { count, faint, make, mebibytes, row, show, table, word } from "./show.js";

// In the order of the legend.
const SIGNS = {
  "in-service": "", patched: "", cordoned: "–", draining: "↑", drained: "○",
  patching: "↻", blocked: "!", failed: "×", unreachable: "?",
};
// Up to this many hosts, tiles have room for names.
const NAMED = 48;
// Up to this many hosts of a kernel are named.
const NAMED_BY_KERNEL = 8;

const naturally = new Intl.Collator("en", { numeric: true }).compare;
const sum = (hosts, key) => hosts.reduce((total, host) => total + (host[key] ?? 0), 0);

let descriptions = new Map();
let pointedAt;

export function showFleet({ hosts, unhealthy_vms }) {
  hosts.sort((a, b) => naturally(a.rack ?? "", b.rack ?? "") || naturally(a.host, b.host));
  const memory = `${mebibytes(sum(hosts, "used_mib"))} of ${mebibytes(sum(hosts, "capacity_mib"))}`;
  show("totals", `${count(hosts.length, "host")}, ${memory} in use`);
  descriptions = new Map(hosts.map((host) => [host.host, describe(host) + describeService(host.compute_service)]));
  showLegend(hosts);
  showKernels(hosts);
  showGrid(hosts);
  showHost();
  showTrouble(hosts, unhealthy_vms);
}

function describe({ host, condition, kernel, vms, used_mib, capacity_mib, shut_off, migration_address }) {
  const network = migration_address ? `; VMs arrive at ${migration_address}` : "";
  const left = shut_off ? `; shut off, and left there: ${shut_off.join(", ")}` : "";
  return `${host}: ${condition}, ${count(vms, "VM")}, ${mebibytes(used_mib)} of ${mebibytes(capacity_mib)}${network}${left}${kernel ? `; kernel ${kernel}` : ""}`;
}

function describeService(service) {
  return service ? `; its compute service is ${service.status}${service.reason ? ` (${service.reason})` : ""}` : "";
}

function showLegend(hosts) {
  const groups = Object.groupBy(hosts, (host) => host.condition);
  const entry = (condition) =>
    make("span", {}, make("span", { class: `tile ${condition}` }, SIGNS[condition]), `${groups[condition].length} ${condition}`);
  show("legend", ...Object.keys(SIGNS).filter((condition) => groups[condition]).map(entry));
}

function showKernels(hosts) {
  const kernels = [...Map.groupBy(hosts.filter((host) => host.kernel), (host) => host.kernel)].sort(([a], [b]) => naturally(b, a));
  const toRow = ([kernel, members]) => {
    const names = members.length <= NAMED_BY_KERNEL ? `: ${members.map((host) => host.host).join(", ")}` : "";
    return make("div", {}, `Kernel ${kernel} has ${count(sum(members, "vms") - sum(members, "arriving_vms"), "VM")} on ${count(members.length, "host")}${names}`);
  };
  show("kernels", ...kernels.map(toRow));
}

function showGrid(hosts) {
  const [racks, named] = [Map.groupBy(hosts, (host) => host.rack), hosts.length <= NAMED];
  const tile = ({ host, condition, used_mib, capacity_mib }) => {
    const style = { "--full": `${Math.round((100 * used_mib) / (capacity_mib || 1))}%` };
    const attributes = { class: `tile ${condition}`, style, "data-host": host, "aria-label": `${host}: ${condition}` };
    return make("button", attributes, named ? `${SIGNS[condition]} ${host}` : SIGNS[condition]);
  };
  const rack = ([name, members]) =>
    make("div", { class: "rack" }, name ?? "", make("div", { class: "tiles" }, ...members.map(tile)));
  grid.classList.toggle("named", named);
  grid.classList.toggle("racks", racks.size > 1);
  show("grid", ...[...racks].map(rack));
}

function showHost() {
  const hint = descriptions.size ? "Point at a host to see its name and room, or click for its drain." : "Add one with `decant host add`.";
  show("host", descriptions.get(pointedAt) ?? hint);
}

function showTrouble(hosts, vms) {
  const why = ({ vm, reason }) => make("div", {}, vm ? `${vm} cannot leave: ${reason}` : reason);
  const rows = [
    ...vms.map((it) => [it.state === "unknown" ? `VM ${it.vm}` : `VM ${it.vm} on ${it.host}`, word(it.state), it.reason ?? ""]),
    ...hosts.flatMap(({ host, to_restart = [] }) =>
      to_restart.map((vm) => [`VM ${vm} on ${host}`, word("cordoned", "shut down"), "it cannot move, and starts when its host is back in service"]),
    ),
    ...hosts
      .filter((it) => it.compute_service?.status === "unknown" && !it.blockers.length)
      .map((it) => [`compute service of ${it.host}`, word("unknown"), it.compute_service.reason]),
    ...hosts
      .filter((it) => it.blockers.length)
      .map((it) => [`host ${it.host}`, word(it.condition), make("div", {}, ...it.blockers.map(why))]),
  ];
  show("trouble", rows.length ? table(rows, (cells) => row({}, ...cells), "`decant vm list` and `decant host list`") : faint("Nothing."));
}

const grid = document.getElementById("grid");
for (const event of ["pointerover", "focusin"]) {
  grid.addEventListener(event, ({ target }) => {
    pointedAt = target.dataset.host ?? pointedAt;
    showHost();
  });
}
