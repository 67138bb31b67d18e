// Turns a gateway's counts since its start into rates.

import { get, isWrongKey } from "./api.js";
import { sum } from "./format.js";

/** @import { Gateway, Reading, Site } from "./api.js" */

/**
 * @typedef {{site: Site, acks: number[], rejects: Map<string, number>}} Rates each a second; the acks by latency bucket
 */

export class GatewayRates {
  /** @type {"unasked" | "answers" | "refuses" | "silent"} */
  state = "unasked";
  sessions = 0;

  #url;
  /** @type {Reading | undefined} */
  #taken;
  /** @type {Reading | undefined} */
  #latest;
  /** @type {Rates | undefined} */
  #spare;

  /** @param {Gateway} gateway */
  constructor(gateway) {
    this.site = gateway.site;
    this.#url = gateway.url;
  }

  /** @param {string} key */
  async read(key) {
    try {
      /** @type {Reading} */
      const reading = await get(`${this.#url}/api/traffic`, key);
      if (this.state !== "answers" || reading.startedMs !== this.#taken?.startedMs) {
        this.#taken = reading;
        this.#spare = undefined;
      }
      this.#latest = reading;
      this.sessions = sum(reading.interfaces.map((traffic) => traffic.sessions));
      this.state = "answers";
    } catch (error) {
      this.state = isWrongKey(error) ? "refuses" : "silent";
    }
  }

  /** The rates since the last call. Readings and calls drift apart, so one call may repeat the one before. */
  takeRates() {
    const [from, to, spare] = [this.#taken, this.#latest, this.#spare];
    this.#spare = from && to && to.clockMs > from.clockMs ? between(this.site, from, to) : undefined;
    this.#taken = to;
    return this.#spare ?? spare;
  }
}

/**
 * @param {Site} site
 * @param {Reading} from
 * @param {Reading} to
 * @returns {Rates}
 */
function between(site, from, to) {
  const seconds = (to.clockMs - from.clockMs) / 1000;
  /** @type {Rates} */
  const rates = { site, acks: [], rejects: new Map() };
  for (const now of to.interfaces) {
    const before = from.interfaces.find((traffic) => traffic.name === now.name);
    now.acks.forEach((count, bucket) => {
      rates.acks[bucket] = (rates.acks[bucket] ?? 0) + (count - (before?.acks[bucket] ?? 0)) / seconds;
    });
    Object.entries(now.rejects).forEach(([cause, count]) => {
      rates.rejects.set(cause, (rates.rejects.get(cause) ?? 0) + (count - (before?.rejects[cause] ?? 0)) / seconds);
    });
  }
  return rates;
}

/**
 * Interpolates within a bucket, as Prometheus does. Past the last bound it gives that bound.
 *
 * @param {number} share
 * @param {Rates[]} gateways
 * @param {number[]} boundsMicros
 * @returns {number | undefined} milliseconds, if there were acks
 */
export function quantile(share, gateways, boundsMicros) {
  let rank = share * sum(gateways.flatMap((rates) => rates.acks));
  if (rank === 0) {
    return undefined;
  }
  let lower = 0;
  for (const [bucket, upper] of boundsMicros.entries()) {
    const count = sum(gateways.map((rates) => rates.acks[bucket] ?? 0));
    if (rank <= count) {
      return (lower + ((upper - lower) * rank) / count) / 1000;
    }
    rank -= count;
    lower = upper;
  }
  return lower / 1000;
}
