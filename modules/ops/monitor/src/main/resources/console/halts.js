// The instruments that are not open, in the header, and the state of the one whose book is shown.

import { AnyOf, get, pause, repeat } from "./api.js";
import { byId, html, show } from "./dom.js";
import { whole } from "./format.js";
import { Freshness, LIVE_MS } from "./freshness.js";

/** @import { Market, Status, Statuses } from "./api.js" */

/** Each answer costs a replica a query, and the header's covers every instrument, so they are asked for less often than a book. */
const PERIOD_OF_ALL_MS = 2000;
const PERIOD_OF_ONE_MS = 1000;
const MOST_NAMED = 6;
const STATES = { halted: "Halted", cancel_only: "Cancel-only", call: "In a call" };
/** @type {Record<string, string>} */
const PHASES = { opening: "opening call", reopening: "reopening call", closing: "closing call", volatility: "volatility call", held: "call on hold" };
/** @type {Set<string | undefined>} From the header's answers, since the stream of one book calls them halted. */
const delistedSymbols = new Set();
/** A stream says nothing more of a halted book, so its state is shown again with each of those answers. */
let showStateAgain = () => {};

/** @param {Market[]} markets */
export function showHalts(markets) {
  const gateways = new AnyOf(markets);
  let known = "";
  const showUnknown = () => show(byId("halts"), [known === "" ? "Halts unknown" : `Halts unknown · Last seen: ${known}`]);
  const freshness = new Freshness(showUnknown, PERIOD_OF_ALL_MS + LIVE_MS);

  /** @param {Market} market */
  async function read({ url }) {
    const askedMs = performance.now();
    /** @type {Statuses} */
    const answer = await get(`${url}/v1/instruments/status`);
    delistedSymbols.clear();
    answer.statuses.filter((status) => status.delisted).forEach(({ instrument }) => delistedSymbols.add(instrument));
    showStateAgain();
    known = describe(answer);
    show(byId("halts"), known === "" ? [] : [known]);
    freshness.renew(askedMs);
  }

  void repeat(async () => {
    if (!document.hidden) {
      await Promise.all([gateways.ask(read).catch(showUnknown), pause(PERIOD_OF_ALL_MS)]);
    }
  });
}

/**
 * Asked for by itself, since the header names only a few, and knows none while any shard has no primary.
 *
 * @param {Market[]} markets
 * @param {() => string | undefined} picked
 * @param {() => boolean} isStreamed
 */
export function showState(markets, picked, isStreamed) {
  const gateways = new AnyOf(markets);
  /** @type {(text: string, tone: string) => void} */
  const showPill = (text, tone) => show(byId("book-state"), picked() === undefined ? [] : [html("span", `pill ${tone}`, text)]);
  const showUnknown = () => showPill("state unknown", "warn");
  const freshness = new Freshness(showUnknown);

  /** @param {Status} status */
  function showStatus(status) {
    const { state, phase = "continuous", indicative_price: price, indicative_quantity: quantity } = status;
    showStateAgain = () => void (isStreamed() && showStatus(status));
    if (delistedSymbols.has(picked())) {
      showPill("delisted", "quiet");
      return;
    }
    const words = [state === "open" && phase !== "continuous" ? "" : state.replaceAll("_", "-"), PHASES[phase] ?? "", price ? `${quantity} at ${price}` : ""];
    showPill(words.filter((word) => word !== "").join(" · "), state !== "open" ? "bad" : phase === "continuous" ? "quiet" : "warn");
  }

  /** @param {Market} market */
  async function read({ url }) {
    const [symbol, askedMs] = [picked(), performance.now()];
    if (symbol === undefined || isStreamed()) {
      return;
    }
    /** @type {Statuses} */
    const { statuses: [status] } = await get(`${url}/v1/instruments/status?instrument=${encodeURIComponent(symbol)}`);
    if (symbol === picked() && !isStreamed()) {
      showStatus(status);
      freshness.renew(askedMs);
    }
  }

  byId("symbol").addEventListener("input", showUnknown);
  void repeat(async () => {
    if (!document.hidden) {
      await Promise.all([gateways.ask(read).catch(() => isStreamed() || showUnknown()), pause(PERIOD_OF_ONE_MS)]);
    }
  });
  return { showStatus, freshness };
}

/** @param {Statuses} answer */
function describe({ statuses }) {
  return Object.entries(STATES)
    .flatMap(([state, heading]) => {
      const symbols = statuses.filter((status) => headingOf(status) === state).map(({ instrument }) => instrument);
      const more = symbols.length > MOST_NAMED ? ` and ${whole(symbols.length - MOST_NAMED)} more` : "";
      return symbols.length === 0 ? [] : [`${heading}: ${symbols.slice(0, MOST_NAMED).join(", ")}${more}`];
    })
    .join(" · ");
}

/** @param {Status} status */
function headingOf({ state, phase = "continuous", delisted }) {
  if (delisted) {
    return "delisted";
  }
  return state === "open" && phase !== "continuous" ? "call" : state;
}
