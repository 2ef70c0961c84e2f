// Draws status.json. Text enters the page only as text nodes, and the page's policy forbids any other way.
"use strict";

const REFRESH_MS = 2000;
const PATIENCE_MS = 15000;
const unfolded = new Set();
let shown = null;

const byId = (id) => document.getElementById(id);

/** make("td.bad", "text", child) */
function make(what, ...children) {
  const [tag, ...classes] = what.split(".");
  const element = document.createElement(tag);
  element.classList.add(...classes);
  element.append(...children);
  return element;
}

const userText = (text) => make("bdi", text);
const orDash = (value) => (value === null ? "–" : String(value));
const plural = (count, noun) => `${count} ${noun}${count === 1 ? "" : "s"}`;
const clock = (seconds) => new Date(seconds * 1000).toLocaleTimeString([], { hourCycle: "h23" });

function size(bytes) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];
  const power = Math.min(Math.floor(Math.log2(Math.max(bytes, 1)) / 10), units.length - 1);
  return `${Number((bytes / 1024 ** power).toFixed(1))} ${units[power]}`;
}

function duration(seconds) {
  if (seconds === null) return "–";
  if (seconds < 100) return `${seconds.toFixed(seconds < 1 ? 2 : seconds < 10 ? 1 : 0)} s`;
  return seconds < 6000 ? `${(seconds / 60).toFixed(1)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

function table(headings, rows, ifEmpty) {
  if (rows.length === 0) return make("p.quiet", ifEmpty);
  const line = (tag, cells) => make("tr", ...cells.map((cell) => make(tag, cell)));
  return make("table", make("thead", line("th", headings)), make("tbody", ...rows.map((row) => line("td", row))));
}

/** `parts` are pairs of a class and an amount. */
function meter(whole, ...parts) {
  return make("div.meter", ...parts.map(([kind, amount]) => {
    const part = make(`i.${kind}`);
    part.style.width = `${(100 * amount) / Math.max(whole, 1)}%`;
    return part;
  }));
}

const card = (title, tone, figure, ...details) =>
  make("div.card", make("h2", title), make(`strong.${tone}`, figure), make("div.quiet", ...details));

function drawCards({ room, drain, nodes, coordinator, ...status }) {
  const serving = nodes.filter((node) => node.serving).length;
  const cards = [card("Nodes", serving === nodes.length ? "plain" : "bad", `${serving} of ${nodes.length} serving`,
    coordinator === null ? "No coordinator" : `Node ${coordinator} is the coordinator`)];
  if (coordinator !== null) {
    const exposed = status.versions_awaiting_repair;
    const pace = drain.bytes_per_s ? `${size(drain.bytes_per_s)}/s` : "Rate not yet measured";
    cards.unshift(
      card("Buffer", room.fullness > 0.9 ? "warn" : "plain", `${Math.round(100 * room.fullness)}% full`,
        meter(room.limit_bytes, ["buffered", room.unpersisted_bytes], ["writing", room.open_bytes]),
        `${size(room.free_bytes)} free of ${size(room.limit_bytes)}`),
      card("Drain", drain.stalled ? "bad" : "plain",
        drain.stalled ? "Stalled" : status.unpersisted_versions ? `${size(drain.left_bytes)} to go` : "Idle",
        plural(status.unpersisted_versions, "unpersisted version"), make("br"), drain.stalled ? "" : pace,
        drain.time_left_s ? `, done in ${duration(drain.time_left_s)}` : ""),
      status.survives ? card("Protection", "plain", "Full", `Survives the loss of any one ${status.survives}`)
        : card("Protection", "warn", "Reduced",
          exposed ? `${plural(exposed, "version")} awaiting repair` : "A further loss may stop the cluster"));
  }
  byId("cards").replaceChildren(...cards);
}

const withStep = (id, step) => (step === null ? orDash(id) : `${id} (step ${step})`);

function drawTables(status) {
  const none = (text) => (status.coordinator === null ? "Unknown while there is no coordinator." : text);
  byId("open").replaceChildren(table(
    ["Run", "Version", "Open for", "Ranks finished", "Waiting for"],
    status.open.map((open) => [userText(open.run), withStep(open.version, open.step), duration(open.age_s),
      `${open.finished} of ${open.ranks}`, userText(open.why)]),
    none("No version is being written.")));

  const unlisted = status.run_count - status.runs.length;
  byId("runs").replaceChildren(table(
    ["Run", "Versions", "Newest committed", "Newest persisted", "Last stall", "Of it, for room", "Buffer", "Archive",
      "Job"],
    status.runs.map((run) => [userText(run.run), String(run.versions),
      withStep(run.newest_committed, run.committed_step), withStep(run.newest_persisted, run.persisted_step),
      duration(run.times.stall_s),
      duration(run.times.stall_s === null ? null : run.times.room_wait_s), size(run.usage.buffer_bytes),
      size(run.usage.archive_bytes), userText(run.job)]),
    none("No run has been written.")), unlisted > 0 ? make("p.quiet", `and ${plural(unlisted, "older run")}`) : "");

  const ofQuota = (bytes, quota) => (quota === null ? size(bytes)
    : make(bytes < 0.9 * quota ? "span" : "span.warn", `${size(bytes)} of ${size(quota)}`));
  byId("prefixes").replaceChildren(table(
    ["Prefix", "Runs", "Buffer", "Archive", "Of it, to drain"],
    status.prefixes.map((sum) => [sum.prefix ? userText(sum.prefix) : make("i", "All runs"), String(sum.runs),
      ofQuota(sum.buffer_bytes, sum.buffer_quota_bytes), ofQuota(sum.archive_bytes, sum.archive_quota_bytes),
      size(sum.draining_bytes)]), none("")));

  byId("exposed-section").hidden = status.reduced_protection.length === 0;
  byId("exposed").replaceChildren(table(
    ["Run", "Version", "Further node failures that it survives", "Trouble"],
    status.reduced_protection.map((version) => [userText(version.run), String(version.version),
      String(version.spare_nodes ?? "being checked"), userText(version.trouble)]), ""));
}

function drawNodes({ nodes, coordinator }) {
  byId("nodes").replaceChildren(...nodes.map((node) => {
    const roles = [node.node === coordinator && "coordinator", node.catalog_member && "catalog",
      node.leaving && "leaving", node.rack && `rack ${node.rack}`].filter(Boolean);
    return make(node.serving ? "div.node" : "div.node.down",
      make("b", `Node ${node.node}`), make("div.quiet", node.address),
      meter(node.capacity_bytes, ["buffered", node.unpersisted_bytes],
        ["archived", Math.max(0, node.used_bytes - node.unpersisted_bytes)]),
      node.serving ? `${size(node.used_bytes)} of ${size(node.capacity_bytes)}`
        : make("span.bad", node.reachable ? "not serving" : "unreachable"),
      make("div.quiet", roles.join(", ")));
  }));
}

const failed = (version) => version.state === "aborted" || version.state === "lost";

/** The spans of a version's life, as [class, from, to]. Later ones are drawn over earlier ones. */
function spansOf(version, now) {
  const { opened, finished, decided, persisted, room_wait_s: roomWait } = version.times;
  if (failed(version)) return [["failed", opened, decided ?? now]];
  const written = finished ?? decided ?? now;
  const spans = [];
  if (persisted !== null && version.state === "persisted") spans.push(["archived", persisted, Infinity]);
  if (decided !== null) spans.push(["buffered", decided, persisted ?? now]);
  if (finished !== null) spans.push(["committing", finished, decided ?? now]);
  spans.push(["writing", opened, written]);
  if (roomWait > 0) spans.push(["room", Math.max(opened, written - roomWait), written]);
  return spans;
}

function detailsOf(version) {
  const times = version.times;
  const facts = [
    ["Run", version.run],
    ["Step", orDash(version.step)],
    ["Job", `${version.job}, attempt ${version.attempt}, ${plural(version.ranks, "rank")}`],
    ["Opened", new Date(times.opened * 1000).toLocaleString()],
    ["Size", version.stored_bytes > 0 && `${size(version.bytes)}, stored as ${size(version.stored_bytes)}`],
    ["Stall", times.stall_s !== null && duration(times.stall_s)],
    ["Until all ranks arrived", times.arrival_s !== null && duration(times.arrival_s)],
    ["Waiting for room", times.room_wait_s > 0 && duration(times.room_wait_s)],
    ["Last to finish", times.last_rank !== null && `rank ${times.last_rank} on ${times.last_host}`],
    ["Index and commit", times.commit_s !== null && duration(times.commit_s)],
    ["Until persisted", times.drain_s !== null && duration(times.drain_s)],
    ["Reason", version.reason],
    ...Object.entries(version.attributes).map(([name, value]) => ["Attribute", `${name} = ${value}`]),
  ];
  return make("dl", ...facts.filter(([, value]) => value)
    .flatMap(([name, value]) => [make("dt", name), make("dd", userText(value))]));
}

function laneOf(version, spans, from, to) {
  const percent = (time) => (100 * (Math.min(time, to) - from)) / (to - from);
  const track = make("div.track", ...spans.map(([kind, start, end]) => {
    const bar = make(`i.${kind}`);
    bar.style.left = `${percent(start)}%`;
    bar.style.width = `${Math.max(0, percent(end) - percent(start))}%`;
    return bar;
  }));
  const tone = failed(version) ? "bad" : version.state === "persisted" ? "good" : "quiet";
  const lane = make("details", make("summary.lane",
    make("span.label", userText(version.run), make("b", String(version.version))), track,
    make(`span.${tone}`, version.state)), detailsOf(version));
  const key = JSON.stringify([version.run, String(version.version), version.times.opened]);
  lane.open = unfolded.has(key);
  lane.ontoggle = () => (lane.open ? unfolded.add(key) : unfolded.delete(key));
  return lane;
}

function drawTimeline({ timeline, now }) {
  const choice = byId("run");
  const run = choice.value;
  const runs = new Set([run, ...timeline.map((version) => version.run)].filter(Boolean).sort());
  // Replacing the options would close the list under a reader's hand.
  if (document.activeElement !== choice) {
    choice.replaceChildren(new Option("all", ""), ...[...runs].map((name) => new Option(name, name, false, name === run)));
  }
  const versions = timeline.filter((version) => !run || version.run === run).slice(-Number(byId("count").value));
  if (versions.length === 0) return byId("timeline").replaceChildren(make("p.quiet", "No versions to show."));

  const spans = versions.map((version) => spansOf(version, now));
  const times = spans.flat().flatMap(([, start, end]) => [start, end]).filter(Number.isFinite);
  const from = Math.min(...times);
  const to = from + Math.max(Math.max(...times) - from, 4) * 1.03;
  const ticks = [0, 1, 2, 3, 4].map((tick) => make("span", clock(from + ((to - from) * tick) / 4)));
  byId("timeline").replaceChildren(make("div.lane", make("span"), make("div.axis", ...ticks)),
    ...versions.map((version, i) => laneOf(version, spans[i], from, to)));
}

function drawHealth(tone, text) {
  byId("health").className = `pill ${tone}`;
  byId("health").textContent = text;
  document.title = `Cairn: ${text}`;
}

function draw(status) {
  shown = status;
  if (!status.healthy) drawHealth("bad", "not healthy");
  else if (status.drain.stalled) drawHealth("warn", "drain stalled");
  else drawHealth("good", "healthy");
  byId("updated").textContent = `Updated ${clock(Date.now() / 1000)}`;
  byId("problems").replaceChildren(...status.problems.map((problem) => make("li", userText(problem))),
    ...status.changes.map((change) => make("li.change", userText(change))));
  drawCards(status);
  drawTables(status);
  drawTimeline(status);
  drawNodes(status);
}

/** IDs have 64 bits, which is more than a JavaScript number holds. */
const keepDigits = (key, value, context) =>
  (Number.isInteger(value) && !Number.isSafeInteger(value) && context ? context.source : value);

async function refresh() {
  try {
    // The page's own address may hold a password, which fetch refuses.
    const reply = await fetch(new URL("status.json", location.origin + location.pathname),
      { signal: AbortSignal.timeout(PATIENCE_MS) });
    if (!reply.ok) throw new Error(await reply.text());
    const status = JSON.parse(await reply.text(), keepDigits);
    document.body.classList.remove("stale");
    // Drawing would undo a selection that is about to be copied.
    if (document.getSelection().isCollapsed) draw(status);
  } catch (error) {
    document.body.classList.add("stale");
    drawHealth("bad", "no answer from this node");
    byId("problems").replaceChildren(make("li", userText(error.message)));
  }
  setTimeout(refresh, REFRESH_MS);
}

for (const id of ["run", "count"]) byId(id).onchange = () => shown && drawTimeline(shown);
refresh();
