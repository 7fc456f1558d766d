// Elements and units. Text only ever enters the page as text nodes.

export const MAX_ROWS = 200;
// The latest time that a date can have.
const MAX_MS = 8.64e15;
const SVG = new Set(["svg", "line", "polyline", "rect", "text"]);

export function make(tag, { style = {}, ...attributes }, ...children) {
  const element = SVG.has(tag)
    ? document.createElementNS("http://www.w3.org/2000/svg", tag)
    : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  for (const [name, value] of Object.entries(style)) element.style.setProperty(name, value);
  element.append(...children);
  return element;
}

// Makes the element `id` hold `children`. What is already there is kept, and with it the focus and any selected text.
export function show(id, ...children) {
  update(document.getElementById(id), make("div", {}, ...children));
}

function update(old, wanted) {
  const children = [...wanted.childNodes];
  while (old.childNodes.length > children.length) old.lastChild.remove();
  children.forEach((child, index) => {
    const present = old.childNodes[index];
    if (!present) old.append(child);
    else if (present.cloneNode().isEqualNode(child.cloneNode())) update(present, child);
    else present.replaceWith(child);
  });
}

export const faint = (text) => make("p", { class: "faint" }, text);
export const word = (name, text = name) => make("span", { class: `word ${name}` }, text);
export const row = (attributes, ...cells) => make("tr", attributes, ...cells.map((cell) => make("td", {}, cell)));
export const count = (number, noun) => `${number.toLocaleString("en")} ${noun}${number === 1 ? "" : "s"}`;

// A table of the first items, and how many more there are.
export function table(items, toRow, command) {
  const more = items.length > MAX_ROWS ? [faint(`${items.length - MAX_ROWS} more are in ${command}.`)] : [];
  return make("div", {}, make("table", {}, ...items.slice(0, MAX_ROWS).map(toRow)), ...more);
}

const digits = (number) => Number(number.toPrecision(3));

export function bytes(number) {
  const power = Math.min(5, Math.floor(Math.log2(Math.max(1, number)) / 10));
  return `${digits(number / 1024 ** power)} ${["B", "KiB", "MiB", "GiB", "TiB", "PiB"][power]}`;
}

export const mebibytes = (number) => bytes(number * 2 ** 20);

export function rate(bytesPerSecond) {
  const megabits = (bytesPerSecond * 8) / 1e6;
  return megabits < 1000 ? `${digits(megabits)} Mbit/s` : `${digits(megabits / 1000)} Gbit/s`;
}

export function time(ms) {
  const minutes = Math.round(ms / 60_000);
  if (ms < 1000) return `${digits(ms)} ms`;
  if (ms < 180_000) return `${digits(ms / 1000)} s`;
  const parts = [[Math.floor(minutes / 60), "h"], [minutes % 60, "min"]];
  return parts.filter(([number]) => number).flat().join(" ");
}

// Formats times in this zone; in the browser's if there is none, or the browser does not know it.
export function clockOf(zone) {
  const style = { weekday: "short", day: "numeric", month: "short", hour: "2-digit", minute: "2-digit", timeZoneName: "short" };
  try {
    const { format } = new Intl.DateTimeFormat("en-GB", { ...style, timeZone: zone ?? undefined });
    return (ms) => format(Math.min(ms, MAX_MS));
  } catch {
    return clockOf();
  }
}
