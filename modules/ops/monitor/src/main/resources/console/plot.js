// A line plot of the last two minutes.

import { html, show, svg } from "./dom.js";
import { compact } from "./format.js";

/**
 * @typedef {{name: string, tone: string, value: number | undefined, label: string}} Point without a value, the line has a gap
 * @typedef {{ticks: number[], share: (value: number) => number}} Axis
 */

const SPAN_S = 120;
const TIME_TICKS_S = [120, 90, 60, 30, 0];
const STEPS = [1, 1.5, 2, 3, 4, 5];
const MARGIN = { left: 38, right: 4, top: 10, bottom: 18 };

/**
 * From zero to a round number.
 *
 * @param {number} highest
 * @returns {Axis}
 */
export function linear(highest) {
  const leastStep = Math.max(highest, 4) / 4;
  const magnitude = 10 ** Math.floor(Math.log10(leastStep));
  const step = magnitude * (STEPS.find((factor) => factor * magnitude >= leastStep) ?? 10);
  return { ticks: [0, 1, 2, 3, 4].map((index) => index * step), share: (value) => value / (4 * step) };
}

/**
 * From 1 to 1000, so that 3 ms and 70 ms can be read in one plot.
 *
 * @returns {Axis}
 */
export function logarithmic() {
  return { ticks: [1, 10, 100, 1000], share: (value) => Math.log10(Math.max(1, value)) / 3 };
}

export class Plot {
  #legend = html("p", "legend");
  #picture = svg("svg", { class: "plot", "aria-hidden": "true" });
  #axisFor;
  /** @type {{timeS: number, points: Point[]}[]} */
  #samples = [];

  /**
   * @param {Element} parent
   * @param {(highest: number) => Axis} axisFor
   */
  constructor(parent, axisFor) {
    this.#axisFor = axisFor;
    parent.append(this.#legend, this.#picture);
  }

  /** @param {Point[]} points */
  add(points) {
    const timeS = Date.now() / 1000;
    this.#samples = [...this.#samples.filter((sample) => Math.abs(timeS - sample.timeS) <= SPAN_S), { timeS, points }];
    show(this.#legend, points.map(({ name, tone, label }) => html("span", tone, `${name} `, html("b", "", label))));
    this.#draw(timeS, points);
  }

  /** @param {string} name */
  hasRisen(name) {
    return this.#samples.some(({ points }) => points.some((point) => point.name === name && Boolean(point.value)));
  }

  remove() {
    this.#legend.remove();
    this.#picture.remove();
  }

  /**
   * @param {number} nowS
   * @param {Point[]} series
   */
  #draw(nowS, series) {
    const { width, height } = this.#picture.getBoundingClientRect();
    const axis = this.#axisFor(Math.max(...this.#samples.flatMap(({ points }) => points.map(({ value }) => value ?? 0))));
    const right = width - MARGIN.right;
    const bottom = height - MARGIN.bottom;
    /** @param {number} ageS */
    const x = (ageS) => right - ((right - MARGIN.left) * ageS) / SPAN_S;
    /** @param {number} value */
    const y = (value) => bottom - (bottom - MARGIN.top) * axis.share(value);

    const grid = axis.ticks.flatMap((tick) => [
      svg("line", { x1: MARGIN.left, x2: right, y1: y(tick), y2: y(tick) }),
      svg("text", { x: MARGIN.left - 6, y: y(tick) + 4, "text-anchor": "end" }, compact(tick)),
    ]);
    const times = TIME_TICKS_S.map((ageS) =>
      svg("text", { x: x(ageS), y: height - 3, "text-anchor": ageS === 0 ? "end" : "middle" }, ageS === 0 ? "now" : `−${ageS} s`),
    );
    const lines = series.map(({ name, tone }) => {
      let pen = "M";
      let path = "";
      for (const { timeS, points } of this.#samples) {
        const value = points.find((point) => point.name === name)?.value;
        // "h0" makes a dot of a value that stands alone.
        path += value === undefined ? "" : `${pen}${x(nowS - timeS).toFixed(1)} ${y(value).toFixed(1)}h0`;
        pen = value === undefined ? "M" : "L";
      }
      return svg("path", { class: tone, d: path });
    });
    show(this.#picture, [...grid, ...times, ...lines]);
  }
}
