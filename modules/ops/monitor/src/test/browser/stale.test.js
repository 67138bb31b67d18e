// What is stale or unknown must never look live. Each test has a scripted venue and a page of its own.

import assert from "node:assert/strict";
import { after, afterEach, beforeEach, test } from "node:test";
import { launchBrowser } from "./cluster.js";
import { awaitText } from "./page.js";
import { ScriptedVenue } from "./scripted-venue.js";

const browser = await launchBrowser();
/** @type {ScriptedVenue} */
let venue;
/** @type {import("playwright-core").Page} */
let page;

/** @type {(selector: string, text: string | RegExp) => Promise<void>} */
const sees = (selector, text) => awaitText(page, selector, text);

async function signIn() {
  await page.fill("#key", "any");
  await page.click("text=Sign in");
  await sees("#headline", "with three copies");
}

/**
 * Lets requests hang, and moves the page's clock on.
 *
 * @param {RegExp} paths
 * @param {number} ms
 */
async function hangFor(paths, ms) {
  venue.hangs = paths;
  await page.clock.runFor(ms);
}

beforeEach(async () => {
  venue = new ScriptedVenue();
  await venue.start();
  page = await browser.newPage();
  page.setDefaultTimeout(20_000);
  await page.clock.install();
  await page.goto(venue.url);
  await sees("#book-note", "at sequence 7");
  await sees("#trades-note", "newest first");
});

afterEach(async () => {
  await page.close();
  venue.stop();
});

after(() => browser.close());

test("while one shard can't tell its halts, they are unknown, and another's still shows beside its book", async () => {
  venue.refuses = /status$/;
  venue.states.set("AAA", "halted");
  await sees("#halts", "Halts unknown");
  await sees("#book-state", "halted");
  await sees("#book-note", "at sequence 7");

  venue.refuses = /status/;
  await sees("#book-state", "state unknown");
});

test("a delisting is no halt", async () => {
  venue.states.set("AAA", "halted");
  await sees("#halts", "Halted: AAA");
  venue.delisted = "AAA";
  await sees("#book-state", "delisted");
  assert.equal(await page.textContent("#halts"), "");
});

test("halts whose requests hang are unknown", async () => {
  venue.states.set("AAA", "halted");
  await sees("#halts", /^Halted: AAA$/);
  await sees("#book-state", "halted");
  await hangFor(/status/, 4000);
  assert.equal(await page.innerText("#halts"), "Halts unknown · Last seen: Halted: AAA");
  assert.equal(await page.innerText("#book-state"), "state unknown");
});

test("a link between two dead engines is unknown, and one that hides a live engine is down", async () => {
  await signIn();
  venue.deadEngines = ["north", "south"];
  await sees("#story", "North is degraded");
  await sees("#story", "South is degraded");
  assert.equal(await page.textContent("#north-south"), "unknown");
  assert.doesNotMatch(await page.innerText("body"), /is down/);

  venue.cut = ["north", "south"];
  venue.deadEngines = ["north"];
  await sees("#headline", "The link between North and South is down");
});

test("a book whose requests hang is not live after 2 s, and then recovers", async () => {
  await hangFor(/./, 2000);
  assert.match(await page.innerText("#book-note"), /^Not live/);
  assert.equal(await page.locator("#book.stale, #trades.stale").count(), 2);

  venue.hangs = undefined;
  await sees("#book-note", "at sequence 7");
  await page.locator("#book:not(.stale)").waitFor();
});

test("trades whose requests hang are not live after 2 s", async () => {
  await hangFor(/trades/, 2000);
  assert.match(await page.innerText("#trades-note"), /^Not live/);
  assert.equal(await page.locator("#trades.stale").count(), 1);
});

test("shards and sites whose requests hang are unknown", async () => {
  await signIn();
  venue.hangs = /view/;
  await venue.awaitHung(3);
  await page.clock.runFor(2000);
  assert.equal(await page.locator("#shards tr").count(), 0);
  assert.doesNotMatch((await page.textContent("#sites")) ?? "", /serving|Leads no shard/);
  assert.doesNotMatch(await page.innerText("#headline"), /serves/);
});

test("an instrument that is listed while the cursor is in the field is found", async () => {
  venue.states.set("BEFORE", "open");
  await page.focus("#symbol");
  await page.locator("#symbols option", { hasText: "BEFORE" }).waitFor({ state: "attached" });
  venue.states.set("NEW", "open");
  await page.keyboard.press("ControlOrMeta+A");
  await page.keyboard.insertText("new");
  await sees("#book-note", "empty at sequence 0");
});

test("a delisted instrument's book goes, and is not called missing by a list that lacks a shard", async () => {
  venue.states.delete("AAA");
  await sees("#book-note", "There is no such instrument");
  assert.equal(await page.locator("#bids tr, #trades tr").count(), 0);

  venue.shardsOfUnknownListings = [1];
  await sees("#book-note", "Unknown: the listings of shard 1 can't be read now");
});

