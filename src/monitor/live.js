"use strict";

const REFRESH_MS = 2000;
const MOVES_SHOWN = 12;
const ROWS_SHOWN = 50;
const PLOT = { left: 56, right: 632, top: 8, bottom: 168 };
const SIZE_UNITS = ["B", "KiB", "MiB", "GiB", "TiB"];

const byId = (id) => document.getElementById(id);
const percent = (part, whole) => `${whole > 0 ? (100 * part) / whole : 0}%`;
const clock = (seconds) => new Date(seconds * 1000).toLocaleTimeString([], { hourCycle: "h23" });
const count = (value) => value.toLocaleString("en", { notation: "compact" });

function size(bytes) {
  const power = Math.min(SIZE_UNITS.length - 1, Math.floor(Math.log2(Math.max(bytes, 1)) / 10));
  return `${(bytes / 1024 ** power).toFixed(power ? 1 : 0)} ${SIZE_UNITS[power]}`;
}

function wait(us) {
  if (us < 1e3) return `${us} µs`;
  return us < 1e6 ? `${us / 1e3} ms` : `${us / 1e6} s`;
}

function describe(node) {
  if (!node.up) return `${node.name}: ${node.state}`;
  return `${node.name}: ${size(node.own_bytes)} own, ${size(node.lent_bytes)} lent out, ` +
    `${size(node.hosted_bytes)} hosted, ${size(node.free_bytes)} free, ` +
    `weight ${size(node.weight_bytes)}, jobs: ${node.jobs}`;
}

/** The samples at which the coordinator had changed, latest first. */
function movesOf({ samples }) {
  const led = samples.filter((sample) => sample.coordinator !== null);
  const changed = (sample, i) => sample.coordinator !== led[i - 1]?.coordinator;
  return led.filter(changed).reverse().slice(0, MOVES_SHOWN);
}

function drawSummary({ nodes, epoch, coordinator, samples }) {
  const total = (key) => nodes.reduce((sum, node) => sum + Number(node[key]), 0);
  const { remote, disk } = samples.at(-1) ?? { remote: 0, disk: 0 };
  byId("up").textContent = `${total("up")} of ${nodes.length}`;
  byId("jobs").textContent = total("jobs");
  byId("hosted").textContent = size(total("hosted_bytes"));
  byId("free").textContent = size(total("free_bytes"));
  byId("share").textContent =
    remote + disk > 0 ? `${((100 * remote) / (remote + disk)).toFixed(1)}%` : "no faults";
  byId("epoch").textContent = epoch;
  byId("coordinator").textContent = nodes[coordinator]?.name ?? "none";
}

function drawMap(map, live, stylesOf) {
  const former = new Set(movesOf(live).map((move) => move.coordinator));
  map.style.setProperty("--columns", Math.max(8, Math.ceil(Math.sqrt(2 * live.nodes.length))));
  if (map.children.length !== live.nodes.length) {
    map.replaceChildren(...live.nodes.map(() => document.createElement("div")));
  }
  live.nodes.forEach((node, id) => {
    const cell = map.children[id];
    cell.title = describe(node);
    cell.classList.toggle("down", !node.up);
    cell.classList.toggle("draining", node.state === "draining");
    cell.classList.toggle("leader", id === live.coordinator);
    cell.classList.toggle("former", former.has(id));
    for (const [name, value] of Object.entries(stylesOf(node))) cell.style.setProperty(name, value);
  });
}

function drawMaps(live) {
  drawMap(byId("memory"), live, (node) => ({
    "--own-top": percent(node.own_bytes, node.memory_bytes),
    "--hosted-top": percent(node.own_bytes + node.hosted_bytes, node.memory_bytes),
  }));
  const heaviest = Math.max(...live.nodes.map((node) => node.weight_bytes));
  byId("heaviest").textContent = size(heaviest);
  drawMap(byId("weights"), live, (node) => ({ "--part": percent(node.weight_bytes, heaviest) }));
}

function shape(name, attributes, text = "") {
  const element = document.createElementNS("http://www.w3.org/2000/svg", name);
  for (const [key, value] of Object.entries(attributes)) element.setAttribute(key, value);
  element.textContent = text;
  return element;
}

