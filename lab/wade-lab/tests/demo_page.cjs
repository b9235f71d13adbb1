// A person on the demo's page, in Chromium. Its arguments are the page and a folder for screenshots.

const assert = require("node:assert");
const path = require("node:path");
const puppeteer = require("puppeteer-core");

const [url, folder] = process.argv.slice(2);

async function main() {
  const browser = await puppeteer.launch({
    executablePath: process.env.CHROMIUM,
    pipe: true,
    args: ["--no-sandbox", "--disable-gpu"],
    defaultViewport: { width: 1280, height: 780 },
    timeout: 0,
  });
  const [page, errors] = [await browser.newPage(), []];
  page.setDefaultTimeout(120_000);
  page.on("pageerror", (error) => errors.push(error.message));
  const text = (selector) => page.$eval(selector, (element) => element.textContent);
  const screenshot = (name) => page.screenshot({ path: path.join(folder, name) });

  await page.goto(url);
  await page.waitForSelector("#witness .message");
  await page.waitForSelector("#join:enabled");
  assert.equal(await page.$("li.done"), null);
  await screenshot("demo-cold.png");

  await page.click("#join");
  await page.waitForSelector("#speaking.done");
  const parts = await page.$$eval("li.done time", (all) => all.map((it) => parseFloat(it.textContent)));
  assert.equal(parts.length, 4);
  assert.equal(parseFloat(await text("#stopwatch")), Math.max(...parts));

  await page.type("#home input", "Is <b>this</b> thing on?\n");
  await page.waitForSelector("#arrival ::-p-text(thing on?)");
  assert.match(await text("#arrival"), /^Arrived in [\d,]+ ms: Is <b>this<\/b> thing on\?$/);
  await page.waitForSelector("#badge.full");
  await screenshot("demo-full.png");

  // Some members come and go meanwhile.
  const [members, expected] = [await text("#members"), await text("#size")].map((it) =>
    parseInt(it.replaceAll(",", "")),
  );
  assert(Math.abs(members - expected) < expected / 4, `${members} members of ${expected}`);

  await page.reload();
  await page.waitForSelector("#badge.full");
  assert.equal(parseFloat(await text("#stopwatch")), Math.max(...parts));
  assert.deepEqual([errors, await text("#trouble")], [[], ""]);
  await browser.close();
}

main();
