import { AnyOf, PERIOD_MS, get, isWrongKey, pause } from "./api.js";
import { byId, typedById } from "./dom.js";
import { showHalts } from "./halts.js";
import { showMarket } from "./market.js";
import { showVenue } from "./operator.js";

/** @import { Addresses, Layout } from "./api.js" */

// Session storage lasts through a reload, and is gone with the tab.
const KEY_ITEM = "operator-key";
const KEY_SHAPE = /^[\x20-\x7e]{1,4096}$/;
const WRONG_KEY = "That is not an operator's key for this venue.";

const addresses = await awaitAddresses();
const consoles = [...new Set([addresses.self, ...addresses.consoles].map(reachable))];
const keyField = typedById("key", HTMLInputElement);
const keyFile = typedById("key-file", HTMLInputElement);
let session = new AbortController();

/** @returns {Promise<Addresses>} */
async function awaitAddresses() {
  const headline = byId("headline");
  const usual = headline.textContent;
  for (;;) {
    try {
      const answer = await get("api/addresses");
      headline.textContent = usual;
      return answer;
    } catch {
      headline.textContent = "This gateway doesn't answer. Trying again.";
      await pause(PERIOD_MS);
    }
  }
}

/**
 * The gateway that served the page may have been reached through a tunnel, and then only so.
 *
 * @param {string} url
 */
function reachable(url) {
  return url === addresses.self ? location.origin : url;
}

/** @param {string} key */
async function signIn(key) {
  signOut(KEY_SHAPE.test(key) ? "" : WRONG_KEY);
  if (!KEY_SHAPE.test(key)) {
    return;
  }
  const { signal } = session;
  /** @type {Layout} */
  let layout;
  try {
    layout = await new AnyOf(consoles).ask((url) => get(`${url}/api/layout`, key));
  } catch (error) {
    if (!signal.aborted) {
      signOut(isWrongKey(error) ? WRONG_KEY : "No gateway answers. Try again.");
    }
    return;
  }
  if (!signal.aborted) {
    sessionStorage.setItem(KEY_ITEM, key);
    document.body.classList.add("operator");
    layout.gateways.forEach((gateway) => (gateway.url = reachable(gateway.url)));
    showVenue(layout, key, signal, () => signOut("The key is no longer accepted."));
  }
}

/** @param {string} problem */
function signOut(problem) {
  session.abort();
  session = new AbortController();
  sessionStorage.removeItem(KEY_ITEM);
  document.body.classList.remove("operator");
  keyField.value = "";
  keyFile.value = "";
  byId("key-problem").textContent = problem;
}

byId("sign-out").addEventListener("click", () => signOut(""));
byId("key-form").addEventListener("submit", (event) => {
  event.preventDefault();
  void signIn(keyField.value.trim());
});
keyFile.addEventListener("change", async () => {
  const file = keyFile.files?.[0];
  if (file) {
    await signIn((await file.slice(0, 8192).text()).trim());
  }
});

const markets = addresses.markets.map(({ url, monitor }) => ({ url, monitor: monitor && reachable(monitor) }));
showMarket(markets, addresses.streams, () => sessionStorage.getItem(KEY_ITEM) ?? undefined);
showHalts(addresses.markets);
const remembered = sessionStorage.getItem(KEY_ITEM);
if (remembered !== null) {
  await signIn(remembered);
}
