// Shows the admin API's status. Names come from strangers, so they are only ever put in text nodes.

const STATUS_EVERY_MS = 1000;
const DISK_EVERY_MS = 15000;
const ANSWER_WITHIN_MS = 5000;
const NO_ANSWER = "The server does not answer";
const PLOTS = [
  ["events_per_s", "Events", "a second"],
  ["client_requests_per_s", "Clients' requests", "a second"],
  ["peer_requests_per_s", "Peers' requests", "a second"],
  ["send_ms", "Sending a message", "ms"],
  ["transaction_ms", "Taking a transaction", "ms"],
  ["cpu_cores", "Processor", "cores"],
  ["memory_mib", "Memory", "MiB"],
];

const $ = (selector) => document.querySelector(selector);

// `make("td.number", "7")`. Children that are false or null are left out.
function make(description, ...children) {
  const [tag, ...classes] = description.split(".");
  const element = ["svg", "path"].includes(tag)
    ? document.createElementNS("http://www.w3.org/2000/svg", tag)
    : document.createElement(tag);
  element.classList.add(...classes);
  element.append(...children.flat().filter(Boolean));
  return element;
}

function withAttributes(element, attributes) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  return element;
}

const number = (n) => n.toLocaleString("en", { maximumFractionDigits: n < 1 ? 2 : n < 10 ? 1 : 0 });
const count = (n, noun) => `${number(n)} ${noun}${n === 1 ? "" : "s"}`;
const title = (room) => room.name ?? room.room_id;

function inLargestUnit(amount, units) {
  const [size, unit] = units.findLast(([size]) => size <= amount) ?? units[0];
  return `${number(amount / size)} ${unit}`;
}
const bytes = (n) => inLargestUnit(n, [[1e3, "kB"], [1e6, "MB"], [1e9, "GB"]]);
const duration = (s) => inLargestUnit(s, [[1, "s"], [60, "min"], [3600, "h"], [86400, "days"]]);

// The last fraction is drawn solid, and any before it faintly.
function bar(...fractions) {
  const parts = fractions.map((fraction) => {
    const part = make("span");
    part.style.width = `${100 * fraction}%`;
    return part;
  });
  return make("div.bar", parts);
}

function plot([key, name, unit], { points, step_s }) {
  const known = points.flatMap((point, x) => (point[key] === null ? [] : [[x, point[key]]]));
  const peak = Math.max(0, ...known.map(([, value]) => value));
  const width = Math.max(1, points.length - 1);
  const line = known.map(([x, value]) => `${x},${1 - value / (peak || 1)}`).join("L");
  const svg = make(
    "svg",
    withAttributes(make("path.axis"), { d: `M0,1H${width}` }),
    line && withAttributes(make("path"), { d: `M${line}h0` }),
  );
  return make(
    "div.card.plot",
    make("div.quiet", name),
    make("div", make("b", line ? number(known.at(-1)[1]) : "–"), unit),
    withAttributes(svg, { viewBox: `0 0 ${width} 1`, preserveAspectRatio: "none" }),
    make("div.quiet", `${line ? `peak ${number(peak)}` : "none"} in ${duration(points.length * step_s)}`),
  );
}

function resyncRow({ download, sources, waiting_for, running_for_s, last_failure }) {
  const { total, fetched, stored, unit } = download ?? {};
  const source = ({ server_name, chunks }) => server_name + (chunks ? ` (${count(chunks, "chunk")})` : "");
  const cell = make(
    "td.resync",
    total ? bar(fetched / total, stored / total) : bar(0),
    make(
      "p",
      download && `${number(stored)} of ${number(total)} ${unit} stored, ${number(fetched)} fetched. `,
      `Waiting for ${waiting_for}.`,
    ),
    make(
      "p.quiet",
      `Resyncing for ${duration(running_for_s)}`,
      sources.length > 0 && `, from ${sources.map(source).join(", ")}`,
    ),
    last_failure && make("p.bad", `Last failure: ${last_failure}`),
  );
  return make("tr", withAttributes(cell, { colspan: 6 }));
}

function badge(room) {
  if (room.has_lost_events) return make("span.badge.bad", "catching up, and not sending");
  if (room.is_partial) return make("span.badge.partial", "partial");
  if (room.gap_events) return make("span.badge.partial", `${room.gap_events.toLocaleString()} events behind`);
  if (room.backlog_s) return make("span.badge.partial", `${duration(room.backlog_s)} behind`);
  return room.local_members ? make("span.badge.good", "full") : make("span.badge.quiet", "left");
}

