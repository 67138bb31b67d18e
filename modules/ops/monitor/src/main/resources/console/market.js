// A book's depth and trades, from any gateway's HTTP interface. Prices and sizes stay the exact decimals that it sends.

import { AnyOf, Refusal, get, repeat, requireReady } from "./api.js";
import { byId, html, show, typedById } from "./dom.js";
import { sum, timeOfDay } from "./format.js";

/** @import { Depth, Instruments, Level, Market, Trade, Trades } from "./api.js" */

const ROWS = 10;

/** @param {Market[]} markets */
export function showMarket(markets) {
  if (markets.length === 0) {
    showNote("No gateway in the venue file has an 'http' address, which market data needs.");
    return;
  }
  const gateways = new AnyOf(markets);
  const field = typedById("symbol", HTMLInputElement);
  /** @type {string[]} */
  let symbols = [];
  let listIsDue = true;
  field.addEventListener("focus", () => (listIsDue = true));
  // At once, since no gateway may be there to answer about the new symbol.
  field.addEventListener("input", () => ["bids", "asks", "trades", "trades-note", "book-note"].forEach((id) => show(byId(id), [])));

  /** @param {string} url */
  async function readList(url) {
    /** @type {Instruments} */
    const { instruments } = await get(`${url}/v1/instruments`);
    const wasEmpty = symbols.length === 0;
    symbols = instruments.map(({ instrument }) => instrument);
    show(byId("symbols"), symbols.map((symbol) => html("option", "", symbol)));
    if (wasEmpty && field.value === "") {
      field.value = symbols[0] ?? "";
    }
    listIsDue = false;
  }

  /** @param {string} url */
  async function readBook(url) {
    const typed = field.value.trim();
    const isStillWanted = () => field.value.trim() === typed;
    const symbol = symbols.includes(typed) ? typed : symbols.find((each) => each.toLowerCase() === typed.toLowerCase());
    if (symbol === undefined) {
      showNote(typed === "" ? "Type a symbol." : "There is no such instrument.");
      return;
    }
    const query = `?instrument=${encodeURIComponent(symbol)}`;
    /** @type {Depth} */
    const depth = await get(`${url}/v1/depth${query}&levels=${ROWS}`);
    if (!isStillWanted()) {
      return;
    }
    showDepth(depth);
    /** @type {Trades} */
    const { trades } = await get(`${url}/v1/trades${query}&limit=${ROWS}`);
    if (!isStillWanted()) {
      return;
    }
    show(byId("trades"), trades.map(tradeRow));
    show(byId("trades-note"), [trades.length === 0 ? `none yet seen in ${symbol}` : `in ${symbol}, newest first`]);
  }

  void repeat(async () => {
    // An unseen book is not worth the stream of events that a gateway follows for it.
    if (document.hidden) {
      return;
    }
    try {
      await gateways.ask(async ({ url, monitor }) => {
        // A gateway that is cut off still answers, with the book as it last knew it.
        if (monitor !== null) {
          await requireReady(monitor);
        }
        if (listIsDue) {
          await readList(url);
        }
        await readBook(url);
      });
      markStale(false);
    } catch (error) {
      showNote(error instanceof Refusal ? "Not live: the gateways can't read this book now." : "Not live: no gateway answers.");
      markStale(true);
    }
  });
}

/** @param {string} text */
function showNote(text) {
  show(byId("book-note"), [text]);
}

/** @param {boolean} stale */
function markStale(stale) {
  ["book", "trades"].forEach((id) => byId(id).classList.toggle("stale", stale));
}

/** @param {Depth} depth */
function showDepth({ sequence, bids, asks }) {
  const deepest = Math.max(sizeOf(bids), sizeOf(asks));
  /**
   * A row's bar is the size at its price or better.
   *
   * @param {Level[]} levels
   * @param {"good" | "bad"} tone
   */
  const rows = (levels, tone) =>
    levels.map(({ price, quantity, orders }, index) => {
      const cells = [html("td", `number ${tone}`, price), html("td", "number", quantity), html("td", "number quiet", String(orders))];
      const row = html("tr", "", ...(levels === bids ? cells.reverse() : cells));
      row.style.setProperty("--share", `${((100 * sizeOf(levels.slice(0, index + 1))) / deepest).toFixed(1)}%`);
      return row;
    });
  byId("bids").replaceChildren(...rows(bids, "good"));
  byId("asks").replaceChildren(...rows(asks, "bad"));
  showNote(`${bids.length + asks.length === 0 ? "empty " : ""}at sequence ${sequence}`);
}

/** @param {Level[]} levels */
function sizeOf(levels) {
  return sum(levels.map(({ quantity }) => Number(quantity)));
}

/** @param {Trade} trade */
function tradeRow(trade) {
  const tone = trade.taker_side === "buy" ? "good" : "bad";
  return html(
    "tr",
    "",
    html("td", "quiet", timeOfDay(Number(trade.time_micros) / 1000)),
    html("td", tone, trade.taker_side),
    html("td", `number ${tone}`, trade.price),
    html("td", "number", trade.quantity),
    html("td", "number quiet", trade.sequence),
  );
}
