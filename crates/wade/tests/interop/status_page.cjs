// A person on a server's status page, in Chromium.

const { obey } = require("./obey.cjs");

const path = require("node:path");
const puppeteer = require("puppeteer-core");

let page;
const errors = [];

obey({
  async log_in({ url, user, password }) {
    const browser = await puppeteer.launch({
      executablePath: process.env.CHROMIUM,
      userDataDir: path.resolve("chromium"),
      // Over a pipe, the browser ends when this process is killed.
      pipe: true,
      args: ["--no-sandbox", "--disable-gpu"],
      defaultViewport: { width: 1280, height: 720 },
      timeout: 0,
    });
    page = await browser.newPage();
    // The test that gives the commands has the timeout.
    page.setDefaultTimeout(0);
    page.on("pageerror", (error) => errors.push(error.message));
    await page.goto(`${url}/_wade/status`);
    await page.locator("[name=user]").fill(user);
    await page.locator("[name=password]").fill(password);
    await page.keyboard.press("Enter");
  },

  // Waits until the page shows `text` within `selector`, and gives all that it shows there.
  async read({ selector, text }) {
    const find = (selector, text) => {
      const element = document.querySelector(selector);
      return element?.checkVisibility() && element.innerText.includes(text) && element.innerText;
    };
    return (await page.waitForFunction(find, { polling: 100 }, selector, text)).jsonValue();
  },

  click: ({ selector }) => page.click(selector),

  // By the keyboard, which finds a button that a warning beside it has just moved.
  async press({ selector }) {
    await page.focus(selector);
    await page.keyboard.press("Enter");
  },

  // Makes the window as narrow as a phone, and gives the width that the page then takes.
  async narrow({ width }) {
    await page.setViewport({ width, height: 1500 });
    return page.evaluate(() => document.documentElement.scrollWidth);
  },

  errors: () => errors,

  async screenshot({ file }) {
    await page.screenshot({ path: file });
  },
});
