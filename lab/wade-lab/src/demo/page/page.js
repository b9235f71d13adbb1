// A small Matrix client of two servers: the cold one that joins, and a witness that is in the room.
// Every figure is timed here, from the moment that Join is pressed.

const GREETING = "Hello! I have just waded in.";
const MESSAGES_SHOWN = 30;
const STATUS_EVERY_MS = 250;
const PARTIAL = "org.riverbendcommons.partial_state";
const PARTS = ["joined", "sent", "read", "heard"];

const $ = (selector) => document.querySelector(selector);
const number = (n) => n.toLocaleString("en");
const seconds = (ms) => (ms / 1000).toFixed(2);
const serverOf = (userId) => userId.slice(userId.indexOf(":") + 1);
const pause = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

function make(tag, className, ...children) {
  const element = Object.assign(document.createElement(tag), { className });
  element.append(...children);
  return element;
}

function complain(error) {
  $("#trouble").hidden = false;
  $("#trouble").textContent = error instanceof TypeError ? "The demo has stopped." : error.message;
}
addEventListener("unhandledrejection", (event) => complain(event.reason));

const scene = await (await fetch("/scene")).json();
// The servers stamp events by their machine's clock, which need not be the browser's.
const clockOffset = (await (await fetch("/clock")).json()) - Date.now();
const room = encodeURIComponent(scene.room_id);

async function ask(seat, method, path, body) {
  const response = await fetch(`/${seat}${path.startsWith("/_") ? "" : "/_matrix/client/v3"}${path}`, {
    method,
    headers: { Authorization: `Bearer ${scene[seat].token}` },
    body: body && JSON.stringify(body),
  });
  if (!response.ok) throw new Error(`${method} ${path.split("?")[0]}: ${await response.text()}`);
  return response.json();
}

// When Join was pressed, and how much later each thing happened. A reload keeps them.
const run = JSON.parse(sessionStorage[scene.home.token] ?? "{}");
const elapsed = () => Date.now() - run.pressed;

function record(moment) {
  if (!run.pressed || moment in run) return;
  run[moment] = elapsed();
  sessionStorage[scene.home.token] = JSON.stringify(run);
  showParts();
}

function showParts() {
  const done = PARTS.filter((part) => part in run);
  for (const part of done) {
    $(`#${part}`).className = "done";
    $(`#${part} time`).textContent = `${seconds(run[part])} s`;
  }
  const isComplete = done.length === PARTS.length;
  $("#speaking").classList.toggle("done", isComplete);
  $("#stopwatch").textContent = seconds(isComplete ? Math.max(...PARTS.map((it) => run[it])) : elapsed());
  return isComplete;
}

function runStopwatch() {
  if (!showParts() && $("#trouble").hidden) requestAnimationFrame(runStopwatch);
}

function messageElement({ sender, content }, names) {
  const isOurs = sender === scene.home.user_id;
  const name = names.get(sender) ?? sender.slice(1, sender.indexOf(":"));
  const element = make(
    "div",
    isOurs ? "message ours" : "message",
    make("span", "avatar", [...name][0].toUpperCase()),
    make("div", "", make("b", "", name), make("small", "", serverOf(sender))),
    make("p", "", content.body),
  );
  const hue = [...sender].reduce((hash, letter) => (hash * 31 + letter.charCodeAt(0)) % 360, 0);
  element.style.setProperty("--hue", isOurs ? 215 : hue);
  return element;
}

// Follows a seat's lazy-loading sync for ever. It returns after the first answer.
async function follow(seat, onRoom) {
  const filter = JSON.stringify({ room: { state: { lazy_load_members: true }, timeline: { limit: 200 } } });
  const [names, timeline] = [new Map(), $(`#${seat} .timeline`)];
  const sync = async (query) => {
    const answer = await ask(seat, "GET", `/sync?${new URLSearchParams({ filter, ...query })}`);
    const entry = answer.rooms?.join?.[scene.room_id];
    if (entry) {
      const events = entry.timeline?.events ?? [];
      for (const { type, state_key, content } of [...(entry.state?.events ?? []), ...events]) {
        if (type === "m.room.member" && content.displayname) names.set(state_key, content.displayname);
      }
      const messages = events.filter((it) => it.type === "m.room.message" && it.content.body);
      onRoom(entry, messages);
      timeline.append(...messages.slice(-MESSAGES_SHOWN).map((it) => messageElement(it, names)));
      while (timeline.childElementCount > MESSAGES_SHOWN) timeline.firstChild.remove();
    }
    return answer.next_batch;
  };
  const keepUp = async (since) => {
    for (;;) since = await sync({ since, timeout: 30000 });
  };
  keepUp(await sync({}));
}

