// The list of VMs. The controller searches it, since a zone has too many to fetch.

import { MAX_ROWS, faint, make, mebibytes, row, show, table, word } from "./show.js";

export function showVms(vms, search) {
  const line = ({ spec, host, state, reason }) =>
    row({}, make("span", { title: spec.name }, spec.name), host, mebibytes(spec.memory_mib), word(state), reason ?? "");
  show(
    "vms",
    vms.length ? table(vms.slice(0, MAX_ROWS), line) : faint(search ? "No VM matches." : "None."),
    vms.length > MAX_ROWS ? faint(`These are the first ${MAX_ROWS}. Search for the others.`) : "",
  );
}
