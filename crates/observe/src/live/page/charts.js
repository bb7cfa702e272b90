// Time charts, drawn as SVG.

const SPAN_S = 60;
const LEFT = 40;
const TOP = 6;

function shape(tag, attributes, text = "") {
  const node = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  node.textContent = text;
  return node;
}

/** The smallest round number that is at least `value`, and whose half is round too. */
function roundUp(value) {
  const unit = 10 ** Math.floor(Math.log10(value));
  return unit * [1, 1.2, 1.6, 2, 3, 4, 6, 8, 10].find((step) => step * unit >= value);
}

export class Chart {
  /** Empties `svg`, and draws axes that reach `highest` and end at the last of the `points`. */
  constructor(svg, points, highest, { timeAxis = true } = {}) {
    const { width, height } = svg.getBoundingClientRect();
    const [top, now] = [roundUp(highest), points.at(-1).unix_s];
    Object.assign(this, { svg, width, base: height - (timeAxis ? 18 : 6) });
    this.points = points.filter((point) => now - point.unix_s <= SPAN_S);
    this.x = (time) =>
      Math.min(width, Math.max(LEFT, width - ((now - time) / SPAN_S) * (width - LEFT)));
    this.y = (value) => this.base - (value / top) * (this.base - TOP);

    svg.replaceChildren();
    const short = new Intl.NumberFormat("en", { notation: "compact" });
    for (const value of [0, top / 2, top]) {
      const y = this.y(value);
      this.add("line", { class: "grid", x1: LEFT, x2: width, y1: y, y2: y });
      this.add("text", { x: LEFT - 8, y: y + 4, "text-anchor": "end" }, short.format(value));
    }
    for (const ago of timeAxis ? [45, 30, 15, 0] : []) {
      const at = { x: this.x(now - ago), y: height - 1, "text-anchor": ago ? "middle" : "end" };
      this.add("text", at, ago ? `${ago} s ago` : "now");
    }
  }

  add(...description) {
    this.svg.append(shape(...description));
  }

  line(tint, read, { filled = false } = {}) {
    const known = this.points.filter((point) => read(point) !== null);
    if (known.length === 0) return;
    const d =
      "M" + known.map((point) => `${this.x(point.unix_s)},${this.y(read(point))}`).join("L");
    const floor = `V${this.base}H${this.x(known[0].unix_s)}Z`;
    if (filled) this.add("path", { class: `area ${tint}`, d: d + floor });
    this.add("path", { class: `line ${tint}`, d });
  }

  /** One bar for each point, with the named fields stacked. */
  bars(fields) {
    this.points.slice(1).forEach((point, index) => {
      const right = this.x(point.unix_s);
      const width = Math.max(1, Math.min(10, right - this.x(this.points[index].unix_s)) - 1);
      let y = this.base;
      for (const field of fields.filter((field) => point[field] > 0)) {
        const height = Math.max(1.5, this.base - this.y(point[field]));
        y -= height;
        this.add("rect", { class: `bar ${field}`, x: right - width, y, width, height, rx: 1 });
      }
    });
  }

  limit(value, label) {
    const y = this.y(value);
    this.add("line", { class: "limit", x1: LEFT, x2: this.width, y1: y, y2: y });
    this.add("text", { class: "limit-label", x: LEFT + 4, y: y - 5 }, label);
  }

  /** Shades stretches of time, each `{ from, to, label }`. A label gives way to a later one. */
  bands(bands, { labelled = false } = {}) {
    let labelledFrom = Infinity;
    for (const { from, to, label } of bands.toSorted((a, b) => b.to - a.to)) {
      const [x, width] = [this.x(from), this.x(to) - this.x(from)];
      if (width <= 0) continue;
      this.add("rect", { class: "band", x, y: TOP, width, height: this.base - TOP });
      if (!labelled || x + width > labelledFrom) continue;
      const at = { class: "band-label", x: x + width, y: this.base - 6, "text-anchor": "end" };
      this.add("text", at, label);
      labelledFrom = this.svg.lastChild.getBBox().x - 6;
    }
  }
}
