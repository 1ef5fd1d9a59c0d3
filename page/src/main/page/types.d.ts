// What the device's process sends. Each type mirrors a record in Shown.java.
// Times are milliseconds since 1970.

interface Person {
  user: string;
  /** Already marked if they have left, have no device, or share it with someone. */
  name: string;
  department?: string;
  title?: string;
}

interface Member {
  person: Person;
  admin: boolean;
  /** Only a revoked device let them in, so they get no key until an admin adds them again. */
  unconfirmed: boolean;
  /** The hospital's records keeper, whom no admin can remove. */
  keeper: boolean;
}

interface Role {
  id: string;
  name: string;
  holder?: Person;
  backup?: Person;
  ended: boolean;
  /** The serial of its newest handover. */
  handover: number;
  since: number;
  /** Seconds for which an urgent message waits for the holder. */
  patience: number;
  /** Its rota, if I am on it. */
  people: Person[];
}

interface Handover {
  number: number;
  at: number;
  /** Absent in a gap between shifts. */
  holder?: Person;
  backup?: Person;
  signer: Person;
}

/** Conversations that the records keeper has found, and how many more match. */
interface Findings {
  found: { id: string; title: string; members: Person[]; memberCount: number; held: boolean }[];
  more: number;
}

/** Enough of a message to recognise it by. */
interface Excerpt {
  conversation: string;
  index: number;
  sender: Person;
  text: string;
  at: number;
  /** Its one current version, if it has been corrected. */
  current?: Excerpt;
  disowned: boolean;
  withdrawn: boolean;
  /** Its text names them too. */
  patient?: Patient;
  /** Other reasons not to act on it as it stands, each a short sentence. */
  doubts: string[];
}

/** What I last wrote of a message of mine, saved or not. */
interface Latest {
  standing: Excerpt;
  text: string;
  urgent: boolean;
  file?: FileLabel;
  patient?: Patient;
  mentions: Person[];
  withdrawn: boolean;
  /** The sends of its versions that are on their way. */
  after: string[];
  /** Whether no other version can be on its way. */
  settled: boolean;
}

/** Indexes of entries, both ends included. */
interface Span {
  from: number;
  through: number;
}

/** What was on screen when a message was written. */
interface Seen {
  /** The newest entry that could have been. */
  seen: number;
  /** The rows that were, of which the device's process has not been told yet. */
  saw: Span[];
  /** The same, for parts from before a restore. */
  earlier?: { conversation: string; saw: Span[] }[];
}

interface Owed extends Excerpt {
  /** It is an alert, which anyone may take. */
  toTake: boolean;
}

/** For how long an alert waits for a taker, and the name of the role that it then calls too. */
interface AlertTerms {
  seconds: number;
  role?: string;
}

/** AlertState.java explains these. */
interface AlertState extends AlertTerms {
  stage: "calling" | "passed-on" | "phone" | "taken" | "undecided" | "called-off" | "replaced";
  taker?: Person;
  /** Whether the taker answered for its role. */
  onCall: boolean;
  takenAt: number;
  mayGiveBack: boolean;
  givenBackBy?: Person;
  passedOn: boolean;
  roleFailed: boolean;
  passOnAt: number;
  phoneAt: number;
  /** They took an earlier version, and must answer this one whoever takes it. */
  bound: Person[];
}

interface PhoneTest {
  words: string;
  over: boolean;
  passed: boolean;
  includesThisDevice: boolean;
}

interface Unanswered extends Excerpt {
  /** For an alert that nobody has taken: when I must phone. */
  phoneAt?: number;
  acknowledged: number;
  outstanding: Person[];
}

