/** How long after it was asked for an answer counts as live. */
export const LIVE_MS = 2000;

/** Says when what a panel shows is too old, whether its next request hangs, fails or isn't made. */
export class Freshness {
  #onStale;
  #limitMs;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #timer;

  /** @param {() => void} onStale */
  constructor(onStale, limitMs = LIVE_MS) {
    this.#onStale = onStale;
    this.#limitMs = limitMs;
    this.renew(performance.now());
  }

  /** @param {number} askedMs when the answer that is shown was asked for, by `performance.now()` */
  renew(askedMs) {
    clearTimeout(this.#timer);
    this.#timer = setTimeout(this.#onStale, askedMs + this.#limitMs - performance.now());
  }
}
