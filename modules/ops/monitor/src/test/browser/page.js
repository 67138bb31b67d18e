import assert from "node:assert/strict";

/**
 * Waits until an element has the text.
 *
 * @param {import("playwright-core").Page} page
 * @param {string} selector
 * @param {string | RegExp} text
 */
export async function awaitText(page, selector, text) {
  try {
    await page.locator(selector).filter({ hasText: text }).first().waitFor();
  } catch {
    assert.fail(`${selector} never showed ${text}. The page:\n${await page.locator("body").innerText()}`);
  }
}
