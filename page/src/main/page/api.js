// Every call to the device, through whichever host it runs in.

import { host } from "./host.js";

/** A request can outlive its page only if it is under 64 KiB. */
const KEEPALIVE_CHARS = 20_000;

const NO_ANSWER = 0;
const NEEDS_CONFIRMING = 428;

export class ApiError extends Error {
  /** @param {number} status @param {string} message */
  constructor(status, message) {
    super(message);
    this.status = status;
  }

  /** Whether the device answered that it has not done it, and would not. */
  get isRefusal() {
    return this.status >= 400 && this.status < 500;
  }
}

/** Whether the same call would be served if the user confirmed it. @param {unknown} error */
export const needsConfirming = (error) =>
  error instanceof ApiError && error.status === NEEDS_CONFIRMING;

/** @param {string} path @param {CallOptions} [options] */
export async function call(path, options) {
  const response = await host.call(path, options).catch(() => {
    throw new ApiError(NO_ANSWER, "Chainmail is not answering on this device.");
  });
  if (!response.ok) throw new ApiError(response.status, await response.text());
  return response;
}

/** @param {Record<string, string | number>} values */
const query = (values) => new URLSearchParams(Object.entries(values).map(([k, v]) => [k, `${v}`]));

/** @param {string} path @param {Record<string, string | number>} [values] */
export const get = async (path, values = {}) => (await call(`${path}?${query(values)}`)).json();

/** @param {string} path @param {object} [value] */
export const post = async (path, value = {}) =>
  (await call(path, { method: "POST", body: JSON.stringify(value) })).json();

/** Yields the whole list, then each change to it. @param {string} first the conversation to list first @returns {AsyncGenerator<Update>} */
export async function* updates(first) {
  const { body } = await call(`updates?${query({ first })}`);
  if (!body) return;
  // Not a pipe, which reads ahead: what the page asks about one line should go before the next.
  const reader = body.getReader();
  const decoder = new TextDecoder();
  let unfinished = "";
  for (let next = await reader.read(); !next.done; next = await reader.read()) {
    const lines = (unfinished + decoder.decode(next.value, { stream: true })).split("\n");
    unfinished = lines.pop() ?? "";
    for (const line of lines) if (line) yield JSON.parse(line);
  }
}

/** @param {Response} response @param {(bytes: number) => void} onProgress */
async function bytesOf({ body }, onProgress) {
  const reader = body?.getReader();
  const parts = [];
  let bytes = 0;
  for (let next = await reader?.read(); next?.value; next = await reader?.read()) {
    parts.push(next.value);
    onProgress((bytes += next.value.length));
  }
  return new Blob(parts);
}

