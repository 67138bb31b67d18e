const WHOLE = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
const COMPACT = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });
const LIST = new Intl.ListFormat("en-GB");

/** @param {number} value */
export const whole = (value) => WHOLE.format(value);

/** @param {number} value */
export const compact = (value) => COMPACT.format(value);

/** @param {number} ms */
export const millis = (ms) => (ms < 10 ? ms.toFixed(1) : whole(ms));

/** @param {string} word */
export const capital = (word) => word.charAt(0).toUpperCase() + word.slice(1);

/** @param {number} ms since 1970 */
export const timeOfDay = (ms) => new Date(ms).toISOString().slice(11, 23);

/** @param {string[]} words */
export const list = (words) => LIST.format(words);

/** @param {number[]} ids */
export const shardNames = (ids) => `${ids.length === 1 ? "shard" : "shards"} ${list(ids.map(String))}`;

/** @param {number} count */
export function bytes(count) {
  return count < 2 ** 20 ? `${whole(count / 2 ** 10)} KB` : `${compact(count / 2 ** 20)} MB`;
}

/** @param {number[]} values */
export const sum = (values) => values.reduce((total, value) => total + value, 0);
