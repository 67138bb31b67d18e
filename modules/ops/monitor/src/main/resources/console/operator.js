// Keeps the operator's panels live. Each gateway is asked on its own, so a dead one holds nothing up.

import { AnyOf, PERIOD_MS, SITES, get, repeat } from "./api.js";
import { byId, show } from "./dom.js";
import { sum, whole } from "./format.js";
import { LIVE_MS } from "./freshness.js";
import { Plots } from "./plots.js";
import { GatewayRates } from "./rates.js";
import { showShards } from "./shards.js";
import { showSites } from "./sites.js";
import { Story, headline } from "./story.js";
import { Streaks, describeVenue } from "./venue.js";

/** @import { Layout, Site, View } from "./api.js" */

/**
 * @param {Layout} layout
 * @param {string} key
 * @param {AbortSignal} until the panels are emptied then
 * @param {() => void} onKeyRefused
 */
export function showVenue(layout, key, until, onKeyRefused) {
  const gateways = layout.gateways.map((gateway) => new GatewayRates(gateway));
  /** @type {Map<Site, View | null>} */
  const views = new Map();
  const plots = new Plots(layout.latencyBoundsMicros);
  const story = new Story();
  const silentLinks = new Streaks();

  gateways.forEach((gateway) => repeat(() => gateway.read(key), until));
  for (const site of SITES) {
    const local = new AnyOf(layout.gateways.filter((gateway) => gateway.site === site));
    void repeat(async () => {
      // By the wait, and not by the view's age: a hidden tab asks seldom, and its list of changes must stay true.
      const expiry = setTimeout(() => views.set(site, null), LIVE_MS - PERIOD_MS);
      views.set(site, await local.ask(({ url }) => get(`${url}/api/view`, key)).catch(() => null));
      clearTimeout(expiry);
    }, until);
  }

  void repeat(() => {
    const answering = gateways.filter((gateway) => gateway.state === "answers");
    if (answering.length === 0 && gateways.some((gateway) => gateway.state === "refuses")) {
      onKeyRefused();
      return;
    }
    const sitesHeard = SITES.filter((site) => answering.some((gateway) => gateway.site === site));
    if (gateways.some((gateway) => gateway.state === "unasked") || sitesHeard.some((site) => !views.has(site))) {
      return;
    }
    const venue = describeVenue(layout, sitesHeard.flatMap((site) => views.get(site) ?? []), gateways, silentLinks);
    const { text, tone } = headline(venue);
    showHeadline(text, tone);
    const sessions = answering.length === 0 ? "–" : whole(sum(answering.map((gateway) => gateway.sessions)));
    show(byId("reach"), [`${answering.length} of ${gateways.length} gateways answer · ${sessions} sessions`]);
    showSites(venue);
    showShards(venue, layout);
    story.follow(venue);
    plots.add(answering.flatMap((gateway) => gateway.takeRates() ?? []));
  }, until);

  showHeadline("Asking the gateways…", "quiet");
  until.addEventListener("abort", () => {
    plots.remove();
    ["reach", "sites", "shards", "story"].forEach((id) => show(byId(id), []));
    showHeadline("Public market data", "plain");
  });
}

/**
 * @param {string} text
 * @param {string} tone
 */
function showHeadline(text, tone) {
  byId("headline").className = `pill ${tone}`;
  show(byId("headline"), [text]);
}
