// Joins what each site sees into one picture of the venue.

import { SITES } from "./api.js";

/** @import { Layout, Replica, Shard, Site, View } from "./api.js" */

/**
 * @typedef {"serving" | "degraded" | "recovering" | "cut off" | "unreachable" | "unknown"} SiteState
 * @typedef {{site: Site, state: SiteState, leads: number[] | undefined, gateways: number, gatewaysUp: number}} SitePicture
 * @typedef {{ends: Site[], state: "up" | "down" | "unknown", roundTripMs: number | undefined}} LinkPicture
 * @typedef {{sites: SitePicture[], links: LinkPicture[], shards: Shard[], atRisk: number[]}} Picture
 */

/** @type {Site[][]} */
const LINK_ENDS = [["north", "south"], ["north", "west"], ["south", "west"]];
/** A handover leaves a backup without a primary for a moment, and the sites don't all see a change at once. */
const PICTURES_TO_LAST = 4;

/** Tells a trouble that lasts from one that only a few pictures show. */
export class Streaks {
  /** @type {Map<string, number>} */
  #picturesInARow = new Map();

  /**
   * To be asked once for each picture.
   *
   * @param {string} subject
   * @param {boolean} isTroubled
   */
  hasLasted(subject, isTroubled) {
    const count = isTroubled ? (this.#picturesInARow.get(subject) ?? 0) + 1 : 0;
    this.#picturesInARow.set(subject, count);
    return count >= PICTURES_TO_LAST;
  }
}

/** @param {Replica} replica */
export const answers = (replica) => replica.phase !== "unreachable";

/** @param {Replica} replica */
export const serves = (replica) => replica.phase === "primary" || replica.phase === "backup";

/**
 * @param {Layout} layout
 * @param {View[]} views without any, the picture has no shards
 * @param {{site: Site, state: string}[]} gateways
 * @param {Streaks} silentLinks
 * @returns {Picture}
 */
export function describeVenue(layout, views, gateways, silentLinks) {
  const shards = views.length === 0 ? [] : layout.homes.map((_, id) => joinShard(views.map((view) => view.shards[id])));
  const links = LINK_ENDS.map((ends) => describeLink(ends, views, silentLinks));
  const sites = SITES.map((site, index) => {
    const own = gateways.filter((gateway) => gateway.site === site);
    const gatewaysUp = own.filter((gateway) => gateway.state === "answers").length;
    const replicas = shards.map((shard) => shard.replicas[index]);
    return {
      site,
      state: siteState(replicas, gatewaysUp, own.length, isCutOff(site, links)),
      leads: shards.length === 0 ? undefined : shards.filter((shard) => shard.primary === site).map((shard) => shard.id),
      gateways: own.length,
      gatewaysUp,
    };
  });
  const atRisk = shards.filter((shard) => shard.replicas.some((replica) => replica.lagBytes > layout.riskyLagBytes));
  return { sites, links, shards, atRisk: atRisk.map((shard) => shard.id) };
}

/**
 * The site that knows the latest epoch, and then a primary for it, speaks for the shard. Others fill in whom it can't reach.
 *
 * @param {Shard[]} opinions
 * @returns {Shard}
 */
function joinShard(opinions) {
  const ranked = [...opinions].sort((a, b) => b.epoch - a.epoch || Number(b.primary !== null) - Number(a.primary !== null));
  const replicas = ranked[0].replicas.map(
    (replica, index) => ranked.map((opinion) => opinion.replicas[index]).find(answers) ?? replica,
  );
  // Answers are of different moments, so a deposed primary's may not know of the takeover yet.
  const { primary } = ranked[0];
  return { ...ranked[0], replicas: replicas.map((each) => (each.phase === "primary" && each.site !== primary ? { ...each, phase: "seeking" } : each)) };
}

/**
 * A link is up while a gateway at either end hears a replica at the other. Silence shows it down only if that replica
 * is heard from elsewhere, since a dead engine is silent too.
 *
 * @param {Site[]} ends
 * @param {View[]} views
 * @param {Streaks} silentLinks
 * @returns {LinkPicture}
 */
function describeLink(ends, views, silentLinks) {
  const looks = views
    .filter((view) => ends.includes(view.site))
    .map((view) => ({ view, far: ends[0] === view.site ? ends[1] : ends[0] }));
  const up = looks.some(({ view, far }) => hears(view, far));
  const down = silentLinks.hasLasted(ends.join(), !up && looks.some(({ far }) => views.some((view) => hears(view, far))));
  const roundTrips = looks.flatMap(({ view, far }) => view.roundTripMs[far] ?? []);
  return {
    ends,
    state: up ? "up" : down ? "down" : "unknown",
    roundTripMs: roundTrips.length > 0 ? Math.min(...roundTrips) : undefined,
  };
}

/**
 * @param {View} view
 * @param {Site} site
 */
function hears(view, site) {
  return view.shards.some((shard) => shard.replicas.some((replica) => replica.site === site && answers(replica)));
}

/**
 * @param {Site} site
 * @param {LinkPicture[]} links
 */
function isCutOff(site, links) {
  return links.every((link) => !link.ends.includes(site) || link.state === "down");
}

/**
 * @param {Replica[]} replicas
 * @param {number} gatewaysUp
 * @param {number} gateways
 * @param {boolean} cutOff
 * @returns {SiteState}
 */
function siteState(replicas, gatewaysUp, gateways, cutOff) {
  if (gatewaysUp === 0 && !replicas.some(answers)) {
    return "unreachable";
  }
  if (replicas.length === 0) {
    return "unknown";
  }
  if (cutOff) {
    return "cut off";
  }
  if (replicas.some((replica) => replica.phase === "recovering")) {
    return "recovering";
  }
  return replicas.every(serves) && gatewaysUp === gateways ? "serving" : "degraded";
}

/** @param {SiteState} state */
export function toneOf(state) {
  return state === "serving" ? "good" : state === "cut off" || state === "unreachable" ? "bad" : "warn";
}
