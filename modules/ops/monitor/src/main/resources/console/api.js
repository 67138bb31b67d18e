// Asking the gateways. The operator's types mirror Console.java, and the market's the HTTP interface.

/**
 * @typedef {"north" | "south" | "west"} Site
 * @typedef {{url: string, monitor: string | null}} Market
 * @typedef {{self: string, consoles: string[], markets: Market[], streams: string[]}} Addresses
 * @typedef {{name: string, site: Site, url: string}} Gateway
 * @typedef {{gateways: Gateway[], homes: Site[], latencyBoundsMicros: number[], riskyLagBytes: number}} Layout
 * @typedef {{name: string, sessions: number, acks: number[], rejects: Record<string, number>}} Traffic
 * @typedef {{startedMs: number, clockMs: number, interfaces: Traffic[]}} Reading
 * @typedef {"recovering" | "backup" | "seeking" | "primary" | "diverged" | "stuck" | "unreachable"} Phase
 * @typedef {{site: Site, phase: Phase, epoch: number, position: number, lagBytes: number, openOrders: number, note: string}} Replica
 * @typedef {{id: number, epoch: number, primary: Site | null, replicas: Replica[]}} Shard
 * @typedef {{site: Site, shards: Shard[], roundTripMs: Partial<Record<Site, number>>}} View
 * @typedef {{instruments: {instrument: string}[], missing_shards: {shard: number}[]}} Instruments
 * @typedef {{instrument: string, state: string, phase?: string, delisted?: boolean, indicative_price?: string | null, indicative_quantity?: string | null}} Status
 * @typedef {{statuses: Status[]}} Statuses
 * @typedef {{price: string, quantity: string, orders: number}} Level
 * @typedef {{sequence: string, bids: Level[], asks: Level[]}} Depth
 * @typedef {{trade_id: string, sequence: string, time_micros: string, price: string, quantity: string, taker_side: string}} Trade
 * @typedef {{trades: Trade[]}} Trades
 * @typedef {{start_micros: string, open: string, high: string, low: string, close: string, volume: string | null, trades: string}} Candle
 * @typedef {{last_price: string | null, opening_price: string | null, opening_time_micros: string | null, closing_price: string | null, closing_time_micros: string | null, day: Candle | null}} Ticker
 * @typedef {[price: string, quantity: string, orders: number][]} StreamedSide
 * @typedef {{type: "market_depth", instrument: string, sequence: string, bids: StreamedSide, asks: StreamedSide}
 *   | {type: "market_trades", instrument: string, trades: Trade[], busts: Trade[]}
 *   | {type: "market_candles", instrument: string, candles: Candle[]}
 *   | {type: "market_ticker", instrument: string} & Ticker
 *   | {type: "market_status"} & Status
 *   | {type: "market_heartbeat", current: boolean}
 *   | {type: "close", cause: string}} Streamed
 */

/** @type {Site[]} */
export const SITES = ["north", "south", "west"];
export const PERIOD_MS = 500;

const TIMEOUT_MS = 2000;

/** A gateway answered, but with an error. */
export class Refusal extends Error {
  /** @param {number} status */
  constructor(status) {
    super(`HTTP ${status}`);
    this.status = status;
  }
}

/** @param {unknown} error */
export function isWrongKey(error) {
  return error instanceof Refusal && error.status === 401;
}

/**
 * @template T
 * @param {string} url
 * @param {string} [key]
 * @returns {Promise<T>}
 */
export async function get(url, key) {
  return (await requireOk(url, key)).json();
}

/** @param {string} monitor */
export async function requireReady(monitor) {
  await (await requireOk(`${monitor}/readyz`)).text();
}

/**
 * @param {string} url
 * @param {string} [key]
 */
async function requireOk(url, key) {
  const response = await fetch(url, {
    headers: key === undefined ? {} : { Authorization: `Bearer ${key}` },
    signal: AbortSignal.timeout(TIMEOUT_MS),
  });
  if (!response.ok) {
    throw new Refusal(response.status);
  }
  return response;
}

/**
 * Gateways of which any one will do. It stays with the last that answered.
 *
 * @template G
 */
export class AnyOf {
  #gateways;
  #current = 0;

  /** @param {G[]} gateways */
  constructor(gateways) {
    this.#gateways = gateways;
  }

  /**
   * Tries each once. If all fail, a refusal says more than a silence.
   *
   * @template T
   * @param {(gateway: G) => Promise<T>} question
   */
  async ask(question) {
    /** @type {unknown} */
    let failure = new Error("no gateway");
    for (let tried = 0; tried < this.#gateways.length; tried++) {
      try {
        return await question(this.#gateways[this.#current]);
      } catch (error) {
        failure = failure instanceof Refusal ? failure : error;
        this.#current = (this.#current + 1) % this.#gateways.length;
      }
    }
    throw failure;
  }
}

/** @param {number} ms */
export function pause(ms) {
  return new Promise((resolve) => setTimeout(resolve, ms));
}

/**
 * Runs a step about twice a second, never two at once.
 *
 * @param {() => void | Promise<void>} step
 * @param {AbortSignal} [until]
 */
export async function repeat(step, until) {
  while (!until?.aborted) {
    await Promise.all([step(), pause(PERIOD_MS)]);
  }
}
