// The price chart: a candle for each of the latest minutes that had a trade.

import { byId, html, show, svg } from "./dom.js";
import { timeOfDay } from "./format.js";

/** @import { Candle, Ticker } from "./api.js" */

const HEIGHT = 200;
const TOP = 18;
const BOTTOM = HEIGHT - 36;
const SLOT = 9;

/** @param {Candle[]} all oldest first */
export function showChart(all) {
  const chart = byId("chart");
  const width = Math.max(SLOT, chart.clientWidth);
  const candles = all.slice(-Math.floor(width / SLOT));
  if (candles.length === 0) {
    show(chart, []);
    return;
  }
  const high = candles.map((candle) => candle.high).reduce((a, b) => (Number(b) > Number(a) ? b : a));
  const low = candles.map((candle) => candle.low).reduce((a, b) => (Number(b) < Number(a) ? b : a));
  const range = Number(high) - Number(low);
  /** @param {string} price */
  const y = (price) => TOP + (BOTTOM - TOP) * (range === 0 ? 0.5 : (Number(high) - Number(price)) / range);
  const times = [...new Set([candles[0], candles[candles.length - 1]])].map(minuteOf).join(" to ");
  show(chart, [
    ...[high, low].map((price) => svg("line", { x1: 0, x2: width, y1: y(price), y2: y(price) })),
    svg("text", { x: 0, y: y(high) - 5 }, high),
    svg("text", { x: 0, y: y(low) + 14 }, range === 0 ? "" : low),
    svg("text", { x: width, y: HEIGHT - 4, "text-anchor": "end" }, `${times} UTC`),
    ...candles.map((candle, index) => draw(candle, width - SLOT * (candles.length - index), y)),
  ]);
}

/** @param {Ticker | undefined} ticker */
export function showTicker(ticker) {
  const figures = {
    Last: ticker?.last_price,
    High: ticker?.day?.high,
    Low: ticker?.day?.low,
    Volume: ticker?.day?.volume,
    Opening: dated(ticker?.opening_price, ticker?.opening_time_micros),
    Closing: dated(ticker?.closing_price, ticker?.closing_time_micros),
  };
  const known = Object.entries(figures).flatMap(([name, value]) => (value ? [html("span", "quiet", `${name} `, html("b", "", value))] : []));
  show(byId("ticker"), known);
}

/**
 * @param {string | null | undefined} price
 * @param {string | null | undefined} micros
 */
function dated(price, micros) {
  return price && micros ? `${price} (${new Date(Number(micros) / 1000).toISOString().slice(0, 10)})` : price;
}

/**
 * @param {Candle} candle
 * @param {number} x
 * @param {(price: string) => number} y
 */
function draw(candle, x, y) {
  const { open, high, low, close } = candle;
  /** @type {(left: number, width: number, a: string, b: string) => SVGElement} */
  const bar = (left, width, a, b) => svg("rect", { x: left, width, y: Math.min(y(a), y(b)) - 0.5, height: Math.abs(y(a) - y(b)) + 1 });
  return svg(
    "g",
    { class: Number(close) < Number(open) ? "bad" : "good" },
    svg("title", {}, `${minuteOf(candle)}: open ${open}, high ${high}, low ${low}, close ${close}`),
    bar(x + 3, 1, high, low),
    bar(x, SLOT - 2, open, close),
  );
}

/** @param {Candle} candle */
function minuteOf(candle) {
  return timeOfDay(Number(candle.start_micros) / 1000).slice(0, 5);
}