export const device = {
  /** @returns {Promise<KeptDrafts>} */
  drafts: () => get("drafts"),
  /** @param {string} key @param {number} offset @param {ArrayBuffer} body @returns {Promise<number>} how much of the file is kept */
  keepPiece: async (key, offset, body) =>
    (await call(`file-piece?${query({ key, offset })}`, { method: "POST", body })).json(),
  /** @param {string} text @param {string} [outside] a conversation whose members are left out @returns {Promise<Person[]>} */
  people: (text, outside) => get("people", { text, ...(outside && { outside }) }),
  /** @param {string} text @param {number} seconds @param {string} [after] @returns {Promise<SearchResults>} */
  search: (text, seconds, after) => get("search", { text, seconds, ...(after && { after }) }),
  /** Takes in what the user has read on their other devices. */
  refreshRead: () => post("refresh-read"),
  /** @returns {Promise<OwnDevices>} */
  devices: () => get("devices"),
  /** @param {string} title @param {string[]} members @param {boolean} again though the title is in use @returns {Promise<string>} */
  create: (title, members, again) => post("conversations", { title, members, again }),
  /** @param {string} id */
  revoke: (id, invitation = "") => post("revoke", { id, invitation }),
  /** It opens nothing until it is added. @returns {Promise<string[]>} */
  newPhrase: () => post("new-phrase"),
  /** @param {SpareSecret} key @param {string} invitation @returns {Promise<SpareKey>} */
  addSpareKey: (key, invitation) => post("spare-key", { ...key, invitation }),
  /** @param {SpareSecret} key @returns {Promise<Recovery>} */
  recover: (key) => post("recover", key),
  /** @param {string} id */
  dismiss: (id) => post("dismiss", { id }),
  /** @param {string} text @returns {Promise<Role[]>} */
  roles: (text) => get("roles", { text }),
  /** @param {string} role @returns {Promise<Handover[]>} newest first */
  handovers: (role) => get("handovers", { role }),
  /** @param {string} role @returns {Promise<string>} my conversation with it */
  writeToRole: (role) => post("write-to-role", { role }),
  /** @param {Role} seen @param {string} holder @param {string} [backup] */
  handOver: ({ id, handover }, holder, backup) =>
    post("hand-over", { role: id, seen: handover, holder, backup }),
  /** @param {number} until zero to come back @param {string} [cover] */
  goOffDuty: (until, cover) => post("off-duty", { until, cover }),
  /** @param {string[]} users @returns {Promise<Absence[]>} */
  absences: (users) => post("absences", { users }),
  /** @param {string} id the same id calls nobody twice @param {string} text @param {Role[]} roles */
  callTeam: (id, text, roles) => post("team-calls", { id, text, roles }),
  /** @param {boolean} starts or else asks after the last @returns {Promise<PhoneTest>} */
  testPhone: (starts) => post("test-phone", { starts }),
  /** @returns {Promise<Board[]>} */
  boards: () => get("boards"),
  /** @param {Board} board @param {string} id the same id reaches nobody twice @param {string} text */
  postNotice: ({ channel }, id, text) => post("notices", { channel, id, text }),
  /** @param {Board} board @param {string} id @returns {Promise<NoticeCount>} */
  countNotice: ({ channel }, id) => post("notice-count", { channel, id }),
  /** @returns {Promise<TeamCall[]>} newest first */
  teamCalls: () => get("team-calls"),
  /** @param {string} text @param {string} [person] @returns {Promise<Findings>} */
  records: (text, person) => get("records", { text, ...(person && { person }) }),
};

