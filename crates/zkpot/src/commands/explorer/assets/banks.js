// The banks' names, and the search in them.

import { createElement, getElement, setText } from "./dom.js";
import { formatAmount, formatCount } from "./format.js";
import { fetchResult } from "./request.js";

const MAX_MATCH_COUNT = 10;

const [searchInput, matchList] = ["bank", "bank-matches"].map(getElement);
/** Indexed by bank id, or null until the names are known. */
export let bankNames = null;
let loadedHash = null;
let isLoading = false;

/** Fetches the names that differ from the loaded ones, unless those have `membersHash`. */
export async function loadBankNames(membersHash) {
  if (membersHash === loadedHash || isLoading) return;
  isLoading = true;
  const { data } = await fetchResult(loadedHash ? `banks?known_hash=${loadedHash}` : "banks");
  isLoading = false;
  if (!data) return;
  bankNames = Object.assign(bankNames ?? [], data.names);
  loadedHash = data.members_hash;
  renderMatches();
}

/** Returns the id of the bank whose id or whole name is `text`, or null. */
export function findBankId(text) {
  if (/^\d+$/.test(text) && Number(text) < bankNames.length) return Number(text);
  const bankId = bankNames.lastIndexOf(text);
  return bankId < 0 ? null : bankId;
}

/** Returns the ids of the banks whose names contain `query` in any case. The closest match is first. */
function searchBanks(query) {
  const lowerCaseQuery = query.toLowerCase();
  const matches = bankNames.flatMap((name, id) => {
    const offset = name.toLowerCase().indexOf(lowerCaseQuery);
    return offset < 0 ? [] : [{ id, isExact: name === query, isPrefix: offset === 0, length: name.length }];
  });
  matches.sort((left, right) => right.isExact - left.isExact || right.isPrefix - left.isPrefix || left.length - right.length);
  return matches.map((match) => match.id);
}

function renderMatches() {
  const query = bankNames ? searchInput.value.trim() : "";
  const bankIds = query ? searchBanks(query) : [];
  const buttons = bankIds.slice(0, MAX_MATCH_COUNT).map((id) => createElement("button", { value: id }, bankNames[id]));
  matchList.replaceChildren(...buttons);
  const limit = bankIds.length > buttons.length ? `; the closest ${formatAmount(buttons.length)} are shown` : "";
  setText(getElement("bank-match-count"), query && `Found ${formatCount(bankIds.length, "bank")}${limit}.`);
}

/** Calls `selectBank(id)` for a clicked match, and for the closest one on Enter. */
export function connectBankSearch(selectBank) {
  searchInput.oninput = renderMatches;
  searchInput.onkeydown = ({ key, isComposing }) => {
    if (key === "Enter" && !isComposing) matchList.firstChild?.click();
  };
  matchList.onclick = ({ target }) => {
    if (!target.matches("button")) return;
    searchInput.value = "";
    searchInput.focus();
    renderMatches();
    selectBank(target.value);
  };
}