/** A conversation's line in the list. */
interface Summary {
  id: string;
  title: string;
  /** The title without its patient, who may not be that of an older message. */
  name: string;
  direct: boolean;
  head: number;
  /** The entry before the first unread message. */
  read: number;
  unread: number;
  /** Oldest first. */
  unreadSpans: Span[];
  /** How many entries were not examined for unread and urgent messages. */
  unchecked: number;
  /** The list's order. */
  activeAt: number;
  last?: Excerpt;
  /** Others' urgent messages that I have not acknowledged. */
  toAcknowledge: Owed[];
  /** My urgent messages that somebody has yet to acknowledge. */
  unanswered: Unanswered[];
  pending: number;
  refused: number;
  /** How many of the refused are urgent. */
  urgentUnsent: number;
  /** How many landed although they were cancelled or had expired. */
  went: number;
  /** How many may or may not have been saved, and are no longer tried. */
  unknown: number;
  /** Tampering that the user has not yet said that they reported. */
  alarm: boolean;
  hindrance?: "frozen" | "withheld" | "closed" | "locked";
  /** The chat with the same colleague in which the two now write. */
  replacedBy?: string;
  /** Its founder's claim, which counts only if they are an admin of that conversation. */
  continues?: { conversation: string; founder: string };
  /** Where it goes on after a restore. What is sent here leads there. */
  goesOnIn?: string;
  /** The parts that it continues after restores, oldest first. */
  earlier: string[];
  /** I am in it only as the records keeper, or am off call. */
  quiet: boolean;
  muted: boolean;
  /** How many of the unread messages mention me. */
  mentions: number;
  /** I am no longer a member. */
  left: boolean;
  /** If it is a channel for notices: whether I may post them, and how many entries I have acknowledged. */
  notices?: { mayPost: boolean; acknowledged: number };
  /** Whom the whole conversation is about. */
  patient?: Patient;
}

/** An audience to which I may post notices. */
interface Board {
  audience: string;
  /** Any one of its conversations. */
  channel: string;
  readers: number;
  recent: { id: string; text: string; at: number }[];
}

interface NoticeCount {
  readers: number;
  /** Readers in channels where it is not saved. */
  unsent: number;
  read: number;
  acknowledged: number;
}

interface Patient {
  name: string;
  number: string;
}

/** Someone who is off duty. */
interface Absence {
  person: Person;
  until: number;
  cover?: Person;
}

/** How far an urgent message has got with one person. */
interface Reach {
  person: Person;
  stage: "not-woken" | "off-duty" | "calling" | "device" | "read" | "acknowledged";
  words: string;
}

/** One urgent message of mine to several roles. */
interface TeamCall {
  id: string;
  text: string;
  at: number;
  legs: Leg[];
}

interface Leg {
  role: string;
  /** Absent until it is saved. */
  conversation?: string;
  index: number;
  text: string;
  called: Person[];
  coming: Person[];
  /** Those who are called, and are not known to have been woken. */
  unwoken: Person[];
  withdrawn: boolean;
  /** Why the role was not called. */
  failure?: string;
}

interface Standing {
  state: "confirmed" | "unconfirmed" | "behind" | "withheld" | "broken" | "forked";
  /** Confirmed through, first missing, first bad, or the last that both sides of a fork may share. */
  index: number;
  /** When the colleagues signed. Zero if not known. */
  at: number;
  colleagues: Person[];
  /** The date of the list of revoked devices if that is old, or else zero. */
  revocationsAt: number;
}

interface Outgoing {
  id: string;
  state: "uploading" | "doubtful" | "pending" | "stopping" | "refused" | "unknown" | "went";
  /** Where it landed, if it went. */
  index?: number;
  conversation?: string;
  /** How it cites another message, if it does. */
  cites?: string;
  reason?: string;
  text: string;
  urgent: boolean;
  patient?: Patient;
  acknowledges?: number;
  file?: FileLabel;
  /** Whether the device has yet to be given all of its file. */
  lacksFile: boolean;
  /** Whether its file has yet to be saved. */
  awaitsFile: boolean;
  percentSaved: number;
  /** Whether the box can take it back. */
  editable: boolean;
}

/** The rest of an Outgoing, with the place of the message that it cites. */
interface Unsent {
  alert?: AlertTerms;
  strict: boolean;
  mentions: Person[];
  conversation?: string;
  index?: number;
}

/** A file that the user has attached, under the key that its bytes are kept by. */
interface PickedFile extends FileLabel {
  key: string;
}

interface KeptDrafts {
  revision: number;
  /** The last changed comes last. */
  all: { key: string; conversation: string; contents: string; lackingFiles: string[] }[];
}

interface DraftChange {
  revision: number;
  /** False if it is blank, or has been sent. */
  kept: boolean;
}

