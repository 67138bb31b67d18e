// The console's own files, in front of gateways whose answers a test sets.

import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import { extname } from "node:path";

/** @import { Site } from "../../main/resources/console/api.js" */

const FILES = new URL("../../main/resources/console/", import.meta.url);
/** @type {Record<string, string>} */
const TYPES = { ".html": "text/html", ".js": "text/javascript", ".css": "text/css", ".svg": "image/svg+xml" };
/** @type {Site[]} */
const SITES = ["north", "south", "west"];
const GATEWAY_PATH = /^\/(north|south|west)-\d(\/.*)$/;

export class ScriptedVenue {
  delisted = "";
  /** Each listed instrument's state. */
  states = new Map([["AAA", "open"], ["BBB", "open"]]);
  /** @type {number[]} */
  shardsOfUnknownListings = [];
  /** @type {Site[]} */
  deadEngines = [];
  /** @type {Site[]} the ends of a link */
  cut = [];
  /** @type {RegExp | undefined} matched against a gateway's path and query */
  refuses;
  /** @type {RegExp | undefined} likewise */
  hangs;
  /** @type {string[]} */
  streams = [];
  /** South leads in epoch 2, and North has yet to hear of it. */
  isTakingOver = false;
  url = "";

  #hung = 0;
  #server = createServer(async (request, response) => {
    const { pathname, search, searchParams } = new URL(request.url ?? "", this.url);
    const [, site, path] = GATEWAY_PATH.exec(pathname) ?? [undefined, "north", pathname];
    if (path === "/" || extname(path) in TYPES) {
      const name = path === "/" ? "index.html" : path.slice(1);
      response.setHeader("Content-Type", TYPES[extname(name)]).end(await readFile(new URL(name, FILES)));
    } else if (this.hangs?.test(path + search)) {
      this.#hung++;
      this.#server.emit("hung");
    } else {
      const symbol = searchParams.get("instrument");
      const status = this.refuses?.test(path + search) ? 503 : symbol === null || this.states.has(symbol) ? 200 : 400;
      response.writeHead(status).end(JSON.stringify(this.#answer(site ?? "", path, symbol)));
    }
  });

  async start() {
    await once(this.#server.listen(0, "127.0.0.1"), "listening");
    this.url = `http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (this.#server.address()).port}`;
  }

  /** @param {number} requests */
  async awaitHung(requests) {
    while (this.#hung < requests) {
      await once(this.#server, "hung");
    }
  }

  stop() {
    this.#server.close();
    this.#server.closeAllConnections();
  }

  /**
   * @param {string} site
   * @param {string} path
   * @param {string | null} symbol
   */
  #answer(site, path, symbol) {
    const gateways = SITES.flatMap((each) => [1, 2].map((n) => ({ name: `${each}-${n}`, site: each, url: `${this.url}/${each}-${n}` })));
    const statuses = [...this.states].map(([instrument, state]) => ({ instrument, state, delisted: instrument === this.delisted }));
    const traded = symbol === "AAA";
    switch (path) {
      case "/api/addresses":
        return { self: this.url, consoles: [], markets: gateways.map(({ url }) => ({ url, monitor: url })), streams: this.streams };
      case "/api/layout":
        return { gateways, homes: ["north"], latencyBoundsMicros: [1000], riskyLagBytes: 1 << 24 };
      case "/api/traffic":
        return { startedMs: 0, clockMs: performance.now(), interfaces: [] };
      case "/api/view":
        return this.#viewFrom(site);
      case "/v1/instruments":
        return { instruments: statuses, missing_shards: this.shardsOfUnknownListings.map((shard) => ({ shard })) };
      case "/v1/instruments/status":
        return { statuses: statuses.filter(({ instrument }) => symbol === null || instrument === symbol) };
      case "/v1/depth":
        return { sequence: traded ? "7" : "0", bids: traded ? [{ price: "1.00", quantity: "5", orders: 1 }] : [], asks: [] };
      case "/v1/trades":
        return { trades: traded ? [{ sequence: "7", time_micros: "0", price: "1.00", quantity: "1", taker_side: "sell" }] : [] };
      default:
        return {};
    }
  }

  /** @param {string} from */
  #viewFrom(from) {
    const replicas = SITES.map((site) => {
      const isCut = site !== from && this.cut.includes(site) && this.cut.some((end) => end === from);
      const phase = isCut || this.deadEngines.includes(site) ? "unreachable" : site === "north" ? "primary" : "backup";
      return { site, phase, epoch: 1, position: 7, lagBytes: 0, openOrders: 1, note: "" };
    });
    if (this.isTakingOver) {
      Object.assign(replicas[1], { phase: "primary", epoch: 2 });
      return { site: from, shards: [{ id: 0, epoch: 2, primary: "south", replicas }], roundTripMs: {} };
    }
    const primary = replicas.find(({ phase }) => phase === "primary")?.site ?? null;
    return { site: from, shards: [{ id: 0, epoch: 1, primary, replicas }], roundTripMs: {} };
  }
}
