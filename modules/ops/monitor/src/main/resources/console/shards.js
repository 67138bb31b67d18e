import { byId, html, show } from "./dom.js";
import { bytes, capital, whole } from "./format.js";
import { answers, serves } from "./venue.js";

/** @import { Layout, Replica, Shard } from "./api.js" */
/** @import { Picture } from "./venue.js" */

const PHASE_TONES = {
  primary: "good",
  backup: "quiet",
  seeking: "warn",
  recovering: "warn",
  diverged: "bad",
  stuck: "bad",
  unreachable: "bad",
};

/**
 * @param {Picture} venue
 * @param {Layout} layout
 */
export function showShards(venue, layout) {
  show(byId("lag-limit"), [`and each replica's lag. Past ${bytes(layout.riskyLagBytes)}, a takeover might need over 2 s`]);
  show(byId("shards"), venue.shards.map((shard) => row(shard, layout)));
}

/**
 * @param {Shard} shard
 * @param {Layout} layout
 */
function row({ id, primary, epoch, replicas }, layout) {
  const leading = replicas.find((replica) => replica.site === primary);
  const away = primary !== null && primary !== layout.homes[id];
  const cells = [
    html("td", "", String(id)),
    html(
      "td",
      "primary",
      html("b", primary ?? "bad", primary === null ? "None" : capital(primary)),
      html("span", "quiet", away ? "\u00a0(away)" : ""),
    ),
    html("td", "number epoch", replicas.some(answers) ? String(epoch) : "–"),
    html("td", "number", leading ? whole(leading.position) : "–"),
    html("td", "number", leading ? whole(leading.openOrders) : "–"),
    ...replicas.map((replica) => cell(replica, leading, layout.riskyLagBytes)),
  ];
  const headings = byId("shards-panel").querySelectorAll("th");
  cells.forEach((each, index) => (each.dataset.label = headings[index].textContent));
  return html("tr", "", ...cells);
}

/**
 * A replica that doesn't hear the primary can't know its lag, so it is compared with the primary's position.
 *
 * @param {Replica} replica
 * @param {Replica | undefined} leading
 * @param {number} riskyLagBytes
 */
function cell(replica, leading, riskyLagBytes) {
  const { phase, position, lagBytes, note } = replica;
  const lagTone = lagBytes > riskyLagBytes ? "bad" : lagBytes > riskyLagBytes / 2 ? "warn" : "quiet";
  const behind = leading && answers(replica) ? `${whole(Math.max(0, leading.position - position))} behind` : "";
  return html(
    "td",
    "replica",
    html("span", `pill ${PHASE_TONES[phase]}`, phase),
    html("span", `lag ${lagTone}`, serves(replica) ? `lag ${bytes(lagBytes)}` : behind),
    html("span", "note warn", note === "no answer" ? "" : note),
  );
}