/** Draws the named series on a logarithmic scale that starts at 10 to the power `lowest`. */
function drawChart(svg, samples, series, lowest, label) {
  const values = samples.flatMap((sample) => series.map((name) => sample[name] ?? 0));
  const highest = Math.max(lowest + 2, Math.ceil(Math.log10(Math.max(1, ...values))));
  const end = samples.at(-1)?.time_s ?? Date.now() / 1000;
  const start = Math.min(samples[0]?.time_s ?? end, end - 60);
  const x = (time) => PLOT.left + ((PLOT.right - PLOT.left) * (time - start)) / (end - start);
  const y = (value) => PLOT.bottom -
    ((PLOT.bottom - PLOT.top) * Math.max(0, Math.log10(value) - lowest)) / (highest - lowest);

  const shapes = [];
  for (let power = lowest; power <= highest; power++) {
    const level = y(10 ** power);
    shapes.push(shape("line", { x1: PLOT.left, x2: PLOT.right, y1: level, y2: level }));
    shapes.push(shape("text", { x: PLOT.left - 6, y: level + 4, "text-anchor": "end" }, label(10 ** power)));
  }
  for (const [time, anchor] of [[start, "start"], [(start + end) / 2, "middle"], [end, "end"]]) {
    shapes.push(shape("text", { x: x(time), y: PLOT.bottom + 17, "text-anchor": anchor }, clock(time)));
  }
  for (const name of series) {
    const has = (i) => (samples[i]?.[name] ?? null) !== null;
    const step = (sample, i) => (has(i) ? `${has(i - 1) ? "L" : "M"}${x(sample.time_s)},${y(sample[name])}h0` : "");
    shapes.push(shape("path", { class: name, d: samples.map(step).join("") }));
  }
  svg.replaceChildren(...shapes);
}

function drawMoves(live) {
  byId("moves").replaceChildren(...movesOf(live).map((move) => {
    const item = document.createElement("li");
    const when = document.createElement("small");
    when.textContent = `epoch ${move.epoch}`;
    item.title = clock(move.time_s);
    item.append(live.nodes[move.coordinator]?.name ?? "", when);
    return item;
  }));
}

function drawTable(id, items, rank, cellsOf) {
  items.sort((a, b) => rank(b) - rank(a));
  byId(id).replaceChildren(...items.slice(0, ROWS_SHOWN).map((item) => {
    const row = document.createElement("tr");
    for (const text of cellsOf(item)) row.insertCell().textContent = text;
    return row;
  }));
}

function drawTables({ jobs, nodes }) {
  drawTable("job-list", jobs, (job) => job.waiting_share, (job) => [
    job.node, job.user, job.slurm_id, ...[job.touched_bytes, job.resident_bytes, job.lent_bytes].map(size),
    `${(100 * job.waiting_share).toFixed(0)}%`, job.bound_by, job.command,
  ]);
  drawTable("borrowers", nodes.filter((node) => node.lent_bytes > 0), (node) => node.lent_bytes, (node) => [
    node.name, size(node.lent_bytes), node.lenders,
    node.largest_lenders.map((lender) => `${lender.name} ${size(lender.bytes)}`).join(", "),
  ]);
}

async function refresh() {
  try {
    const response = await fetch("live.json", { signal: AbortSignal.timeout(5 * REFRESH_MS) });
    if (!response.ok) throw new Error(await response.text());
    const live = await response.json();
    drawSummary(live);
    drawMaps(live);
    drawChart(byId("waits"), live.samples, ["p999", "p99", "p50"], 2, wait);
    drawChart(byId("faults"), live.samples, ["disk", "remote"], 0, count);
    drawTables(live);
    drawMoves(live);
    byId("trouble").hidden = true;
  } catch (error) {
    byId("trouble").textContent = `These figures are out of date: ${error.message}`;
    byId("trouble").hidden = false;
  }
  setTimeout(refresh, REFRESH_MS);
}

for (const map of document.querySelectorAll(".map")) {
  map.addEventListener("pointerover", ({ target }) => {
    if (target.title) byId("detail").textContent = target.title;
  });
}
refresh();
