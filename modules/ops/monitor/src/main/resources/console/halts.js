// The instruments that are not open, in the header.

import { AnyOf, get, repeat } from "./api.js";
import { byId, show } from "./dom.js";
import { whole } from "./format.js";

/** @import { Market, Statuses } from "./api.js" */

/** The answer covers every instrument, so it is asked for less often than a book. */
const PAUSE_MS = 2000;
const MOST_NAMED = 6;
const STATES = { halted: "Halted", cancel_only: "Cancel-only" };

/** @param {Market[]} markets */
export function showHalts(markets) {
  const gateways = new AnyOf(markets);
  let known = "";
  void repeat(async () => {
    if (document.hidden) {
      return;
    }
    try {
      known = describe(await gateways.ask(({ url }) => get(`${url}/v1/instruments/status`)));
      show(byId("halts"), known === "" ? [] : [known]);
    } catch {
      show(byId("halts"), known === "" ? [] : [`${known} (not live)`]);
    }
    await new Promise((resolve) => setTimeout(resolve, PAUSE_MS));
  });
}

/** @param {Statuses} answer */
function describe({ statuses }) {
  return Object.entries(STATES)
    .flatMap(([state, heading]) => {
      const symbols = statuses.filter((status) => status.state === state).map(({ instrument }) => instrument);
      const more = symbols.length > MOST_NAMED ? ` and ${whole(symbols.length - MOST_NAMED)} more` : "";
      return symbols.length === 0 ? [] : [`${heading}: ${symbols.slice(0, MOST_NAMED).join(", ")}${more}`];
    })
    .join(" · ");
}
