/**
 * @file Keeps each version's files in a cache of its own, so that the app starts offline.
 *
 * hoska-app prepends `RELEASE`. A version's files are under a directory with its name, so a page never
 * loads a file of another.
 */

/* global RELEASE */

const CACHE_PREFIX = "version ";
const CACHE_NAME = CACHE_PREFIX + RELEASE.version;

/** Stores all files or none, and only if each has its hash. */
async function storeFiles() {
  const requests = Object.entries(RELEASE.files).map(([path, integrity]) => {
    const isImmutable = path.startsWith(`${RELEASE.version}/`);
    return new Request(path, { integrity, cache: isImmutable ? "default" : "no-cache" });
  });
  await (await caches.open(CACHE_NAME)).addAll(requests);
}

/** Keeps the versions that a tab still runs, and any later one that is being installed. */
async function deleteEarlierVersions() {
  const [names, { held }] = await Promise.all([caches.keys(), navigator.locks.query()]);
  for (const name of names.slice(0, Math.max(0, names.indexOf(CACHE_NAME)))) {
    const isUsed = held.some((lock) => lock.name === name);
    if (name.startsWith(CACHE_PREFIX) && !isUsed) await caches.delete(name);
  }
}

async function findResponse(request) {
  const key = request.url.split(/[?#]/)[0] === registration.scope ? "index.html" : request;
  const response =
    (await caches.match(key, { cacheName: CACHE_NAME, ignoreVary: true })) ??
    (await caches.match(key, { ignoreVary: true }));
  // A navigation refuses a response that a server has redirected, as from `index.html` to `./`.
  return response?.redirected
    ? new Response(response.body, response)
    : (response ?? fetch(request));
}

async function openConversation(groupId) {
  const [client] = await clients.matchAll({ type: "window" });
  if (!client) return clients.openWindow(`./#${groupId ?? ""}`);
  client.postMessage({ type: "open", groupId });
  return client.focus();
}

/** Browsers end a subscription whose pushes show nothing, so an open app gets it too. */
function showPush(isUrgent) {
  return self.registration.showNotification("Hoska", {
    body: isUrgent ? "Urgent message" : "New messages",
    tag: `push ${isUrgent}`,
    icon: "icon.svg",
    silent: !isUrgent,
    renotify: isUrgent,
    requireInteraction: isUrgent,
  });
}

addEventListener("install", (event) => {
  // Where it exists, this serves the version's files without starting this worker.
  const urlPattern = `${registration.scope}${RELEASE.version}/*`;
  event.addRoutes?.({ condition: { urlPattern }, source: { cacheName: CACHE_NAME } });
  event.waitUntil(storeFiles());
});
addEventListener("activate", (event) =>
  event.waitUntil(Promise.all([clients.claim(), deleteEarlierVersions()])),
);
addEventListener("fetch", (event) => event.respondWith(findResponse(event.request)));
addEventListener("message", (event) => event.data === "activate" && skipWaiting());
addEventListener("push", (event) => event.waitUntil(showPush(event.data?.text() === "urgent")));
addEventListener("notificationclick", (event) => {
  event.notification.close();
  event.waitUntil(openConversation(event.notification.data?.groupId));
});
