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
