"use strict";
// Keeps the page current without a reload, and marks it when it is not.

const refreshMilliseconds = 1000 * Number(document.body.dataset.refreshSeconds);
const staleMilliseconds = 1000 * Number(document.body.dataset.staleSeconds);
const noAnswer = "this server does not answer. Open the page of another one";
let updateTime = Date.now();
let currentTitle = document.title;
/** Why the latest request failed, or "". */
let failure = "";
/** A page that takes long to compute learns from shorter requests that its server is silent. */
const probeMilliseconds = 4000;
let isServerSilent = false;

/**
 * Returns what identifies a node among its siblings. Siblings with equal keys match in order.
 * @param {Node} node
 * @returns {string}
 */
function computeKey(node) {
  return node instanceof HTMLElement ? `${node.nodeName} ${node.dataset.key ?? ""}` : node.nodeName;
}

/**
 * Reports whether moving node would lose the focus or the selection.
 * @param {Node} node
 * @returns {boolean}
 */
function isInUse(node) {
  return node.contains(document.activeElement) || node.contains(getSelection()?.anchorNode ?? null);
}

/**
 * Makes node equal to source. It keeps every node that has a counterpart, and so its scroll position, focus and selection.
 * @param {Node} node
 * @param {Node} source
 * @returns {void}
 */
function updateNode(node, source) {
  if (node.isEqualNode(source)) return;
  if (!(node instanceof Element && source instanceof Element)) {
    node.nodeValue = source.nodeValue;
    return;
  }
  for (const name of node.getAttributeNames()) {
    // The user opens a details element.
    if (name !== "open" && !source.hasAttribute(name)) node.removeAttribute(name);
  }
  for (const { name, value } of source.attributes) node.setAttribute(name, value);
  updateChildren(node, source);
}

/**
 * @param {Element} parent
 * @param {Element} source
 * @returns {void}
 */
function updateChildren(parent, source) {
  const unmatched = Map.groupBy(parent.childNodes, computeKey);
  const children = [...source.childNodes].map((sourceChild) => {
    const child = unmatched.get(computeKey(sourceChild))?.shift();
    if (child) updateNode(child, sourceChild);
    return child ?? sourceChild;
  });
  for (const child of [...unmatched.values()].flat()) child.remove();
  let next = parent.firstChild;
  for (const child of children) {
    if (child === next || isInUse(child)) {
      // The siblings that are passed over come later in children, and are moved then.
      next = child.nextSibling;
    } else {
      parent.insertBefore(child, next);
    }
  }
}

/** @returns {void} */
function showFreshness() {
  const ageMilliseconds = Date.now() - updateTime;
  const isStale = failure !== "" || isServerSilent || ageMilliseconds > staleMilliseconds;
  document.body.classList.toggle("stale", isStale);
  document.title = isStale ? "? out of date · chainstore" : currentTitle;
  const reason = failure || noAnswer;
  /** @type {HTMLElement} */ (document.getElementById("stale-reason")).textContent = `The last update was ${Math.round(ageMilliseconds / 1000)} s ago: ${reason}.`;
}

/** @returns {Promise<Document>} */
async function fetchPage() {
  // location.href may contain credentials, which fetch refuses.
  const url = location.origin + location.pathname + location.search;
  // With this header, a token that has ended opens no password dialog.
  const headers = { "X-Requested-With": "fetch" };
  const response = await fetch(url, { headers, cache: "no-store", signal: AbortSignal.timeout(staleMilliseconds) }).catch(() => {
    throw new Error(noAnswer);
  });
  if (!response.ok) {
    const body = await response.json().catch(() => ({}));
    throw new Error(body.message ?? `HTTP status ${response.status}`);
  }
  return new DOMParser().parseFromString(await response.text(), "text/html");
}

/** @returns {Promise<void>} */
async function refreshPage() {
  try {
    const page = await fetchPage();
    const source = page.getElementById("content");
    if (!source) throw new Error("the response is not a status page");
    updateNode(/** @type {HTMLElement} */ (document.getElementById("content")), source);
    updateTime = Date.now();
    currentTitle = page.title;
    failure = "";
  } catch (error) {
    failure = /** @type {Error} */ (error).message;
  }
  showFreshness();
  setTimeout(refreshPage, refreshMilliseconds);
}

/** @returns {Promise<void>} */
async function probeServer() {
  const url = new URL("healthz", location.origin + location.pathname);
  isServerSilent = await fetch(url, { cache: "no-store", signal: AbortSignal.timeout(probeMilliseconds) }).then(() => false, () => true);
  setTimeout(probeServer, probeMilliseconds);
}

if (refreshMilliseconds > probeMilliseconds) probeServer();
setTimeout(refreshPage, refreshMilliseconds);
setInterval(showFreshness, 1000);
document.addEventListener("visibilitychange", showFreshness);
