/** @import { Part } from "../open-conversation.js" */
import { html, nothing } from "../lit.js";
import { fullName, personLine } from "../parts.js";
import { lookAtReach, reachOf, stageOf } from "../reach.js";
import { day, time } from "../words.js";
import { showDialog } from "./dialog.js";

/** @param {Part} open @param {number} index */
export function messageInfo(open, index) {
  void open.readers.load();
  if (open.rows.find((each) => each.index === index)?.urgent) void lookAtReach(open.id, index);
  showDialog({
    title: `Message #${index}`,
    view() {
      const row = open.rows.find((each) => each.index === index);
      if (!row) return nothing;
      const readers = open.readers.of(row);
      const members = open.detail?.members.map(({ person }) => person) ?? [];
      const waiting = members.filter(
        ({ user }) => user !== row.sender.user && !readers.some((reader) => reader.user === user),
      );
      const signed = row.acknowledgements.map(({ sender, at }) =>
        personLine(sender, html`<time>${time(at)}</time>`),
      );
      return html`
        <dl>
          <dt>Signed by</dt>
          <dd>${fullName(row.sender)}</dd>
          ${
            row.at > 0
              ? html`<dt>Written</dt>
                  <dd>${dated(row.at)}, by the sender's clock</dd>
                  ${
                    row.arrivedAt
                      ? html`<dt>Arrived</dt>
                          <dd>${dated(row.arrivedAt)}</dd>`
                      : nothing
                  }`
              : nothing
          }
          <dt>Fingerprint</dt>
          <dd class="code">${row.hash}</dd>
        </dl>
        ${section(
          row.alert ? "Yet to answer it" : "Yet to acknowledge it",
          row.outstanding.map((person) => personLine(person, stageTag(reachOf(open.id, index), person))),
        )}
        ${section(
          "Left without acknowledging it",
          row.departed.map((person) => personLine(person)),
        )}
        ${section(
          "Removed without acknowledging it",
          row.removed.map((person) => personLine(person)),
        )}
        ${section(row.alert ? "Answered by" : "Acknowledged by", signed)}
        ${section(
          "Read by",
          readers.map((person) => personLine(person)),
        )}
        ${section(
          "Not known to have read it",
          waiting.map((person) => personLine(person)),
        )}
      `;
    },
  });
}

/** @param {number} at */
const dated = (at) => `${day(at)} at ${time(at)}`;

/** @param {string} heading @param {unknown[]} lines */
const section = (heading, lines) =>
  lines.length === 0
    ? nothing
    : html`<h3>${heading}</h3>
        <ul class="people">
          ${lines}
        </ul>`;

/** @param {Reach[]} reach @param {Person} person */
export function stageTag(reach, person) {
  const known = stageOf(reach, person);
  return known ? html`<span class="tag ${known.stage}">${known.words}</span>` : nothing;
}
