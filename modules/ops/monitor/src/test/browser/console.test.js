// One cluster and one page, through a cut link and the loss of the site that served the page. The tests run in order.

import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { createHash } from "node:crypto";
import { readFile, readdir, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { Cluster, launchBrowser } from "./cluster.js";
import { awaitText } from "./page.js";

const MARKUP = "<img src=x onerror=alert(1)>";

const browser = await launchBrowser();
const page = await browser.newPage({ viewport: { width: 1440, height: 900 } });
const cluster = await Cluster.inNewFolder();
/** @type {Record<string, string>} */
let monitors = {};
let printedByUp = "";
let key = "";
/** @type {Set<string>} */
const requested = new Set();
/** @type {string[]} */
const faults = [];

/** @type {(selector: string, text: string | RegExp) => Promise<void>} */
const sees = (selector, text) => awaitText(page, selector, text);

async function seesTheBookMove() {
  await sees("#book-note", /^at sequence \d+$/);
  const now = await page.locator("#book-note").innerText();
  await sees("#book-note", new RegExp(`^(?!${now}$)at sequence \\d+$`));
}

/** The page then asks the gateways, as it does where streams need a key. */
async function reloadWithoutStreams() {
  await page.route("**/api/addresses", async (route) => route.fulfill({ json: { ...(await (await route.fetch()).json()), streams: [] } }));
  await page.reload();
  await seesTheBookMove();
}

/** @param {string} node */
async function scrape(node) {
  const response = await fetch(`${monitors[node]}/metrics`, { headers: { Authorization: `Bearer ${key}` } });
  assert.equal(response.status, 200);
  return response.text();
}

before(async () => {
  printedByUp = await cluster.start();
  cluster.startLoad();
  [key, monitors] = await Promise.all([cluster.key(), cluster.monitors()]);
  page.setDefaultTimeout(60_000);
  page.on("request", (request) => requested.add(request.url()));
  page.on("pageerror", (error) => faults.push(error.message));
  page.on("console", (message) => message.text().includes("Content Security Policy") && faults.push(message.text()));
});

after(() => Promise.all([browser.close(), cluster.remove()]));

test("a visitor sees a live book, and nothing more", async () => {
  assert.ok(printedByUp.includes(`Console: ${monitors["south-gateway-1"]}/`), printedByUp);
  await page.goto(monitors["north-gateway-1"]);
  await seesTheBookMove();
  await sees("#bids td", /^\d+\.\d\d$/);
  await sees("#trades td", /^(buy|sell)$/);
  await sees("#price-note", "by the minute");
  await sees("#ticker", /^Last \d/);

  await page.fill("#key", "a-guess");
  await page.click("text=Sign in");
  await sees("#key-problem", "not an operator's key");
  assert.equal(await page.locator("#shards-panel").isVisible(), false);
});

test("the page says so when its first request is slow, and then comes alive", async () => {
  await page.route("**/api/addresses", () => {});
  await page.reload({ waitUntil: "commit" });
  await sees("#headline", "Trying again");
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await seesTheBookMove();
  await sees("#headline", "Public market data");
});

test("a symbol that is typed during an outage never gets the last one's prices", async () => {
  await reloadWithoutStreams();
  const first = await page.inputValue("#symbol");
  await sees("#bids td", /\d/);
  await page.route(/\/(readyz|v1\/.*)$/, (route) => route.abort());
  await sees("#book-note", "Not live");
  await page.fill("#symbol", "I0002");
  await sees("#book-note", "Not live");
  assert.equal(await page.locator("#bids tr, #asks tr, #trades tr").count(), 0);
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await page.fill("#symbol", first);
  await page.locator("#symbol").blur();
  await seesTheBookMove();
});

test("an answer that comes after the symbol has changed is dropped", async () => {
  const first = await page.inputValue("#symbol");
  /** @type {import("playwright-core").Route[]} */
  const held = [];
  await page.route(/\/v1\/depth/, (route) => void held.push(route));
  await page.waitForRequest(/\/v1\/depth/);
  await page.fill("#symbol", "I0002");
  const nextAsked = page.waitForRequest(/\/v1\/depth\?instrument=I0002/);
  await Promise.all(held.splice(0).map((route) => route.continue()));
  await nextAsked;
  assert.equal(await page.locator("#bids tr, #asks tr, #trades tr").count(), 0);
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await page.fill("#symbol", first);
  await page.locator("#symbol").blur();
  await seesTheBookMove();
});

test("halts show without a key, for as long as they last", async () => {
  await page.reload();
  /** @param {...string} words */
  const instrument = (...words) => cluster.halyard(`instrument ${words[0]}`, ...words.slice(1));
  await instrument("halt", "--all");
  await instrument("cancel-only", "I0002");
  await sees("#halts", /^Halted: (I\d+, ){5}I\d+ and 2,393 more · Cancel-only: I0002$/);
  await sees("#book-state", "halted");
  await instrument("open", "--all");
  await sees("#book-state", "open");
  await sees("#halts", /^Cancel-only: I0002$/);
  await instrument("open", "I0002");
  await page.locator("#halts").waitFor({ state: "hidden" });
});

test("an operator sees the sites, the primaries and the traffic", async () => {
  const buffer = Buffer.from(`\ufeff${key}\r\n`);
  await page.setInputFiles("#key-file", { name: "operator.key", mimeType: "text/plain", buffer });
  await sees("#headline", "Every shard serves, with three copies");
  assert.equal(await page.locator("#sign-in").isVisible(), false);
  await sees("#shards tr:nth-child(1) .primary", "North");
  await sees("#shards tr:nth-child(2) .primary", "South");
  await sees("#north-west", /^([7-9]\d|\d{3}) ms$/);
  await sees("#rate .legend", /North [1-9].*South [1-9]/);
  await sees("#latency .legend", /North \d.*p50/);
});

test("the metrics pass promtool, and hold every name that the alerts use", async () => {
  const [engine, gateway] = await Promise.all([scrape("north-engine"), scrape("north-gateway-1")]);
  for (const input of [engine, gateway]) {
    const check = spawnSync("promtool", ["check", "metrics"], { input, encoding: "utf8" });
    assert.equal(check.status, 0, check.stderr);
  }
  assert.match(engine, /^halyard_replica_position\{shard="0",site="north"\} [1-9]/m);
  assert.match(gateway, /^halyard_gateway_ack_seconds_count\{interface="binary",site="north"\} [1-9]/m);

  const rules = await readFile(new URL("../../../../../../docs/alerts.yml", import.meta.url), "utf8");
  const absent = [...new Set(rules.match(/halyard_\w+/g))].filter((name) => !(engine + gateway).includes(`\n${name}{`));
  assert.deepEqual(absent, ["halyard_replica_note"], "only notes wait for trouble");
  for (const monitor of Object.values(monitors)) {
    assert.equal((await fetch(`${monitor}/readyz`)).status, 200, monitor);
  }
});

test("a cut link shows, with the replica that it leaves without a primary", async () => {
  await cluster.halyard("fault", "cut", "north", "west");
  await sees("#headline", "The link between North and West is down");
  await sees("#story li:nth-child(-n+2)", "The link between North and West is down");
  await sees("#shards .note", "has lost the primary");
  assert.match(await scrape("west-engine"), /^halyard_replica_note\{note="has lost the primary",/m);
  assert.equal((await fetch(`${monitors["west-engine"]}/readyz`)).status, 503);
  await cluster.halyard("fault", "heal");
  await sees("#headline", "with three copies");
  await sees("#story", "The link between North and West is up");
});

test("the book stays live when the site that served the page is cut off", async () => {
  await cluster.halyard("fault", "isolate", "north");
  await sees("#headline", "Every shard serves · North is cut off");
  await sees("#north-south", "down");
  await sees("#shards .replica", /seeking[1-9].* behind/);
  assert.equal((await fetch(`${monitors["north-gateway-1"]}/readyz`)).status, 503);
  assert.equal((await fetch(`${monitors["north-gateway-1"]}/healthz`)).status, 200);
  await seesTheBookMove();
});

test("the page stays live when that site loses power", async () => {
  await cluster.halyard("fault", "kill", "north");
  await sees("#headline", "Every shard serves · North is unreachable · No copy to spare");
  await sees("#shards tr:nth-child(1) .primary", "South");
  await sees("#story", /South leads shard 0, in epoch \d+/);
  await sees("#north-south", "unknown");
  await sees("#rate .legend", /North –South [1-9]/);
  await sees("#latency .legend", /South .*\(p50 ([7-9]\d|\d{3})\)West/);
  await seesTheBookMove();
});

test("markup in a note or a symbol stays text", async () => {
  await page.route(/\/(api\/view|v1\/instruments)$/, async (route) => {
    try {
      const response = await route.fetch();
      const text = await response.text();
      await route.fulfill({ response, body: text.replaceAll('"note":""', `"note":"${MARKUP}"`).replace("I0002", MARKUP) });
    } catch {
      await route.abort().catch(() => {}); // North's gateways are dead.
    }
  });
  await page.focus("#symbol");
  await sees("#shards .note", MARKUP);
  await page.locator("#symbols option", { hasText: MARKUP }).waitFor({ state: "attached" });
  assert.equal(await page.locator("main img").count(), 0);
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

test("revoking the key signs the page out and empties it", async () => {
  const venueFile = join(cluster.folder, "venue.toml");
  const digest = createHash("sha256").update(key).digest("hex");
  await writeFile(venueFile, (await readFile(venueFile, "utf8")).replace(digest, "0".repeat(64)));
  await sees("#key-problem", "no longer accepted");
  assert.equal(await page.locator("#shards tr, #story li, .plot").count(), 0);
});

test("the page asked only the venue, hit no error, and left the key in no address or log", async () => {
  assert.deepEqual(faults, []);
  assert.deepEqual([...requested].filter((url) => url.includes(key) || new URL(url).hostname !== "127.0.0.1"), []);
  const logs = join(cluster.folder, "logs");
  for (const log of await readdir(logs)) {
    assert.ok(!(await readFile(join(logs, log), "utf8")).includes(key), log);
  }
});
