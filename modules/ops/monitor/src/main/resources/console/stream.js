// One instrument's streams, from the first feed node or gateway that has them current.

import { LIVE_MS } from "./freshness.js";

/** @import { Streamed } from "./api.js" */

const CHANNELS = ["depth", "status", "trades", "ticker", "candles"];
const RETRY_MS = 500;
/** A venue that wants a key will not change its mind soon. */
const REFUSED_RETRY_MS = 30_000;
/** A node that had no viewer must first load its books. */
const FIRST_MESSAGE_MS = 5000;

export class MarketStream {
  #urls;
  #levels;
  #onMessage;
  #onEnd;
  #next = 0;
  /** @type {string | undefined} */
  #symbol;
  /** @type {string | undefined} */
  #key;
  /** @type {WebSocket | undefined} */
  #socket;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #timer;
  /** @type {Map<string, Streamed[]>} by type, until each has come */
  #first = new Map();
  /** Its node has said that what it sends is not current. */
  #isBehind = false;
  /** Whether what it has shown is current. */
  isLive = false;

  /**
   * @param {string[]} urls
   * @param {number} levels
   * @param {(message: Streamed, isFirst: boolean) => void} onMessage
   * @param {(needsKey: boolean) => void} onEnd
   */
  constructor(urls, levels, onMessage, onEnd) {
    this.#urls = urls;
    this.#levels = levels;
    this.#onMessage = onMessage;
    this.#onEnd = onEnd;
  }

  /**
   * @param {string | undefined} symbol
   * @param {string | undefined} key
   */
  watch(symbol, key) {
    if (symbol !== this.#symbol || key !== this.#key) {
      [this.#symbol, this.#key] = [symbol, key];
      this.#end(0, false);
    }
  }

  /**
   * @param {number} retryMs
   * @param {boolean} needsKey
   */
  #end(retryMs, needsKey) {
    clearTimeout(this.#timer);
    this.#socket?.close();
    this.#socket = undefined;
    this.#first.clear();
    this.#isBehind = false;
    this.isLive = false;
    this.#onEnd(needsKey);
    if (this.#symbol !== undefined && this.#urls.length > 0) {
      this.#timer = setTimeout(() => this.#open(), retryMs);
    }
  }

  #moveOn(needsKey = false) {
    this.#next = (this.#next + 1) % this.#urls.length;
    this.#end(needsKey ? REFUSED_RETRY_MS : RETRY_MS, needsKey);
  }

  #open() {
    const socket = new WebSocket(`${this.#urls[this.#next]}/v1/market`);
    const request = { type: "watch", key: this.#key, instruments: [this.#symbol], channels: CHANNELS, levels: this.#levels };
    socket.addEventListener("open", () => socket.send(JSON.stringify(request)));
    socket.addEventListener("message", ({ data }) => socket === this.#socket && this.#take(JSON.parse(data)));
    socket.addEventListener("close", () => socket === this.#socket && this.#moveOn());
    this.#socket = socket;
    this.#timer = setTimeout(() => this.#moveOn(), FIRST_MESSAGE_MS);
  }

  /** @param {Streamed} message */
  #take(message) {
    if (message.type === "close" || (this.isLive && message.type === "market_heartbeat" && !message.current)) {
      this.#moveOn(message.type === "close" && message.cause === "bad_key");
      return;
    }
    if (this.isLive) {
      this.#onMessage(message, false);
    } else {
      if (message.type === "market_heartbeat") {
        this.#isBehind = !message.current;
      } else {
        this.#first.set(message.type, [...(this.#first.get(message.type) ?? []), message]);
      }
      this.isLive = this.#first.size === CHANNELS.length && !this.#isBehind;
      if (this.isLive) {
        this.#first.forEach((messages) => messages.forEach((each, index) => this.#onMessage(each, index === 0)));
      }
    }
    if (this.isLive) {
      clearTimeout(this.#timer);
      this.#timer = setTimeout(() => this.#moveOn(), LIVE_MS);
    }
  }
}
