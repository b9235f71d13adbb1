// One user of Hydrogen in Chromium, who types and clicks as a person does and reads what the page
// shows. It obeys some of the commands of `js_sdk_user.cjs`, and a few of its own.

const { obey } = require("./obey.cjs");

const { once } = require("node:events");
const fs = require("node:fs/promises");
const http = require("node:http");
const path = require("node:path");
const esbuild = require("esbuild");
const puppeteer = require("puppeteer-core");

const MODULES = process.env.NODE_PATH;
const FOLDERS = { assets: "hydrogen-view-sdk/asset-build/assets", olm: "@matrix-org/olm" };
const TYPES = {
  ".css": "text/css",
  ".html": "text/html",
  ".js": "text/javascript",
  ".svg": "image/svg+xml",
  ".wasm": "application/wasm",
};
const PAGE = `<!doctype html><meta charset="utf-8">
<link rel="stylesheet" href="/assets/theme-element-light.css">
<style>.DateHeader { position: static } /* Or the date covers a message in the screenshots. */</style>
<body class="hydrogen"><script type="module" src="/app.js"></script>`;

// Serves the client on a free port, and returns its address.
async function serveClient() {
  const bundle = await esbuild.build({
    entryPoints: [path.join(__dirname, "hydrogen_app.js")],
    nodePaths: [MODULES],
    // Olm names these for when it runs in Node.js.
    external: ["crypto", "fs", "path"],
    bundle: true,
    format: "esm",
    write: false,
  });
  const made = {
    "/index.html": PAGE,
    "/app.js": bundle.outputFiles[0].text,
    "/sw.js": await fs.readFile(path.join(MODULES, "hydrogen-view-sdk/lib-build/sw.js")),
  };
  const server = http.createServer(async (request, response) => {
    const { pathname } = new URL(request.url, "http://localhost");
    const [, folder, name] = pathname.split("/");
    try {
      const body = made[pathname] ?? (await fs.readFile(path.join(MODULES, FOLDERS[folder], name)));
      const type = TYPES[path.extname(pathname)] ?? "application/octet-stream";
      response.writeHead(200, { "content-type": type }).end(body);
    } catch {
      response.writeHead(404).end();
    }
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  return `http://127.0.0.1:${server.address().port}/index.html`;
}

let page, popupMessage;
const refusals = [];

async function openBrowser() {
  const browser = await puppeteer.launch({
    executablePath: process.env.CHROMIUM,
    userDataDir: path.resolve("chromium"),
    // Over a pipe, the browser ends when this process is killed.
    pipe: true,
    args: ["--no-sandbox", "--disable-gpu"],
    defaultViewport: { width: 1100, height: 642 },
    timeout: 0,
  });
  page = await browser.newPage();
  // The test that gives the commands has the timeout.
  page.setDefaultTimeout(0);
  page.on("pageerror", (error) => console.error(error));
  page.on("response", (response) => {
    const { pathname } = new URL(response.url());
    // A client finds out whether a server has an unstable feature by trying it.
    const isStable = pathname.startsWith("/_matrix/") && !pathname.includes("/unstable/");
    if (isStable && response.status() >= 400) {
      refusals.push(`${response.status()} ${response.request().method()} ${pathname}`);
    }
  });
}

const COMPOSER = ".MessageComposer textarea";

const commands = {
  async choose_server({ url }) {
    await openBrowser();
    await page.goto(await serveClient());
    await page.locator("#homeserver").fill(url);
    await page.keyboard.press("Tab");
  },

  async log_in({ url, user, password }) {
    await commands.choose_server({ url });
    await page.locator("#username").fill(user);
    await page.locator("#password").fill(password);
    await page.locator(".PasswordLoginView button[type=submit]").click();
    await page.waitForSelector(".LeftPanel");
  },

  async join({ room }) {
    await page.locator(".LeftPanel button.create").click();
    await page.locator(".menu ::-p-text(Join Room)").click();
    await page.locator(".JoinRoomView input").fill(room);
    await page.locator(".JoinRoomView button[type=submit]").click();
    await page.waitForSelector(COMPOSER);
    return decodeURIComponent(page.url().split("/room/")[1]);
  },

  // Into the room that is open.
  async say({ text }) {
    await page.type(COMPOSER, text);
    await page.keyboard.press("Enter");
  },

  // The room that is open, without messages that are still being sent.
  view: () =>
    page.evaluate((composer) => {
      const bodies = document.querySelectorAll(".Timeline_message:not(.unsent) .Timeline_messageBody");
      const isText = (node) => !["TIME", "#comment"].includes(node.nodeName);
      const text = (body) => [...body.childNodes].filter(isText).map((node) => node.textContent);
      return {
        membership: document.querySelector(composer) && "join",
        name: document.querySelector(".RoomHeader h2")?.textContent,
        messages: [...bodies].map((body) => text(body).join("")),
      };
    }, COMPOSER),

  // For pages that are not Hydrogen's.
  wait_for: async ({ selector }) => void (await page.locator(selector).waitHandle()),
  visit: async ({ url }) => void (await page.goto(url)),
  click: ({ selector }) => page.locator(selector).click(),
  fill: ({ selector, text }) => page.locator(selector).fill(text),

  // Later commands go to the popup.
  async open_popup({ url }) {
    const opened = new Promise((resolve) => page.once("popup", resolve));
    popupMessage = page.evaluate(async (url) => {
      window.open(url);
      return new Promise((resolve) => addEventListener("message", (event) => resolve(event.data)));
    }, url);
    page = await opened;
    page.setDefaultTimeout(0);
  },
  message_from_popup: () => popupMessage,

  // The device ID and the access token that Hydrogen has stored.
  session: () => page.evaluate(() => JSON.parse(localStorage.hydrogen_sessions_v1)[0]),

  // The requests that the server has answered with an error.
  refusals: () => refusals,

  async screenshot({ file }) {
    await page.mouse.move(0, 300);
    await page.screenshot({ path: file });
  },
};

obey(commands);
