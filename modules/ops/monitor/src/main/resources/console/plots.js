import { SITES } from "./api.js";
import { byId } from "./dom.js";
import { capital, millis, sum, whole } from "./format.js";
import { Plot, linear, logarithmic } from "./plot.js";
import { quantile } from "./rates.js";

/** @import { Point } from "./plot.js" */
/** @import { Rates } from "./rates.js" */

const CAUSE_TONES = 6;

/** The venue's acks, latency and rejects, over all gateways that answer and all of their interfaces. */
export class Plots {
  #rate = new Plot(byId("rate"), linear);
  #latency = new Plot(byId("latency"), logarithmic);
  #rejects = new Plot(byId("rejects"), linear);
  #boundsMicros;

  /** @param {number[]} boundsMicros */
  constructor(boundsMicros) {
    this.#boundsMicros = boundsMicros;
  }

  /** @param {Rates[]} gateways */
  add(gateways) {
    const sites = SITES.map((site) => ({ site, own: gateways.filter((rates) => rates.site === site) }));
    /** @param {Rates} rates */
    const acks = (rates) => sum(rates.acks);
    this.#rate.add([
      total("All", "plain", gateways.map(acks)),
      ...sites.map(({ site, own }) => total(capital(site), site, own.map(acks))),
    ]);
    this.#latency.add(sites.map(({ site, own }) => ({ name: capital(site), tone: site, ...this.#percentiles(own) })));

    const causes = [...new Set(gateways.flatMap((rates) => [...rates.rejects.keys()]))].map((cause, index) =>
      total(
        capital(cause.replaceAll("_", " ")),
        `cause-${index % CAUSE_TONES}`,
        gateways.map((rates) => rates.rejects.get(cause) ?? 0),
      ),
    );
    this.#rejects.add([
      total("All", "quiet", gateways.map((rates) => sum([...rates.rejects.values()]))),
      ...causes.filter(({ name, value }) => Boolean(value) || this.#rejects.hasRisen(name)),
    ]);
  }

  remove() {
    [this.#rate, this.#latency, this.#rejects].forEach((plot) => plot.remove());
  }

  /** @param {Rates[]} gateways */
  #percentiles(gateways) {
    const [p50, p99] = [0.5, 0.99].map((share) => quantile(share, gateways, this.#boundsMicros));
    /** @param {number} ms */
    const text = (ms) => (ms * 1000 >= Math.max(...this.#boundsMicros) ? `over ${whole(ms)}` : millis(ms));
    return { value: p99, label: p50 === undefined || p99 === undefined ? "–" : `${text(p99)} (p50 ${text(p50)})` };
  }
}

/**
 * With no gateway to count, the total is unknown rather than zero.
 *
 * @param {string} name
 * @param {string} tone
 * @param {number[]} values
 * @returns {Point}
 */
function total(name, tone, values) {
  const value = values.length === 0 ? undefined : sum(values);
  return { name, tone, value, label: value === undefined ? "–" : whole(value) };
}