/** @param {string} id */
export function conversation(id) {
  const at = `conversations/${id}`;
  /** @type {Detail | undefined} */
  let last;
  return {
    /** The members come only if they have changed. @param {number} from @param {number} through @returns {Promise<Page>} */
    async page(from, through) {
      const known = last;
      const page = await get(`${at}/page`, { from, through, members: known?.membersTag ?? "" });
      last = page.detail = { members: known?.members, ...page.detail };
      return page;
    },
    /** Repeated once if the answer is lost, which the message's id makes safe. @param {NewMessage} message @returns {Promise<DraftChange>} */
    send: (message) =>
      post(`${at}/send`, message).catch((error) => {
        if (error.status !== NO_ANSWER) throw error;
        return post(`${at}/send`, message);
      }),
    /** @param {string} send */
    cancel: (send) => post(`${at}/cancel`, { send }),
    /** @param {string} send @returns {Promise<Unsent>} */
    unsent: (send) => get(`${at}/unsent`, { send }),
    /** @param {string} send */
    discard: (send) => post(`${at}/discard`, { send }),
    /** @param {string} send @param {Seen} seen @param {{ file?: PickedFile, dropsFile?: boolean }} [instead] of its own file */
    resend: (send, seen, instead) => post(`${at}/resend`, { send, ...instead, ...seen }),
    /** @param {number} index @returns {Promise<Excerpt>} */
    excerpt: (index) => get(`${at}/excerpt`, { index }),
    /** @param {number} index @param {string} text what was searched for @returns {Promise<Hit>} */
    hit: (index, text) => get(`${at}/hit`, { index, text }),
    /** @param {number} from @param {string} text @returns {Promise<{ hits: Hit[], through: number }>} */
    hits: (from, text) => get(`${at}/hits`, { from, text }),
    /** @param {number} index of any version @returns {Promise<Latest>} */
    latest: (index) => get(`${at}/latest`, { index }),
    /** @param {{ draft: string, id: string, contents: string, files: PickedFile[] }} draft no contents removes it @returns {Promise<DraftChange>} */
    keepDraft: async (draft) => {
      const body = JSON.stringify(draft);
      const keepalive = body.length < KEEPALIVE_CHARS;
      return (await call(`${at}/draft`, { method: "POST", body, keepalive })).json();
    },
    /** @param {{ id: string, conversation: string, index: number } & Seen} message */
    withdraw: (message) => post(`${at}/withdraw`, message),
    /** @param {number} index of an urgent message @returns {Promise<Reach[]>} */
    reached: (index) => get(`${at}/reached`, { index }),
    /** @param {number} index of an alert */
    take: (index) => post(`${at}/take`, { index }),
    /** @param {number} index of an alert */
    giveBack: (index) => post(`${at}/give-back`, { index }),
    /** @param {number} through */
    acknowledgeNotices: (through) => post(`${at}/acknowledge-notices`, { through }),
    /** @param {boolean} muted */
    mute: (muted) => post(`${at}/mute`, { muted }),
    /** @param {Patient | undefined} patient */
    tag: (patient) => post(`${at}/tag`, { patient }),
    catchUp: () => post(`${at}/catch-up`),
    /** @param {Span[]} saw */
    markRead: (saw) => post(`${at}/read`, { saw }),
    /** @param {number} through */
    skip: (through) => post(`${at}/skip`, { through }),
    /** @returns {Promise<Reader[]>} */
    readers: () => get(`${at}/readers`),
    /** @param {string[]} users @param {boolean} admin */
    add: (users, admin) => post(`${at}/add`, { users, admin }),
    /** For present members: it never admits anyone. @param {string[]} users @param {boolean} admin */
    setRights: (users, admin) => post(`${at}/rights`, { users, admin }),
    /** @param {string} user */
    remove: (user) => post(`${at}/remove`, { user }),
    /** @param {string} title @param {boolean} again though the title is in use */
    rename: (title, again) => post(`${at}/rename`, { title, again }),
    /** @param {boolean} held */
    hold: (held) => post(`${at}/hold`, { held }),
    /** @param {number} from @param {number} until */
    extract: async (from, until) =>
      (await call(`${at}/extract?${query({ from, until })}`)).blob().catch(() => {
        throw new Error("The extract was cut short, so nothing was saved.");
      }),
    /** @returns {Promise<string>} */
    continueInSuccessor: () => post(`${at}/continue`),
    retire: () => post(`${at}/retire`),
    clearAlarm: () => post(`${at}/clear-alarm`),
    /** @returns {Promise<Code>} */
    code: () => get(`${at}/code`),
    /** @param {string} code @returns {Promise<Comparison>} */
    compare: (code) => post(`${at}/compare`, { code }),
    /** @param {Blob} photo @returns {Promise<Comparison>} */
    comparePhoto: async (photo) =>
      (await call(`${at}/compare-photo`, { method: "POST", body: photo })).json(),
    /** @param {number} index @param {(bytes: number) => void} onProgress */
    file: async (index, onProgress) =>
      bytesOf(await call(`${at}/file?${query({ index })}`), onProgress).catch(() => {
        throw new Error("The download was cut short.");
      }),
    /** @param {"record" | "transcript" | "evidence" | "report"} what */
    export: async (what, keys = false) =>
      (await call(`${at}/${what}?keys=${keys}`)).blob().catch(() => {
        throw new Error(
          "The export was cut short, so nothing was saved. Older messages need a connection.",
        );
      }),
  };
}
