import { device } from "../api.js";
import { host } from "../host.js";
import { html, nothing } from "../lit.js";
import { state } from "../state.js";
import { icon, personLine } from "../parts.js";
import { moment } from "../words.js";
import { askToConfirm, showDialog, work } from "./dialog.js";
import {
  addSpareKey,
  hasExposedKey,
  proofForm,
  replaceExposedKey,
} from "./spare-keys.js";
import { testPhone } from "./test-phone.js";

/** @param {OwnDevices} own @param {OwnDevice} chosen */
const needsNoProof = ({ devices }, chosen) =>
  chosen.exposed && devices.some((each) => each.spareKey && !each.exposed);

export const thisDevice = () => showDevices("");

/** @param {string} invitation what a sign-in gave, if the user has just come from one */
export function showDevices(invitation) {
  /** @type {OwnDevices | undefined} */
  let own;
  const settings = host.settings();
  /** @param {OwnDevice} chosen */
  const choose = (chosen) =>
    invitation || host.isShared?.() || (own && needsNoProof(own, chosen))
      ? revoke(chosen, invitation)
      : showDialog({
          title: "Revoke this device?",
          view: () => proofForm("revoking", (given) => revoke(chosen, given)),
        });
  showDialog({
    title: "You and your devices",
    view: () => html`
      <ul class="people">
        ${personLine(state.me)}
      </ul>
      <div class="stack"><button class="button" @click=${testPhone}>Test my phone</button></div>
      <h3>Devices that can read your messages</h3>
      <ul class="people">
        ${own?.devices.map((each) => deviceLine(each, choose))}
      </ul>
      <p class="hint">
        ${own?.problem ?? "If one is lost, or you do not know it, revoke it and tell IT."}
      </p>
      ${host.isShared?.() ? nothing : html`<div class="stack"><button class="button" @click=${() => addSpareKey()}>${own && hasExposedKey(own) ? "Replace my spare key" : "Add a spare key"}</button></div>`}
      ${settings(own)}
    `,
  });
  void work(async () => (own = await device.devices()));
}

/** @param {OwnDevice} own */
const describe = ({ label, fingerprint, enrolledAt, lastUsedAt, spareKey, exposed }) => html`
  <span class="device">
    ${spareKey ? "Spare key: " : ""}<bdi>${label}</bdi> <span class="code">${fingerprint}</span>
    <small
      >${enrolledAt > 0 ? `Added ${moment(enrolledAt)}.` : ""}
      ${lastUsedAt > 0 ? `Last used ${moment(lastUsedAt)}.` : ""}</small
    >
    ${exposed ? html`<small><b>It may be in the wrong hands, so it opens only earlier messages.</b></small>` : nothing}
  </span>
`;

/** @param {OwnDevice} own @param {(own: OwnDevice) => unknown} choose */
const deviceLine = (own, choose) => html`
  <li class="person-line">
    ${icon("key")}${describe(own)}
    ${own.current ? html`<span class="tag">This device</span>` : html`<button class="link" @click=${() => choose(own)}>Revoke</button>`}
  </li>
`;

/** @param {OwnDevice} own @param {string} invitation */
const revoke = (own, invitation) =>
  askToConfirm({
    title: "Revoke this device?",
    view: () =>
      html`<p>${describe(own)}</p>
        <p>
          ${own.spareKey ? "It will open no new messages, and every shared PC that uses it is signed out." : "It will get no new messages, and will not be able to send any. Your spare keys will open only earlier messages, so you will need a new one."}
          This cannot be undone.
        </p>`,
    verb: "Revoke",
    action: () => device.revoke(own.id, invitation).then(() => void replaceExposedKey()),
  });
