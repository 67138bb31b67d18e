// The venue's state in one sentence, and a list of its changes.

import { byId, html } from "./dom.js";
import { capital, list, shardNames, timeOfDay } from "./format.js";
import { Streaks, serves, toneOf } from "./venue.js";

/** @import { LinkPicture, Picture } from "./venue.js" */

/** @typedef {{text: string, tone: string}} Line */

const MAX_LINES = 200;

/**
 * @param {Picture} venue
 * @returns {Line}
 */
export function headline(venue) {
  if (venue.shards.length === 0) {
    const someAnswer = venue.sites.some(({ gatewaysUp }) => gatewaysUp > 0);
    return { text: someAnswer ? "No gateway tells the state of the shards" : "No gateway answers", tone: "bad" };
  }
  const troubles = [
    ...venue.sites.filter(({ state }) => state !== "serving").map(({ site, state }) => `${capital(site)} is ${state}`),
    ...venue.links.filter((link) => isCutAlone(link, venue)).map((link) => `${linkName(link)} is down`),
  ];
  const leaderless = venue.shards.filter((shard) => shard.primary === null).map((shard) => shard.id);
  if (leaderless.length > 0) {
    return { text: [`No primary for ${shardNames(leaderless)}`, ...troubles].join(" · "), tone: "bad" };
  }
  if (venue.atRisk.length > 0) {
    troubles.push(riskText(venue.atRisk));
  }
  if (venue.shards.some((shard) => !shard.replicas.every(serves))) {
    troubles.push("No copy to spare");
  }
  return troubles.length === 0
    ? { text: "Every shard serves, with three copies", tone: "good" }
    : { text: ["Every shard serves", ...troubles].join(" · "), tone: "warn" };
}

export class Story {
  /** @type {Picture | undefined} */
  #last;
  #troubles = new Streaks();
  /** @type {Set<string>} */
  #linksToldDown = new Set();

  /** @param {Picture} seen */
  follow(seen) {
    const last = this.#last;
    const sites = seen.sites.map((site, index) => {
      const degraded = site.state === "degraded";
      return this.#troubles.hasLasted(site.site, degraded) || !degraded || !last ? site : last.sites[index];
    });
    const venue = { ...seen, sites };
    // The page has just opened, or has just lost or found every gateway.
    const isFreshStart = last === undefined || last.shards.length !== venue.shards.length;
    const lines = isFreshStart ? [headline(venue)] : [...changes(last, venue), ...this.#linkChanges(venue)];
    this.#last = venue;
    const story = byId("story");
    for (const { text, tone } of lines) {
      story.prepend(html("li", "", html("time", "quiet", timeOfDay(Date.now()).slice(0, 8)), html("span", tone, text)));
    }
    [...story.children].slice(MAX_LINES).forEach((line) => line.remove());
  }

  /** @param {Picture} venue */
  #linkChanges(venue) {
    return venue.links.flatMap((link) => {
      const name = linkName(link);
      if (this.#troubles.hasLasted(name, isCutAlone(link, venue)) && !this.#linksToldDown.has(name)) {
        this.#linksToldDown.add(name);
        return [{ text: `${name} is down`, tone: "bad" }];
      }
      return link.state === "up" && this.#linksToldDown.delete(name) ? [{ text: `${name} is up`, tone: "good" }] : [];
    });
  }
}

/**
 * @param {Picture} before
 * @param {Picture} now
 * @returns {Line[]}
 */
function changes(before, now) {
  const lines = now.sites
    .filter(({ state }, index) => state !== before.sites[index].state)
    .map(({ site, state }) => ({ text: `${capital(site)} is ${state}`, tone: toneOf(state) }));
  const moved = now.shards.filter(({ id, primary, epoch }) => {
    const was = before.shards[id];
    return primary !== was.primary || (primary !== null && epoch !== was.epoch);
  });
  for (const { id, primary, epoch } of moved) {
    lines.push(
      primary === null
        ? { text: `Shard ${id} has no primary`, tone: "bad" }
        : { text: `${capital(primary)} leads shard ${id}, in epoch ${epoch}`, tone: "plain" },
    );
  }
  const newlyAtRisk = now.atRisk.filter((id) => !before.atRisk.includes(id));
  return newlyAtRisk.length === 0 ? lines : [...lines, { text: riskText(newlyAtRisk), tone: "warn" }];
}

/**
 * Whether it is down although the sites at both ends are there.
 *
 * @param {LinkPicture} link
 * @param {Picture} venue
 */
function isCutAlone(link, venue) {
  return link.state === "down" && !venue.sites.some(({ site, state }) => link.ends.includes(site) && toneOf(state) === "bad");
}

/** @param {LinkPicture} link */
function linkName(link) {
  return `The link between ${list(link.ends.map(capital))}`;
}

/** @param {number[]} shards */
function riskText(shards) {
  return `A takeover of ${shardNames(shards)} might need over 2 s`;
}
