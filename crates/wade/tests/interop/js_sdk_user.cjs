// One user of matrix-js-sdk, which keeps syncing and obeys a JSON command on each line of input.
// `nio_user.py` obeys the same commands.

const { obey } = require("./obey.cjs");
const { createCipheriv, createDecipheriv, createHash, randomBytes } = require("node:crypto");
const sdk = require("matrix-js-sdk");

let client;

const unpadded = (bytes) => bytes.toString("base64").replace(/=+$/, "");
const sha256 = (bytes) => unpadded(createHash("sha256").update(bytes).digest());

const commands = {
  async log_in({ url, user, password, encrypts }) {
    const session = await sdk.createClient({ baseUrl: url }).loginRequest({
      type: "m.login.password",
      identifier: { type: "m.id.user", user },
      password,
    });
    client = sdk.createClient({
      baseUrl: url,
      userId: session.user_id,
      deviceId: session.device_id,
      accessToken: session.access_token,
      timelineSupport: true,
    });
    if (encrypts) await client.initRustCrypto({ useIndexedDB: false });
    const synced = new Promise((resolve, reject) => {
      client.once(sdk.ClientEvent.Sync, (state, _, data) =>
        state === sdk.SyncState.Prepared ? resolve() : reject(data.error),
      );
    });
    await client.startClient({ lazyLoadMembers: true, threadSupport: true });
    await synced;
  },

  async create_room({ name, alias, version, initial_state }) {
    const options = { name, room_alias_name: alias, room_version: version, initial_state };
    return (await client.createRoom(options)).room_id;
  },

  // Creates a cross-signing identity and signs this device with it.
  cross_sign: () =>
    client.getCrypto().bootstrapCrossSigning({ authUploadDeviceSigningKeys: (send) => send(null) }),

  // What a client does when its user starts to type: it loads the members and their devices.
  prepare_to_encrypt: ({ room }) => client.getCrypto().prepareToEncrypt(client.getRoom(room)),

  // For each device of `user` that the library knows, whether its owner has signed it.
  async devices_of({ user }) {
    const crypto = client.getCrypto();
    const ids = (await crypto.getUserDeviceInfo([user])).get(user)?.keys() ?? [];
    const statuses = [...ids].map((id) => crypto.getDeviceVerificationStatus(user, id));
    return (await Promise.all(statuses)).map((status) => status?.signedByOwner ?? false);
  },

  join: async ({ room }) => (await client.joinRoom(room)).roomId,
  say: async ({ room, text }) => (await client.sendTextMessage(room, text)).event_id,

  // The library leaves it to clients to encrypt attachments ("Sending encrypted attachments").
  async send_encrypted_file({ room, name, text }) {
    const [key, iv] = [randomBytes(32), Buffer.concat([randomBytes(8), Buffer.alloc(8)])];
    const encrypted = createCipheriv("aes-256-ctr", key, iv).update(text);
    const options = { type: "application/octet-stream", includeFilename: false };
    const file = {
      v: "v2",
      url: (await client.uploadContent(encrypted, options)).content_uri,
      key: { kty: "oct", alg: "A256CTR", ext: true, key_ops: ["encrypt", "decrypt"], k: key.toString("base64url") },
      iv: unpadded(iv),
      hashes: { sha256: sha256(encrypted) },
    };
    await client.sendMessage(room, { msgtype: "m.file", body: name, file });
  },

  preview: ({ url }) => client.getUrlPreview(url, Date.now()),

  async open_encrypted_file({ room, name }) {
    const events = client.getRoom(room).getLiveTimeline().getEvents();
    const { file } = events.find((event) => event.getContent().body === name).getContent();
    const url = client.mxcUrlToHttp(file.url, undefined, undefined, undefined, false, true, true);
    const response = await fetch(url, { headers: { authorization: `Bearer ${client.getAccessToken()}` } });
    const encrypted = Buffer.from(await response.arrayBuffer());
    if (sha256(encrypted) !== file.hashes.sha256) throw Error(`another file, with status ${response.status}`);
    const [key, iv] = [Buffer.from(file.key.k, "base64url"), Buffer.from(file.iv, "base64")];
    return createDecipheriv("aes-256-ctr", key, iv).update(encrypted).toString();
  },

  set_topic: ({ room, topic }) => client.setRoomTopic(room, topic),
  redact: ({ room, event }) => client.redactEvent(room, event),
  invite: ({ room, user }) => client.invite(room, user),
  kick: ({ room, user }) => client.kick(room, user),
  ban: ({ room, user }) => client.ban(room, user),
  unban: ({ room, user }) => client.unban(room, user),
  leave: ({ room }) => client.leave(room),

  // Drops the events that the library holds, so that scrolling back fetches them all again.
  forget_timeline: ({ room }) => client.getRoom(room).resetLiveTimeline(client.store.getSyncToken(), null),

  async scroll_back({ room: id }) {
    const room = client.getRoom(id);
    while (room.oldState.paginationToken !== null) await client.scrollback(room, 5);
  },

  // The bodies of the pinned messages, read as Element reads them.
  async pins({ room }) {
    const { pinned } = client.getRoom(room).currentState.getStateEvents("m.room.pinned_events", "").getContent();
    return Promise.all(pinned.map(async (event) => (await client.fetchRoomEvent(room, event)).content.body));
  },

  async threads({ room: id }) {
    const room = client.getRoom(id);
    await room.createThreadsTimelineSets();
    await room.fetchRoomThreads();
    const body = (event) => event?.getContent().body;
    return room.getThreads().map((thread) => ({ root: body(thread.rootEvent), last: body(thread.lastReply()) }));
  },

  // Opens the timeline around an event, scrolls a little in both directions, and gives its messages.
  async follow_link({ room, event }) {
    const timeline = await client.getEventTimeline(client.getRoom(room).getUnfilteredTimelineSet(), event);
    const count = () => timeline.getEvents().length;
    for (const backwards of [true, false]) {
      // A page may be short, but an empty one ends the scroll.
      const wanted = count() + 20;
      for (let before; count() !== before && count() < wanted; ) {
        before = count();
        await client.paginateEventTimeline(timeline, { backwards, limit: 25 });
      }
    }
    return timeline.getEvents().flatMap((shown) => shown.getContent().body ?? []);
  },

  view({ room: id }) {
    const room = client.getRoom(id);
    if (!room) return {};
    const messages = room
      .getLiveTimeline()
      .getEvents()
      .filter((event) => event.getType() === "m.room.message" && event.status === null);
    return {
      membership: room.getMyMembership(),
      name: room.name,
      topic: room.currentState.getStateEvents("m.room.topic", "")?.getContent().topic,
      messages: messages.map((event) => event.getContent().body ?? null),
    };
  },
};

obey(commands);
