// Matches the words of a filter against the terms of a row: its names, ids and `state:` labels.

const STATE_PREFIX = "state:";
const TERM_SEPARATOR = /[\s,;=()]+/;

export const formatStateTerm = (state) => STATE_PREFIX + state.toLowerCase();
export const splitTerms = (text) => text.split(TERM_SEPARATOR).filter(Boolean);
export const parseFilter = (text) => splitTerms(text.toLowerCase());

/** `name@N` and `state:label` match a whole term. Any other word matches a part of one. */
function matchesWord(term, word) {
  const text = term.toLowerCase();
  return /.@\d+$/.test(word) || word.startsWith(STATE_PREFIX)
    ? text === word
    : text.replace(STATE_PREFIX, "").includes(word);
}

export const matchesFilter = (terms, words) =>
  words.every((word) => terms.some((term) => matchesWord(term, word)));

/** Returns the terms that match those of `words` that no text in `element` matches. */
export function findHiddenMatches(terms, words, element) {
  const visibleTerms = [];
  const walker = document.createTreeWalker(element, NodeFilter.SHOW_TEXT);
  while (walker.nextNode()) visibleTerms.push(...splitTerms(walker.currentNode.data));
  const hiddenWords = words.filter(
    (word) => !word.startsWith(STATE_PREFIX) && !matchesFilter(visibleTerms, [word]),
  );
  return [...new Set(terms.filter((term) => hiddenWords.some((word) => matchesWord(term, word))))];
}
