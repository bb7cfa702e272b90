// Fetches the fleet's state and draws it. Names come from the fleet, so they are only ever set as text.

import { Chart } from "./charts.js";

const REFRESH_MS = 500;
const DENSE_ABOVE = 48;
const PHASES = ["loading", "canary", "promoting"];

/** Stretches of time to shade in the charts. The demo adds its faults. */
export const bands = [];

export const byId = (id) => document.getElementById(id);
export const percent = (share, digits = 0) =>
  Number.isFinite(share) ? `${(share * 100).toFixed(digits)}%` : "–";
const sum = (values) => values.reduce((total, value) => total + value, 0);
const naturally = new Intl.Collator("en", { numeric: true }).compare;
const count = (number, noun) => `${number} ${noun}${number === 1 ? "" : "s"}`;

export function element(tag, className, ...children) {
  const node = Object.assign(document.createElement(tag), { className });
  node.append(...children);
  return node;
}

export function meter(tint, share, label, mark) {
  const bar = element("i", mark === undefined ? "" : "marked");
  bar.style.setProperty("--full", percent(share || 0, 1));
  bar.style.setProperty("--mark", percent(mark ?? 0, 1));
  return element("div", `meter ${tint}`, bar, element("span", "", label));
}

function drawHeader({ servers, frontends, traffic, deadline_ms, warnings, store_error }) {
  const racks = new Set(Object.values(servers).map((server) => server.rack));
  const facts = [`${count(Object.keys(servers).length, "server")} on ${count(racks.size, "rack")}`];
  facts.push(count(frontends, "frontend"), ...(deadline_ms ? [`deadline ${deadline_ms} ms`] : []));
  byId("summary").textContent = facts.join("  ·  ");

  const all = [...warnings];
  if (store_error)
    all.push(`The store is out of reach, so members and versions may be stale: ${store_error}`);
  const unheard = traffic.unheard_frontends.length;
  if (unheard > 0)
    all.push(`The figures leave out ${count(unheard, "frontend")} whose --metrics port is silent.`);
  byId("warnings").replaceChildren(...all.map((warning) => element("li", "", warning)));
}

function drawFigures({ traffic, causes, advice, history }) {
  const rates = traffic.per_second;
  byId("rate").textContent = Math.round(rates.queries).toLocaleString("en");
  for (const kind of ["exact", "reconstructed", "missed"])
    byId(kind).textContent = percent(rates[kind] / rates.queries, 2);
  const p999 = history.at(-1)?.tail_ms[2];
  byId("p999").textContent = p999 ? `${p999.toFixed(0)} ms` : "–";
  byId("extra").textContent = percent(rates.extra_jobs / rates.queries);
  for (const kind of ["servers", "frontends"])
    byId(`${kind}-busy`).textContent = percent(traffic[kind].nodes ? traffic[kind].busy : NaN);

  byId("advice").textContent = advice.replaceAll("`", "");
  const row = (tint, share, name, meaning) =>
    element("li", tint, element("b", "", `${percent(share, 2)} ${name}`), " ", meaning);
  const rows = causes.map(([name, share, meaning]) => row("missed", share, name, meaning));
  const forRoom = rates.rebuilt_for_room / rates.queries;
  if (forRoom > 0) rows.push(row("reconstructed", forRoom, "rebuilt", "for want of room"));
  if (rows.length === 0) rows.push(element("li", "", "No query was missed in the last minute."));
  byId("causes").replaceChildren(...rows);
}

function drawCharts({ history, deadline_ms }) {
  const highest = (read) => Math.max(...history.map(read));

  const exact = new Chart(
    byId("exact-chart"),
    history,
    Math.max(
      10,
      highest((point) => point.exact),
    ),
    { timeAxis: false },
  );
  exact.bands(bands, { labelled: true });
  exact.line("exact", (point) => point.exact, { filled: true });

  // On the scale of the exact answers, these would not show at all.
  const most = highest((point) => point.reconstructed + point.missed);
  const rest = new Chart(byId("rest-chart"), history, Math.max(10, most));
  rest.bands(bands);
  rest.bars(["reconstructed", "missed"]);

  // A deadline far above every answer would flatten the lines.
  const slowest = Math.max(
    1,
    highest((point) => point.tail_ms[2]),
  );
  const showsDeadline = deadline_ms && deadline_ms < 4 * slowest;
  const tail = new Chart(
    byId("tail-chart"),
    history,
    Math.max(slowest, showsDeadline ? deadline_ms * 1.15 : 0),
  );
  tail.bands(bands);
  if (showsDeadline) tail.limit(deadline_ms, "deadline");
  ["p50", "p99", "p999"].forEach((tint, index) => tail.line(tint, (point) => point.tail_ms[index]));
}

let layout;

