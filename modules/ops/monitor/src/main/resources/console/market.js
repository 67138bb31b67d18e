// A book's depth and trades, from a stream, or by asking the gateways while there is none. Prices and sizes stay the exact decimals that came.

import { AnyOf, Refusal, get, repeat, requireReady } from "./api.js";
import { showChart, showTicker } from "./chart.js";
import { byId, html, show, typedById } from "./dom.js";
import { shardNames, sum, timeOfDay } from "./format.js";
import { Freshness } from "./freshness.js";
import { showState } from "./halts.js";
import { MarketStream } from "./stream.js";

/** @import { Candle, Depth, Instruments, Level, Market, Streamed, Trade, Trades } from "./api.js" */

const ROWS = 10;
const CANDLES = 300;
const LONGEST_UNBROKEN = 10;
const NO_ANSWER = "Not live: no gateway answers.";

/**
 * @param {Market[]} markets
 * @param {string[]} streamUrls
 * @param {() => string | undefined} key
 */
export function showMarket(markets, streamUrls, key) {
  if (markets.length === 0) {
    showNoBook("No gateway in the venue file has an 'http' address, which market data needs.");
    return;
  }
  const gateways = new AnyOf(markets);
  const field = typedById("symbol", HTMLInputElement);
  /** @type {string[]} */
  let symbols = [];
  /** @type {number[]} */
  let unlistedShards = [];
  let listIsDue = true;
  const bookFreshness = new Freshness(() => markStale("book", NO_ANSWER));
  const tradesFreshness = new Freshness(() => markStale("trades", NO_ANSWER));
  /** @type {Trade[]} newest first */
  let streamedTrades = [];
  /** @type {Candle[]} */
  let candles = [];
  /** What a key has let it show goes with that key. */
  let streamedKey = key();
  const stream = new MarketStream(streamUrls, ROWS, onStreamed, (needsKey) =>
    markStale("price", needsKey ? "Sign in to see it: this venue's streams need a key." : "Not live."),
  );
  const stateView = showState(markets, picked, () => stream.isLive);
  field.addEventListener("focus", () => (listIsDue = true));
  // At once, since no gateway may be there to answer about the new symbol.
  field.addEventListener("input", () => clear("", performance.now()));

  /**
   * @param {Streamed} message
   * @param {boolean} isFirst
   */
  function onStreamed(message, isFirst) {
    if (message.type === "market_depth") {
      const [bids, asks] = [message.bids, message.asks].map((side) => side.map(([price, quantity, orders]) => ({ price, quantity, orders })));
      showDepth({ sequence: message.sequence, bids, asks });
    } else if (message.type === "market_trades") {
      const busted = message.busts.map((bust) => bust.trade_id);
      const all = [...message.trades.reverse(), ...(isFirst ? [] : streamedTrades)];
      streamedTrades = all.filter((trade) => !busted.includes(trade.trade_id)).slice(0, ROWS);
      showTrades(streamedTrades, message.instrument);
    } else if (message.type === "market_candles") {
      const byStart = new Map([...(isFirst ? [] : candles), ...message.candles].map((candle) => [candle.start_micros, candle]));
      candles = [...byStart.values()].filter((candle) => candle.trades !== "0").sort((a, b) => Number(a.start_micros) - Number(b.start_micros)).slice(-CANDLES);
      showChart(candles);
      markLive("price", candles.length === 0 ? "no trade yet" : "by the minute");
    } else if (message.type === "market_ticker") {
      showTicker(message);
    } else if (message.type === "market_status") {
      stateView.showStatus(message);
    }
    [bookFreshness, tradesFreshness, stateView.freshness].forEach((freshness) => freshness.renew(performance.now()));
  }

  /**
   * @param {string} why
   * @param {number} askedMs
   */
  function clear(why, askedMs) {
    stream.watch(undefined, key());
    showNoBook(why);
    [bookFreshness, tradesFreshness].forEach((freshness) => freshness.renew(askedMs));
  }

  function picked() {
    const typed = field.value.trim();
    return symbols.includes(typed) ? typed : symbols.find((each) => each.toLowerCase() === typed.toLowerCase());
  }

  /** @param {string} url */
  async function readList(url) {
    /** @type {Instruments} */
    const { instruments, missing_shards: missingShards } = await get(`${url}/v1/instruments`);
    const wasEmpty = symbols.length === 0;
    symbols = instruments.map(({ instrument }) => instrument);
    unlistedShards = missingShards.map(({ shard }) => shard);
    show(byId("symbols"), symbols.map((symbol) => html("option", "", symbol)));
    if (wasEmpty && field.value === "") {
      field.value = symbols[0] ?? "";
    }
    listIsDue = false;
  }

  function whyNoBook() {
    if (field.value.trim() === "") {
      return "Type a symbol.";
    }
    return unlistedShards.length === 0
      ? "There is no such instrument."
      : `Unknown: the listings of ${shardNames(unlistedShards)} can't be read now.`;
  }

  /**
   * @param {string} url
   * @param {string} symbol
   */
  async function readBook(url, symbol) {
    const query = `?instrument=${encodeURIComponent(symbol)}`;
    const depthAskedMs = performance.now();
    /** @type {Depth} */
    const depth = await get(`${url}/v1/depth${query}&levels=${ROWS}`);
    if (symbol !== picked() || stream.isLive) {
      return;
    }
    showDepth(depth);
    bookFreshness.renew(depthAskedMs);
    const tradesAskedMs = performance.now();
    /** @type {Trades} */
    const { trades } = await get(`${url}/v1/trades${query}&limit=${ROWS}`);
    if (symbol !== picked() || stream.isLive) {
      return;
    }
    showTrades(trades, symbol);
    tradesFreshness.renew(tradesAskedMs);
  }

  /** @param {Market} market */
  async function read({ url, monitor }) {
    // A gateway that is cut off still answers, with the listings as it last knew them.
    if (monitor !== null) {
      await requireReady(monitor);
    }
    const askedMs = performance.now();
    // Only a new list can say that there is no such instrument.
    if (listIsDue || picked() === undefined) {
      await readList(url);
    }
    const symbol = picked();
    if (symbol === undefined) {
      clear(whyNoBook(), askedMs);
    } else if (!stream.isLive) {
      stream.watch(symbol, key());
      await readBook(url, symbol);
    }
  }

  void repeat(async () => {
    // An unseen book is not worth the stream of events that a gateway follows for it.
    stream.watch(document.hidden ? undefined : picked(), key());
    if (key() !== streamedKey) {
      streamedKey = key();
      showChart([]);
      showTicker(undefined);
    }
    if (document.hidden || (stream.isLive && !listIsDue)) {
      return;
    }
    try {
      await gateways.ask(read);
    } catch (error) {
      if (stream.isLive) {
        return;
      }
      const why = error instanceof Refusal ? "Not live: the gateways can't read this book now." : NO_ANSWER;
      markStale("book", why);
      markStale("trades", why);
      listIsDue = true; // It may have been delisted.
    }
  });
}

