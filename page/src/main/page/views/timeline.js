/** @import { OpenConversation, Part } from "../open-conversation.js" */
import { offerTabStops } from "../keyboard.js";
import { guard, html, nothing, ref, repeat } from "../lit.js";
import { reachOf } from "../reach.js";
import { attempt, isMe, state } from "../state.js";
import { calendar, day, sameDay } from "../words.js";
import { isOverdue } from "./alert.js";
import { message } from "./message.js";
import { icon } from "../parts.js";

/** One person's messages this close together share a heading. */
const RUN_MS = 5 * 60_000;

/** @param {OpenConversation} open */
export function timeline(open) {
  const { viewport, summary } = open;
  const agreedAtMost = agreedIn(open);
  const last = rowsOf(open).at(-1)?.index ?? 0;
  return html`
    <div class="timeline-frame">
      <div
        class="timeline"
        role="log"
        aria-live="off"
        aria-label="Messages"
        tabindex="0"
        ${ref(viewport.attach)}
        @scroll=${viewport.onScroll}
        @keydown=${viewport.onKey}
        @focusin=${offerTabStops}
        @focusout=${offerTabStops}
      >
        ${repeat(
          open.earlier,
          ({ id }) => id,
          (part) =>
            html`<div class="earlier" data-part=${part.id}>${entries(part, Infinity)}</div>`,
        )}
        ${entries(open, open.newAfter)}
        ${open.following && agreedAtMost !== Infinity && last <= agreedAtMost ? agreedMark() : nothing}
      </div>
      ${viewport.missed ? missed(open) : nothing}
      ${open.slow ? html`<p class="trouble" role="status">Loading messages…</p>` : open.trouble && state.link === "up" && !isStopped() ? trouble(open) : nothing}
      ${
        viewport.atBottom
          ? nothing
          : html`<button class="to-newest" @click=${() => open.showNewest()}>
              ${icon("down")} ${summary.unread > 0 ? "New messages" : "Latest"}
            </button>`
      }
    </div>
  `;
}

/** @param {Part} open */
const rowsOf = (open) => open.rows.filter((row) => row.cites?.kind !== "acknowledgement");

/** @param {Part} open */
const agreedIn = ({ detail }) =>
  detail?.standing.state === "forked" ? detail.standing.index : Infinity;

/** @param {Part} open @param {number} newAfter */
function entries(open, newAfter) {
  const rows = rowsOf(open);
  const agreedAtMost = agreedIn(open);
  const acknowledging =
    open.detail?.outgoing.flatMap((send) =>
      ["refused", "unknown", "went"].includes(send.state) ? [] : (send.acknowledges ?? []),
    ) ?? [];
  const firstNew =
    open.from <= newAfter + 1 && rows.find((row) => row.index > newAfter && !isMe(row.sender));
  /** @type {Row | undefined} */
  let dated;
  const today = calendar();
  return repeat(
    rows,
    ({ index }) => index,
    (row, position) => {
      const previous = rows[position - 1];

      const newDay = row.at > 0 && !(dated && sameDay(dated.at, row.at));
      if (row.at > 0) dated = row;
      const look = {
        newDay: newDay ? day(row.at) : "",
        firstNew: row === firstNew,
        firstDisputed:
          row.index > agreedAtMost && (previous?.index ?? open.from - 1) <= agreedAtMost,
        disputed: row.index > agreedAtMost,
        continues: !newDay && row !== firstNew && continuesRun(previous, row),
        crossedAlike: continuesRun(previous, row) && crossing(previous) === crossing(row),
        acknowledging: acknowledging.includes(row.index),
        overdue: isOverdue(row),
        reach: reachOf(open.id, row.index),
        download: open.downloads.of(row.index),
      };
      const inputs = [row, today, open.readers.all, open.canWrite, ...Object.values(look)];
      return guard(inputs, () => html`${dividers(look)}${entry(open, row, look)}`);
    },
  );
}

/** @param {Row | undefined} previous @param {Row} row */
const continuesRun = (previous, row) =>
  previous?.kind === "message" &&
  previous.sender.user === row.sender.user &&
  row.at - previous.at < RUN_MS;

/** @param {Row | undefined} row */
const crossing = (row) => `${row?.crossed?.count} through ${row?.crossed?.latest.at(-1)?.index}`;

/** @param {{ newDay: string, firstNew: boolean, firstDisputed: boolean }} look */
const dividers = ({ newDay, firstNew, firstDisputed }) => html`
  ${firstDisputed ? agreedMark() : nothing}
  ${newDay ? html`<p class="divider">${newDay}</p>` : nothing}
  ${firstNew ? html`<p class="divider new">New messages</p>` : nothing}
`;

const agreedMark = () => html`<p class="divider agreed">Agreement ends here, or earlier</p>`;

/** @param {Part} open @param {Row} row @param {import("./message.js").Look} look */
const entry = (open, row, look) =>
  row.kind === "notice"
    ? html`<p class="notice" data-index=${row.index} tabindex="-1">${row.text}</p>`
    : message(open, row, look);

/** @param {OpenConversation} open */
function missed(open) {
  const show = () => open.viewport.missed && open.showUnreadFrom(open.viewport.missed.from);
  const skip = async () => open.viewport.missed && open.api.skip(open.viewport.missed.through);
  return html`<p class="missed" role="status">
    <button class="link" @click=${show}>${icon("send")} Unread messages above</button>
    <button
      class="link"
      title="Stop counting them as unread. Nobody is told that you read them."
      @click=${() => attempt(skip)}
    >
      Skip them
    </button>
  </p>`;
}

/** A banner then says why nothing loads. */
const isStopped = () => state.trouble !== undefined && state.trouble !== "no-connection";

/** @param {OpenConversation} open */
const trouble = (open) => html`
  <p class="trouble" role="status">
    Could not load more: ${open.trouble}
    <button class="link" @click=${() => open.refresh()}>Try again</button>
  </p>
`;
