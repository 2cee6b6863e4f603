// Routes `#/page/target?filter` to a page, refreshes it, and asks for a token when one is needed.
//
// A page has `elements`, and a `load` function that fills them and returns a reply with an `epoch`.

import { deleteToken, diagnoseOutage, hasToken, saveToken } from "./api.js";
import { createDeploymentsPage } from "./deployments.js";
import { createSourcesPage, createViewsPage } from "./generations.js";
import { createLookupPage } from "./lookup.js";
import { createOverviewPage } from "./overview.js";
import { patchChildren } from "./patch.js";
import { createTimelinePage } from "./timeline.js";

const REFRESH_INTERVAL_MILLIS = 5000;
const OVERDUE_MILLIS = 2500;
const PAGE_FACTORIES = new Map([
  ["overview", createOverviewPage],
  ["views", createViewsPage],
  ["sources", createSourcesPage],
  ["deployments", createDeploymentsPage],
  ["lookup", createLookupPage],
  ["timeline", createTimelinePage],
]);

const [main, errorBanner, updated, signIn, signOut, tokenInput] = [
  "main",
  "#error",
  "#updated",
  "#sign-in",
  "#sign-out",
  "#token",
].map((selector) => document.querySelector(selector));
let currentPage = null;
let refreshTimer = null;

function showError(message) {
  patchChildren(errorBanner, message ?? "");
  errorBanner.hidden = !message;
}

function showSignIn(message) {
  showError(hasToken() ? message : "");
  deleteToken();
  currentPage = null;
  main.replaceChildren();
  updated.textContent = "";
  signOut.hidden = true;
  signIn.hidden = false;
  tokenInput.focus();
}

function showOutage(reason) {
  main.classList.add("outdated");
  showError(`This page is not up to date: ${reason}.`);
}

/** A request can be pending for 30 s, in which the old content must not pass for current. */
async function loadWithDiagnosis(page) {
  let isPending = true;
  const timer = setInterval(async () => {
    const reason = await diagnoseOutage();
    if (isPending && page === currentPage) showOutage(reason);
  }, OVERDUE_MILLIS);
  try {
    return { reply: await page.load() };
  } catch (error) {
    // The message of a timeout names the last store node that was tried, which may be healthy.
    return { error, reason: error.code === "UNAVAILABLE" ? await diagnoseOutage() : error.message };
  } finally {
    isPending = false;
    clearInterval(timer);
  }
}

async function loadPage(page) {
  clearTimeout(refreshTimer);
  refreshTimer = null;
  const { reply, error, reason } = await loadWithDiagnosis(page);
  if (page !== currentPage) return;
  if (error?.status === 401 || error?.status === 403) {
    showSignIn(error.message);
    return;
  }
  if (error) {
    showOutage(reason);
  } else {
    main.classList.remove("outdated");
    showError(reply.warnings?.join("; "));
    const time = `updated ${new Date().toISOString().slice(11, 19)} UTC`;
    updated.textContent = "epoch" in reply ? `Epoch ${reply.epoch} · ${time}` : "";
  }
  refreshTimer = setTimeout(refreshPage, REFRESH_INTERVAL_MILLIS);
}

/** A hidden tab makes no requests. */
function refreshPage() {
  if (currentPage && !document.hidden) loadPage(currentPage);
}

function openPage() {
  const [path, filter] = location.hash.slice(2).replaceAll("%40", "@").split("?");
  const [requestedName, target] = path.split("/");
  const name = PAGE_FACTORIES.has(requestedName) ? requestedName : "overview";
  for (const link of document.querySelectorAll("nav a")) {
    link.ariaCurrent = link.hash === `#/${name}` ? "page" : null;
  }
  showError("");
  signIn.hidden = true;
  signOut.hidden = !hasToken();
  main.classList.remove("outdated");
  updated.textContent = "";
  const filterText = new URLSearchParams(`filter=${filter ?? ""}`).get("filter");
  currentPage = PAGE_FACTORIES.get(name)(target, filterText);
  main.replaceChildren(...currentPage.elements);
  scrollTo(0, 0);
  loadPage(currentPage);
}

signIn.addEventListener("submit", (event) => {
  event.preventDefault();
  saveToken(tokenInput.value.trim());
  signIn.reset();
  openPage();
});
signOut.addEventListener("click", () => showSignIn(""));
addEventListener("hashchange", openPage);
document.addEventListener("visibilitychange", () => refreshTimer !== null && refreshPage());
openPage();