/** Elements are made anew only when membership changes, so that a click or a focus is never lost. */
function layOutRacks(servers) {
  const names = Object.keys(servers).sort(naturally);
  const wanted = JSON.stringify(names.map((name) => [name, servers[name].rack]));
  if (wanted === layout) return;
  layout = wanted;
  const racks = [...new Set(names.map((name) => servers[name].rack))]
    .sort(naturally)
    .map((rack) => {
      const tiles = names
        .filter((name) => servers[name].rack === rack)
        .map((name) => {
          const tile = element("div", "server", element("span", "", name), element("small", ""));
          tile.dataset.name = name;
          return tile;
        });
      const title = element("h3", "", rack);
      title.dataset.name = rack;
      return element("div", "rack", title, ...tiles);
    });
  byId("racks").replaceChildren(...racks);
  byId("racks").classList.toggle("dense", names.length > DENSE_ABOVE);
  document.dispatchEvent(new Event("racks"));
}

function drawRacks(servers) {
  layOutRacks(servers);
  for (const tile of document.querySelectorAll(".server")) {
    const { health, busy, versions } = servers[tile.dataset.name];
    const loaded = versions
      .map(([, version]) => `v${version}`)
      .sort(naturally)
      .join(" ");
    const detail =
      health === "healthy"
        ? `${percent(busy ?? NaN)}  ${loaded && "· " + loaded}`
        : (health ?? "unused");
    tile.className = `server ${health ?? "unused"}`;
    tile.title = `${tile.dataset.name}: ${detail}`;
    tile.lastChild.textContent = detail;
    tile.style.setProperty("--busy", busy ?? 0);
  }
}

function versionRow(model, version, { servers, agreement, history }) {
  const rates = history.slice(-4).flatMap((point) => Object.entries(point.versions));
  const rateOf = (matches) => sum(rates.filter(([name]) => matches(name)).map(([, rate]) => rate));
  const share =
    rateOf((name) => name === `${model.name}/${version}`) /
    rateOf((name) => name.startsWith(`${model.name}/`));
  const [loaded, all] = [model.loaded_on[version], Object.keys(servers).length];
  const live = agreement.find(
    (it) => it.model === model.name && it.version === version && it.checks > 0,
  );
  const verdict = live && `${percent(live.live)}${live.withheld ? ", withheld" : ""}`;
  const cells = [
    `${model.name} v${version}`,
    meter("p50", loaded / all, `${loaded}/${all}`),
    meter("p99", share, percent(share)),
    live
      ? meter(live.withheld ? "missed" : "exact", live.live, verdict, live.floor)
      : element("small", "", "no checks yet"),
  ];
  return element("tr", "", ...cells.map((cell) => element("td", "", cell)));
}

function drawModel(model, state) {
  const heads = ["", "loaded on", "traffic", "live agreement, and its floor"].map((text) =>
    element("th", "", text),
  );
  const rows = Object.keys(model.loaded_on)
    .sort(naturally)
    .map((version) => versionRow(model, version, state));
  const parts = [element("table", "", element("tr", "", ...heads), ...rows)];
  const phase = PHASES.indexOf(model.rollout?.phase);
  if (phase >= 0) {
    const step = (name, index) =>
      element("li", index < phase ? "done" : index === phase ? "now" : "", name);
    parts.push(element("ol", "steps", ...PHASES.map(step)));
  }
  if (model.rollout_line) parts.push(element("p", "dim", model.rollout_line.replace("->", "→")));
  return element("div", "model", ...parts);
}

function drawUsage(kind, shares) {
  const row = (tag, cells) => element("tr", "", ...cells.map((cell) => element(tag, "", cell)));
  const rows = shares.map(({ name, queries, missed, lanes, of_server_time }) =>
    row("td", [
      name,
      queries.toFixed(1),
      percent(missed / queries, 2),
      meter("p50", of_server_time, `${percent(of_server_time)}, ${lanes.toFixed(1)} lanes`),
    ]),
  );
  const heads = row("th", [kind, "queries a second", "missed", "server time"]);
  return rows.length > 0 ? element("div", "model", element("table", "", heads, ...rows)) : "";
}

async function refresh() {
  const asking = fetch("state", { signal: AbortSignal.timeout(10 * REFRESH_MS) });
  const state = await asking.then((response) => response.json()).catch(() => null);
  setTimeout(refresh, REFRESH_MS);
  byId("connection").className = state ? "exact" : "missed";
  byId("connection").textContent = state ? "● live" : "disconnected";
  if (!state) return;
  drawHeader(state);
  drawRacks(state.servers);
  byId("models").replaceChildren(...state.models.map((model) => drawModel(model, state)));
  const { by_model, by_tenant } = state.traffic;
  byId("usage").replaceChildren(drawUsage("model", by_model), drawUsage("tenant", by_tenant));
  drawFigures(state);
  if (state.history.length > 0) drawCharts(state);
}

refresh();
