/** @import { OpenConversation } from "../open-conversation.js" */
import { needsConfirming } from "../api.js";
import { download } from "../download.js";
import { html, nothing } from "../lit.js";
import { isMe, redraw, state } from "../state.js";
import { icon, inputOf, personLine, submitting } from "../parts.js";
import { counted, nameOf } from "../words.js";
import { compare } from "./compare.js";
import { askToConfirm, finish, showDialog, work } from "./dialog.js";
import { PeoplePicker } from "./people-picker.js";

/** A conversation's members, and what can be done with it as a whole. @param {OpenConversation} open */
export function about(open) {
  let withKeys = false;
  /** @param {"record" | "transcript"} what @param {string} ending */
  const save = (what, ending) => () =>
    work(async () =>
      download(await open.api.export(what, withKeys), `${open.summary.title}.${ending}`),
    );
  showDialog({
    title: open.summary.title,
    view() {
      const members = open.detail?.members ?? [];
      const manages = open.canWrite && open.membership?.admin === true;
      return html`
        ${open.detail?.held ? html`<p class="hint">A legal hold forbids erasing anything here.</p>` : nothing}
        <div class="section-heading">
          <h3>${counted(members.length, "member")}</h3>
          ${manages && !open.detail?.role ? html`<button class="button small" @click=${() => addPeople(open)}>Add people</button>` : nothing}
        </div>
        <ul class="people">
          ${members.map((member) => personLine(member.person, memberTools(open, member, manages)))}
        </ul>
        <h3>Check and export</h3>
        <div class="menu">
          <button @click=${() => compare(open)}>
            ${icon("shieldCheck")}<span
              >Compare with a colleague<small
                >See for yourselves that you have the same messages</small
              ></span
            >
          </button>
          <button @click=${save("transcript", "txt")}>
            ${icon("file")}<span
              >Save a transcript<small>Plain text, for reading. Not encrypted.</small></span
            >
          </button>
          <button @click=${save("record", "record")}>
            ${icon("save")}<span
              >Save the signed record<small
                >An auditor can verify it offline with chainmail audit</small
              ></span
            >
          </button>
          <label
            ><input
              type="checkbox"
              @change=${(/** @type {Event} */ event) => (withKeys = inputOf(event).checked)}
            />
            Let whoever holds the record read the messages</label
          >
        </div>
        <div class="buttons end">
          ${manages && !open.summary.direct ? html`<button class="button" @click=${() => rename(open)}>Rename</button>` : nothing}
          ${open.canWrite && !open.membership?.keeper ? html`<button class="button" @click=${() => remove(open, state.me)}>Leave conversation</button>` : nothing}
        </div>
      `;
    },
  });
}

/** @param {OpenConversation} open @param {Member} member @param {boolean} manages */
function memberTools(open, { person, admin, unconfirmed, keeper }, manages) {
  const { role } = open.detail ?? {};
  const editable = manages && !isMe(person) && (unconfirmed || !(keeper || role));
  return html`
    ${unconfirmed ? html`<span class="tag">Unconfirmed</span>` : nothing}
    ${admin ? html`<span class="tag">Admin</span>` : nothing}
    ${keeper ? html`<span class="tag">Records keeper</span>` : nothing}
    ${role?.holder?.user === person.user ? html`<span class="tag">On call</span>` : nothing}
    ${role?.backup?.user === person.user ? html`<span class="tag">Backup</span>` : nothing}
    ${
      editable
        ? html`<span class="member-tools">
            ${
              unconfirmed
                ? html`<button class="link" @click=${() => confirmMember(open, person)}>
                    Confirm
                  </button>`
                : html`<button class="link" @click=${() => setAdmin(open, person, !admin)}>
                    ${admin ? "Dismiss as admin" : "Make admin"}
                  </button>`
            }
            <button
              class="link"
              aria-label="Remove ${person.name}"
              @click=${() => remove(open, person)}
            >
              Remove
            </button>
          </span>`
        : nothing
    }
  `;
}

/** @param {OpenConversation} open */
function rename(open) {
  let title = open.summary.name;
  /** A title that the user has been told is in use. */
  let taken = "";
  const submit = () =>
    finish(() =>
      open.api.rename(title, title === taken).catch((error) => {
        if (needsConfirming(error)) taken = title;
        throw error;
      }),
    );
  /** @param {Event} event */
  const onInput = (event) => {
    title = inputOf(event).value.trim();
    redraw();
  };
  showDialog({
    title: "Rename",
    view: () => html`
      <form @submit=${submitting(submit)}>
        <label class="field"
          >Name of the ward or group
          <input
            autocomplete="off"
            autofocus
            required
            maxlength="100"
            value=${open.summary.name}
            @input=${onInput}
        /></label>
        <div class="buttons end">
          <button class="button primary">${taken && title === taken ? "Use this name anyway" : "Rename"}</button>
        </div>
      </form>
    `,
  });
}

/** @param {OpenConversation} open */
function addPeople(open) {
  const picker = new PeoplePicker(open.id);
  const add = () => finish(() => open.api.add(picker.users, false));
  showDialog({
    title: "Add people",
    view: () => html`
      <form @submit=${submitting(add)}>
        ${picker.view()}
        <p class="hint">They will be able to read earlier messages too.</p>
        <div class="buttons end">
          <button class="button primary" ?disabled=${picker.chosen.size === 0}>Add</button>
        </div>
      </form>
    `,
  });
}

/** @param {OpenConversation} open @param {Person} person */
function confirmMember(open, person) {
  askToConfirm({
    title: `Does ${nameOf(person)} belong here?`,
    view: () => html`
      <ul class="people">
        ${personLine(person)}
      </ul>
      <p>
        A device that has since been revoked added them. If you confirm them, they will be able to
        read this conversation.
      </p>
    `,
    verb: "Confirm",
    action: () => open.api.setRights([person.user], false),
  });
}

/** @param {OpenConversation} open @param {Person} person @param {boolean} admin */
function setAdmin(open, person, admin) {
  askToConfirm({
    title: admin ? `Make ${nameOf(person)} an admin?` : `Dismiss ${nameOf(person)} as admin?`,
    view: () => html`
      <ul class="people">
        ${personLine(person)}
      </ul>
      <p>
        ${admin ? "They will be able to add and remove anyone, you included. Any admin can undo this." : "They will stay a member, but will not be able to add or remove people."}
      </p>
    `,
    verb: admin ? "Make admin" : "Dismiss as admin",
    action: () => open.api.setRights([person.user], admin),
  });
}

/** @param {OpenConversation} open @param {Person} person */
function remove(open, person) {
  const leaving = isMe(person);
  askToConfirm({
    title: leaving ? "Leave this conversation?" : `Remove ${nameOf(person)}?`,
    view: () => html`
      ${
        leaving
          ? nothing
          : html`<ul class="people">
              ${personLine(person)}
            </ul>`
      }
      <p>
        ${leaving ? "You" : "They"} will keep the messages so far, and get no new ones. Only an
        admin can undo this.
      </p>
    `,
    verb: leaving ? "Leave" : "Remove",
    action: () => open.api.remove(person.user),
  });
}
