import { byId, show, svg } from "./dom.js";
import { capital, millis, shardNames } from "./format.js";
import { toneOf } from "./venue.js";

/** @import { LinkPicture, Picture, SitePicture } from "./venue.js" */

const WIDTH = 176;
const HEIGHT = 74;
const CENTRES = { north: { x: 370, y: 39 }, south: { x: 370, y: 177 }, west: { x: 90, y: 108 } };
/** In the order of the picture's links. */
const LINK_SHAPES = [
  { line: { x1: 370, y1: 76, x2: 370, y2: 140 }, label: { x: 408, y: 112 } },
  { line: { x1: 178, y1: 92, x2: 282, y2: 39 }, label: { x: 212, y: 52 } },
  { line: { x1: 178, y1: 124, x2: 282, y2: 177 }, label: { x: 212, y: 174 } },
];
const LINK_TONES = { up: "good", down: "bad", unknown: "quiet" };
const MOST_SHARDS_NAMED = 3;

/** @param {Picture} venue */
export function showSites(venue) {
  show(byId("sites"), [...venue.links.map(drawLink), ...venue.sites.map(drawSite)]);
}

/**
 * @param {LinkPicture} link
 * @param {number} index
 */
function drawLink({ ends, state, roundTripMs }, index) {
  const { line, label } = LINK_SHAPES[index];
  const text = state === "up" && roundTripMs !== undefined ? `${millis(roundTripMs)} ms` : state;
  return svg("g", { id: ends.join("-"), class: `link ${LINK_TONES[state]}` }, svg("line", line), svg("text", label, text));
}

/** @param {SitePicture} picture */
function drawSite({ site, state, leads, gateways, gatewaysUp }) {
  const { x, y } = CENTRES[site];
  const tone = toneOf(state);
  return svg(
    "g",
    { id: site, class: tone === "good" ? site : tone, transform: `translate(${x - WIDTH / 2} ${y - HEIGHT / 2})` },
    svg("rect", { width: WIDTH, height: HEIGHT, rx: 8 }),
    svg("text", { class: `name ${site}`, x: 12, y: 24 }, capital(site)),
    svg("text", { class: `state ${tone}`, x: WIDTH - 12, y: 24 }, state),
    svg("text", { class: "detail plain", x: 12, y: 45 }, `Leads ${leads === undefined ? "–" : nameLed(leads)}`),
    svg("text", { class: "detail quiet", x: 12, y: 62 }, `${gatewaysUp} of ${gateways} gateways answer`),
  );
}

/** @param {number[]} shards */
function nameLed(shards) {
  return shards.length === 0 ? "no shard" : shards.length > MOST_SHARDS_NAMED ? `${shards.length} shards` : shardNames(shards);
}
