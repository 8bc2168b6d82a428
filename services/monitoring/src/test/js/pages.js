// Opens pages in Chromium. FOLDLAKE_SCREENSHOT_DIRECTORY receives a screenshot of each.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { join } from "node:path";
import { chromium } from "playwright-core";

export const TIMEOUT_MILLIS = 90_000;

export function launchBrowser() {
  const executablePath = execFileSync("sh", ["-c", "command -v chromium"], {
    encoding: "utf8",
  }).trim();
  return chromium.launch({ executablePath });
}

/** Runs `check` on a new page, and fails on a script error, a dialog or a request to another origin. */
export async function runPageCheck(name, { browser, cluster, token, nodeIndex = 1 }, check) {
  const context = await browser.newContext({
    baseURL: cluster.getUrl(nodeIndex),
    httpCredentials: { username: "", password: token },
    ignoreHTTPSErrors: true,
    viewport: { width: 1440, height: 900 },
  });
  context.setDefaultTimeout(TIMEOUT_MILLIS);
  const page = await context.newPage();
  const violations = [];
  page.on("pageerror", (error) => violations.push(error.message));
  page.on("dialog", (dialog) => violations.push(`dialog ${dialog.message()}`));
  page.on(
    "console",
    (message) =>
      /Content Security Policy|Trusted/.test(message.text()) && violations.push(message.text()),
  );
  page.on(
    "request",
    (request) =>
      request.url().startsWith(cluster.getUrl(nodeIndex)) || violations.push(request.url()),
  );
  try {
    await check(page);
    assert.deepEqual(violations, []);
  } finally {
    if (process.env.FOLDLAKE_SCREENSHOT_DIRECTORY) {
      await page.screenshot({
        path: join(process.env.FOLDLAKE_SCREENSHOT_DIRECTORY, `${name}.png`),
        fullPage: true,
      });
    }
    await context.close();
  }
}

export function waitForText(page, selector, hasText) {
  return page.locator(selector, { hasText }).first().waitFor();
}

/** Serves `reply`, which the caller may change, in place of the gateway's. */
export async function serveFixedReply(page) {
  const reply = await (await page.request.get("/console/api/cluster")).json();
  await page.route("**/api/cluster", (route) => route.fulfill({ json: reply }));
  return reply;
}