function roomRows(room) {
  const servers = number(room.servers);
  const isComparable = room.servers > 1 && room.local_members > 0 && !room.is_partial;
  const link = { href: "#comparison", title: "Which lag or differ?", "data-room": room.room_id, "data-title": title(room) };
  const row = make(
    "tr",
    withAttributes(make("td", title(room)), { title: room.room_id }),
    make("td", badge(room)),
    make("td.number", number(room.members), room.is_partial && make("span.quiet", " so far")),
    make("td.number", number(room.local_members)),
    make("td.number", isComparable ? withAttributes(make("a", servers), link) : servers),
    make("td.number", number(room.pending_events)),
  );
  return room.resync ? [row, resyncRow(room.resync)] : [row];
}

function delivery(peer) {
  if (peer.failing_for_s !== null) {
    const next = peer.next_attempt_in_s ? `next try in ${duration(peer.next_attempt_in_s)}` : "trying";
    return make("td.bad", `failing for ${duration(peer.failing_for_s)}, ${next}`);
  }
  if (peer.answered_s_ago !== null) return make("td", `answered ${duration(peer.answered_s_ago)} ago`);
  if (peer.by_gossip) return make("td", "by gossip");
  return make("td.quiet", peer.backlog ? "on its way" : "up to date");
}

function peerRows(peer, isInARoom) {
  const cells = isInARoom
    ? [delivery(peer), make("td.number", number(peer.backlog))]
    : [make("td.quiet", "shares no room"), make("td")];
  const row = make("tr", make("td", peer.server_name), cells);
  const isOver = peer.failing_for_s === null && (peer.answered_s_ago ?? Infinity) <= peer.last_error_s_ago;
  if (peer.last_error === null || isOver) return [row];
  const error = make("td.detail.quiet", `${duration(peer.last_error_s_ago)} ago: ${peer.last_error}`);
  return [row, make("tr", withAttributes(error, { colspan: 3 }))];
}

function comparisonRow({ server_name, verdict, lacks_events, lacks_bans, behind_s, error }) {
  const bans = lacks_bans > 0 ? `, among them ${count(lacks_bans, "ban")}` : "";
  const [colour, words] = {
    differs: ["bad", "has another state"],
    behind: ["partial", `${duration(behind_s)} behind: lacks ${count(lacks_events, "event")}${bans}`],
    failed: ["quiet", error],
    ahead: ["quiet", "has events that we lack"],
  }[verdict];
  return make("tr", make("td", server_name), make(`td.${colour}`, words));
}

// Asks the room's servers a page at a time, until all have been asked or another room is chosen.
let comparing;
async function compare({ room, title }) {
  const [run, lines] = [(comparing = Symbol()), []];
  const order = ["differs", "behind", "failed", "ahead"];
  const say = (words) => ($("#comparison-summary").textContent = `${title}: ${words}`);
  $("#comparison").hidden = false;
  $("#compared").replaceChildren();
  say("asking");
  try {
    for (let from = 0; from !== undefined; ) {
      const page = await ask(`/_wade/admin/v1/rooms/${encodeURIComponent(room)}/servers?from=${from}`);
      if (run !== comparing) return;
      lines.push(...page.servers);
      from = page.next_token;
      const odd = lines.filter((it) => it.verdict !== "level");
      odd.sort((a, b) => order.indexOf(a.verdict) - order.indexOf(b.verdict) || b.behind_s - a.behind_s);
      $("#compared").replaceChildren(...odd.map(comparisonRow));
      say(`${number(lines.length)} of ${number(page.total)} asked, ${number(lines.length - odd.length)} level with us`);
    }
  } catch (error) {
    if (run === comparing) say(error.message);
  }
}

function corrections(room) {
  const { withdrawn, forged, latest } = room.corrections;
  if (withdrawn + forged === 0) return [];
  const found = forged > 0 && `, ${count(forged, "forged event")} found`;
  return [
    make("p", make("b", title(room)), `: ${count(withdrawn, "event")} withdrawn`, found),
    ...latest.map(({ type, sender, event_id }) => make("p.quiet", `${type} from ${sender} (${event_id})`)),
  ];
}

function showStatus({ server_name, version, uptime_s, room_count, rooms, peers, plots }) {
  document.title = `${server_name} · Wade`;
  $("#server").textContent = server_name;
  $("#about").textContent = `Wade ${version}, up for ${duration(uptime_s)}`;
  $("#plots").replaceChildren(...PLOTS.map((it) => plot(it, plots)));

  $("#rooms-summary").textContent =
    rooms.length < room_count ? `${rooms.length} of ${number(room_count)}` : number(room_count);
  $("#rooms").replaceChildren(...rooms.flatMap(roomRows));

  $("#peers-summary").textContent =
    `${number(peers.count)}, of which ${number(peers.failing)} failing` +
    ` and ${number(peers.by_gossip)} reached by gossip`;
  const others = peers.others.flatMap((it) => peerRows(it, false));
  $("#peers").replaceChildren(...others, ...peers.listed.flatMap((it) => peerRows(it, true)));

  const made = rooms.flatMap(corrections);
  const none = make("p.quiet", "None. Nothing that users were shown has had to be taken back.");
  $("#corrections").replaceChildren(...(made.length ? made : [none]));
}

