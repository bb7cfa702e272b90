// What the demo adds to the live page: faults to cause, and a photo to watch being rebuilt.

import { bands, byId, element, meter, percent } from "./live.js";

const SAMPLE_SIDE = 28;
const LONGEST_SIDE = 500;

document.head.append(
  Object.assign(document.createElement("link"), { rel: "stylesheet", href: "controls.css" }),
);

async function control(order, body) {
  const options = { method: "POST", headers: { "tailcut-demo": "1" }, body };
  const asking = fetch(`controls/${order}`, options).then((response) => response.json());
  return asking.catch(() => ({ error: "the demo is not running" }));
}

async function freeze(target) {
  const { name } = target.dataset;
  const { seconds } = await control(`freeze/${name}`);
  if (!seconds) return;
  const from = Date.now() / 1000;
  bands.push({ from, to: from + seconds, label: `${name} frozen` });
  target.dataset.frozen = from;
  setTimeout(
    () => target.dataset.frozen === `${from}` && delete target.dataset.frozen,
    seconds * 1000,
  );
}

function makeRacksFreezable() {
  for (const target of byId("racks").querySelectorAll("[data-name]")) {
    Object.assign(target, { role: "button", tabIndex: 0, onclick: () => freeze(target) });
    target.onkeydown = ({ key }) => key === "Enter" && freeze(target);
  }
}

function toggle(name, label, checked) {
  const box = Object.assign(document.createElement("input"), {
    type: "checkbox",
    id: name,
    checked,
  });
  box.onchange = () => control(`${name}/${box.checked}`);
  return element("label", "", box, label);
}

function answerView(tint, title, answer) {
  const view = element("div", `answer ${tint}`, element("span", "badge", title));
  if (!answer?.labels) {
    view.append(element("small", "", answer?.error ?? "waiting…"));
    return view;
  }
  answer.labels.forEach((label, index) => {
    const row = meter(tint, answer.scores[index], percent(answer.scores[index]));
    row.dataset.label = label;
    view.append(row);
  });
  const source = answer.group
    ? `from parity, confidence ${percent(answer.confidence)}`
    : "the model's own answer";
  view.append(element("small", "", `v${answer.model_version}: ${source}`));
  return view;
}

function copyOf(image) {
  const scale = Math.min(1, LONGEST_SIDE / Math.max(image.width, image.height));
  const [width, height] = [image.width, image.height].map((side) => Math.ceil(side * scale));
  const canvas = Object.assign(document.createElement("canvas"), { width, height });
  canvas.getContext("2d").drawImage(image, 0, 0, width, height);
  return canvas;
}

let latest;

async function tryPhoto(image) {
  const canvas = (latest = copyOf(image));
  const show = (exact, rebuilt) => {
    const views = [
      answerView("exact", "exact", exact),
      answerView("reconstructed", "reconstructed", rebuilt),
    ];
    if (canvas === latest) byId("result").replaceChildren(canvas, ...views);
  };
  show();
  const photo = await new Promise((resolve) => canvas.toBlob(resolve, "image/jpeg", 0.95));
  const exact = await control("classify", photo);
  show(exact);
  show(exact, await control("rebuild", photo));
}

/** A sample is a photo's file, or else the demo's grey pixels. */
async function sampleButton(bytes, index) {
  const rgba = () => Uint8ClampedArray.from(bytes.flatMap((grey) => [grey, grey, grey, 255]));
  const source = photos ? new Blob([Uint8Array.from(bytes)]) : new ImageData(rgba(), SAMPLE_SIDE);
  const canvas = copyOf(await createImageBitmap(source));
  return Object.assign(element("button", "", canvas), {
    ariaLabel: `Sample ${index + 1}`,
    onclick: () => tryPhoto(canvas),
  });
}

function photoCard(buttons) {
  const input = Object.assign(document.createElement("input"), {
    type: "file",
    id: "photo",
    accept: "image/*",
  });
  const result = Object.assign(element("div", ""), { id: "result", ariaLive: "polite" });
  input.onchange = () => {
    const complain = () =>
      result.replaceChildren("", element("p", "", "That is not an image. Choose a JPEG or a PNG."));
    if (input.files[0]) createImageBitmap(input.files[0]).then(tryPhoto, complain);
  };
  const hint = element(
    "small",
    "",
    `pick or upload ${photos ? "a photo" : "clothing, light on black"}, and we freeze its server`,
  );
  const choices = element(
    "div",
    "choices",
    ...buttons,
    element("label", "upload", "Upload a photo", input),
  );
  const title = element("h2", "", "Watch a rebuild", hint);
  return element("section", photos ? "card photos" : "card", title, choices, result);
}

const { samples, photos, stalls, shift } = await control("hello");
byId("fleet-hint").textContent = "click a server or a rack's name to freeze it";
document.addEventListener("racks", makeRacksFreezable);
makeRacksFreezable();
byId("fleet").append(
  element(
    "div",
    "switches",
    toggle("stalls", "Stall servers at random", stalls),
    photos ? "" : toggle("shift", "Shift the inputs (add noise)", shift),
  ),
);
byId("fleet-column").append(photoCard(await Promise.all(samples.map(sampleButton))));
const rollOut = Object.assign(element("button", "", "Roll out the other version"), {
  id: "rollout",
});
rollOut.onclick = () => control("rollout");
// Only the demo's own model comes in two versions.
if (!photos) byId("versions").firstElementChild.append(rollOut);