let isFull = false;
let isInRoom = false;

function onHomeRoom(entry, messages) {
  const isNews = ({ sender, origin_server_ts }) =>
    origin_server_ts >= run.pressed + clockOffset &&
    ![scene.resident, serverOf(scene.home.user_id)].includes(serverOf(sender));
  if (messages.some(isNews)) record("read");

  if (!isInRoom) enterRoom(entry[PARTIAL] === true);
  else if (entry[PARTIAL] === false) showFull();
  const members = entry.summary?.["m.joined_member_count"];
  if (members) $("#members").textContent = number(members);
}

function enterRoom(isPartial) {
  isInRoom = true;
  $("#door").hidden = true;
  $("#home .timeline").hidden = $("#home form").hidden = false;
  $("#home input").focus();
  if (isPartial) followResync();
  else showFull();
}

function showBadge(word) {
  Object.assign($("#badge"), { textContent: word, className: `badge ${word}` });
}

function showBar(fetched, stored) {
  $("#fetched").style.width = `${100 * fetched}%`;
  $("#stored").style.width = `${100 * stored}%`;
}

// Clients are given no member count while the state is partial, so this asks as an admin.
async function followResync() {
  showBadge("partial");
  $("#members-unit").textContent = "members so far";
  for (; !isFull; await pause(STATUS_EVERY_MS)) {
    const { rooms } = await ask("home", "GET", "/_wade/admin/v1/status");
    const { members, resync } = rooms.find((it) => it.room_id === scene.room_id);
    if (isFull || !resync) continue;
    const { total, fetched, stored, unit } = resync.download ?? {};
    const counted = total ? `${number(stored)} of ${number(total)} ${unit} are in. ` : "";
    $("#members").textContent = number(members);
    $("#waiting").textContent = `${counted}Waiting for ${resync.waiting_for}.`;
    if (total) showBar(fetched / total, stored / total);
  }
}

function showFull() {
  isFull = true;
  record("full");
  showBadge("full");
  showBar(1, 1);
  $("#members-unit").textContent = "members";
  const when = "full" in run ? ` after ${(run.full / 1000).toFixed(1)} s` : "";
  $("#waiting").textContent = `Fetched and checked${when}. The room now slows down, so that you can read it.`;
  fetch("/traffic/calm", { method: "POST" });
}

// When each of our messages was sent, by its text.
const sentAt = new Map();

function onWitnessRoom(_, messages) {
  const ours = messages.findLast(({ sender }) => sender === scene.home.user_id);
  if (!ours) return;
  record("heard");
  const text = ours.content.body;
  const took = sentAt.has(text) ? ` in ${number(Date.now() - sentAt.get(text))} ms` : "";
  $("#arrival").className = "arrived";
  $("#arrival").replaceChildren(make("b", "", `Arrived${took}: `), text);
}

function say(body) {
  sentAt.set(body, Date.now());
  const path = `/rooms/${room}/send/m.room.message/${Date.now()}.${sentAt.size}`;
  return ask("home", "PUT", path, { msgtype: "m.text", body });
}

$("#join").addEventListener("click", async () => {
  Object.assign($("#join"), { disabled: true, textContent: "Joining" });
  run.pressed = Date.now();
  runStopwatch();
  await ask("home", "POST", `/join/${room}?via=${encodeURIComponent(scene.resident)}`, {});
  record("joined");
  await say(GREETING);
  record("sent");
});

$("#home form").addEventListener("submit", (event) => {
  event.preventDefault();
  const text = $("#home input").value.trim();
  event.target.reset();
  if (text) say(text);
});

$("#size").textContent =
  `${number(scene.members)} members on ${number(scene.servers)} servers,\n` +
  `who send ${number(scene.messages_per_s)} messages a second`;
$("#url").textContent = scene.home.url;
$("#password").textContent = scene.password;
$("#alias").textContent = scene.alias;
$("#status-page").href = `${scene.home.url}/_wade/status`;
for (const seat of ["home", "witness"]) $(`#${seat} .name`).textContent = serverOf(scene[seat].user_id);
if (run.pressed) runStopwatch();

await fetch("/traffic/busy", { method: "POST" });
await Promise.all([follow("home", onHomeRoom), follow("witness", onWitnessRoom)]);
$("#join").disabled = false;