function showDisk({ free_bytes, all_rooms_bytes, media_bytes, largest_rooms }) {
  $("#disk-summary").textContent =
    `about ${bytes(all_rooms_bytes)} in rooms, ${bytes(media_bytes)} in media, ${bytes(free_bytes)} free`;
  const row = (room) =>
    make(
      "tr",
      make("td", title(room)),
      make("td", bar(room.bytes / all_rooms_bytes)),
      make("td.number.quiet", count(room.events, "event")),
      make("td.number", bytes(room.bytes)),
    );
  $("#disk").replaceChildren(...largest_rooms.map(row));
}

// Posts if there is a body. A refusal is thrown with its status.
async function ask(path, body, signal) {
  const response = await fetch(path, {
    method: body ? "POST" : "GET",
    headers: sessionStorage.token ? { Authorization: `Bearer ${sessionStorage.token}` } : {},
    body: body && JSON.stringify(body),
    signal,
  });
  const answer = await response.json();
  if (!response.ok) throw Object.assign(new Error(answer.error), { status: response.status });
  return answer;
}

function showView() {
  $("#login").hidden = Boolean(sessionStorage.token);
  // It may still have the last admin's figures, so it stays hidden until this session is answered.
  $("main").hidden = $("#comparison").hidden = true;
  $("#still-in").hidden = true;
  showTrouble("");
  $("#log-out").hidden = !sessionStorage.token;
}

function showTrouble(words) {
  $("#trouble").textContent = words;
  $("#trouble").hidden = !words;
}

// The token is kept until the server has ended it, so that the admin can try again. Says whether it has.
async function logOut(why) {
  const token = sessionStorage.token;
  try {
    await ask("/_matrix/client/v3/logout", {}, AbortSignal.timeout(ANSWER_WITHIN_MS));
  } catch (error) {
    if (error.status !== 401) {
      $("#still-in").hidden = token !== sessionStorage.token;
      return false;
    }
  }
  if (token !== sessionStorage.token) return true;
  sessionStorage.removeItem("token");
  $("#refusal").textContent = why;
  showView();
  return true;
}

// Runs until the session that it began in ends.
async function follow(path, show, pause) {
  for (const token = sessionStorage.token; token && token === sessionStorage.token; ) {
    const warning = setTimeout(() => showTrouble(NO_ANSWER), ANSWER_WITHIN_MS);
    try {
      const answer = await ask(path).finally(() => clearTimeout(warning));
      if (token !== sessionStorage.token) return;
      show(answer);
      $("main").hidden = false;
      showTrouble("");
    } catch (error) {
      if ([401, 403].includes(error.status) && (await logOut(error.message))) return;
      showTrouble(error.status ? error.message : NO_ANSWER);
    }
    await new Promise((resolve) => setTimeout(resolve, pause));
  }
}

function start() {
  showView();
  follow("/_wade/admin/v1/status", showStatus, STATUS_EVERY_MS);
  follow("/_wade/admin/v1/disk", showDisk, DISK_EVERY_MS);
}

async function logIn(credentials) {
  try {
    const body = { ...credentials, initial_device_display_name: "Status page" };
    sessionStorage.token = (await ask("/_matrix/client/v3/login", body)).access_token;
    start();
  } catch (error) {
    $("#refusal").textContent = error.message;
  }
}

$("#login").addEventListener("submit", (event) => {
  event.preventDefault();
  const { user, password } = Object.fromEntries(new FormData(event.target));
  event.target.reset();
  logIn({ type: "m.login.password", identifier: { type: "m.id.user", user }, password });
});
$("#sso").addEventListener("click", () => {
  const here = location.origin + location.pathname;
  location = `/_matrix/client/v3/login/sso/redirect?redirectUrl=${encodeURIComponent(here)}`;
});
// The rows are made anew every second, which could come between the two halves of a click.
$("#rooms").addEventListener("pointerdown", ({ target }) => target.dataset.room && compare(target.dataset));
$("#rooms").addEventListener("keydown", ({ key, target }) => key === "Enter" && target.dataset.room && compare(target.dataset));
$("#log-out").addEventListener("click", () => logOut(""));
start();

const loginToken = new URLSearchParams(location.search).get("loginToken");
if (loginToken) {
  history.replaceState(null, "", location.pathname);
  logIn({ type: "m.login.token", token: loginToken });
}
ask("/_matrix/client/v3/login").then(({ flows }) => {
  $("#sso").hidden = !flows.some((flow) => flow.type === "m.login.sso");
});