test("the halt of the instrument that is picked shows, however many there are", async () => {
  [..."CDEFGHIJ"].forEach((symbol) => venue.states.set(symbol, "halted"));
  await sees("#halts", "and 2 more");
  await page.fill("#symbol", "J");
  await sees("#book-state", "halted");
  await page.fill("#symbol", "AAA");
  assert.doesNotMatch(await page.innerText("#book-state"), /halted/);
  await sees("#book-state", "open");
});

test("a deposed primary is not shown beside the new one", async () => {
  await signIn();
  venue.isTakingOver = true;
  await sees("#shards .primary", "South");
  assert.equal(await page.locator("#shards .pill", { hasText: "primary" }).count(), 1);
});

/** Reloads the page with a stream, and returns the way to send more on that. */
async function stream(price = "1.50", quantity = "3", isCurrent = true) {
  /** @type {import("playwright-core").WebSocketRoute | undefined} */
  let latest;
  /** @param {object} message */
  const send = (message) => latest?.send(JSON.stringify(message));
  const candle = { start_micros: "0", open: price, high: price, low: "1.00", close: price, volume: quantity };
  const side = [[price, quantity, 1]];
  venue.streams = [venue.url.replace("http", "ws")];
  await page.routeWebSocket(/market/, (socket) =>
    socket.onMessage((request) => {
      latest = socket;
      [
        { type: "market_heartbeat", current: isCurrent },
        { type: "market_depth", sequence: "9", bids: side, asks: side },
        { type: "market_status", state: "open", phase: "closing", indicative_price: price, indicative_quantity: quantity },
        { type: "market_trades", trades: [{ trade_id: "1-8-0", sequence: "8", time_micros: "0", price, quantity, taker_side: "buy" }], busts: [] },
        { type: "market_ticker", last_price: price, day: candle },
        { type: "market_candles", candles: [candle] },
      ].forEach((message) => String(request).includes("AAA") && send({ instrument: "AAA", ...message }));
    }),
  );
  await page.reload();
  await sees("#book-note", isCurrent ? "at sequence 9" : "at sequence 7");
  return send;
}

test("a stream shows the call, the chart and a bust, and none of it beside another symbol", async () => {
  const send = await stream();
  await sees("#book-state", "closing call · 3 at 1.50");
  await sees("#ticker", "Last 1.50");
  assert.equal(await page.locator("#chart g").count(), 1);
  send({ type: "market_trades", instrument: "AAA", trades: [], busts: [{ trade_id: "1-8-0" }] });
  await sees("#trades-note", "none yet");

  await page.fill("#symbol", "BBB");
  assert.equal(await page.locator("#bids tr, #chart g, #ticker b").count(), 0);
  await sees("#book-note", "empty at sequence 0");
});

test("a stream that is no longer current gives way to the gateways' answers", async () => {
  const send = await stream();
  await page.routeWebSocket(/market/, () => {});
  send({ type: "market_heartbeat", current: false });
  await sees("#book-note", "at sequence 7");
  await sees("#price-note", "Not live");
});

test("a cut-off node's first book is not shown until that node is current", async () => {
  const send = await stream("1.50", "3", false);
  venue.states.set("AAA", "halted");
  await sees("#book-state", "halted");
  assert.equal(await page.locator("#chart g, #ticker b").count(), 0);
  assert.match(await page.innerText("#book-note"), /at sequence 7/);

  const beats = setInterval(() => send({ type: "market_heartbeat", current: true }), 100);
  await sees("#book-note", "at sequence 9").finally(() => clearInterval(beats));
});

test("a delisting shows while its stream goes on", async () => {
  const send = await stream();
  const beats = setInterval(() => send({ type: "market_heartbeat", current: true }), 100);
  venue.delisted = "AAA";
  await sees("#book-state", "delisted").finally(() => clearInterval(beats));
});

test("what a key has streamed goes at sign-out", async () => {
  await signIn();
  await stream();
  await page.routeWebSocket(/market/, () => {});
  await page.click("#sign-out");
  await page.locator("#chart g").waitFor({ state: "detached" });
  assert.equal(await page.locator("#ticker b").count(), 0);
});

test("no ordinary number is broken or cut off, at any width", async () => {
  await stream("123456.78", "12345");
  for (const width of [320, 360, 390, 401, 760, 1101, 1280, 1400]) {
    await page.setViewportSize({ width, height: 740 });
    const spoilt = await page.locator("#book td, #trades td, html, section").evaluateAll((all) =>
      all.filter((each) => {
        const text = document.createRange();
        text.selectNodeContents(each);
        return each.tagName === "TD" ? text.getClientRects().length > 1 : each.scrollWidth > each.clientWidth;
      }).map((each) => each.id || each.tagName),
    );
    assert.deepEqual(spoilt, [], `at ${width} px`);
  }
});

test("long decimals and the shards fit a phone", async () => {
  await page.setViewportSize({ width: 360, height: 740 });
  await stream("999999999999.000000000001", "1000000000000.000000000001");
  await signIn();
  await sees("#bids td", "999999999999.000000000001");
  const tooWide = await page.locator("html, section, .scrolls").evaluateAll((all) => all.filter((each) => each.scrollWidth > each.clientWidth).map((each) => each.id || each.tagName));
  assert.deepEqual(tooWide, []);
});