/** All about an open conversation but its rows. */
interface Detail {
  members: Member[];
  /** Names that list, so that it is not sent again. */
  membersTag: string;
  standing: Standing;
  outgoing: Outgoing[];
  /** What someone about to write should know. */
  cautions: string[];
  /** The other conversations in which admins have continued the same ward. */
  rivals: string[];
  waitingFor: ("RELAY" | "BACKLOG" | "KEY" | "CONFIRMATION" | "ADMIN" | "ROSTER" | "REMOVAL" | "WITNESS" | "RECORD" | "DECREE" | "REVOCATION_LIST" | "DISK_SPACE" | "OPERATOR" | "SUCCESSOR")[];
  /** Changes when rows that were already sent may read differently. */
  revision: number;
  /** The on-call role that it is with. */
  role?: Role;
  /** Whether a legal hold forbids erasure. */
  held: boolean;
  /** Whether the servers were restored since it began. */
  restored: boolean;
  /** The id of the part before a restore. */
  earlier?: string;
}

interface FileLabel {
  name: string;
  size: number;
  type: string;
}

type CitationKind = "reply" | "correction" | "acknowledgement";

interface Citation {
  kind: CitationKind;
  index: number;
  /** Whether that index counts in an earlier part. */
  beforeRestore: boolean;
  /** Absent unless the device holds that entry, under the cited hash. */
  original?: Excerpt;
}

/** Another report of a laboratory's order. It has no place if it is not in this conversation. */
interface OtherReport {
  words: string;
  warns: boolean;
  conversation?: string;
  index?: number;
}

/** What a reader must know of a message besides its words. Caution.java has them all. */
interface Caution {
  /** Such as "feed" or "escalated", which are drawn in places of their own. */
  kind?: string;
  /** For under the message. A number in braces is a time. */
  note?: string;
  /** For ahead of a quotation of it. */
  brief?: string;
}

interface Row {
  index: number;
  hash: string;
  kind: "message" | "notice" | "locked" | "unreadable" | "unknown-form" | "erased" | "undrawable";
  sender: Person;
  text: string;
  at: number;
  urgent: boolean;
  file?: FileLabel;
  cites?: Citation;
  /** What it replies to, if it corrects a reply. */
  answers?: Citation;
  /** How many messages its author had not seen (0 if not known), and the last few of them. */
  crossed?: { count: number; atLeast?: boolean; latest: Excerpt[] };
  /** Its one current version, if it has been corrected. */
  current?: Excerpt;
  acknowledgements: Excerpt[];
  outstanding: Person[];
  /** They owed an acknowledgement, and have left or been removed. */
  departed: Person[];
  /** They owe no answer, since its sender has reached people in another way. */
  excused: Person[];
  removed: Person[];
  /** It came from a revoked device after its cut-off, or from someone whom only such a device let in. */
  disowned: boolean;
  /** Whether its file is also that of its current version. */
  fileStands: boolean;
  alert?: AlertState;
  /** Whether I have yet to acknowledge it. */
  owed: boolean;
  /** When it reached this device, if its sender's clock disagrees with that. */
  arrivedAt?: number;
  cautions: Caution[];
  otherReports: OtherReport[];
  /** It is a withdrawal, or a version before one. */
  withdrawn: boolean;
  mentions: Person[];
  patient?: Patient;
}

/** The rows among the entries `from` to `through`. Some entries, such as key changes, make none. */
interface Page {
  from: number;
  through: number;
  rows: Row[];
  detail: Detail;
}

interface Reader {
  person: Person;
  saw: Span[];
}

/** News of the user's own devices, shown until it is dismissed. */
interface Notice {
  id: string;
  kind: "new-device" | "rebuilt" | "unsent" | "made-room" | "called" | "spare-key" | "taker-gone";
  text: string;
  at: number;
}

interface Update {
  me: Person;
  online: boolean;
  trouble?: "no-connection" | "revoked" | "suspended" | "outdated" | "disk-full" | "stopped";
  whyOffline?: string;
  notices: Notice[];
  /** How far this device's clock is ahead of the hospital's. */
  clockError: number;
  /** Those that have changed. */
  conversations: Summary[];
  /** More of the list, which is no news, and how much of it is still to come. */
  listed: Summary[];
  unlisted: number;
  /** Goes up with each change to a draft, in any tab. */
  draftsRevision: number;
  /** Those whose rotas list me. */
  roles: Role[];
  keepsRecords: boolean;
  /** The hospital's feature level. */
  level: number;
  offDuty?: Absence;
}