/** @param {string} why */
function showNoBook(why) {
  ["bids", "asks", "trades"].forEach((id) => show(byId(id), []));
  markLive("book", why);
  markLive("trades", "");
  showChart([]);
  showTicker(undefined);
  markLive("price", "");
}

/**
 * @param {Trade[]} trades
 * @param {string} symbol
 */
function showTrades(trades, symbol) {
  show(byId("trades"), trades.map(tradeRow));
  markLive("trades", trades.length === 0 ? `none yet seen in ${symbol}` : `in ${symbol}, newest first`);
}

/**
 * @param {"book" | "trades" | "price"} panel
 * @param {string} note
 */
function markLive(panel, note) {
  byId(panel).classList.remove("stale");
  show(byId(`${panel}-note`), [note]);
}

/**
 * @param {"book" | "trades" | "price"} panel
 * @param {string} note
 */
function markStale(panel, note) {
  byId(panel).classList.add("stale");
  show(byId(`${panel}-note`), [note]);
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
      const cells = [decimalCell(price, tone), decimalCell(quantity), html("td", "number quiet", String(orders))];
      const row = html("tr", "", ...(levels === bids ? cells.reverse() : cells));
      row.style.setProperty("--share", `${((100 * sizeOf(levels.slice(0, index + 1))) / deepest).toFixed(1)}%`);
      return row;
    });
  byId("bids").replaceChildren(...rows(bids, "good"));
  byId("asks").replaceChildren(...rows(asks, "bad"));
  markLive("book", `${bids.length + asks.length === 0 ? "empty " : ""}at sequence ${sequence}`);
}

/** @param {string} decimal */
function decimalCell(decimal, tone = "") {
  return html("td", `number ${tone} ${decimal.length > LONGEST_UNBROKEN ? "long" : ""}`, decimal);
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
    decimalCell(trade.price, tone),
    decimalCell(trade.quantity),
    html("td", "number quiet", trade.sequence),
  );
}
