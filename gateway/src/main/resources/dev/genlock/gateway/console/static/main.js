// Routes `#/page/target?filter` to a page, refreshes it, and asks for a token when one is needed.
//
// A page has `elements`, and a `load` function that fills them and returns a reply with an `epoch`.

import { deleteToken, hasToken, saveToken } from "./api.js";
import { createDeploymentsPage } from "./deployments.js";
import { createSourcesPage, createViewsPage } from "./generations.js";
import { createOverviewPage } from "./overview.js";
import { createTimelinePage } from "./timeline.js";

const REFRESH_INTERVAL_MILLIS = 5000;
const PAGE_FACTORIES = new Map([
  ["overview", createOverviewPage],
  ["views", createViewsPage],
  ["sources", createSourcesPage],
  ["deployments", createDeploymentsPage],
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

function showError(message) {
  errorBanner.textContent = message;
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

async function loadPage(page) {
  const outcome = await page.load().then(
    (reply) => ({ reply }),
    (error) => ({ error }),
  );
  if (page !== currentPage) return;
  const { reply, error } = outcome;
  main.classList.toggle("outdated", Boolean(error));
  if (error?.status === 401 || error?.status === 403) {
    showSignIn(error.message);
  } else if (error) {
    showError(`This page is not up to date: ${error.message}`);
  } else {
    showError(reply.warnings?.join("; "));
    updated.textContent = `Epoch ${reply.epoch} · updated ${new Date().toISOString().slice(11, 19)} UTC`;
  }
  scheduleRefresh(page);
}

/** A hidden tab makes no requests, and a refresh must not discard selected text. */
function scheduleRefresh(page) {
  setTimeout(() => {
    if (page !== currentPage) return;
    if (document.hidden || !getSelection().isCollapsed) {
      scheduleRefresh(page);
    } else {
      loadPage(page);
    }
  }, REFRESH_INTERVAL_MILLIS);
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
  currentPage = PAGE_FACTORIES.get(name)(target, filter);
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
openPage();