interface NewMessage extends Seen {
  /** The same id never posts twice. */
  id?: string;
  text: string;
  urgent?: boolean;
  alert?: AlertTerms;
  strict?: boolean;
  mentions?: Person[];
  patient?: Patient;
  cites?: { kind: CitationKind; conversation?: string; index: number; dropsFile?: boolean } & {
    /** The versions on their way when a correction was begun. */
    after?: string[];
    keepsMentions?: boolean;
    /** Whether a reply goes by the patient of the message that it answers, and who that was. */
    givesPatient?: boolean;
    patient?: Patient;
  };
  /** Each goes in a message of its own, once its bytes have followed. */
  files?: PickedFile[];
  /** The key of the draft that it was. */
  draft?: string;
}

interface Hit {
  conversation: string;
  excerpt: Excerpt;
  /** What matched in the excerpt's text, in order. */
  marks: { start: number; end: number }[];
  /** The first words that match, which may lie beyond the excerpt. */
  sought: string;
}

interface SearchResults {
  /** The conversations whose title matches. */
  titles: string[];
  hits: Hit[];
  complete: boolean;
  /** Where to go on from. */
  next?: string;
  /** How many entries are left, and whether they need a connection that there is not. */
  unsearched: number;
  offline: boolean;
  /** Whether the device had yet to catch up when the search began. */
  behind: boolean;
}

interface OwnDevice {
  id: string;
  fingerprint: string;
  current: boolean;
  label: string;
  /** Zero if not known. */
  enrolledAt: number;
  lastUsedAt: number;
  spareKey: boolean;
  /** A spare key that has been retired, as when a revoked device may have held it. */
  exposed: boolean;
}

/** A passkey's secret, or a recovery phrase. */
type SpareSecret = { secret: string } | { phrase: string };

/** How many conversations a spare key opened, and how many still wait for their keys. */
interface Recovery {
  opened: number;
  locked: number;
}

interface SpareKey {
  /** How many conversations it does not cover yet. */
  waiting: number;
  /** How many exposed spare keys were revoked for it. */
  replaced: number;
  /** How many stay, since they may open more than it does. */
  kept: number;
}

interface OwnDevices {
  devices: OwnDevice[];
  /** Whether this one has a passphrase. */
  locked: boolean;
  /** Why some may be missing. */
  problem?: string;
}

interface Code {
  text: string;
  /** Rows of "0" and "1". Empty if the code is too long for a QR symbol. */
  qr: string[];
}

interface Comparison {
  tone: "good" | "calm" | "alarm";
  headline: string;
  advice: string;
  /** Whether both sides know the outcome, so that no more codes need pass. */
  finished: boolean;
  /** The code that brings the colleague to the same verdict. */
  reply: Code;
}

interface CallOptions {
  method?: "POST";
  body?: string | ArrayBuffer | Blob;
  /** The call should be made even if the page is closing. */
  keepalive?: boolean;
}

/** All that differs between the places where a device can run. */
interface Host {
  /** Comes before any call, and again whenever the updates have ended. Rejects with 401 if the page has no device. */
  connect(): Promise<void>;
  disconnect(): void;
  /** After each update has been taken in. */
  onUpdate?(): void;
  /** While the device answers: every few seconds, and as the page is hidden. */
  onLull?(): void;
  /** Rejects only if nothing answers. */
  call(path: string, options?: CallOptions): Promise<Response>;
  /** The whole page, after a 401. */
  denied(): unknown;
  /** What to tell the user while nothing answers. */
  stopped(): unknown;
  /** Makes the host's part of "You and your devices", each time that it is opened. */
  settings(): (own: OwnDevices | undefined) => unknown;
  /** While the screen is locked: the whole page, with nothing of any conversation in it. */
  lockScreen?(): unknown;
  /** Among the banners. */
  banner?(): unknown;
  /** Above the user's name, under the list, in place of the offer of notifications. */
  footer?(offer: unknown): unknown;
  /** Whether this is a shared PC, which is signed in under a spare key. */
  isShared?(): boolean;
  /** Each gives a passkey's secret. */
  passkeys?: { create(user: string): Promise<string>; open(): Promise<string> };
  onSpareKeyAdded?(): void;
  canSignIn?(): boolean;
  /** Leaves the page, which comes back to adding a spare key, or to the list of devices. */
  signInFor?(purpose: "spare-key" | "revoking"): Promise<void>;
  /** Shows a notification, and calls back if it is pressed. */
  notify(headline: string, options: NotificationOptions, onPress: () => void): void;
  /** Closes the notifications whose tags pass. */
  withdraw(isSettled: (tag: string) => boolean): void;
}
