import { conversation, device } from "./api.js";
import { Lookup } from "./lookup.js";
import { explain } from "./problems.js";
import { redraw, state } from "./state.js";

const QUICK_SECONDS = 1;
const THOROUGH_SECONDS = 20;

export const search = new Lookup(async (text) => {
  /** The last entry of each conversation that the answer covers. */
  const covered = new Map([...state.conversations.values()].map(({ id, head }) => [id, head]));
  return text ? { ...(await device.search(text, QUICK_SECONDS)), covered } : undefined;
});

/** Apart, since only the hospital's directory has them, and it may not answer. */
export const roleSearch = new Lookup(async (text) => (text ? device.roles(text) : []));

/** @param {string} text */
export const searchFor = (text) => Promise.all([search.ask(text), roleSearch.ask(text)]);

/** The answer that is being added to. @type {SearchResults | undefined} */
let extending;

export const isSearchingFurther = () => extending !== undefined && extending === search.answer;

/** @param {Hit[]} first @param {Hit[]} rest */
const joined = (first, rest) => [
  ...new Map([...first, ...rest].map((hit) => [`${hit.conversation} ${hit.excerpt.index}`, hit])).values(),
];

let isFollowing = false;

/** Adds what has come since to the results on screen, lest they hide a later "stop". */
export async function followSearch() {
  const covered = search.answer?.covered;
  if (!covered || !search.current || isFollowing) return;
  const grown = [...state.conversations.values()].find(({ id, head }) => head > (covered.get(id) ?? -1));
  if (!grown) return;
  isFollowing = true;
  const later = await conversation(grown.id)
    .hits((covered.get(grown.id) ?? -1) + 1, search.text.trim())
    .catch(() => undefined);
  isFollowing = false;
  covered.set(grown.id, later?.through ?? grown.head);
  const { answer } = search;
  if (answer?.covered === covered) {
    if (later) answer.hits = joined(later.hits.reverse(), answer.hits);
    else Object.assign(answer, { complete: false, behind: true });
  }
  redraw();
}

export async function searchFurther() {
  const { answer, text } = search;
  if (!answer?.next || !search.current) return;
  extending = answer;
  search.problem = "";
  redraw();
  try {
    const more = await device.search(text.trim(), THOROUGH_SECONDS, answer.next);
    if (search.answer === answer)
      search.answer = { ...more, titles: answer.titles, covered: answer.covered, hits: joined(answer.hits, more.hits) };
  } catch (error) {
    if (search.answer === answer) search.problem = explain(error);
  }
  if (extending === answer) extending = undefined;
  redraw();
}
