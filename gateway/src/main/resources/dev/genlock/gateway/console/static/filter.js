// Matches the words of a filter against the terms of a row: its names, ids and `state:` labels.

const STATE_PREFIX = "state:";
const TERM_SEPARATOR = /[\s,;=()]+/;

export const formatStateTerm = (state) => STATE_PREFIX + state.toLowerCase();
export const splitTerms = (text) => text.split(TERM_SEPARATOR).filter(Boolean);
export const parseFilter = (text) => splitTerms(text);

const isStateWord = (word) => word.toLowerCase().startsWith(STATE_PREFIX);

/** `name@N`, in its case, and `state:label` match a whole term. Any other word matches a part. */
function matchesWord(term, word) {
  if (/.@\d+$/.test(word)) return term === word;
  const [text, part] = [term.toLowerCase(), word.toLowerCase()];
  return isStateWord(word) ? text === part : text.replace(STATE_PREFIX, "").includes(part);
}

export const matchesFilter = (terms, words) =>
  words.every((word) => terms.some((term) => matchesWord(term, word)));

/** Returns the terms that match those of `words` that no text in `element` matches. */
export function findHiddenMatches(terms, words, element) {
  const visibleTerms = [];
  const walker = document.createTreeWalker(element, NodeFilter.SHOW_TEXT);
  while (walker.nextNode()) visibleTerms.push(...splitTerms(walker.currentNode.data));
  const hiddenWords = words.filter(
    (word) => !isStateWord(word) && !matchesFilter(visibleTerms, [word]),
  );
  return [...new Set(terms.filter((term) => hiddenWords.some((word) => matchesWord(term, word))))];
}
